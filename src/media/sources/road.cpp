#include "media/sources/road.h"

#include <libyuv/convert.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <span>

#include "base/random.h"
#include "media/sources/rgb.h"

namespace sidelink::media {
namespace {

// Lengths are in metres: x to the right of the road's middle, y up, z ahead of the camera.
constexpr double kSpeed = 22;  // a second
constexpr double kCameraX = 1.8;
constexpr double kCameraY = 1.5;
constexpr double kLaneWidth = 3.6;
constexpr double kNearest = 2;
constexpr double kFarthest = 320;
constexpr double kHorizonShare = 0.52;  // of the picture's height

constexpr Rgb kHaze = 0xc9d8e4;

// `light` is from 0 to 255, and 255 leaves the colour as it is.
Rgb shade(Rgb colour, uint32_t light) {
  return ((colour & 0xff00ff) * light >> 8 & 0xff00ff) | ((colour & 0x00ff00) * light >> 8 & 0x00ff00);
}

double draw(uint64_t key) { return static_cast<double>(mix(key) >> 11) * 0x1p-53; }

// Smooth noise from 0 to 1 that repeats every `period`, with ever finer detail laid over it.
double clouds(double x, double y, uint64_t period, int layers) {
  double sum = 0;
  double weight = 0.5;
  for (int layer = 0; layer < layers; ++layer, x *= 2, y *= 2, period *= 2, weight /= 2) {
    const auto column = static_cast<uint64_t>(x);
    const auto row = static_cast<uint64_t>(y);
    const auto ease = [](double t) { return t * t * (3 - 2 * t); };
    const auto along = [&](uint64_t line) {
      const uint64_t key = (line % period << 32) + (period << 16);
      return std::lerp(draw(key + column % period), draw(key + (column + 1) % period), ease(x - column));
    };
    sum += weight * std::lerp(along(row), along(row + 1), ease(y - row));
  }
  return sum + weight;
}

// A tile of light values, for asphalt, grass and leaves alike.
constexpr uint32_t kGrainSide = 256;
const uint8_t* grain_row(int64_t row) {
  static const auto tile = [] {
    std::array<uint8_t, kGrainSide * kGrainSide> light{};
    for (size_t y = 0, i = 0; y < kGrainSide; ++y)
      for (size_t x = 0; x < kGrainSide; ++x, ++i)
        light[i] = static_cast<uint8_t>(170 + 70 * clouds(x / 32.0, y / 32.0, 8, 4) + 15 * draw(i));
    return light;
  }();
  return &tile[(row & (kGrainSide - 1)) * kGrainSide];
}

std::vector<Rgb> draw_backdrop(int width, int height) {
  std::vector<Rgb> pixels(static_cast<size_t>(width) * height);
  for (int column = 0; column < width; ++column) {
    const double x = static_cast<double>(column) / height;
    const double mountain = 0.46 * clouds(x * 1.5, 7, 64, 6) - 0.03;
    const double hill = 0.16 * clouds(x * 2, 21, 64, 7) - 0.01;
    for (int row = 0; row < height; ++row) {
      const double y = 1 - static_cast<double>(row) / height;
      Rgb colour = blend(kHaze, 0x3f7fd0, std::sqrt(y));
      colour =
          blend(colour, 0xfcfcff, (clouds(x * 2, 9 * std::sqrt(y), 64, 4) - 0.52) * 5 * std::min(1.0, y * 2));
      colour = blend(colour, blend(0xa9bdd0, 0x7890b0, y * 4), (mountain - y) * height);
      pixels[static_cast<size_t>(row) * width + column] =
          blend(colour, blend(0x9db5a0, 0x678a72, y * 12), (hill - y) * height);
    }
  }
  return pixels;
}

struct Rectangle {
  double x, y, width, height;  // x is its middle, and y its bottom
};

// One picture's camera and brushes.
class Scene {
 public:
  Scene(std::span<Rgb> pixels, PictureSize size, double seconds)
      : pixels_(pixels),
        size_(size),
        focus_(0.85 * size.width),
        horizon_(static_cast<int>(size.height * kHorizonShare)),
        seconds_(seconds),
        travelled_(seconds * kSpeed),
        bend_(0.0009 * std::sin(seconds / 4)),
        camera_x_(kCameraX + 0.2 * std::sin(seconds / 1.3)) {}

  void draw_sky(std::span<const Rgb> backdrop) {
    const auto slide = static_cast<size_t>(size_.width * 0.18 * (1 - std::cos(seconds_ / 4)));
    for (int y = 0; y < horizon_; ++y)
      std::ranges::copy(backdrop.subspan(backdrop.size() / horizon_ * y + slide, size_.width), row(y));
  }

  void draw_ground() {
    for (int y = horizon_; y < size_.height; ++y) {
      const double z = std::min(kCameraY * focus_ / (y - horizon_ + 0.5), kFarthest);
      const auto band = [&](double from, double to, Rgb colour) {
        paint(y, column(from, z), column(to, z), hazy(colour, z));
      };
      std::fill_n(row(y), size_.width, hazy(0x6fa243, z));
      band(-kLaneWidth - 1.3, kLaneWidth + 1.3, 0xb7aa8c);
      band(-kLaneWidth - 0.6, kLaneWidth + 0.6, 0x64676e);
      for (const double x : {-kLaneWidth, kLaneWidth}) band(x - 0.07, x + 0.07, 0xffffff);
      if (std::fmod(travelled_ + z, 12) < 4) band(-0.08, 0.08, 0xffd84a);
      if (z < 90)
        roughen(y, 0, size_.width, -column(0, z) * z / focus_ * 40, z / focus_ * 40, (travelled_ + z) * 12);
    }
  }

  // From far to near, so that what is nearer hides what is behind it.
  void draw_objects() {
    constexpr double kSpacing = 6;
    constexpr double kTrafficSpacing = 170;
    const double oncoming = travelled_ * 2;
    auto car = static_cast<int64_t>((oncoming + kFarthest) / kTrafficSpacing);
    const double lorry_z = 30 + 9 * std::sin(seconds_ / 3);
    for (auto place = static_cast<int64_t>((travelled_ + kFarthest) / kSpacing);; --place) {
      const double z = place * kSpacing - travelled_;
      if (z < kNearest) return;
      for (const int side : {-1, 1}) {
        const uint64_t key = mix(place * 2 + (side > 0 ? 1 : 0));
        if (draw(key) < 0.55) draw_tree(side * (9 + 45 * std::pow(draw(key + 1), 2)), z, key);
        if (place % 4 == 0) draw_post(side * (kLaneWidth + 1.2), z);
      }
      const auto here = [&](double at) { return at > z - kSpacing && at > kNearest; };
      for (; here(car * kTrafficSpacing - oncoming); --car)
        draw_car(car * kTrafficSpacing - oncoming, mix(car));
      if (lorry_z <= z && here(lorry_z)) draw_lorry(lorry_z);
    }
  }

 private:
  Rgb* row(int y) { return &pixels_[static_cast<size_t>(y) * size_.width]; }
  double column(double x, double z) const {
    return size_.width / 2.0 + (x - camera_x_ + bend_ * z * z) * focus_ / z;
  }
  double line(double y, double z) const { return horizon_ + (kCameraY - y) * focus_ / z; }
  int clip_column(double x) const { return static_cast<int>(std::clamp<double>(x, 0, size_.width)); }
  static Rgb hazy(Rgb colour, double z) { return blend(colour, kHaze, z / kFarthest * 0.6); }

  // Pixels that are partly covered are blended, or edges would crawl.
  void paint(int y, double from, double to, Rgb colour, double cover = 1) {
    Rgb* pixels = row(y);
    const int first = clip_column(from);
    const int end = clip_column(std::ceil(to));
    for (int x = first; x < end; ++x) {
      if (cover >= 1 && x > first && x < end - 1) x = std::fill_n(pixels + x, end - 1 - x, colour) - pixels;
      pixels[x] = blend(pixels[x], colour, cover * (std::min(to, x + 1.0) - std::max<double>(from, x)));
    }
  }

  // Lays the grain over part of a row. Column 0 falls on `start` in the tile, and each pixel moves on by
  // `step`.
  void roughen(int y, double from, double to, double start, double step, double grain_y) {
    const uint8_t* light = grain_row(static_cast<int64_t>(grain_y));
    const auto stride = static_cast<int64_t>(step * 0x1p16);
    const auto origin = static_cast<int64_t>(start * 0x1p16);
    Rgb* pixels = row(y);
    for (int x = clip_column(from), end = clip_column(to); x < end; ++x)
      pixels[x] = shade(pixels[x], light[(origin + x * stride) >> 16 & (kGrainSide - 1)]);
  }

  // An upright shape whose width at each height, from 0 at its bottom to 1 at its top, is a share of the
  // rectangle's.
  template <typename Outline>
  void shape(Rectangle box, double z, Rgb colour, bool leafy, Outline outline) {
    const double top = line(box.y + box.height, z);
    const double bottom = line(box.y, z);
    const double middle = column(box.x, z);
    colour = hazy(colour, z);
    for (int y = std::max(0, static_cast<int>(top)); y < std::min<double>(size_.height, bottom); ++y) {
      const double height = std::clamp((bottom - y - 0.5) / (bottom - top), 0.0, 1.0);
      const double half = outline(height) * box.width / 2 * focus_ / z;
      const double cover = std::min(bottom, y + 1.0) - std::max<double>(top, y);
      paint(y, middle - half, middle + half, leafy ? shade(colour, 200 + 55 * height) : colour, cover);
      const double step = z / focus_ * 45;
      if (leafy) roughen(y, middle - half + 1, middle + half, -middle * step, step, height * box.height * 45);
    }
  }

  void block(Rectangle box, double z, Rgb colour, double taper = 0) {
    shape(box, z, colour, false, [=](double height) { return 1 - taper * height; });
  }

  void oval(Rectangle box, double z, Rgb colour, bool leafy = false) {
    shape(box, z, colour, leafy, [](double height) { return 2 * std::sqrt(height * (1 - height)); });
  }

  void draw_tree(double x, double z, uint64_t key) {
    // Trees rise over the last stretch, instead of appearing at once.
    const double size = (4.5 + 4 * draw(key + 2)) * std::min(1.0, (kFarthest - z) / 60 + 0.01);
    const Rgb green = blend(0x2f6b3a, 0x78a838, draw(key + 3));
    oval({x, -0.08, size * 0.6, 0.16}, z, 0x3d6129);
    block({x, 0, size * 0.06, size * 0.45}, z, 0x54402e, 0.3);
    if (draw(key + 4) < 0.4) {
      shape({x, size * 0.15, size * 0.55, size * 1.1}, z, shade(green, 200), true,
            [](double height) { return (1 - height) * (1 - 0.3 * std::fmod(height * 7, 1)); });
      return;
    }
    for (uint64_t i = 0; i < 7; ++i)
      oval({x + size * 0.45 * (draw(key + 10 + i) - 0.5), size * (0.25 + 0.06 * i), size * 0.42, size * 0.36},
           z, shade(green, 190 + 10 * i), true);
  }

  void draw_post(double x, double z) {
    block({x, 0, 0.12, 1}, z, 0xf2f2f2);
    block({x, 0.68, 0.12, 0.2}, z, 0x22242a);
    block({x, 0.73, 0.05, 0.1}, z, 0xff9a2a);
  }

  void draw_car(double z, uint64_t key) {
    constexpr std::array<Rgb, 4> kPaints{0xc4302b, 0x2b5fb8, 0xe0a526, 0xdfe3e8};
    const Rgb body = kPaints[key % kPaints.size()];
    const double x = -kLaneWidth / 2;
    oval({x, -0.08, 2.3, 0.25}, z, 0x2a2c30);
    for (const double side : {-1, 1}) block({x + side * 0.72, 0, 0.26, 0.4}, z, 0x141414);
    block({x, 0.25, 1.8, 0.68}, z, body, 0.04);
    block({x, 0.92, 1.68, 0.54}, z, shade(body, 220), 0.25);
    block({x, 0.96, 1.5, 0.42}, z, 0x27384a, 0.22);
    block({x, 0.36, 0.8, 0.32}, z, 0x1c1e22);
    for (const double side : {-1, 1}) oval({x + side * 0.64, 0.6, 0.36, 0.2}, z, 0xfffbe0);
  }

  void draw_lorry(double z) {
    const double x = kLaneWidth / 2;
    oval({x, -0.08, 3, 0.3}, z, 0x2a2c30);
    for (const double side : {-1, 1}) block({x + side * 0.9, 0, 0.55, 0.8}, z, 0x141414);
    block({x, 0.5, 2.4, 0.45}, z, 0x33363c);
    block({x, 0.95, 2.5, 2.7}, z, 0xb4bac2);
    for (const double side : {-1, 1}) {
      block({x + side * 0.6, 1.03, 1.15, 2.54}, z, 0xeef0f2);
      block({x + side * 0.6, 2, 1.15, 0.45}, z, 0x1f7a8c);
      block({x + side * 0.3, 1.03, 0.04, 2.54}, z, 0x8a9098);
      block({x + side * 0.98, 0.66, 0.36, 0.16}, z, 0xe8281e);
    }
  }

  std::span<Rgb> pixels_;
  PictureSize size_;
  double focus_;  // in pixels
  int horizon_;
  double seconds_;
  double travelled_;
  double bend_;
  double camera_x_;
};

}  // namespace

Road::Road(const PictureFormat& format)
    : format_(format),
      backdrop_(
          draw_backdrop(format.size.width * 7 / 5, static_cast<int>(format.size.height * kHorizonShare))),
      pixels_(static_cast<size_t>(format.size.width) * format.size.height),
      picture_(format.size) {}

Result<const Picture*> Road::read() {
  Scene scene(pixels_, format_.size, static_cast<double>(count_++) / format_.fps);
  scene.draw_sky(backdrop_);
  scene.draw_ground();
  scene.draw_objects();
  libyuv::ARGBToI420(reinterpret_cast<const uint8_t*>(pixels_.data()), picture_.width() * sizeof(Rgb),
                     picture_.row(0, 0), picture_.width(0), picture_.row(1, 0), picture_.width(1),
                     picture_.row(2, 0), picture_.width(2), picture_.width(), picture_.height());
  return &picture_;
}

}  // namespace sidelink::media
