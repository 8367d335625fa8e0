// The DCTs of 8 and 16, in lanes of 16 bits. Each is its even half and a product with its odd half's matrix.
#pragma once

#include "media/blocks/kernels/cosine.h"
#include "media/blocks/kernels/measures.h"

namespace sidelink::media::blocks {
namespace {

// GCC would build each of these from a scalar wherever it is used, which takes longer than the product.
struct Weights {
  constexpr Weights() {
    for (int angle = 0; angle < 64; ++angle)
      for (int16_t& lane : cosines[angle]) lane = static_cast<int16_t>(cosine(angle));
    for (int k = 0; k < kHalf / 2; ++k)
      for (int n = 0; n < kHalf; ++n)
        for (int lane = 0; lane < kSide; ++lane) {
          const int frequency = 2 * k + lane / kHalf;
          folded[k][n][lane] =
              static_cast<int16_t>(frequency == 0 ? cosine(8) : cosine((2 * n + 1) * frequency));
        }
  }
  alignas(32) int16_t cosines[64][kSide]{};
  // A whole transform's even frequency in one half, and the next one in the other.
  alignas(32) int16_t folded[kHalf / 2][kHalf][kSide]{};
};

[[gnu::always_inline]] inline const Weights& weights() {
  static constexpr Weights kWeights;
  const Weights* hidden = &kWeights;
  asm("" : "+r"(hidden));
  return *hidden;
}

[[gnu::always_inline]] inline Strip times_cosine(Strip row, int angle) {
  return scaled(row, load_strip(weights().cosines[angle % 64]));
}

// The weight of that sample in that odd frequency, which is counted among the odd ones.
template <int kLength>
[[gnu::always_inline]] inline Strip odd_term(Strip row, int sample, int frequency) {
  return times_cosine(row, (2 * sample + 1) * (2 * frequency + 1) * kSide / kLength);
}

// Both directions go down the columns, and multiply an orthonormal result by the root of half the length.
// Only the first `kUsed` frequencies are made.
template <int kLength, int kUsed = kLength>
[[gnu::always_inline]] inline void dct(const Strip* in, Strip* out) {
  constexpr int kApart = kLength / 2;
  if constexpr (kLength == 2) {
    const Strip first = times_cosine(in[0], 8);
    const Strip second = times_cosine(in[1], 8);
    out[0] = first + second;
    out[1] = first - second;
  } else {
    Strip sums[kApart];
    Strip differences[kApart];
    Strip even[kApart];
#pragma GCC unroll 8
    for (int n = 0; n < kApart; ++n) {
      sums[n] = in[n] + in[kLength - 1 - n];
      differences[n] = in[n] - in[kLength - 1 - n];
    }
    dct<kApart, kUsed / 2>(sums, even);
#pragma GCC unroll 8
    for (int k = 0; k < kUsed / 2; ++k) {
      Strip odd{};
#pragma GCC unroll 8
      for (int n = 0; n < kApart; ++n) odd = odd + odd_term<kLength>(differences[n], n, k);
      out[2 * k] = even[k];
      out[2 * k + 1] = odd;
    }
  }
}

// Only the first `kUsed` frequencies are read.
template <int kLength, int kUsed = kLength>
[[gnu::always_inline]] inline void inverse_dct(const Strip* in, Strip* out) {
  constexpr int kApart = kLength / 2;
  if constexpr (kLength == 2) {
    const Strip first = times_cosine(in[0], 8);
    const Strip second = kUsed > 1 ? times_cosine(in[1], 8) : Strip{};
    out[0] = first + second;
    out[1] = first - second;
  } else {
    Strip lower[kApart];
    Strip odd[kApart];
    Strip even[kApart];
#pragma GCC unroll 8
    for (int k = 0; k < kUsed / 2; ++k) {
      lower[k] = in[2 * k];
      odd[k] = in[2 * k + 1];
    }
    inverse_dct<kApart, kUsed / 2>(lower, even);
#pragma GCC unroll 8
    for (int n = 0; n < kApart; ++n) {
      Strip sum{};
#pragma GCC unroll 8
      for (int k = 0; k < kUsed / 2; ++k) sum = sum + odd_term<kLength>(odd[k], n, k);
      out[n] = even[n] + sum;
      out[kLength - 1 - n] = even[n] - sum;
    }
  }
}

// In lanes of 32 bits.
[[gnu::always_inline]] inline Strip saving(Strip coefficients, Strip knees, const Estimator& estimator) {
  const Strip size = magnitude(coefficients);
  const Strip beyond = size - smaller(size, knees);
  const Strip costly = smaller(beyond, all<Strip>(estimator.steep_max) + (beyond >> 2));
  return add_32(products(beyond, size + knees), products(costly, all<Strip>(-estimator.slope)));
}

inline int transform_whole(const int16_t* source, const int16_t* pixels, const Estimator& estimator,
                           int16_t* out) {
  Row turned[kHalf];
#pragma GCC unroll 2
  for (int part = 0; part < kParts; ++part) {
    Strip rows[kSide];
#pragma GCC unroll 16
    for (int y = 0; y < kSide; ++y)
      rows[y] = error_in_row<Strip>(source + kHalf * part, pixels + kHalf * part, y) << 2;
    dct<kSide, kHalf>(rows, rows);
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = shrunk(rows[y], 3);
    transpose_halves(rows);
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) turned[y].parts[part] = rows[y].parts[0];
  }
  // Only eight lanes are left. So one half takes the sums that give even frequencies, and the other the
  // differences that give odd ones.
  Row folded[kHalf];
#pragma GCC unroll 8
  for (int n = 0; n < kHalf; ++n) {
    const Half near = low_half(turned[n]);
    const Half far = high_half(turned[kHalf - 1 - n]);
    folded[n] = joined(near + far, near - far);
  }
  Strip savings{};
#pragma GCC unroll 2
  for (int part = 0; part < kParts; ++part) {
#pragma GCC unroll 4
    for (int k = 0; k < kHalf / 2; ++k) {
      Strip made{};
#pragma GCC unroll 8
      for (int n = 0; n < kHalf; ++n)
        made = made + scaled(Strip{folded[n].parts[part]}, load_strip(weights().folded[k][n] + kHalf * part));
      const int at = kSide * (2 * k + part);
      store_halves(out + at, out + at + kSide, made);
      savings = add_32(
          savings, saving(made, load_halves(estimator.knees + at, estimator.knees + at + kSide), estimator));
    }
  }
  return total_32(savings);
}

inline int transform_pair(const int16_t* source, const int16_t* pixels, const Estimator& estimator,
                          int16_t* out) {
  Strip savings{};
#pragma GCC unroll 1
  for (int x = 0; x < kSide; x += kStripLanes) {
    Strip rows[kHalf];
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = error_in_row<Strip>(source + x, pixels + x, y);
    dct<kHalf>(rows, rows);
    transpose_halves(rows);
    dct<kHalf>(rows, rows);
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y)
      savings = add_32(savings, saving(rows[y], load_strip(estimator.knees + kSide * y), estimator));
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) store_row(out + kSide * y + x, rows[y]);
  }
  return total_32(savings);
}

// The rows are 32 times the residual.
template <int kLength>
[[gnu::always_inline]] inline void add_rows(const Strip* rows, int16_t* pixels) {
#pragma GCC unroll 16
  for (int y = 0; y < kLength; ++y)
    store_row(pixels + kSide * y, load_strip(pixels + kSide * y) + shrunk(rows[y], 5));
}

inline void add_whole(const int16_t* levels, int step, int16_t* pixels) {
  Strip turned[kSide];
#pragma GCC unroll 8
  for (int y = 0; y < kHalf; ++y) turned[y] = load_strip(levels + kSide * y) * all<Strip>(step);
  inverse_dct<kSide, kHalf>(turned, turned);
#pragma GCC unroll 1
  for (int x = 0; x < kSide; x += kStripLanes) {
    Strip rows[kSide];
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = load_halves(&turned[x + y], &turned[kHalf + y]);
    transpose_halves(rows);
    inverse_dct<kSide, kHalf>(rows, rows);
    add_rows<kSide>(rows, pixels + x);
  }
}

inline void add_pair(const int16_t* levels, int step, int16_t* pixels) {
#pragma GCC unroll 1
  for (int x = 0; x < kSide; x += kStripLanes) {
    Strip rows[kHalf];
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = load_strip(levels + kSide * y + x) * all<Strip>(2 * step);
    inverse_dct<kHalf>(rows, rows);
    transpose_halves(rows);
    inverse_dct<kHalf>(rows, rows);
    add_rows<kHalf>(rows, pixels + x);
  }
}

}  // namespace
}  // namespace sidelink::media::blocks
