// How far a macroblock's pixels are from its source. Only an encoder needs these.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

template <typename Made = Row>
[[gnu::always_inline]] inline Made error_in_row(const int16_t* source, const int16_t* pixels, int y) {
  return load_row<Made>(source + kSide * y) - load_row<Made>(pixels + kSide * y);
}

template <int kRows>
Error error_of(const int16_t* source, const int16_t* pixels) {
  Row squares{};
  Row sums{};
#pragma GCC unroll 16
  for (int y = 0; y < kRows; ++y) {
    const Row error = error_in_row(source, pixels, y);
    squares = add_32(squares, products(error, error));
    sums = sums + error;
  }
  return {total_32(squares), total_32(products(sums, all(1)))};
}

// Every other row stands for two, and the outermost columns are left out.
inline Slopes find_slopes(const int16_t* source, const int16_t* pixels) {
  const Row inner = joined(Half{0, -1, -1, -1, -1, -1, -1, -1}, Half{-1, -1, -1, -1, -1, -1, -1, 0});
  Row sums[5]{};
#pragma GCC unroll 1
  for (int y = 1; y < kSide - 1; y += 2) {
    const int16_t* const row = source + kSide * y;
    const Row right = (load_anywhere(row + 1) - load_anywhere(row - 1)) & inner;
    const Row down = (load_row(row + kSide) - load_row(row - kSide)) & inner;
    const Row error = error_in_row(source, pixels, y);
    const Row terms[5]{products(right, right), products(right, down), products(down, down),
                       products(right, error), products(down, error)};
    for (int i = 0; i < 5; ++i) sums[i] = add_32(sums[i], terms[i]);
  }
  const auto total = [&](int i) { return 2 * total_32(sums[i]); };
  return {total(0), total(1), total(2), total(3), total(4)};
}

template <int kRows, int kHeight>
int sum_patches(const int16_t* source, const int16_t* pixels, const ErrorPlanes& errors, int16_t* sums) {
  const auto [low, high, stride] = errors;
  for (int y = 0; y < kRows; ++y) {
    const Row error = error_in_row(source, pixels, y);
    if constexpr (kRows == kSide) {
      store_row(low + y * stride, error);
    } else {
      store_half(low + y * stride, low_half(error));
      store_half(high + y * stride, high_half(error));
    }
  }
  Row lines[kRows + kHeight - 1]{};
  Row sum{};
  Row worst{};
#pragma GCC unroll 32
  for (int y = 0; y < kRows + kHeight - 1; ++y) {
    const int last = y - kHeight + 1;
    for (ptrdiff_t back = 0, at = last * stride; back < kPatchWidth; ++back, --at)
      lines[y] = lines[y] + (kRows == kSide ? load_anywhere(low + at)
                                            : joined(load_half(low + at), load_half(high + at)));
    sum = sum + lines[y];
    if (last < 0) continue;
    store_row(sums + kSide * last, sum);
    worst = larger(worst, magnitude(sum));
    sum = sum - lines[last];
  }
  worst = across_halves(worst, [](Row a, Row b) { return larger(a, b); });
  return low_half(larger(worst, joined(high_half(worst), low_half(worst))))[0];
}

}  // namespace
}  // namespace sidelink::media::blocks
