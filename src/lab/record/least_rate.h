// The most that promise 5 allows for the least rate that pays for a repair path.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstddef>

namespace sidelink::lab::record {

// The promise gives 0.5 Mbps for headers of 28 bytes, 0.7 for 48 and 1 for 100, under a cap of 8%. Between
// those the line is straight, and under another cap it is the rate that earns as much.
inline double least_bytes_per_s_max(size_t overhead_bytes, double budget_share) {
  const double headers = std::max(static_cast<double>(overhead_bytes), 28.0);
  const double mbps = headers <= 48 ? 0.5 + (headers - 28) / 100
                                    : std::max(0.7 + 0.3 * (headers - 48) / 52, (46 + headers) / 148);
  return std::round(mbps * 1e6 / 8 * 0.08 / budget_share);
}

}  // namespace sidelink::lab::record
