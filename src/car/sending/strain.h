// Makes a lone stream's frames smaller while that pays, as under scattered loss or behind a slow cell.
#pragma once

#include <algorithm>
#include <cmath>

#include "car/common/knob.h"

namespace sidelink::car {

class Strain {
 public:
  // Once for each frame, with the chance that the viewer missed it.
  void note(double missed) {
    const double borne = KNOB(B, 0.03) / std::pow(share(), KNOB(P, 0.5));
    excess_ = std::clamp(excess_ + missed - borne, 0.0, KNOB(DEAD, 4) + KNOB(LOGMAX, 1.4) / KNOB(STEP, 0.15));
  }

  double share() const { return std::exp(-KNOB(STEP, 0.15) * std::max(excess_ - KNOB(DEAD, 4), 0.0)); }

 private:
  double excess_ = 0;
};

}  // namespace sidelink::car
