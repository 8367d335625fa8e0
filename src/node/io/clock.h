// The clocks of a real process. "System" instants are the kernel's boot clock, which runs on while the
// machine is suspended. The event loop and the ports speak it. A core is told the time by its own Clock,
// which need not agree with that.
#pragma once

#include "base/time.h"

namespace sidelink::node {

Instant system_now();

// How long the machine has been suspended since it started. The standard steady clock leaves that time out.
Duration time_suspended();
std::chrono::steady_clock::time_point to_steady(Instant system);
Instant from_steady(std::chrono::steady_clock::time_point steady);

// The machine's clocks as they are. Derive from it to give a process clocks that are wrong.
class Clock {
 public:
  virtual ~Clock() = default;

  // Inverses of each other, and never asked about kNever or kLongAgo.
  virtual Instant from_system(Instant system) const { return system; }
  virtual Instant to_system(Instant own) const { return own; }
  virtual WallTime wall() const;
  virtual Duration suspended() const { return time_suspended(); }

  virtual Instant now() const { return from_system(system_now()); }

  // As to_system, for an instant that may be one of the two ends of time.
  Instant deadline_to_system(Instant own) const {
    return own >= kNever || own <= kLongAgo ? own : to_system(own);
  }
};

}  // namespace sidelink::node
