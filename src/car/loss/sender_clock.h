// What a receiver knows of its sender's clock, by which it sets deadlines. The sender bounds the two clocks
// by the receiver's quickest message, and tells it the bound in its notices.
//
// The tightest bound is kept, however slow later messages are. Only a message that seems to arrive before
// one of its own stamps ends it, since that proves that a clock has stopped or jumped. Notices say when they
// were sent, so they show any pause that is longer than a round trip.
#pragma once

#include "car/loss/shared_clock.h"

namespace sidelink::car {

class SenderClock {
 public:
  explicit SenderClock(wire::ClockSample welcomed, Duration radio_delay_min = {})
      : radio_delay_min_(radio_delay_min) {
    bound_.reset(welcomed);
  }

  void on_rejoin(wire::ClockSample welcomed);
  void on_notice(wire::ClockSample sample, Instant arrived);
  void on_stamp(wire::Timestamp theirs, Instant arrived);  // the sender's clock had read that by then

  void on_shared_time(const std::optional<wire::SharedTime>& theirs,
                      const std::optional<wire::SharedTime>& ours, Instant arrived) {
    shared_.on_notice(theirs, ours, bound_, arrived);
  }
  void on_unsynchronised() { shared_.on_unsynchronised(); }

  // Our clock reads at least this when the sender's reads `theirs`.
  wire::Timestamp to_ours(wire::Timestamp theirs) const { return bound_.to_peer(theirs) + gain(theirs); }
  Duration gain(wire::Timestamp theirs) const { return refuted_ ? 0us : shared_.gain(theirs, bound_); }
  SharedClockState shared_state() const { return shared_.state(); }

  bool wants_join() const { return refuted_; }  // only that makes the sender start its bound again

 private:
  wire::ClockBound bound_;
  Duration radio_delay_min_;
  SharedClock shared_{radio_delay_min_};
  bool refuted_ = false;  // every frame is then taken to be late
};

}  // namespace sidelink::car
