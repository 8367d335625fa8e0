// The date that a car puts on its datagrams. It has three clocks to go by: its own, that of the car that it
// sends to or watches, and its relay's. So no single wrong one decides. The other two readings may be old, so
// while no two agree, the time last agreed goes on: by its own clock, or by the monotonic one if that jumps.
#pragma once

#include <optional>

#include "base/calendar.h"

namespace sidelink::car {

class Calendar {
 public:
  // The other car's, which may have been taken up to `age_max` ago.
  void note_witness(WallTime reading, Instant now, Duration age_max = {});
  void note_relay_time(WallTime reading, Instant now) { relay_.emplace(reading, now); }
  void update(WallTime own, Instant now);

  // These are as of the last update().
  Day today() const { return today_; }  // kNoDay while the two cars disagree and no relay has answered
  std::optional<WallTime> agreed() const { return agreed_; }  // the time that two clocks last agreed on
  std::optional<std::chrono::seconds> error() const { return error_; }  // of its own clock, against that time

 private:
  std::optional<RemoteClock> witness_;
  std::optional<RemoteClock> relay_;
  std::optional<RemoteClock> last_agreed_;
  std::optional<RemoteClock> own_;
  std::optional<RemoteClock> unstepped_;  // our clock as it was before its last step
  Instant stepped_at_ = kLongAgo;
  Day today_ = kNoDay;
  std::optional<WallTime> agreed_;
  std::optional<std::chrono::seconds> error_;
};

}  // namespace sidelink::car
