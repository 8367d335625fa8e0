#include "lab/pictures/street_view.h"

#include <libyuv/convert.h>

#include <algorithm>

#include "base/random.h"
#include "media/sources/rgb.h"

namespace sidelink::lab {
namespace {

using media::blend;
using media::Rgb;

// Lengths are in metres.
constexpr int kHalfTown = 200;
constexpr int kSide = 2 * kHalfTown + 1;
constexpr double kKerb = 3.7;
constexpr double kFarthest = 180;
constexpr double kEyeHeight = 1.3;
constexpr double kFocus = 0.78;  // of the picture's width
constexpr double kHouseWidth = 11;
constexpr double kStorey = 3;

constexpr Rgb kHaze = 0xc9d8e4;
constexpr std::array<Rgb, 5> kWalls{0xb5654a, 0xd9c7a3, 0x9aa5ad, 0xc98f5a, 0xe6ddd0};
constexpr std::array<Rgb, 3> kPaints{0x2b5fb8, 0xdfe3e8, 0xe0a526};

Rgb hazy(Rgb colour, double depth) { return blend(colour, kHaze, 0.7 * depth / kFarthest); }
double part_of(double metres, double period) { return metres / period - std::floor(metres / period); }

}  // namespace

struct StreetView::Vehicle {
  Spot spot;
  double length = 4.4;
  double width = 1.8;
  double height = 1.5;
  Rgb paint = 0;
};

// One column of pixels. Depths are along the camera's axis.
struct StreetView::Column {
  Offset at(double depth) const { return eye + ray * depth; }
  double height_at(int row, double depth) const { return kEyeHeight + (horizon - row - 0.5) * depth / focus; }
  int row_of(double height, double depth) const {
    return static_cast<int>(
        std::clamp(std::round(horizon + (kEyeHeight - height) * focus / depth), 0.0, 2 * horizon));
  }
  Rgb& operator[](int row) const { return top[static_cast<ptrdiff_t>(row) * stride]; }

  Rgb* top;
  int stride;
  double horizon;
  double focus;
  Offset eye;
  Offset ray;
};

StreetView::StreetView(media::PictureSize size)
    : pixels_(static_cast<size_t>(size.width) * size.height), picture_(size) {}

void StreetView::survey(const Drive& drive) {
  constexpr int kReach = static_cast<int>(kStreetWidth) + 3;
  distances_.assign(static_cast<size_t>(kSide) * kSide, kReach * kReach);
  const auto lay = [&](const Path& road) {
    for (const Spot& spot : road.spots()) {
      const Offset place = spot.place + Offset{kHalfTown, kHalfTown};
      const int column = static_cast<int>(place.east);
      const int row = static_cast<int>(place.north);
      for (int y = std::max(0, row - kReach); y <= std::min(kSide - 1, row + kReach); ++y) {
        for (int x = std::max(0, column - kReach); x <= std::min(kSide - 1, column + kReach); ++x) {
          const Offset apart{x - place.east, y - place.north};
          float& squared = distances_[static_cast<size_t>(y) * kSide + x];
          squared = std::min(squared, static_cast<float>(apart.along(apart)));
        }
      }
    }
  };
  lay(drive.our_road);
  std::ranges::for_each(drive.next_roads, lay);
  std::ranges::for_each(drive.later_roads, lay);
  for (float& distance : distances_) distance = std::sqrt(distance);
  surveyed_ = drive.seed;
}

double StreetView::from_road(const Offset& place) const {
  const double x = std::clamp(place.east + kHalfTown, 0.0, kSide - 1.001);
  const double y = std::clamp(place.north + kHalfTown, 0.0, kSide - 1.001);
  const int column = static_cast<int>(x);
  const int row = static_cast<int>(y);
  const float* near = &distances_[static_cast<size_t>(row) * kSide + column];
  const auto along = [&](const float* two) { return two[0] + (two[1] - two[0]) * (x - column); };
  return along(near) + (along(near + kSide) - along(near)) * (y - row);
}

void StreetView::draw_ground(Column& column) {
  const int horizon = static_cast<int>(column.horizon);
  for (int row = 0; row < horizon; ++row) column[row] = blend(0x5b93d6, kHaze, row / column.horizon);
  for (int row = horizon; row < picture_.height(); ++row) {
    const double depth = std::min(kFarthest, kEyeHeight * column.focus / (row - horizon + 0.5));
    const double aside = from_road(column.at(depth));
    const bool line = aside > kKerb - 0.45 && aside < kKerb - 0.3;
    column[row] = hazy(line                   ? 0xf0f0f0
                       : aside < kKerb        ? 0x5c5f66
                       : aside < kKerb + 0.25 ? 0x85827c
                                              : 0xaaa69c,
                       depth);
  }
}

// Gives its depth. A camera that is on no street, as on a bridge, sees no house.
double StreetView::draw_house(Column& column) {
  if (from_road(column.eye) >= kStreetWidth) return kFarthest;
  double depth = 0;
  for (double room = 1; room > 0.005; depth += room / column.ray.length()) {
    room = kStreetWidth - from_road(column.at(depth));
    if (depth >= kFarthest) return kFarthest;
  }
  const Offset wall = column.at(depth);
  const bool faces_east = std::abs(from_road(wall + Offset{0.5, 0}) - from_road(wall - Offset{0.5, 0})) >
                          std::abs(from_road(wall + Offset{0, 0.5}) - from_road(wall - Offset{0, 0.5}));
  const double along = faces_east ? wall.north : wall.east;
  const uint64_t house = mix(static_cast<uint64_t>(along / kHouseWidth + kHalfTown) * 4 +
                             (faces_east ? 2 : 0) + ((faces_east ? wall.east : wall.north) > 0 ? 1 : 0));
  const double roof = kStorey * static_cast<double>(2 + house / 8 % 3) + 0.5;
  const Rgb plain = hazy(blend(kWalls[house % kWalls.size()], 0, faces_east ? 0.2 : 0), depth);
  const Rgb glass = hazy(0x34465a, depth);
  const bool has_windows = std::abs(part_of(along, kHouseWidth / 4) - 0.5) < 0.22;
  for (int row = column.row_of(roof, depth), end = column.row_of(0, depth); row < end; ++row) {
    const double height = column.height_at(row, depth);
    column[row] = has_windows && std::abs(part_of(height, kStorey) - 0.58) < 0.24 ? glass : plain;
  }
  return depth;
}

void StreetView::draw_vehicle(Column& column, const Vehicle& vehicle, double hidden_from) {
  const Offset way = direction_of(vehicle.spot.heading);
  const Offset eye = column.eye - vehicle.spot.place;
  // The depths between which the ray lies within that reach of the middle, on one of the vehicle's axes.
  const auto slab = [](double from, double step, double reach) {
    return std::pair<double, double>(std::minmax((-reach - from) / step, (reach - from) / step));
  };
  const auto [end_in, end_out] = slab(eye.along(way), column.ray.along(way), vehicle.length / 2);
  const auto [side_in, side_out] = slab(eye.right_of(way), column.ray.right_of(way), vehicle.width / 2);
  const double depth = std::max(end_in, side_in);
  if (!(depth > 1 && depth < std::min({end_out, side_out, hidden_from}))) return;
  const bool side = side_in > end_in;
  const Offset hit = eye + column.ray * depth;
  const double outward =
      std::abs(side ? hit.along(way) / vehicle.length : hit.right_of(way) / vehicle.width) * 2;
  const bool lorry = vehicle.height > 2;
  const bool cabin = lorry ? hit.along(way) > vehicle.length / 2 - 1.4 : !side || outward < 0.55;
  const double roof = lorry || cabin ? vehicle.height : 0.9;
  for (int row = column.row_of(roof, depth), end = column.row_of(0, depth); row < end; ++row) {
    const double share = column.height_at(row, depth) / vehicle.height;
    Rgb colour = blend(vehicle.paint, 0, side ? 0.15 : 0);
    if (cabin && share > 0.62 && share < 0.9 && (side || outward < 0.88)) colour = 0x27384a;
    if (!side && share > 0.3 && share < 0.42 && outward > 0.55)
      colour = hit.along(way) > 0 ? 0xfffbe0 : 0xe8281e;
    if (share < 0.18 && std::abs(outward - (side ? 0.62 : 0.82)) > 0.17) continue;
    column[row] = hazy(share < 0.18 ? 0x141414 : colour, depth);
  }
}

const media::Picture& StreetView::draw(const Drive& drive, size_t actor, double seconds) {
  if (surveyed_ != drive.seed) survey(drive);
  const Spot eye = drive.actors[actor].run.at(seconds);
  std::vector<Vehicle> vehicles;
  for (size_t other = 0; other < drive.actors.size(); ++other)
    if (const Actor& it = drive.actors[other]; other != actor && !it.roadside && it.raised == 0)
      vehicles.push_back({.spot = it.run.at(seconds), .paint = kPaints[other % kPaints.size()]});
  if (drive.lorry) vehicles.push_back({drive.lorry->at(seconds), 8, 2.4, 3.3, 0xc4302b});
  std::ranges::sort(vehicles, std::greater{},
                    [&](const Vehicle& each) { return (each.spot.place - eye.place).length(); });

  const int width = picture_.width();
  for (int x = 0; x < width; ++x) {
    const double focus = kFocus * width;
    Column column{
        &pixels_[x],
        width,
        picture_.height() / 2.0,
        focus,
        eye.place,
        direction_of(eye.heading) + direction_of(eye.heading + 90) * ((x + 0.5 - width / 2.0) / focus)};
    draw_ground(column);
    const double house = draw_house(column);
    for (const Vehicle& vehicle : vehicles) draw_vehicle(column, vehicle, house);
  }
  libyuv::ARGBToI420(reinterpret_cast<const uint8_t*>(pixels_.data()), width * static_cast<int>(sizeof(Rgb)),
                     picture_.row(0, 0), picture_.width(0), picture_.row(1, 0), picture_.width(1),
                     picture_.row(2, 0), picture_.width(2), width, picture_.height());
  // A sensor's noise, without which an empty street would pass for a frozen camera.
  for (uint8_t& luma : picture_.bytes().first(pixels_.size())) {
    noise_ = noise_ * 6364136223846793005U + 1;
    luma += static_cast<uint8_t>(noise_ >> 62);
  }
  return picture_;
}

}  // namespace sidelink::lab
