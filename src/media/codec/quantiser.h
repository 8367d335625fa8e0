// The quantisers that the encoder chooses from, of which 0 is the sharpest. They are half of VP8's.
#pragma once

#include <algorithm>
#include <array>

namespace sidelink::media {

inline constexpr int kQuantiserMax = 63;

// The step for the brightness coefficients at each quantiser (RFC 6386, section 14.1).
inline constexpr std::array<int, kQuantiserMax + 1> kSteps{
    4,  5,  6,   7,   8,   9,   11,  12,  13,  14,  16,  17,  19,  21,  22,  23,  24,  25,  27,  28, 29, 30,
    31, 32, 33,  34,  35,  37,  39,  41,  43,  45,  47,  49,  51,  53,  55,  57,  60,  64,  68,  72, 78, 84,
    90, 96, 102, 108, 114, 122, 131, 140, 149, 158, 167, 177, 189, 201, 213, 225, 239, 254, 269, 284};

// The coarsest one whose step is at most that.
constexpr int quantiser_for_step(double step) {
  return std::max(
      0, static_cast<int>(std::ranges::count_if(kSteps, [&](int each) { return each <= step; })) - 1);
}

}  // namespace sidelink::media
