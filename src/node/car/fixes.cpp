#include "node/car/fixes.h"

#include <algorithm>

namespace sidelink::node {
namespace {

constexpr double kSpeedMax = 150;
constexpr Duration kAgeMax = 60s;
constexpr Duration kSpeedMeasuredOver = 900ms;

}  // namespace

// The checks are written so that NaN fails too.
Result<Pose> Fixes::take(const Fix& fix, Instant now) {
  if (!(std::abs(fix.latitude) <= 90)) return fail("latitude must be from -90 to 90");
  if (!(std::abs(fix.longitude) <= 180)) return fail("longitude must be from -180 to 180");
  if (!(std::abs(fix.heading - 180) <= 180)) return fail("heading must be from 0 to 360");
  if (fix.speed && !(*fix.speed >= 0 && *fix.speed <= kSpeedMax))
    return fail("speed must be from 0 to {} metres a second", kSpeedMax);
  if (fix.age < 0us || fix.age > kAgeMax) return fail("the fix must be from 0 to {} ms old", kAgeMax / 1ms);

  Pose pose{fix.latitude, fix.longitude, fix.heading, 0, now - fix.age};
  if (newest_ && pose.at < newest_->at) return *newest_;
  if (earlier_ && earlier_->expired(pose.at)) earlier_.reset();
  if (earlier_ && pose.at - earlier_->at < kSpeedMeasuredOver) {
    pose.speed = fix.speed.value_or(newest_->speed);
  } else {
    const double metres =
        earlier_ ? offset_between({earlier_->latitude, earlier_->longitude}, {pose.latitude, pose.longitude})
                       .length()
                 : 0;
    pose.speed =
        fix.speed.value_or(earlier_ ? std::min(metres / to_seconds(pose.at - earlier_->at), kSpeedMax) : 0);
    earlier_ = pose;
  }
  return *(newest_ = pose);
}

}  // namespace sidelink::node
