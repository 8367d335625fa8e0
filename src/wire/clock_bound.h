// Translates our instants to a peer's clock, always erring early. It assumes nothing about link delays
// except that a message arrives after it was sent.
//
// Our clocks are never slewed, but those of release 0.3.0 may be. One that has been leaves a bound that is
// late, and that no later sample seems to better. So a bound is given up once its samples contradict it.
#pragma once

#include <optional>

#include "wire/format.h"

namespace sidelink::wire {

// One message from the peer: when it left, on the peer's clock, and when it arrived, on ours.
struct ClockSample {
  Stamp sent{};
  Stamp arrived{};
};

class ClockBound {
 public:
  // Two clocks may run apart by one part in this many: 500 ppm.
  static constexpr int kDriftDivisor = 2000;
  // Slower samples must go on for this long before a bound is given up.
  static constexpr Duration kDoubtedAfter = 800ms;

  // Keeps the sample that gives the tightest bound. Drift loosens an old one, so a newer one wins in time.
  void observe(ClockSample sample) {
    if (!best_ || is_tighter(sample, *best_)) reset(sample);
  }

  // The same, for a link whose delay is mostly steady. There a sample is soon bettered, unless a clock has
  // moved or the channel is full. Only the first makes many in a row slower by the same amount, and then the
  // quickest of those takes its place.
  void observe_steady(ClockSample sample) {
    observe(sample);
    if (sample.arrived - best_->arrived < kDoubtedAfter) return;
    if (doubts_ == 0 || std::chrono::abs(sample.sent - translate(doubted_, sample.arrived)) > kAlike) {
      doubts_ = 0;
      doubted_ = sample;
    }
    if (doubts_++ == 0 || is_tighter(sample, heir_)) heir_ = sample;
    if (doubts_ >= kDoubtsMax && sample.arrived - doubted_.arrived >= kDoubtedAfter) reset(heir_);
  }

  void reset(ClockSample sample) {
    best_ = sample;
    doubts_ = 0;
  }

  // The peer's clock read `theirs` some time after ours read `ours`. The bound must not say that it read
  // more.
  bool is_refuted_by(Stamp ours, Stamp theirs) const { return best_ && to_peer(ours) - theirs > 0us; }

  // The peer's clock reads at least this when ours reads `ours`. Early by the best sample's delay.
  Stamp to_peer(Stamp ours) const { return translate(*best_, ours); }

  static Stamp translate(ClockSample by, Stamp ours) {
    const Duration since = ours - by.arrived;
    return by.sent + (since - std::chrono::abs(since) / kDriftDivisor - 2us);
  }

  const std::optional<ClockSample>& best() const { return best_; }

 private:
  static constexpr Duration kAlike = 4ms;
  static constexpr int kDoubtsMax = 8;

  static bool is_tighter(ClockSample sample, ClockSample than) {
    return sample.sent - translate(than, sample.arrived) >= 0us;
  }

  std::optional<ClockSample> best_;
  ClockSample heir_;
  ClockSample doubted_;  // the first of them. A queue that drains leaves it behind, in however small steps
  int doubts_ = 0;
};

}  // namespace sidelink::wire
