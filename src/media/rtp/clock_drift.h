// Follows the drift of a camera's clock from ours, without taking a growing lag for it. An oscillator keeps
// its rate from the start, and a queue does not. So the range of believable rates begins wide, closes in on
// the rate that is seen, and never opens again. Rates are shares of the time that passes, and are positive
// for a camera whose clock is slow.
#pragma once

#include "base/time.h"

namespace sidelink::media {

class ClockDrift {
 public:
  static constexpr double kMax = 2e-3;  // twice the gap between 29.97 and 30 frames a second

  // Takes a frame that came `lag` after it was due, and `passed` after the last by their timestamps. Gives
  // how much later frames are due from now on. That is negative for a frame that came before it was due.
  Duration follow(Duration passed, Duration lag, Instant arrived);
  // What was seen before this instant is no evidence of drift.
  void begin_at(Instant now);

  double likely() const;
  bool lag_stands() const { return level_ > 0us; }

 private:
  // How far the due time has moved against the timestamps, while they went on by `passed`.
  struct Slip {
    Duration passed{};
    Duration slipped{};
  };
  // Lag is judged by its least in each span of half a second.
  struct Span {
    Instant began;
    Duration least = Duration::max();
    Slip slip;
  };

  Duration judge(const Span& span, Duration lag, Instant now);
  void measure(const Slip& slip);

  Span span_;
  Duration level_{};  // at which the lag stands, or none if frames are on time
  Instant level_since_;
  Slip trial_;  // which has yet to prove to be drift
  Slip proved_{.passed = 1us};
  Duration gain_{};  // lately
  Duration gain_most_{};
  double rate_least_ = -kMax;
  double rate_most_ = kMax;
  double rate_ = kMax;  // at which the due time moves now
};

}  // namespace sidelink::media
