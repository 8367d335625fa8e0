// The time that the lab charges for our codec's work, which the checker must therefore allow.
#pragma once

#include <algorithm>
#include <cmath>

namespace sidelink::lab::record {

// All three are shares of a usual whole picture's.
inline double codec_work_of(double area, double bytes) {
  // Measured on real roads at the usual rate. The rest goes by area. Bytes cost time mostly because fewer
  // blocks are skipped, so there is a limit to how much slower a dense tile is.
  constexpr double kWorkByBytes = 0.55;
  constexpr double kDenseWorkMax = 2;
  return std::min(std::lerp(area, bytes, kWorkByBytes), kDenseWorkMax * area);
}

}  // namespace sidelink::lab::record
