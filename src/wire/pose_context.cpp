#include "wire/pose_context.h"

#include <algorithm>

#include "wire/fields.h"

namespace sidelink::wire {
namespace {

constexpr double kAltitudeMin = -500;  // metres
constexpr double kAltitudeUnit = 0.1;
constexpr double kGradeUnit = 0.002;
constexpr double kOriginUnit = 1;
constexpr double kHeadingUnit = 360.0 / 256;

template <typename Whole>
void put_in_units(ByteWriter& out, double value, double unit) {
  using Limits = std::numeric_limits<Whole>;
  const auto units =
      static_cast<Whole>(std::clamp<long>(std::lround(value / unit), Limits::min(), Limits::max()));
  out.put(static_cast<std::make_unsigned_t<Whole>>(units));
}

double get_signed(ByteReader& in, double unit) { return static_cast<int8_t>(in.get<uint8_t>()) * unit; }

}  // namespace

void put_pose_context(ByteWriter& out, const Pose& pose) {
  put_flags(out, pose.roadside, pose.altitude.has_value(), pose.origin.has_value());
  if (pose.altitude) {
    put_in_units<uint16_t>(out, *pose.altitude - kAltitudeMin, kAltitudeUnit);
    put_in_units<uint8_t>(out, pose.altitude_error, kAltitudeUnit);
    put_in_units<int8_t>(out, pose.grade, kGradeUnit);
  }
  if (pose.origin) {
    put_in_units<int8_t>(out, pose.origin->offset.east, kOriginUnit);
    put_in_units<int8_t>(out, pose.origin->offset.north, kOriginUnit);
    put_in_units<int8_t>(out, turn_between(0, pose.origin->heading), kHeadingUnit);
  }
}

Pose get_pose_context(ByteReader& in, Pose pose) {
  bool has_altitude = false;
  bool has_origin = false;
  get_flags(in, pose.roadside, has_altitude, has_origin);
  if (has_altitude) {
    pose.altitude = kAltitudeMin + in.get<uint16_t>() * kAltitudeUnit;
    pose.altitude_error = in.get<uint8_t>() * kAltitudeUnit;
    pose.grade = get_signed(in, kGradeUnit);
  }
  if (has_origin)
    pose.origin = {{get_signed(in, kOriginUnit), get_signed(in, kOriginUnit)}, get_signed(in, kHeadingUnit)};
  return pose;
}

}  // namespace sidelink::wire
