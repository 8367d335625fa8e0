// The bits of an H.264 NAL unit.
#pragma once

#include <endian.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/bytes.h"

namespace sidelink::media::h264 {

// Reads what follows a unit's header. Past the end it gives zeros and clears ok().
class BitReader {
 public:
  explicit BitReader(ByteView unit);

  static constexpr int kPeekBits = 56;

  // At least the next kPeekBits, from the top.
  uint64_t peek() const { return window_; }

  // At most kPeekBits. Where the next word is loaded from does not depend on `count`, so the load is not
  // waited for.
  void skip(int count) {
    uint64_t word = 0;
    std::memcpy(&word, bytes_.data() + std::min(loaded_, size_), sizeof word);
    held_ -= count;
    window_ = window_ << count | be64toh(word) >> held_;
    loaded_ += (63 - held_) / 8;
    held_ |= kPeekBits;
  }

  void align() { skip(static_cast<int>(held_ % 8)); }

  uint32_t get(int count) {  // from 1 to 32
    const uint64_t bits = peek();
    skip(count);
    return static_cast<uint32_t>(bits >> (64 - count));
  }

  bool get_flag() { return get(1) != 0; }

  // An Exp-Golomb code. One above `most` is rejected and read as 0, so the result is always within it.
  uint32_t get_golomb(uint32_t most = UINT32_MAX) {
    const int zeros = std::countl_zero(peek() | uint64_t{1} << 32);
    skip(zeros);
    const uint32_t value = get(zeros + 1) - 1;
    if (value <= most && zeros < 31) return value;
    reject();
    return 0;
  }

  void skip_golombs(uint32_t count) {
    while (count-- > 0) get_golomb();
  }

  size_t position() const { return 8 * loaded_ - held_; }
  void reject() { loaded_ = size_ + 2 * sizeof window_; }
  bool ok() const { return position() <= 8 * size_; }

  bool has_more() const { return position() < stop_; }  // before the bit that ends every unit
  bool finished() const { return position() == stop_; }

 private:
  Bytes bytes_;  // and then a word of zeros
  size_t size_ = 0;
  size_t stop_ = 0;
  size_t loaded_ = 0;  // bytes, into the window
  size_t held_ = 0;    // bits, in the window
  uint64_t window_ = 0;
};

}  // namespace sidelink::media::h264
