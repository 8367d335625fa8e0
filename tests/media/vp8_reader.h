// Reads the VP8 that our encoder writes, by our own tables, so that tests can hold those to libvpx's.
#pragma once

#include "base/bytes.h"
#include "media/vp8/canvas.h"

namespace sidelink::media::vp8 {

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

inline bool is_key_frame(ByteView frame) { return !frame.empty() && (frame[0] & 1) == 0; }

class alignas(kThreadsApart) Decoder {
 public:
  // `reference` has that size, and may be null for a key frame.
  Result<> decode(ByteView frame, PictureSize size, const Image* reference);

  const Canvas& canvas() const { return canvas_; }

 private:
  Canvas canvas_;
};

}  // namespace sidelink::media::vp8
