// Comparing wall clocks, none of which is trusted alone.
#pragma once

#include "base/time.h"

namespace sidelink {

using Day = std::chrono::sys_days;

constexpr Day day_of(WallTime time) { return std::chrono::floor<std::chrono::days>(time); }

// Names the day of bytes that a car counted before it knew the date.
inline constexpr Day kNoDay{std::chrono::days{0xffff}};

// Readings are whole seconds, and each may be a second or two old.
inline constexpr std::chrono::seconds kClocksAgreeWithin = 5s;

// A clock that is further than this from the agreed time is reported.
inline constexpr std::chrono::seconds kClockWrongBeyond = 30s;

// Machines that boot without a time read about the same, which proves nothing.
inline constexpr WallTime kClockUnsetBefore = Day{std::chrono::year{2025} / 1 / 1};

constexpr bool is_set(WallTime reading) { return reading >= kClockUnsetBefore; }

// Only a clock that is unset or absurd gives a day outside these.
inline constexpr Day kFirstPlausibleDay = day_of(kClockUnsetBefore);
inline constexpr Day kLastPlausibleDay{std::chrono::year{2099} / 12 / 31};

constexpr bool is_plausible(Day day) { return kFirstPlausibleDay <= day && day <= kLastPlausibleDay; }

constexpr bool clocks_agree(WallTime a, WallTime b) {
  return is_set(a) && is_set(b) && std::chrono::abs(a - b) <= kClocksAgreeWithin;
}

// Another party's wall clock, carried forward on our monotonic one.
class RemoteClock {
 public:
  RemoteClock(WallTime reading, Instant at) : reading_(reading), at_(at) {}

  WallTime read(Instant now) const { return reading_ + std::chrono::round<std::chrono::seconds>(now - at_); }

 private:
  WallTime reading_;
  Instant at_;
};

}  // namespace sidelink
