// VP8's binary arithmetic coder (RFC 6386, section 7). A probability is that of a zero, in 256ths.
#pragma once

#include "base/bytes.h"
#include "media/vp8/simd.h"

namespace sidelink::media::vp8 {

class BoolWriter {
 public:
  // No decision takes more than a byte.
  static constexpr size_t bytes_max(size_t decisions) { return decisions + 16; }

  explicit BoolWriter(uint8_t* first) : next_(first) {}

  // It has no branch on the bit, since no processor could predict one.
  void put(uint32_t probability, uint32_t bit) {
    const uint32_t ones = 0 - bit;
    const uint32_t share = (probability ^ ones) + (ones & 257);  // of this bit's value
    const uint32_t scaled = range_ * share + (256 - share - bit);
    const uint32_t range = scaled >> 8;
    const int shift = __builtin_clz(scaled) ^ 16;
    low_ = (low_ + ((range_ - range) & ones)) << shift;
    range_ = range << shift;
    bits_ += shift;
    if (bits_ >= 40) [[unlikely]]
      emit(4);
  }

  // Gives the end of what was written.
  uint8_t* finish() {
    const int padding = 8 + (-bits_ & 7);
    low_ <<= padding;
    bits_ += padding;
    emit(bits_ / 8);
    return next_;
  }

 private:
  void emit(int bytes) {
    // A carry ends before the first byte, because the whole code is a fraction under 1.
    if (low_ >> bits_ != 0)
      for (uint8_t* earlier = next_; ++*--earlier == 0;) continue;
    store(next_, __builtin_bswap64(low_ << (64 - bits_)));
    next_ += bytes;
    bits_ -= 8 * bytes;
    low_ &= (uint64_t{1} << bits_) - 1;
  }

  uint8_t* next_;
  uint64_t low_ = 0;
  uint32_t range_ = 255;
  int bits_ = 8;  // in low_, apart from a carry
};

}  // namespace sidelink::media::vp8
