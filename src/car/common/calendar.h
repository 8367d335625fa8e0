// The date under which a car files its bytes. It follows the time that its relay gave. Until one has, it
// takes its own clock if another car's agrees, and otherwise has no date.
#pragma once

#include <optional>

#include "base/calendar.h"

namespace sidelink::car {

class Calendar {
 public:
  // Another car's own clock, heard on the direct link.
  void note_witness(WallTime reading, Instant now) { witness_.emplace(reading, now); }
  void note_relay_time(WallTime time, Instant now);
  void update(WallTime own, Instant now);

  // These are as of the last update().
  std::optional<WallTime> time() const { return time_; }
  std::optional<std::chrono::seconds> error() const { return error_; }  // of its own clock
  // A second clock for a relay to weigh: one that has confirmed our own, or else the other car's.
  std::optional<WallTime> witness() const;

 private:
  std::optional<RemoteClock> witness_;
  std::optional<RemoteClock> agreed_;
  std::optional<WallTime> time_;
  std::optional<std::chrono::seconds> error_;
  Instant now_;
};

}  // namespace sidelink::car
