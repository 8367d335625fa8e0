// The DCTs of 8 and 16, in lanes of 16 bits. Each is its even half and a product with its odd half's matrix.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

// Of so many 32nds of pi, in 32768ths.
constexpr int cosine(int angle) {
  constexpr int kQuarter[17]{32767, 32610, 32138, 31357, 30274, 28899, 27246, 25330, 23170,
                             20788, 18205, 15447, 12540, 9512,  6393,  3212,  0};
  angle = angle % 64 > 32 ? 64 - angle % 64 : angle % 64;
  return angle > 16 ? -kQuarter[32 - angle] : kQuarter[angle];
}

// The weight of that sample in that odd frequency, which is counted among the odd ones.
template <int kLength>
[[gnu::always_inline]] inline Row odd_term(Row row, int sample, int frequency) {
  return scaled(row, all(cosine((2 * sample + 1) * (2 * frequency + 1) * kSide / kLength)));
}

// Both directions go down the columns, and multiply an orthonormal result by the root of half the length.
template <int kLength>
[[gnu::always_inline]] inline void dct(const Row* in, Row* out) {
  constexpr int kApart = kLength / 2;
  if constexpr (kLength == 2) {
    const Row first = scaled(in[0], all(cosine(8)));
    const Row second = scaled(in[1], all(cosine(8)));
    out[0] = first + second;
    out[1] = first - second;
  } else {
    Row sums[kApart];
    Row differences[kApart];
    Row even[kApart];
#pragma GCC unroll 8
    for (int n = 0; n < kApart; ++n) {
      sums[n] = in[n] + in[kLength - 1 - n];
      differences[n] = in[n] - in[kLength - 1 - n];
    }
    dct<kApart>(sums, even);
#pragma GCC unroll 8
    for (int k = 0; k < kApart; ++k) {
      Row odd{};
#pragma GCC unroll 8
      for (int n = 0; n < kApart; ++n) odd = odd + odd_term<kLength>(differences[n], n, k);
      out[2 * k] = even[k];
      out[2 * k + 1] = odd;
    }
  }
}

// Only the first `kUsed` frequencies are read.
template <int kLength, int kUsed = kLength>
[[gnu::always_inline]] inline void inverse_dct(const Row* in, Row* out) {
  constexpr int kApart = kLength / 2;
  if constexpr (kLength == 2) {
    const Row first = scaled(in[0], all(cosine(8)));
    const Row second = kUsed > 1 ? scaled(in[1], all(cosine(8))) : Row{};
    out[0] = first + second;
    out[1] = first - second;
  } else {
    Row lower[kApart];
    Row odd[kApart];
    Row even[kApart];
#pragma GCC unroll 8
    for (int k = 0; k < kUsed / 2; ++k) {
      lower[k] = in[2 * k];
      odd[k] = in[2 * k + 1];
    }
    inverse_dct<kApart, kUsed / 2>(lower, even);
#pragma GCC unroll 8
    for (int n = 0; n < kApart; ++n) {
      Row sum{};
#pragma GCC unroll 8
      for (int k = 0; k < kUsed / 2; ++k) sum = sum + odd_term<kLength>(odd[k], n, k);
      out[n] = even[n] + sum;
      out[kLength - 1 - n] = even[n] - sum;
    }
  }
}

template <int kLength>
int transform(const uint8_t* source, const uint8_t* pixels, const Estimator& estimator, int16_t* out) {
  Row rows[kLength];
#pragma GCC unroll 16
  for (int y = 0; y < kLength; ++y)
    rows[y] = (load_pixels(source + kSide * y) - load_pixels(pixels + kSide * y)) << 2;
  dct<kLength>(rows, rows);
#pragma GCC unroll 16
  for (Row& row : rows) row = shrunk(row, kLength == kSide ? 3 : 2);
  kLength == kSide ? transpose_whole(rows) : transpose_halves(rows);
  dct<kLength>(rows, rows);
  const Row slope = all(estimator.slope);
  const Row steep_max = all(estimator.steep_max);
  Row costs{};
#pragma GCC unroll 16
  for (int y = 0; y < kLength; ++y) {
    store_row(out + kSide * y, rows[y]);
    const Row size = magnitude(rows[y]);
    const Row dropped = smaller(size, load_row(estimator.knees + kSide * y));
    const Row beyond = size - dropped;
    costs = add_32(costs, add_32(products(dropped, dropped),
                                 products(smaller(beyond, steep_max + (beyond >> 2)), slope)));
  }
  return total_32(costs);
}

inline void find_ends(const int16_t* coefficients, const int16_t* knees, const int16_t* ranks, int rows, int* ends) {
  Row last{};
  for (int at = 0; at < kSide * rows; at += kSide)
    last = larger(last, (magnitude(load_row(coefficients + at)) > load_row(knees + at)) & load_row(ranks + at));
  last = greatest(last);
  ends[0] = low_half(last)[0];
  ends[1] = high_half(last)[0];
}

// The rows are 32 times the residual.
template <int kLength>
[[gnu::always_inline]] inline void add_rows(const Row* rows, uint8_t* pixels) {
#pragma GCC unroll 16
  for (int y = 0; y < kLength; ++y)
    store_pixels(pixels + kSide * y, load_pixels(pixels + kSide * y) + shrunk(rows[y], 5));
}

inline void add_whole(const int16_t* levels, int step, bool small, uint8_t* pixels) {
  Row rows[kSide];
  if (small) {
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = load_row(levels + kSide * y) * all(step);
    inverse_dct<kSide, kHalf>(rows, rows);
#pragma GCC unroll 8
    for (int y = 0; y < kHalf; ++y) rows[y] = joined(low_half(rows[y]), low_half(rows[kHalf + y]));
    transpose_halves(rows);
    inverse_dct<kSide, kHalf>(rows, rows);
    return add_rows<kSide>(rows, pixels);
  }
#pragma GCC unroll 16
  for (int y = 0; y < kSide; ++y) rows[y] = load_row(levels + kSide * y) * all(step);
  inverse_dct<kSide>(rows, rows);
  transpose_whole(rows);
  inverse_dct<kSide>(rows, rows);
  add_rows<kSide>(rows, pixels);
}

inline void add_pair(const int16_t* levels, int step, uint8_t* pixels) {
  Row rows[kHalf];
#pragma GCC unroll 8
  for (int y = 0; y < kHalf; ++y) rows[y] = load_row(levels + kSide * y) * all(2 * step);
  inverse_dct<kHalf>(rows, rows);
  transpose_halves(rows);
  inverse_dct<kHalf>(rows, rows);
  add_rows<kHalf>(rows, pixels);
}

}  // namespace
}  // namespace sidelink::media::blocks
