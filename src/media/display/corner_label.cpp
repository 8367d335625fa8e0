#include "media/display/corner_label.h"

#include <algorithm>
#include <span>

namespace sidelink::media {
namespace {

// These are as bright as a lost view, so that they do not flash.
constexpr Colour kViolet{84, 178, 146};
constexpr Colour kAsphalt{90};
constexpr Colour kSeen{170, 140, 134};
constexpr Colour kCamera{135, 195, 165};

constexpr double kSpanMin = 50;  // metres across the plan
constexpr double kRoadWidth = 7;
constexpr double kHalfView = 30;  // degrees

// In pixels: `east` is to the right, and `north` is down. The corners go round in either order.
void fill_convex(Picture& picture, Box clip, std::initializer_list<Offset> corners, Colour colour) {
  const std::span all(corners.begin(), corners.size());
  for (int y = clip.y; y < clip.y + clip.height; ++y) {
    double left = HUGE_VAL;
    double right = -HUGE_VAL;
    for (size_t i = 0; i < all.size(); ++i) {
      const Offset& from = all[i];
      const Offset& to = all[(i + 1) % all.size()];
      if ((from.north <= y + 0.5) == (to.north <= y + 0.5)) continue;
      const double x = std::lerp(from.east, to.east, (y + 0.5 - from.north) / (to.north - from.north));
      left = std::min(left, x);
      right = std::max(right, x);
    }
    const auto column = [&](double x) {
      return static_cast<int>(std::clamp<double>(x + 0.5, clip.x, clip.x + clip.width));
    };
    for (int x = column(left); x < column(right); ++x) {
      picture.row(0, y)[x] = colour.y;
      picture.row(1, y / 2)[x / 2] = colour.u;
      picture.row(2, y / 2)[x / 2] = colour.v;
    }
  }
}

// Only colour changes, so it hides nothing.
void tint_border(Picture& picture, int width) {
  for (int y = 0; y < picture.height(1); ++y) {
    const int run = std::min(y >= picture.height(1) - width ? picture.width(1) : width, picture.width(1));
    for (const auto& [plane, value] : {std::pair(1, kViolet.u), std::pair(2, kViolet.v)}) {
      std::fill_n(picture.row(plane, y), run, value);
      std::fill_n(picture.row(plane, y) + picture.width(1) - run, run, value);
    }
  }
}

void draw_banner(Picture& picture, const CornerPlan& plan, Box strip, int letter_scale) {
  constexpr int kArrows = 3;
  const int arrow = strip.height * 2 / 3;
  const int ends = even(std::min((kArrows + 1) * arrow, strip.width / 4));
  fill(picture, strip, kViolet);
  Text(banner_of(plan), letter_scale)
      .draw_centred(picture, {ends, strip.y, strip.width - 2 * ends, strip.height}, kWhite);
  const double way = plan.camera_heading < 0 ? -1 : 1;
  for (int i = 0; i < kArrows; ++i) {
    const Offset tip{strip.width / 2.0 + way * (strip.width / 2.0 - (i + 0.5) * arrow),
                     strip.y + strip.height / 2.0};
    const double size = 0.35 * strip.height;
    fill_convex(picture, strip,
                {tip, tip + Offset{-way * 1.5 * size, -size}, tip + Offset{-way * 1.5 * size, size}},
                {kWhite});
  }
}

void draw_plan(Picture& picture, const CornerPlan& plan, Box box) {
  const Offset corner{0, plan.corner};
  const Offset looks = direction_of(plan.camera_heading);
  const Offset seen = plan.camera + looks * (kSpanMin / 2);
  const auto [west, east] = std::minmax({plan.us.east, plan.camera.east, corner.east, seen.east});
  const auto [south, north] = std::minmax({plan.us.north, plan.camera.north, corner.north, seen.north});
  const Offset middle{(west + east) / 2, (south + north) / 2};
  const double span = std::max(kSpanMin, 1.35 * std::max(east - west, north - south));
  const auto at = [&](const Offset& place) {
    const Offset apart = (place - middle) * (box.width / span);
    return Offset{box.x + box.width / 2.0 + apart.east, box.y + box.height / 2.0 - apart.north};
  };
  const auto road = [&](const Offset& from, const Offset& to) {
    const Offset side = direction_of(heading_of(to - from) + 90) * (std::max(kRoadWidth, span / 14) / 2);
    fill_convex(picture, box, {at(from + side), at(to + side), at(to - side), at(from - side)}, kAsphalt);
  };
  const auto wedge = [&](const Offset& tip, double heading, double degrees, double length, Colour colour) {
    fill_convex(picture, box,
                {at(tip), at(tip + direction_of(heading - degrees) * length),
                 at(tip + direction_of(heading + degrees) * length)},
                colour);
  };
  const auto marker = [&](const Offset& place, double heading, Colour colour) {
    wedge(place + direction_of(heading) * (span / 10), heading + 180, 22, span / 5, colour);
  };
  fill(picture, box, kSlate);
  // Only as much of each road as is known.
  road(corner - Offset{0, 2 * span}, corner + Offset{0, kRoadWidth / 2});
  road((plan.camera - corner).along(looks) < 0 ? plan.camera - looks * span : corner,
       plan.camera + looks * (2 * span));
  // Its view is two thin rays, since a solid cone reads as an arrow that points the other way.
  for (const double edge : {-kHalfView, kHalfView})
    wedge(plan.camera, plan.camera_heading + edge, 2, span / 3, kSeen);
  marker(plan.camera, plan.camera_heading, kCamera);
  marker(plan.us, plan.our_heading, {kWhite});
}

}  // namespace

std::string_view banner_of(const CornerPlan& plan) {
  return plan.camera_heading < 0 ? "NOT THE ROAD AHEAD: CORNER VIEW, LOOKING LEFT"
                                 : "NOT THE ROAD AHEAD: CORNER VIEW, LOOKING RIGHT";
}

void draw_corner_label(Picture& picture, const CornerPlan& plan, Box strip, int letter_scale) {
  strip.height = std::min(strip.height, picture.height());
  tint_border(picture, std::max(1, picture.height() / 80));
  draw_banner(picture, plan, strip, letter_scale);
  const int side = even(std::min(picture.height(), picture.width()) / 4);
  draw_plan(picture, plan, {picture.width() - side, picture.height() - side, side, side});
}

}  // namespace sidelink::media
