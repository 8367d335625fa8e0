// How overdue one receiver is for a rescue. It knows nothing of the budget.
//
// A narrow stream can pay for about one repair a second, and the market's price is then too low for any. So a
// receiver that has missed enough cheap frames since its last rescue may have one at any price. The more it
// has missed, the deeper it may reach into the budget's reserve, which serves the hungriest first.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::car {

class Hunger {
 public:
  void note_rescue(Instant now) {
    misses_ = packets_ = 0;
    rescued_at_ = now;
  }

  // A heavy burst takes every frame, and would put its receiver before the others for seconds. `weight` is
  // the chance that the frame is missed without a repair.
  void note_miss(size_t packets, double chance, double burst_loss, double weight = 1) {
    if (packets > kCheapPacketsMax || chance < kChanceCounted || burst_loss >= kHeavyLoss) return;
    misses_ += weight;
    packets_ += weight * static_cast<double>(packets);
  }

  // From 0, if that repair must go by the market, to 1. The dearer it is than those that were missed, and the
  // less likely to be in time, the more must have been missed first. No cheaper one may ever come: a radio
  // with slots loses packets in twos.
  double for_repair(size_t packets, double chance, Instant now) const {
    if (misses_ == 0) return 0;
    const double yield = chance * std::min(packets_ / misses_ / static_cast<double>(packets), 1.0);
    const bool overdue =
        packets <= kCheapPacketsMax && misses_ * yield * yield > kMissesMin && now - rescued_at_ > kRescueGap;
    return overdue ? std::min(misses_ / kMissesFull, 1.0) : 0;
  }

 private:
  // Promise 5 owes a rescue within 2 s and twenty more chances.
  static constexpr Duration kRescueGap = 1900ms;
  static constexpr double kMissesMin = 8;
  static constexpr double kMissesFull = 28;

  static constexpr size_t kCheapPacketsMax = 2;
  static constexpr double kChanceCounted = 0.25;
  static constexpr double kHeavyLoss = 0.5;

  double misses_ = 0;
  double packets_ = 0;  // that those lacked
  Instant rescued_at_ = kLongAgo;
};

}  // namespace sidelink::car
