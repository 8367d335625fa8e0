#pragma once

#include <algorithm>
#include <chrono>
#include <ctime>

#include "node/io/clock.h"

namespace sidelink::node {

// The kernel stamps arrivals with the wall clock, which may be stepped or slewed. This turns them into
// system instants that are never earlier than the truth: a timestamp that a step may have spoilt becomes
// "now".
class TimestampReader {
 public:
  // `slewed_last` is of a time when nothing was waiting.
  TimestampReader(std::chrono::nanoseconds& offset_last, Duration slewed_last) {
    // Losing the core between the two readings would look like a step, and hide the age of a whole backlog.
    for (int tries = 0; tries < 3; ++tries) {
      const Instant before = system_now();
      wall_ = std::chrono::system_clock::now().time_since_epoch();
      now_ = system_now() + 1us;
      if (now_ - before < 20us) break;
    }
    slewed_ = time_slewed();
    gained_ = std::max(slewed_ - slewed_last, 0us);
    const auto offset = wall_ - now_.time_since_epoch() - slewed_;
    steady_ = std::chrono::abs(offset - offset_last) < 100us;
    offset_last = offset;
  }

  bool steady() const { return steady_; }
  Instant now() const { return now_ - 1us; }
  Duration slewed() const { return slewed_; }

  Instant instant_of(const timespec& stamp) const {
    const auto age = std::chrono::floor<Duration>(wall_ - std::chrono::seconds(stamp.tv_sec) -
                                                  std::chrono::nanoseconds(stamp.tv_nsec));
    return std::min(now(), now_ - age + std::min(gained_, slew_max(age)));
  }

 private:
  std::chrono::nanoseconds wall_;
  Instant now_;
  Duration slewed_;
  Duration gained_;
  bool steady_;
};

}  // namespace sidelink::node
