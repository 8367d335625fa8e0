// Paints cars about 200 m away onto pictures, and judges what a driver would see of them. They appear, drift
// and go. At 1280 by 720 each is a patch of 10 by 8 pixels, lighter or darker than its surroundings.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "base/random.h"
#include "media/codec/layout.h"
#include "media/codec/tile_format.h"

namespace sidelink::media {

struct Sightings {
  int seen = 0;       // cars within the window
  int faded = 0;      // of those, the ones with under half their contrast
  int gone = 0;       // places within the window that a car has just left for good
  int lingering = 0;  // of those, the ones that still show half a car

  double kept_share() const { return 1 - 1.0 * faded / seen; }
};

class FarCars {
 public:
  FarCars(int grey_levels, uint64_t seed) : grey_levels_(grey_levels), entropy_(seed) {}

  void paint(Picture& picture, Horizon horizon) {
    scale_ = picture.width() / 1280.0;
    for (size_t lane = 0; lane < kCars; ++lane) {
      Car& car = cars_[lane];
      if (car.frames_left <= -kFramesWatched) car = new_car(picture, horizon, lane);
      if (--car.frames_left < 0) continue;
      car.x += car.speed;
      const Window patch = patch_of(car, picture);
      const double around = mean_around(picture, patch);
      if (car.sign == 0) car.sign = around > 170 || (around > 80 && draw(0, 1) < 0.5) ? -1 : 1;
      const auto level = static_cast<uint8_t>(std::clamp(around + car.sign * grey_levels_, 0.0, 255.0));
      for (int y = patch.y; y < patch.y + patch.height; ++y)
        std::fill_n(picture.row(0, y) + patch.x, patch.width, level);
    }
  }

  // `shown` is what came of the picture that was painted last.
  void look(const Picture& painted, const Picture& shown, Window window, Sightings& sightings) const {
    for (const Car& car : cars_) {
      const Window patch = patch_of(car, painted);
      if (joined(window, surroundings_of(patch)) != window) continue;
      const auto contrast = [&](const Picture& picture) {
        return car.sign * (sum_of(picture, patch) / area_of(patch) - mean_around(picture, patch));
      };
      if (car.frames_left >= 0) {
        ++sightings.seen;
        sightings.faded += contrast(shown) < contrast(painted) / 2 ? 1 : 0;
      } else {
        ++sightings.gone;
        sightings.lingering += contrast(shown) - contrast(painted) > grey_levels_ / 2.0 ? 1 : 0;
      }
    }
  }

 private:
  static constexpr size_t kCars = 6;
  static constexpr int kFramesWatched = 4;  // after a car has gone
  static constexpr int kMargin = 4;         // pixels of surroundings on each side

  struct Car {
    double x = 0;
    double y = 0;
    double speed = 0;
    int frames_left = -kFramesWatched;
    int sign = 0;
  };

  double draw(double least, double most) {
    return std::lerp(least, most, static_cast<double>(entropy_.next()) * 0x1p-64);
  }

  Car new_car(const Picture& picture, Horizon horizon, size_t lane) {
    const double offset = 110 * (static_cast<double>(lane) - (kCars - 1) / 2.0) + draw(-15, 15);
    return {horizon.x * picture.width() + scale_ * offset,
            horizon.y * picture.height() + scale_ * draw(-16, 16), scale_ * draw(-0.8, 0.8),
            static_cast<int>(draw(5, 35))};
  }

  Window patch_of(const Car& car, const Picture& picture) const {
    const auto width = static_cast<uint16_t>(std::lround(10 * scale_));
    const auto height = static_cast<uint16_t>(std::lround(8 * scale_));
    return {static_cast<uint16_t>(std::clamp<double>(car.x, kMargin, picture.width() - width - kMargin)),
            static_cast<uint16_t>(std::clamp<double>(car.y, kMargin, picture.height() - height - kMargin)),
            width, height};
  }

  static Window surroundings_of(Window patch) {
    return {static_cast<uint16_t>(patch.x - kMargin), static_cast<uint16_t>(patch.y - kMargin),
            static_cast<uint16_t>(patch.width + 2 * kMargin),
            static_cast<uint16_t>(patch.height + 2 * kMargin)};
  }

  static double sum_of(const Picture& picture, Window window) {
    double sum = 0;
    for (int y = window.y; y < window.y + window.height; ++y)
      for (int x = window.x; x < window.x + window.width; ++x) sum += picture.row(0, y)[x];
    return sum;
  }

  static double mean_around(const Picture& picture, Window patch) {
    const Window both = surroundings_of(patch);
    return (sum_of(picture, both) - sum_of(picture, patch)) / (area_of(both) - area_of(patch));
  }

  int grey_levels_;
  SeededEntropy entropy_;
  double scale_ = 1;
  std::array<Car, kCars> cars_;  // each has a stretch of the horizon to itself
};

}  // namespace sidelink::media
