#include "car/ahead/fix_judge.h"

#include <algorithm>
#include <utility>

#include "base/pose.h"

namespace sidelink::car {
namespace {

// A car that gives no speed may have stopped dead since its last leg, unless that was driven faster than
// this.
constexpr double kPaceUnstoppable = 8;

// A leg is long enough for noise not to matter: this many metres, and this many standard errors.
constexpr double kLegMin = 8;
constexpr double kLegErrors = 10;
constexpr Duration kLegStanding = 2s;

// Even in a U-turn, a car gets this share of a leg's length away from its start.
constexpr double kStraightnessMin = 0.3;

constexpr Duration kHeldUpMax = 10s;

}  // namespace

bool FixJudge::believes(const Position& position, std::optional<double> speed, double error, Instant at) {
  const bool moving = speed ? *speed >= kMovingSpeed : pace_ > kPaceUnstoppable;
  if (leg_ && moving && position == last_) return false;
  last_ = position;
  const Duration gap = at - std::exchange(last_at_, at);
  if (gap > kPoseLife) {
    const double claimed = leg_ ? speed.value_or(0) * to_seconds(std::min(gap, kHeldUpMax)) : 0;
    leg_ = {.from = position, .began = at, .owed = leg_ ? still_owed(claimed, position) : 0};
    return agrees_ = true;
  }
  if (speed && moving) leg_->least += *speed * to_seconds(gap);
  leg_->most += (speed.value_or(kSpeedMax) + kMovingSpeed) * to_seconds(gap);

  const double length = std::max(kLegMin, kLegErrors * error);
  const double gone = leg_->furthest =
      std::max(leg_->furthest, offset_between(leg_->from, position).length());
  if (std::max(gone, leg_->least) < length && (moving || at - leg_->began < kLegStanding)) return agrees_;
  agrees_ = (leg_->least < length || gone >= kStraightnessMin * leg_->least) &&
            gone <= 2 * leg_->most + leg_->owed + length;
  pace_ = agrees_ && at > leg_->began ? gone / to_seconds(at - leg_->began) : 0;
  const double owed = agrees_ && moving ? still_owed(leg_->least + leg_->owed, position) : 0;
  leg_ = {.from = position, .began = at, .owed = std::min(owed, speed.value_or(0) * to_seconds(kHeldUpMax))};
  return agrees_;
}

// Fixes that were held up come in a burst, in which the newer ones make up the way that the oldest lacks.
double FixJudge::still_owed(double claimed, const Position& position) const {
  return std::max(0.0, claimed - offset_between(leg_->from, position).length());
}

}  // namespace sidelink::car
