#include "car/ahead/facing.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// A course that differs from the last by more than this many degrees is a reversal.
constexpr double kReversal = 120;

constexpr double kReversedMax = 20;  // A car that has gone this many metres the other way has turned round.

// A given heading is steady while it stays within this many degrees.
constexpr double kSteady = 10;

constexpr double kCreptMin = 4;     // metres
constexpr double kCreptErrors = 5;  // standard errors, which noise alone does not reach

// After a jump of more than this many metres, as through a tunnel, the car may face any way.
constexpr double kJumpMax = 50;

}  // namespace

void Facing::drive(const Position& position, const Course& course) {
  position_ = position;
  if (driven_ && std::abs(turn_between(driven_->heading, course.heading)) > kReversal) {
    if (!reversed_at_) reversed_at_ = position;
    if (offset_between(*reversed_at_, position).length() < kReversedMax) return;
  }
  reversed_at_.reset();
  driven_ = course;
}

void Facing::linger(const Position& position, double error, std::optional<double> given) {
  const Offset crept = offset_between(position_, position);
  if (crept.length() > std::max(kCreptMin, kCreptErrors * error))
    drive(position, {heading_of(crept), std::atan2(error, crept.length()) / to_radians(1)});
  // Exactly 0 is what many receivers say when they have no course.
  if (!given || *given == 0) return;
  if (!given_) given_ = Course{*given};
  given_wanders_ |= std::abs(turn_between(given_->heading, *given)) > kSteady;
}

void Facing::jump_to(const Position& position) {
  if (offset_between(position_, position).length() > kJumpMax) *this = {};
  position_ = position;
}

std::optional<Course> Facing::course() const {
  if (reversed_at_) return std::nullopt;
  return driven_ || given_wanders_ ? driven_ : given_;
}

}  // namespace sidelink::car
