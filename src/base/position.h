// Places on the map. A city is small enough to be flat.
#pragma once

#include <cmath>
#include <numbers>

namespace sidelink {

struct Position {
  double latitude = 0;  // degrees
  double longitude = 0;

  friend bool operator==(const Position&, const Position&) = default;
};

// In metres.
struct Offset {
  double east = 0;
  double north = 0;

  double length() const { return std::hypot(east, north); }
};

inline constexpr double kMetresPerDegree = 111'320;

constexpr double to_radians(double degrees) { return degrees * std::numbers::pi / 180; }

inline Offset offset_between(const Position& from, const Position& to) {
  return {std::remainder(to.longitude - from.longitude, 360) * kMetresPerDegree *
              std::cos(to_radians(from.latitude)),
          (to.latitude - from.latitude) * kMetresPerDegree};
}

inline Position moved(const Position& from, const Offset& by) {
  return {
      from.latitude + by.north / kMetresPerDegree,
      std::remainder(from.longitude + by.east / kMetresPerDegree / std::cos(to_radians(from.latitude)), 360)};
}

}  // namespace sidelink
