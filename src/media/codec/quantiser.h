// The quantisers that the encoder chooses from, of which 0 is the sharpest.
#pragma once

#include <algorithm>
#include <array>

namespace sidelink::media {

inline constexpr int kQuantiserMax = 63;

// The step for the brightness at each quantiser, in halves of an orthonormal coefficient.
inline constexpr std::array<int, kQuantiserMax + 1> kSteps{
    2,  3,   4,   5,   6,   7,   8,   9,   10,  11,  12,  13,  14,  15,  16,  17,  18,  19,  20,  21, 22, 24,
    25, 27,  28,  30,  32,  34,  36,  38,  40,  43,  45,  48,  51,  54,  57,  60,  64,  68,  72,  78, 84, 90,
    96, 102, 108, 114, 122, 131, 140, 149, 158, 167, 177, 189, 201, 213, 225, 239, 254, 269, 284, 300};

// The coarsest one whose step is at most that.
constexpr int quantiser_for_step(double step) {
  return std::max(
      0, static_cast<int>(std::ranges::count_if(kSteps, [&](int each) { return each <= step; })) - 1);
}

}  // namespace sidelink::media
