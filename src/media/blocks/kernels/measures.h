// How far a macroblock's pixels are from its source. Only an encoder needs these.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

[[gnu::always_inline]] inline Row error_in_row(const int16_t* source, const int16_t* pixels, int y) {
  return load_row(source + kSide * y) - load_row(pixels + kSide * y);
}

inline Error brightness_error(const int16_t* source, const int16_t* pixels) {
  Row squares{};
  Row sums{};
#pragma GCC unroll 16
  for (int y = 0; y < kSide; ++y) {
    const Row error = error_in_row(source, pixels, y);
    squares = add_32(squares, products(error, error));
    sums = sums + error;
  }
  return {total_32(squares), total_32(products(sums, all(1)))};
}

// The outermost rows and columns are left out.
inline Slopes find_slopes(const int16_t* source, const int16_t* pixels) {
  const Row inner = joined(Half{0, -1, -1, -1, -1, -1, -1, -1}, Half{-1, -1, -1, -1, -1, -1, -1, 0});
  Row sums[5]{};
#pragma GCC unroll 2
  for (int y = 1; y < kSide - 1; ++y) {
    const int16_t* const row = source + kSide * y;
    const Row right = (load_row(row + 1) - load_row(row - 1)) & inner;
    const Row down = (load_row(row + kSide) - load_row(row - kSide)) & inner;
    const Row error = error_in_row(source, pixels, y);
    const Row terms[5]{products(right, right), products(right, down), products(down, down), products(right, error),
                       products(down, error)};
    for (int i = 0; i < 5; ++i) sums[i] = add_32(sums[i], terms[i]);
  }
  return {total_32(sums[0]), total_32(sums[1]), total_32(sums[2]), total_32(sums[3]), total_32(sums[4])};
}

inline int greatest(Row row) {
  row = across_halves(row, [](Row a, Row b) { return larger(a, b); });
  return low_half(larger(row, joined(high_half(row), low_half(row))))[0];
}

[[gnu::always_inline]] inline Row sum_of_four(const int16_t* first) {
  return load_row(first) + load_row(first + 1) + load_row(first + 2) + load_row(first + 3);
}

inline int sum_patches(const int16_t* source, const int16_t* pixels, int16_t* errors, ptrdiff_t stride, int16_t* sums) {
  static_assert(kPatchWidth == 4);
  for (int y = 0; y < kSide; ++y) store_row(errors + y * stride, error_in_row(source, pixels, y));
  Row lines[kSide + kPatchHeight - 1];
  Row sum{};
  Row worst{};
#pragma GCC unroll 32
  for (int y = 0; y < kSide + kPatchHeight - 1; ++y) {
    const int last = y - kPatchHeight + 1;
    lines[y] = sum_of_four(errors + last * stride - kPatchWidth + 1);
    sum = sum + lines[y];
    if (last < 0) continue;
    store_row(sums + kSide * last, sum);
    worst = larger(worst, magnitude(sum));
    sum = sum - lines[last];
  }
  return greatest(worst);
}

// It goes by twos, and counts a square that is cut off by an edge as if that were a mirror.
inline int worst_square(const int16_t* source, const int16_t* pixels) {
  Row twos[kHalf / 2];
  for (int y = 0; y < kHalf / 2; ++y) twos[y] = error_in_row(source, pixels, 2 * y) + error_in_row(source, pixels, 2 * y + 1);
  constexpr Half kPlaces{0x100, 0x302, 0x504, 0x706, 0x908, 0xb0a, 0xd0c, 0xf0e};
  const auto from = [&](Row row, Half lanes) { return pick(row, joined(lanes, lanes)); };
  Row worst{};
  for (int y = 0; y <= kHalf / 2; ++y) {
    Row sums = twos[y == 0 ? 0 : y - 1] + twos[y == kHalf / 2 ? y - 1 : y];
    sums = sums + from(sums, __builtin_shufflevector(kPlaces, kPlaces, 1, 2, 3, 4, 5, 6, 7, 7));
    sums = from(sums, __builtin_shufflevector(kPlaces, kPlaces, 0, 0, 1, 2, 3, 4, 6, 6)) +
           from(sums, __builtin_shufflevector(kPlaces, kPlaces, 0, 2, 3, 4, 5, 6, 6, 6));
    worst = larger(worst, magnitude(sums));
  }
  return greatest(worst);
}

}  // namespace
}  // namespace sidelink::media::blocks
