// A binary range coder whose probabilities adapt. It keeps 64 bits, so it seldom has to read or write.
#pragma once

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/bytes.h"

namespace sidelink::media::blocks {

// Of a zero, in 65536ths. Adapting never takes it to either end.
using Chance = uint16_t;

inline constexpr int kChanceBits = 16;
inline constexpr uint64_t kRangeMin = uint64_t{1} << 32;

// `ones` is all ones for a one, and otherwise zero.
inline void adapt(Chance& chance, uint32_t ones) {
  constexpr int kMargin = 128;
  constexpr int kSlowness = 6;  // it moves by a 64th
  const int aim = static_cast<int>((65535 - kMargin) ^ (ones & 65535));
  chance = static_cast<Chance>(chance + ((aim - chance + (1 << (kSlowness - 1))) >> kSlowness));
}

class RangeWriter {
 public:
  static constexpr bool kWrites = true;

  // It needs room for three bytes more than finish() will count.
  explicit RangeWriter(uint8_t* first) : first_(first), next_(first) {}

  // It has no branch on the bit, since no processor could predict one.
  bool code(Chance& chance, bool bit) {
    const uint64_t ones = 0 - uint64_t{bit};
    const uint64_t split = (range_ >> kChanceBits) * chance;
    adapt(chance, static_cast<uint32_t>(ones));
    narrow(split & ones, split + ((range_ - 2 * split) & ones));
    return bit;
  }

  // The same, for a caller that branches on the bit anyway.
  bool branch(Chance& chance, bool bit) {
    if (bit) return code(chance, true);
    range_ = (range_ >> kChanceBits) * chance;
    adapt(chance, 0);
    refill();
    return false;
  }

  // Up to 16 bits, whose values are all as likely.
  uint32_t code_even(int bits, uint32_t value) {
    narrow((range_ >> bits) * value, range_ >> bits);
    return value;
  }

  size_t size() const { return next_ - first_; }
  // For when the bytes so far have been moved there.
  void move_to(uint8_t* first) {
    next_ = first + size();
    first_ = first;
  }

  // Gives the size. A reader takes the bytes beyond it for zeros.
  size_t finish() {
    int bytes = 1;
    while (range_ >> (64 - 8 * bytes) == 0) ++bytes;
    low_ += (uint64_t{1} << (64 - 8 * bytes)) - 1;
    emit();
    return size() - 4 + bytes;
  }

 private:
  // Less than 2 to the 64th is added between two calls, so a sum that has fallen has carried. A carry ends
  // before the first byte, because the whole code is a fraction under 1.
  void emit() {
    if (low_ < low_emitted_)
      for (uint8_t* earlier = next_; ++*--earlier == 0;) continue;
    const uint32_t word = __builtin_bswap32(static_cast<uint32_t>(low_ >> 32));
    std::memcpy(next_, &word, sizeof word);
    next_ += sizeof word;
    low_emitted_ = low_ <<= 32;
  }

  void narrow(uint64_t skipped, uint64_t range) {
    low_ += skipped;
    range_ = range;
    refill();
  }

  void refill() {
    if (range_ < kRangeMin) [[unlikely]] {
      emit();
      range_ <<= 32;
    }
  }

  uint8_t* first_;
  uint8_t* next_;
  uint64_t low_ = 0;
  uint64_t range_ = UINT64_MAX;
  uint64_t low_emitted_ = 0;  // as the last bytes left it
};

class RangeReader {
 public:
  static constexpr bool kWrites = false;

  explicit RangeReader(ByteView bytes) : next_(bytes.data()), left_(std::ssize(bytes)) {
    fill();
    fill();
  }

  bool code(Chance& chance, bool /*bit*/ = false) {
    const uint64_t split = (range_ >> kChanceBits) * chance;
    const bool bit = value_ >= split;
    const uint64_t ones = 0 - uint64_t{bit};
    adapt(chance, static_cast<uint32_t>(ones));
    value_ -= split & ones;
    narrow(split + ((range_ - 2 * split) & ones));
    return bit;
  }

  bool branch(Chance& chance, bool /*bit*/ = false) {
    const uint64_t split = (range_ >> kChanceBits) * chance;
    if (value_ < split) {
      adapt(chance, 0);
      narrow(split);
      return false;
    }
    adapt(chance, UINT32_MAX);
    value_ -= split;
    narrow(range_ - split);
    return true;
  }

  uint32_t code_even(int bits, uint32_t /*value*/ = 0) {
    const uint64_t part = range_ >> bits;
    const uint64_t value = bits == 1 ? value_ >= part : std::min<uint64_t>(value_ / part, (1U << bits) - 1);
    value_ -= part * value;
    narrow(part);
    return static_cast<uint32_t>(value);
  }

  // A writer's bytes end from 4 to 7 before those that its reader has taken at the end.
  bool overran() const { return left_ < -7; }
  bool ended() const { return !overran() && left_ <= -4; }

 private:
  void fill() {
    uint32_t word = 0;
    if (left_ >= 4) [[likely]] {
      std::memcpy(&word, next_, sizeof word);
      word = __builtin_bswap32(word);
      next_ += 4;
    } else {
      for (int i = 0; i < left_; ++i) word |= uint32_t{next_[i]} << (24 - 8 * i);
    }
    left_ -= 4;
    value_ = value_ << 32 | word;
  }

  void narrow(uint64_t range) {
    range_ = range;
    if (range_ < kRangeMin) [[unlikely]] {
      fill();
      range_ <<= 32;
    }
  }

  const uint8_t* next_;
  ptrdiff_t left_;
  uint64_t value_ = 0;
  uint64_t range_ = UINT64_MAX;
};

}  // namespace sidelink::media::blocks
