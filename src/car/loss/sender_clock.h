// What a receiver knows of its sender's clock, by which it sets deadlines. The sender bounds the two clocks
// by the receiver's quickest message, and tells it the bound in its notices.
//
// A sender of release 0.3.0 may have its clock slewed, and then goes on telling a bound that is late. Only a
// new join makes it start again. So one is asked for when a packet seems to arrive before its frame was
// captured, and when the sender's bound has stood for longer than a true one does.
#pragma once

#include "car/loss/shared_clock.h"

namespace sidelink::car {

class SenderClock {
 public:
  explicit SenderClock(wire::ClockSample welcomed) { bound_.reset(welcomed); }

  // A join may have been slow. So unless the earlier bound was in doubt, it stays for as long as the sender
  // would have kept it against slower messages.
  void on_rejoin(wire::ClockSample welcomed, Instant now);

  // Of the newest notice. It is `calm` if it came on the direct link, and the channel is not crowded.
  void on_notice(wire::ClockSample sample, bool calm, Instant arrived);
  void on_packet(wire::Stamp capture, Instant arrived);

  void on_shared_time(const std::optional<wire::SharedTime>& theirs,
                      const std::optional<wire::SharedTime>& ours, Instant arrived) {
    shared_.on_notice(theirs, ours, bound_, arrived);
  }
  void on_unsynchronised() { shared_.on_unsynchronised(); }

  // Our clock reads at least this when the sender's reads `theirs`.
  wire::Stamp to_ours(wire::Stamp theirs) const { return bound_.to_peer(theirs) + gain(theirs); }
  Duration gain(wire::Stamp theirs) const { return refuted_ ? 0us : shared_.gain(theirs, bound_); }
  SharedClockState shared_state() const { return shared_.state(); }

  bool wants_join() const;

 private:
  void take(wire::ClockSample sample, Instant now);

  wire::ClockBound bound_;
  wire::ClockSample earlier_;  // the bound before the last join
  Instant earlier_until_ = kLongAgo;
  SharedClock shared_;
  int repeats_ = 0;       // calm notices in a row that told the same old bound
  bool refuted_ = false;  // every frame is then taken to be late
};

}  // namespace sidelink::car
