#include "car/ahead/facing.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// A course that differs from the last by more than this many degrees is a reversal.
constexpr double kReversal = 120;

// A course within this many degrees of the way that the car faced shows that it still does.
constexpr double kSameWay = 45;

// A car is in a forward gear once it has gone so many metres at a speed that is brisk for reversing, or so
// many at any. If it was seen to set off the opposite way, it needs a speed at which nobody reverses.
constexpr double kForwardMetres = 20;
constexpr double kBriskSpeed = 4.5;
constexpr double kForwardSpeed = 8;
constexpr double kReversedMax = 200;

// A car can turn round at walking pace, within the noise of its positions. The headings that it gives
// meanwhile are too rough to steer by, but they cast doubt after so many metres.
constexpr double kAstrayMax = 3;

// A given heading is steady while it stays within this many degrees.
constexpr double kSteady = 10;

constexpr double kCreptMin = 4;     // metres
constexpr double kCreptErrors = 5;  // standard errors, which noise alone does not reach

constexpr double kBackedMin = 2.5;
constexpr double kDriftSpeed = 0.25;  // at which the fixes of a car that stands may wander
constexpr double kAtRestMax = 1;

// After a jump of more than this many metres, as through a tunnel, the old course says nothing.
constexpr double kJumpMax = 50;

}  // namespace

bool Facing::is_forward(const Position& position, const Course& course, double speed) const {
  const std::optional<Course> known = driven_ || !given_at_rest_ || given_wanders_ ? driven_ : given_;
  const double turn = known ? std::abs(turn_between(known->heading, course.heading)) : 0;
  if (known ? turn <= (doubted_at_ || !driven_ ? kSameWay : kReversal) : speed >= kForwardSpeed) return true;
  const bool fast = speed >= (turn > kReversal ? kForwardSpeed : kBriskSpeed);
  return offset_between(doubted_at_.value_or(position), position).length() >=
         (fast ? kForwardMetres : kReversedMax);
}

void Facing::drive(const Position& position, const Course& course, double speed) {
  position_ = position;
  crept_astray_ = furthest_ = 0;
  if (!is_forward(position, course, speed)) {
    if (!doubted_at_) doubted_at_ = position;
    return;
  }
  doubted_at_.reset();
  driven_ = course;
}

void Facing::linger(const Lingering& fix) {
  if (has_backed(fix)) {
    doubted_at_ = doubted_at_.value_or(fix.position);
    position_ = fix.position;
    furthest_ = 0;
  }
  const Offset chord = offset_between(position_, fix.position);
  if (crept_astray_ == 0 && chord.length() > std::max(kCreptMin, kCreptErrors * fix.error))
    drive(fix.position, {heading_of(chord), std::atan2(fix.error, chord.length()) / to_radians(1)}, 0);
  crept_ += fix.crept.value_or(0);
  // Exactly 0 is what many receivers say when they have no course.
  if (fix.heading.value_or(0) != 0) note_given(fix);
}

// A turn in three points may end where it began, so its fixes show it only by going back on their way.
bool Facing::has_backed(const Lingering& fix) {
  if (!driven_ || fix.crept == 0) return false;
  // The smoothed position overshoots at a stop, and the other is noisy, so both must agree.
  const auto along = [&](const Position& position) {
    return offset_between(position_, position).along(direction_of(driven_->heading));
  };
  const double smoothed = along(fix.position);
  const double unsmoothed = along(fix.unsmoothed);
  furthest_ = std::max(furthest_ - kDriftSpeed * fix.seconds, std::min(smoothed, unsmoothed));
  return furthest_ - std::max(smoothed, unsmoothed) > std::max(kBackedMin, kCreptErrors * fix.scatter);
}

void Facing::note_given(const Lingering& fix) {
  const double crept = fix.crept.value_or(0);
  const bool astray = driven_ && std::abs(turn_between(driven_->heading, *fix.heading)) > kSameWay;
  crept_astray_ = std::clamp(crept_astray_ + (astray ? crept : -crept), 0.0, 2 * kAstrayMax);
  if (crept_astray_ > kAstrayMax && !doubted_at_) doubted_at_ = fix.position;
  if (given_) given_wanders_ |= std::abs(turn_between(given_->heading, *fix.heading)) > kSteady;
  if (given_ || crept > 0 || crept_ > kAtRestMax || doubted_at_) return;
  given_ = Course{*fix.heading};
  given_at_rest_ = fix.crept.has_value();
}

void Facing::jump_to(const Position& position, bool unseen) {
  const bool has_driven = driven_.has_value();
  if (offset_between(position_, position).length() > kJumpMax) *this = {};
  if (unseen && has_driven) doubted_at_ = position;
  position_ = position;
  furthest_ = 0;
}

std::optional<Course> Facing::course() const {
  if (doubted_at_) return std::nullopt;
  return driven_ || given_wanders_ ? driven_ : given_;
}

}  // namespace sidelink::car
