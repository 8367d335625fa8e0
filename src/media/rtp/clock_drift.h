// How fast a camera's clock may be drifting from ours, as a share of the time that passes. A camera that is
// slow has a positive drift. An oscillator keeps its rate from the start, and a queue does not. So the range
// begins wide, closes in on the rate that is seen, and never opens again.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::media {

class ClockDrift {
 public:
  static constexpr double kMax = 2e-3;  // twice the gap between 29.97 and 30 frames a second

  // The camera's clock lost `slip` during `span`.
  void measure(Duration slip, Duration span) {
    slip_ += slip;
    span_ += span;
    const double doubt = ratio(kError) + kWander;
    most_ = std::clamp(ratio(slip_) + doubt, kWander, most_);
    least_ = std::clamp(ratio(slip_) - doubt, least_, -kWander);
  }

  double most() const { return most_; }
  double nearest_to(double drift) const { return std::clamp(drift, least_, most_); }
  double likely() const { return nearest_to(to_ms(slip_) / to_ms(std::max(span_, kTrustedAfter))); }

 private:
  static constexpr double kWander = 1e-4;  // of two crystals, over a car's range of temperature
  static constexpr Duration kError = 8ms;  // of a measured slip, as an encoder's own delay varies
  static constexpr Duration kTrustedAfter = 3s;

  double ratio(Duration part) const { return to_ms(part) / to_ms(span_); }

  Duration slip_{};
  Duration span_ = 1us;
  double least_ = -kMax;
  double most_ = kMax;
};

}  // namespace sidelink::media
