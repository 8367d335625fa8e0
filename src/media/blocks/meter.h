// A coder for syntax.h that writes nothing, and adds up what the decisions would cost as the chances stand.
#pragma once

#include "media/blocks/range_coder.h"

namespace sidelink::media::blocks {

// Of a zero, for each 512th of a chance.
inline constexpr auto kZeroBits = [] {
  std::array<float, 512> bits{};
  for (size_t i = 0; i < bits.size(); ++i) {
    // A logarithm by squaring, so that no library's last digit can change a frame.
    double rest = 512 / (static_cast<double>(i) + 0.5);
    for (float digit = 1; digit > 0.001F; digit /= 2, rest *= rest)
      for (; rest >= 2; rest /= 2) bits[i] += digit;
  }
  return bits;
}();

inline float bits_of(Chance chance, bool bit) { return kZeroBits[(chance >> 7) ^ (bit ? 511 : 0)]; }

struct Meter {
  static constexpr bool kWrites = true;

  bool code(Chance chance, bool bit) {
    bits += bits_of(chance, bit);
    return bit;
  }
  bool branch(Chance chance, bool bit) { return code(chance, bit); }
  uint32_t code_even(int count, uint32_t value) {
    bits += static_cast<float>(count);
    return value;
  }

  float bits = 0;
};

}  // namespace sidelink::media::blocks
