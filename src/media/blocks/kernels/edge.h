// The loop filter for one edge between blocks. It turns a small step there into a slope, which is longer
// where both sides are flat.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

// The edge lies between the fourth of eight lines and the fifth.
[[gnu::always_inline]] inline void filter_lines(Row* v, EdgeLimits limits) {
  const Row limit = joined(Half{} + limits.steps[0], Half{} + limits.steps[1]);
  const Row roughness = all(limits.roughness);
  const Row across = v[4] - v[3];
  // Twice the step that the slopes on both sides do not explain.
  const Row step = across + across + across - (v[5] - v[2]);
  const Row bent = magnitude(v[1] + v[3] - v[2] - v[2]) + magnitude(v[4] + v[6] - v[5] - v[5]);
  const Row tilted = magnitude(v[0] - v[3]) + magnitude(v[7] - v[4]);
  // A step that is much larger than the limit is the picture's own.
  const Row size = larger(Row{}, limit - larger(Row{}, (magnitude(step) >> 2) - limit));
  const Row taken = within(step, size) & (roughness > bent);
  const Row flat = (roughness >> 2) > bent + tilted;
  const Row wide = taken & flat;
  // Of the step, a short slope takes 3/8 and 1/8 on each side, and a long one 7/16, 5/16, 3/16 and 1/16.
  const Row changes[4]{scaled(taken, all(3 * 2048)) + shrunk(wide, 5),
                       scaled(taken, all(2048)) + scaled(wide, all(3072)), scaled(wide, all(3072)),
                       shrunk(wide, 5)};
  for (int depth = 0; depth < 4; ++depth) {
    v[3 - depth] = v[3 - depth] + changes[depth];
    v[4 + depth] = v[4 + depth] - changes[depth];
  }
}

inline void filter_above(uint8_t* low, uint8_t* high, ptrdiff_t stride, EdgeLimits limits) {
  Row v[8];
  for (int i = 0; i < 8; ++i) v[i] = load_pixels(low + (i - 4) * stride, high + (i - 4) * stride);
  filter_lines(v, limits);
  for (int i = 0; i < 8; ++i) store_pixels(low + (i - 4) * stride, high + (i - 4) * stride, v[i]);
}

inline void filter_left_of(uint8_t* low, uint8_t* high, ptrdiff_t stride, EdgeLimits limits) {
  Row v[8];
  for (int i = 0; i < 8; ++i) v[i] = load_pixels(low + i * stride - 4, high + i * stride - 4);
  transpose_halves(v);
  filter_lines(v, limits);
  transpose_halves(v);
  for (int i = 0; i < 8; ++i) store_pixels(low + i * stride - 4, high + i * stride - 4, v[i]);
}

}  // namespace
}  // namespace sidelink::media::blocks
