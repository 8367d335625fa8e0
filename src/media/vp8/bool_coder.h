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

class BoolReader {
 public:
  explicit BoolReader(ByteView bytes) : next_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool get(uint32_t probability) {
    if (spare_ < 0) [[unlikely]]
      fill();
    const uint32_t split = (range_ * probability + (256 - probability)) >> 8;
    const bool bit = value_ >> 56 >= split;
    if (bit) {
      range_ -= split;
      value_ -= uint64_t{split} << 56;
    } else {
      range_ = split;
    }
    normalise();
    return bit;
  }

  // The same as get(128) ? -size : size, with no branch.
  int get_signed(int size) {
    if (spare_ < 0) [[unlikely]]
      fill();
    const uint32_t split = (range_ + 1) >> 1;
    const uint32_t ones = 0 - static_cast<uint32_t>(value_ >> 56 >= split);
    range_ = split + ((range_ - 2 * split) & ones);
    value_ -= uint64_t{split & ones} << 56;
    normalise();
    return static_cast<int>((size ^ ones) - ones);
  }

  // It has had to make up bits beyond the end.
  bool overran() const { return overran_; }

 private:
  void normalise() {
    const int shift = __builtin_clz(range_) ^ 24;
    range_ <<= shift;
    value_ <<= shift;
    spare_ -= shift;
  }

  void fill() {
    if (end_ - next_ >= 8) {
      value_ |= __builtin_bswap64(load<uint64_t>(next_)) >> 8 << -spare_;
      next_ += 7;
      spare_ += 56;
      return;
    }
    if (next_ == end_)
      overran_ = true;
    else
      value_ |= uint64_t{*next_++} << (48 - spare_);
    spare_ += 8;
  }

  const uint8_t* next_;
  const uint8_t* end_;
  uint64_t value_ = 0;  // its top byte is compared with the range
  uint32_t range_ = 255;
  int spare_ = -8;  // bits below that byte
  bool overran_ = false;
};

}  // namespace sidelink::media::vp8
