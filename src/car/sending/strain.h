// How much smaller one receiver's lasting misses call for frames to be, as under scattered loss or behind a
// slow cell. It knows nothing of bursts, or of the other receivers.
//
// A smaller frame is damaged less often, so such misses fall nearly in proportion. The size settles where as
// many are missed as an ordinary street misses anyway, and grows back when there are fewer. To miss fewer
// than that would cost more sharpness than it is worth. See journal/smaller-while-it-pays.md.
#pragma once

#include <algorithm>
#include <cmath>

namespace sidelink::car {

class Strain {
 public:
  // Once for each frame, with the chance that the receiver missed it.
  void note(double missed) {
    excess_ = std::clamp(excess_ + missed - kBorne, 0.0, kExcessBorne + kExcessMax);
  }

  // Of the usual size.
  double share() const { return std::exp(-kStep * std::max(excess_ - kExcessBorne, 0.0)); }

 private:
  static constexpr double kBorne = 0.04;     // of frames
  static constexpr double kExcessBorne = 4;  // frames, which chance alone may take
  static constexpr double kStep = 0.15;      // each further miss takes so much off the size
  static constexpr double kExcessMax = 8.5;  // beyond those, and then frames have four packets of fifteen

  double excess_ = 0;  // frames that were missed beyond those that are borne
};

}  // namespace sidelink::car
