// Chooses the size of each frame. It sends and spends nothing.
//
// In a collision burst a frame of many packets never arrives whole, and costs far more to repair than the cap
// allows. A frame of a few packets may arrive, and is cheaper when it does not. But a small frame also earns
// little budget, so frames shrink only while the budget can bear that, and has no better use. They also
// shrink to what the radio can carry, when its queue has not emptied since the last frame.
#pragma once

#include <deque>
#include <span>

#include "base/frame.h"
#include "car/sending/budget.h"
#include "car/sending/softening_ration.h"

namespace sidelink::car {

class FrameSizer {
 public:
  // What is known of the links as a frame is about to be encoded.
  struct Conditions {
    std::span<const double> burst_losses;  // for each receiver, the share that a burst is taking, or 0
    size_t radio_queue_bytes = 0;
    double least_bytes_per_s = 0;  // that pay for a repair path
    int64_t room = 0;  // what the budget would have left in every window, were the frame to earn nothing
    bool worthwhile = false;  // what a small frame would save of a burst is worth that loss of income
  };

  explicit FrameSizer(double nominal_bytes_per_s, const SourceInfo& source = {})
      : nominal_(nominal_bytes_per_s), ration_(source) {}

  // The size to ask the source for, or 0 for its usual one.
  size_t choose(Instant capture, const Conditions& conditions);

  bool asked_small(Instant capture) const { return std::ranges::count(asked_small_, capture) > 0; }
  void note_sent(Instant capture, size_t bytes);

  SofteningRation& ration() { return ration_; }

  bool can_shrink() const { return nominal_ > 0; }

  // What the radio is thought to carry, if that is under the nominal rate.
  std::optional<double> radio_bytes_per_s() const { return radio_rate_; }

 private:
  void gauge_radio(size_t queue_bytes, Instant capture, Duration interval);
  size_t size_for_bursts(Instant capture, Duration interval, const Conditions& conditions);

  double nominal_;
  SofteningRation ration_;
  Instant last_capture_ = kLongAgo;
  Instant sent_capture_ = kLongAgo;
  Duration interval_usual_ = kCaptureGapMax;  // it falls at once, and rises slowly
  Instant burst_at_ = kLongAgo;               // the last capture that met a burst
  std::deque<Instant> asked_small_;           // captures that are still in the encoder

  std::optional<double> radio_rate_;
  Instant busy_at_;         // when the radio last had a queue
  double busy_rate_ = 0;    // what it carried then
  size_t queue_bytes_ = 0;  // at the last capture
  size_t radio_bytes_ = 0;  // those, and the frame sent since
};

}  // namespace sidelink::car
