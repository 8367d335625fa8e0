// The clocks of a real process. "System" instants are the kernel's raw clock, which no time daemon can step
// or slew, plus the time for which the machine was suspended. The event loop and the ports speak them. A core
// is told the time by its own Clock, which need not agree with that.
//
// The kernel's timers and stamps, and the standard steady clock, are all on clocks that a daemon slews. So
// whatever comes from those, or goes to them, is translated here.
#pragma once

#include <optional>

#include "base/time.h"
#include "wire/shared_time.h"

namespace sidelink::node {

Instant system_now();

// How long the machine has been suspended since it started. The standard steady clock leaves that time out.
Duration time_suspended();

// How far daemons have slewed the other clocks ahead of ours.
Duration time_slewed();
// The kernel slews by a tenth at most, so that a span on its clocks is wrong by no more than this.
constexpr Duration slew_max(Duration span) { return span / 9; }

// What a span of ours is on the slewed clocks, or less: a timer that is set for it is not late.
Duration to_slewed(Duration span);
std::chrono::steady_clock::time_point to_steady(Instant system);

// For a timestamp of the past. A slew can only make it seem older, and the same stamp gives the same instant.
Instant from_steady(std::chrono::steady_clock::time_point steady);

// The machine's clocks as they are. Derive from it to give a process clocks that are wrong.
class Clock {
 public:
  virtual ~Clock() = default;

  // Inverses of each other, and never asked about kNever or kLongAgo.
  virtual Instant from_system(Instant system) const { return system; }
  virtual Instant to_system(Instant own) const { return own; }
  virtual WallTime wall() const;
  // Nothing unless the kernel says that the wall clock is synchronised. It costs a system call.
  virtual std::optional<wire::SharedTime> shared_time() const;
  virtual Duration suspended() const { return time_suspended(); }

  virtual Instant now() const { return from_system(system_now()); }

  // As to_system, for an instant that may be one of the two ends of time.
  Instant deadline_to_system(Instant own) const {
    return own >= kNever || own <= kLongAgo ? own : to_system(own);
  }
};

}  // namespace sidelink::node
