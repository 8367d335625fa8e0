// A relay's clock, as a sender knows it from one session.
//
// The bound on it is early by the quickest way down that has been timed, so a deadline that it translates
// leaves a repair that long. A reply times only our own way down. Where that is slow, a receiver's is timed
// too: the relay says when an answer reached it, and the receiver says when it came.
#pragma once

#include <algorithm>
#include <deque>

#include "car/path/timing.h"
#include "wire/cellular.h"
#include "wire/clock_bound.h"

namespace sidelink::car {

// A shared clock that is wrong can make a journey seem this much shorter than it was.
inline constexpr Duration kJourneyError = 2ms;

class RelayClock {
 public:
  wire::Timestamp to_relay(Instant ours) const { return bound_.to_peer(wire::timestamp_of(ours)); }

  void observe(wire::ClockSample reply) { bound_.observe(reply); }

  // The reply was to a message that we sent at `asked`, and that the relay held for so long. An attach
  // has no `counter`.
  void observe_trip(Instant asked, std::optional<uint32_t> counter, wire::ClockSample reply, Duration held) {
    if (bound_.is_refuted_by(wire::timestamp_of(asked), reply.sent)) {
      bound_.reset(reply);
      uplinks_.clear();
    }
    if (held >= wire::kHeldMax) return;
    uplinks_.push_back({asked, reply.sent + -held});
    if (uplinks_.size() > kUplinksKept) uplinks_.pop_front();
    if (counter && counter == timed_.counter && !timed_.at_relay) timed_.at_relay = uplinks_.back().arrived;
    conclude();
  }

  // Whether a receiver that a message reaches in that time has a clearly quicker way down than the bound
  // allows.
  bool is_early_for(Duration journey) const {
    return !uplinks_.empty() && std::ranges::all_of(uplinks_, [&](const Uplink& uplink) {
      return uplink.arrived - to_relay(uplink.sent) > journey + 3 * kJourneyError;
    });
  }

  // That answer has just been sent, in a message that asks for a reply.
  void time_answer(const wire::Answer& answer, uint32_t counter) {
    timed_ = {answer.car, answer.echo, counter};
  }
  void note_arrival(CarId car, uint16_t number, Instant arrived) {
    if (car != timed_.car || number != timed_.number) return;
    timed_.at_receiver = arrived;
    conclude();
  }

 private:
  static constexpr size_t kUplinksKept = 5;

  struct Uplink {
    Instant sent;
    wire::Timestamp arrived{};
  };
  struct Timed {
    CarId car{};
    std::optional<uint16_t> number;
    std::optional<uint32_t> counter;
    std::optional<wire::Timestamp> at_relay;
    Instant at_receiver = kNever;
  };

  void conclude() {
    if (!timed_.at_relay || timed_.at_receiver == kNever) return;
    bound_.observe({*timed_.at_relay, wire::timestamp_of(timed_.at_receiver + kJourneyError)});
    timed_ = {};
  }

  wire::ClockBound bound_;
  std::deque<Uplink> uplinks_;
  Timed timed_;
};

}  // namespace sidelink::car
