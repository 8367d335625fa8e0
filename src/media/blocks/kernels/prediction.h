// A macroblock's pixels from a picture as they are, from between its pixels, and from their neighbours.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

inline void fetch(const Corner<const uint8_t>& corner, int16_t* pixels) {
  const Corner<const uint8_t> from = corner;
  for (int y = 0; y < kSide; ++y)
    store_row(pixels + kSide * y, load_pixels(from.brightness + y * from.stride));
  for (int y = 0; y < kHalf; ++y)
    store_row(pixels + kColourFirst + kSide * y,
              load_pixels(from.blue + y * (from.stride >> 1), from.red + y * (from.stride >> 1)));
}

inline void put(const int16_t* pixels, const Corner<uint8_t>& corner) {
  const Corner<uint8_t> to = corner;
  for (int y = 0; y < kSide; ++y) store_pixels(to.brightness + y * to.stride, load_row(pixels + kSide * y));
  for (int y = 0; y < kHalf; ++y)
    store_pixels(to.blue + y * (to.stride >> 1), to.red + y * (to.stride >> 1),
                 load_row(pixels + kColourFirst + kSide * y));
}

// Four taps for each quarter of a pixel, in 64ths: a cubic that keeps detail, and a cubic B-spline.
inline constexpr int8_t kTaps[2][4][4]{{{0, 64, 0, 0}, {-6, 56, 16, -2}, {-6, 38, 38, -6}, {-2, 16, 56, -6}},
                                       {{11, 42, 11, 0}, {5, 39, 20, 0}, {1, 31, 31, 1}, {0, 20, 39, 5}}};

// A sharp one may overshoot the range of a pixel a little. That is cut off when it is put.
inline void move_brightness(const uint8_t* first, ptrdiff_t stride, int right, int down, bool smooth,
                            int16_t* pixels) {
  const Taps<4> across(kTaps[smooth][right]);
  Strip taps[4];
  for (int tap = 0; tap < 4; ++tap) taps[tap] = all<Strip>(256 * kTaps[smooth][down][tap]);
#pragma GCC unroll 1
  for (int x = 0; x < kSide; x += kStripLanes) {
    auto next = [&, row = first + x - stride - 1]() mutable {
      const Strip bytes = load_halves(row, row + kHalf);
      row += stride;
      return across.weigh(bytes);
    };
    Strip rows[4];
    for (int y = 0; y < 3; ++y) rows[y] = next();
#pragma GCC unroll 16
    for (int y = 0; y < kSide; ++y) {
      rows[(y + 3) % 4] = next();
      Strip sum{};
      for (int tap = 0; tap < 4; ++tap) sum = sum + scaled(rows[(y + tap) % 4], taps[tap]);
      store_row(pixels + kSide * y + x, shrunk(sum, 5));
    }
  }
}

inline void move_colour(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, int right, int down,
                        int16_t* pixels) {
  const int8_t weights[2]{static_cast<int8_t>(64 - 8 * right), static_cast<int8_t>(8 * right)};
  const Taps<2> taps(weights);
  const auto across = [&](int y) {
    return each_part([&](Part bytes) { return taps.weigh({bytes}).parts[0]; },
                     joined(load_half(blue + y * stride), load_half(red + y * stride)));
  };
  Row upper = across(0);
#pragma GCC unroll 8
  for (int y = 0; y < kHalf; ++y) {
    const Row lower = across(y + 1);
    store_row(pixels + kSide * y, shrunk(upper + scaled(lower - upper, all(4096 * down)), 6));
    upper = lower;
  }
}

// With a length of 8, each half is a square of its own.
template <int kLength>
void extend(const Borders& borders, Mode mode, int16_t* pixels) {
  constexpr int kFirst = kLength == kSide ? 0 : kSide;
  constexpr int kBits = kLength == kSide ? 4 : 3;
  const Row above = load_pixels(borders.above + kFirst);
  // That one of a square's border pixels, in all of the square's lanes.
  const auto spread = [](const uint8_t* border, int at) {
    const Half bytes = load_half(border + kFirst);
    const Half places = Half{} + static_cast<int16_t>(at - 32768);  // the upper byte picks a zero
    return pick(joined(bytes, bytes), joined(places, places + static_cast<int16_t>(kSide - kLength)));
  };
  const auto fill = [&](auto row_at) {
#pragma GCC unroll 16
    for (int y = 0; y < kLength; ++y) store_row(pixels + kSide * y, row_at(y));
  };
  if (mode == Mode::kVertical) return fill([&](int /*y*/) { return above; });
  if (mode == Mode::kHorizontal) return fill([&](int y) { return spread(borders.left, y); });
  if (mode == Mode::kFlat) {
    Row sums = across_halves(above + load_pixels(borders.left + kFirst), [](Row a, Row b) { return a + b; });
    if (kLength == kSide) sums = sums + joined(high_half(sums), low_half(sums));
    return fill([mean = shrunk(sums, kBits + 1)](int /*y*/) { return mean; });
  }
  // The mean of a slope down each column and one along each row, which end at the borders' last pixels.
  constexpr Half kCounts{1, 2, 3, 4, 5, 6, 7, 8};
  const Row along = joined(kCounts, kCounts + static_cast<int16_t>(kLength - kHalf));
  const Row fall = spread(borders.left, kLength - 1) - above;
  Row sums = (above << kBits) + along * spread(borders.above, kLength - 1);
  fill([&](int y) {
    sums = sums + fall;
    return shrunk(sums + (all(kLength) - along) * spread(borders.left, y), kBits + 1);
  });
}

}  // namespace
}  // namespace sidelink::media::blocks
