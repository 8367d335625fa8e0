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
  // How far this reaches in a direction of unit length, and how far to the right of that direction.
  double along(const Offset& direction) const { return east * direction.east + north * direction.north; }
  double right_of(const Offset& direction) const { return east * direction.north - north * direction.east; }

  friend bool operator==(const Offset&, const Offset&) = default;
  Offset operator+(const Offset& other) const { return {east + other.east, north + other.north}; }
  Offset operator-(const Offset& other) const { return {east - other.east, north - other.north}; }
  Offset operator*(double factor) const { return {east * factor, north * factor}; }
};

inline constexpr double kMetresPerDegree = 111'320;

constexpr double to_radians(double degrees) { return degrees * std::numbers::pi / 180; }

// Headings are in degrees clockwise from north. A turn is from -180 to 180, and positive to the right.
inline Offset direction_of(double heading) {
  return {std::sin(to_radians(heading)), std::cos(to_radians(heading))};
}
inline double heading_of(const Offset& way) {
  return std::fmod(std::atan2(way.east, way.north) / to_radians(1) + 360, 360);
}
inline double turn_between(double from, double to) { return std::remainder(to - from, 360); }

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
