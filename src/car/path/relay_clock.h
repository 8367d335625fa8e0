// A relay's clock, as a sender knows it from the replies of one session.
#pragma once

#include <algorithm>
#include <deque>

#include "wire/clock_bound.h"

namespace sidelink::car {

// A journey to a receiver is set against the replies of about the same time.
inline constexpr Duration kJourneysComparedFor = 2400ms;

class RelayClock {
 public:
  void observe(wire::ClockSample reply) { bound_.observe(reply); }

  // The reply was to a message that we sent at `asked`, and that the relay held for so long.
  void observe_trip(Instant asked, wire::ClockSample reply, std::optional<Duration> held) {
    if (bound_.is_refuted_by(wire::stamp(asked), reply.sent)) {
      bound_.reset(reply);
      uplinks_.clear();
    }
    if (!held) return;
    uplinks_.push_back({asked, reply.sent + -*held});
    while (asked - uplinks_.front().sent > 3 * kJourneysComparedFor / 2) uplinks_.pop_front();
  }

  wire::Stamp to_relay(Instant ours) const { return bound_.to_peer(wire::stamp(ours)); }

  // The last moment at which the relay should send what must be at a receiver by `due`. The bound is early by
  // our own quickest way down, which stands in for the receiver's. But a `journey` to the receiver that is
  // clearly quicker than our way up and down shows that its way down is shorter by as much. `jitter` is that
  // of round trips.
  wire::Stamp send_by(Instant due, Duration journey, Duration jitter) const {
    if (uplinks_.size() < kUplinksMin) return to_relay(due);
    Duration least = Duration::max(), most = Duration::min();
    for (const Uplink& uplink : uplinks_) {
      const Duration up_and_down = uplink.arrived - to_relay(uplink.sent);
      least = std::min(least, up_and_down);
      most = std::max(most, up_and_down);
    }
    return to_relay(due + std::max(least - std::min(most - least, jitter) - journey, 0us));
  }

 private:
  struct Uplink {
    Instant sent;
    wire::Stamp arrived{};
  };

  static constexpr size_t kUplinksMin = 3;

  wire::ClockBound bound_;
  std::deque<Uplink> uplinks_;
};

}  // namespace sidelink::car
