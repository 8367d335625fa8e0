// When a receiver sends a train of feedback only for its timestamps. It sends nothing itself.
//
// A receiver's deadlines are early by its quickest message's delay, and it withholds a frame that comes in
// that doubt. A radio with slots makes each message wait for a random one, so few are quick. But all that
// wait go in the same block, so of a train that spans the radio's window one only just makes its slot. That
// is worth its airtime while frames come near their deadline. See journal/clocks-in-doubt.md.
#pragma once

#include "car/channel/settings.h"

namespace sidelink::car {

class StampTrain {
 public:
  explicit StampTrain(const std::optional<Slots>& slots) : radio_(slots) {}

  // A frame's last packet has just come, with so much time to spare by our bound.
  bool is_wanted(Duration spare, Instant now) const {
    return radio_ && std::chrono::abs(spare) < radio_->window + radio_->short_window &&
           now >= ends_at_ + kRest;
  }
  void begin(Instant now) {
    next_ = now;
    ends_at_ = now + radio_->short_window;
  }

  // Whether a message is due. Once it is the last, none is next.
  bool take(Instant now) {
    if (now < next_) return false;
    next_ = now + radio_->slot < ends_at_ ? now + radio_->slot : kNever;
    return true;
  }
  Instant next() const { return next_; }

 private:
  static constexpr Duration kRest = 300ms;  // in which drift loosens the bound by 0.15 ms

  std::optional<Slots> radio_;
  Instant next_ = kNever;
  Instant ends_at_ = kLongAgo;
};

}  // namespace sidelink::car
