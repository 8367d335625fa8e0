// Prediction from a square of the reference that is moved and stretched, and the slopes by which an encoder
// finds that square. Each column and each row has a filter phase of its own, so stretching costs nothing.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

inline constexpr int kPhases = 16;

// Each tap's weight at each phase, in 64ths: a Lanczos window, a line and a cubic B-spline.
template <int kTaps>
constexpr int8_t kWeights[kTaps][kPhases]{};
template <>
constexpr int8_t kWeights<6>[6][kPhases]{{0, 1, 1, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 0, 0, 0},
                                         {0, -3, -5, -7, -9, -9, -9, -9, -9, -8, -7, -6, -4, -3, -2, -1},
                                         {64, 63, 62, 60, 57, 53, 49, 44, 39, 34, 28, 23, 17, 12, 8, 4},
                                         {0, 4, 8, 12, 17, 23, 28, 34, 39, 44, 49, 53, 57, 60, 62, 63},
                                         {0, -1, -2, -3, -4, -6, -7, -8, -9, -9, -9, -9, -9, -7, -5, -3},
                                         {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 1, 1}};
template <>
constexpr int8_t kWeights<2>[2][kPhases]{{64, 60, 56, 52, 48, 44, 40, 36, 32, 28, 24, 20, 16, 12, 8, 4},
                                         {0, 4, 8, 12, 16, 20, 24, 28, 32, 36, 40, 44, 48, 52, 56, 60}};
template <>
constexpr int8_t kWeights<4>[4][kPhases]{{10, 9, 7, 6, 5, 4, 3, 2, 1, 1, 1, 0, 0, 0, 0, 0},
                                         {43, 42, 42, 41, 39, 37, 35, 33, 31, 28, 25, 23, 20, 17, 15, 13},
                                         {11, 13, 15, 17, 20, 23, 25, 28, 31, 33, 35, 37, 39, 41, 42, 42},
                                         {0, 0, 0, 0, 0, 0, 1, 1, 1, 2, 3, 4, 5, 6, 7, 9}};

// The same as 256 times their value, twice each, since 32 bits are the quickest to spread over a vector.
template <int kTaps>
struct RowWeights {
  constexpr RowWeights() {
    for (int phase = 0; phase < kPhases; ++phase)
      for (int tap = 0; tap < kTaps; ++tap)
        at[phase][tap] = static_cast<uint16_t>(256 * kWeights<kTaps>[tap][phase]) * 0x10001U;
  }
  uint32_t at[kPhases][kTaps]{};
};

inline constexpr int16_t kFromMiddle[kSide]{-15, -13, -11, -9, -7, -5, -3, -1, 1, 3, 5, 7, 9, 11, 13, 15};

// `columns` has each lane's place after `low` or `high`, in 128ths of a pixel. `top` is the first row's.
template <int kTaps, int kRows>
[[gnu::always_inline]] inline void resample(const uint8_t* low, const uint8_t* high, ptrdiff_t stride,
                                            Row columns, int top, int zoom, uint8_t* pixels) {
  constexpr int kBefore = kTaps / 2 - 1;
  static constexpr RowWeights<kTaps> kRowWeights;
  columns = (columns + all(4)) >> 3;
  const Row phases = (columns & all(kPhases - 1)) + all(-32768);  // the upper byte then picks a zero
  Row picks[kTaps / 2];
  Row weights[kTaps / 2];
  for (int pair = 0; pair < kTaps / 2; ++pair) {
    picks[pair] = ((columns >> 4) + all(2 * pair - kBefore)) * all(0x101) + all(0x100);
    const auto of_tap = [&](int tap) {
      return pick(joined(load_half(kWeights<kTaps>[tap]), load_half(kWeights<kTaps>[tap])), phases);
    };
    weights[pair] = of_tap(2 * pair) + (of_tap(2 * pair + 1) << 8);
  }
  top += 4;
  const int pitch = 128 + 2 * zoom;
  const int first = top >> 7;
  const int count = ((top + (kRows - 1) * pitch) >> 7) - first + kTaps;
  Row across[kRows + kRows / 4 + kTaps];
  for (ptrdiff_t y = 0, at = (first - kBefore) * stride; y < count; ++y, at += stride) {
    const Row bytes = joined(load_half(low + at), load_half(high + at));
    Row sum{};
    for (int pair = 0; pair < kTaps / 2; ++pair) sum = sum + weigh(pick(bytes, picks[pair]), weights[pair]);
    across[y] = sum;
  }
  top -= 128 * first;
#pragma GCC unroll 4
  for (int y = 0; y < kRows; ++y, top += pitch) {
    const uint32_t* const taps = kRowWeights.at[top >> 3 & (kPhases - 1)];
    Row sum{};
    for (int tap = 0; tap < kTaps; ++tap) {
      const Row weight = each_part([&] { return WidePart{} + static_cast<int32_t>(taps[tap]); });
      sum = sum + scaled(across[(top >> 7) + tap], weight);
    }
    store_pixels(pixels + kSide * y, shrunk(sum, 5));
  }
}

template <int kTaps>
void predict_brightness(const uint8_t* first, ptrdiff_t stride, Warp warp, uint8_t* pixels) {
  // The halves are loaded from 4 and from 3 pixels before their first.
  constexpr int16_t kColumns[kSide]{4, 5, 6, 7, 8, 9, 10, 11, 3, 4, 5, 6, 7, 8, 9, 10};
  const Row columns = (load_row(kColumns) << 7) + all(16 * warp.x) + load_row(kFromMiddle) * all(warp.zoom_x);
  resample<kTaps, kSide>(first - 4, first + kHalf - 3, stride, columns, 16 * warp.y - 15 * warp.zoom_y,
                         warp.zoom_y, pixels);
}

inline void predict_colour(const uint8_t* blue, const uint8_t* red, ptrdiff_t stride, Warp warp, uint8_t* pixels) {
  const Half middle = load_half(kFromMiddle + 4);
  const Half places{3, 4, 5, 6, 7, 8, 9, 10};
  const Row columns = (joined(places, places) << 7) + all(16 * warp.x) + joined(middle, middle) * all(warp.zoom_x);
  resample<2, kHalf>(blue - 3, red - 3, stride, columns, 16 * warp.y - 7 * warp.zoom_y, warp.zoom_y, pixels);
}

inline int squared_error(const uint8_t* source, const uint8_t* pixels, int rows) {
  Row sums{};
#pragma GCC unroll 8
  for (int at = 0; at < kSide * rows; at += kSide) {
    const Row error = load_pixels(source + at) - load_pixels(pixels + at);
    sums = add_32(sums, products(error, error));
  }
  return total_32(sums);
}

// The first two are twice the change for a pixel's move. The others are those times a 16th of the distance
// from the middle in half pixels. The outermost rows and columns are left out.
inline void find_slopes(const uint8_t* source, Slopes& slopes) {
  const Row inner = all(15) > magnitude(load_row(kFromMiddle));
  const Row across = load_row(kFromMiddle) << 11;
  Row sums[4][4]{};
  for (int y = 1; y < kSide - 1; ++y) {
    const uint8_t* const row = source + kSide * y;
    const Row right = (load_pixels(row + 1) - load_pixels(row - 1)) & inner;
    const Row down = (load_pixels(row + kSide) - load_pixels(row - kSide)) & inner;
    const Row along[4]{right, down, scaled(right, across), scaled(down, all(kFromMiddle[y] * 2048))};
    for (int i = 0; i < 4; ++i) {
      store_row(slopes.along[i] + kSide * y, along[i]);
      for (int j = 0; j <= i; ++j) sums[i][j] = add_32(sums[i][j], products(along[i], along[j]));
    }
  }
  for (int i = 0; i < 4; ++i)
    for (int j = 0; j <= i; ++j) slopes.products[i][j] = slopes.products[j][i] = total_32(sums[i][j]);
}

inline void project(const Slopes& slopes, const uint8_t* source, const uint8_t* pixels, int32_t* out) {
  Row sums[4]{};
  for (int at = kSide; at < kSide * (kSide - 1); at += kSide) {
    const Row error = load_pixels(source + at) - load_pixels(pixels + at);
    for (int i = 0; i < 4; ++i) sums[i] = add_32(sums[i], products(error, load_row(slopes.along[i] + at)));
  }
  for (int i = 0; i < 4; ++i) out[i] = total_32(sums[i]);
}

}  // namespace
}  // namespace sidelink::media::blocks
