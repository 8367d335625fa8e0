// Tells a receiver that keeps falling behind without losing anything, as when its feedback is held up or
// comes only over cellular, from one that has just joined or come out of a burst, and soon catches up.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::car {

class Lag {
 public:
  // At each picture. True if the receiver has only now proved to lag.
  bool note(bool behind, Duration interval, Instant capture) {
    if (capture - behind_at_ > kCaughtUpAfter) total_ = 0us;
    if (!behind || capture == behind_at_) return false;
    if (total_ == 0us) since_ = capture;
    behind_at_ = capture;
    const bool lagged = lags();
    total_ += interval;
    return lags() && !lagged;
  }
  // A burst explains why it is behind.
  void note_excused() { total_ = lags() ? total_ : 0us; }

  bool lags() const { return total_ >= kCatchingUpMax; }
  Instant since() const { return since_; }

 private:
  static constexpr Duration kCatchingUpMax = 400ms;
  static constexpr Duration kCaughtUpAfter = 1s;

  Instant since_;
  Instant behind_at_ = kLongAgo;
  Duration total_{};  // for which it has been behind since then
};

}  // namespace sidelink::car
