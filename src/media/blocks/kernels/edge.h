// The loop filter, on lanes of bytes. It turns a small step between two blocks into a slope, which is longer
// where both sides are flat, and then calms the ripples that levels leave. See journal/calm-filter.md.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

// A pixel is signed while it is filtered, so that differences saturate.
inline Strip flipped(Strip pixels) { return pixels ^ all_bytes(128); }

// For pick(): so many 32nds of a step, by the step's half.
template <int k32nds>
inline Strip shares() {
  constexpr auto pair = [](int i) {
    return static_cast<int16_t>((4 * i * k32nds + 15) / 32 + ((4 * i + 2) * k32nds + 15) / 32 * 256);
  };
  return repeated(Half{pair(0), pair(1), pair(2), pair(3), pair(4), pair(5), pair(6), pair(7)});
}

// The edge lies between the fourth of eight lines and the fifth.
[[gnu::always_inline]] inline void filter_lines(Strip* v, Strip limit, int roughness) {
  for (int i = 0; i < 8; ++i) v[i] = flipped(v[i]);
  const auto rise = [&](int from, int to) { return difference_8(v[to], v[from]); };
  const auto bend = [&](int at) { return magnitude_8(difference_8(rise(at - 1, at), rise(at, at + 1))); };
  const Strip across = rise(3, 4);
  // Twice the step that the slopes on both sides do not explain.
  const Strip step = sum_8(sum_8(difference_8(across, rise(2, 5)), across), across);
  const Strip bent = unsigned_sum_8(bend(2), bend(5));
  const Strip tilted = unsigned_sum_8(magnitude_8(rise(0, 3)), magnitude_8(rise(4, 7)));
  // A step that is much larger than the limit is the picture's own.
  const Strip size = smaller_8(limit, excess_8(add_8(limit, limit), mean_8(magnitude_8(across), Strip{})));
  const Strip taken =
      mean_8(smaller_8(magnitude_8(step), size), Strip{}) & at_most_8(bent, all_bytes(roughness));
  const Strip wide = taken & at_most_8(unsigned_sum_8(bent, tilted), all_bytes(roughness / 4 - 1));
  // Of the step, a short slope takes 3/8 and 1/8 on each side, and a long one 7/16, 5/16, 3/16 and 1/16.
  const Strip far = pick(shares<3>(), wide);
  const Strip farthest = pick(shares<1>(), wide);
  const Strip changes[4]{add_8(pick(shares<6>(), taken), farthest), add_8(pick(shares<2>(), taken), far), far,
                         farthest};
  for (int depth = 0; depth < 4; ++depth) {
    const Strip change = signed_like_8(changes[depth], step);
    v[3 - depth] = flipped(sum_8(v[3 - depth], change));
    v[4 + depth] = flipped(difference_8(v[4 + depth], change));
  }
}

// Each round moves one bit of a byte's place from its row to its lane, and seven bring it back.
[[gnu::always_inline]] inline void shuffle(Strip* v, int rounds) {
#pragma GCC unroll 4
  for (int round = 0; round < rounds; ++round) {
    Strip next[8];
    for (int i = 0; i < 4; ++i) {
      next[2 * i] = zip_low_8(v[i], v[i + 4]);
      next[2 * i + 1] = zip_high_8(v[i], v[i + 4]);
    }
    for (int i = 0; i < 8; ++i) v[i] = next[i];
  }
}

template <bool kAbove>
void filter_edges(uint8_t* first, ptrdiff_t stride, const Edges& edges, int roughness) {
  constexpr int kAtOnce = sizeof(Strip) / kHalf;
  const Edges list = edges;
  first -= kAbove ? 4 * stride : 4;
  for (int next = 0; next < list.count; next += kAtOnce) {
    uint8_t* rows[kAtOnce];
    for (int i = 0; i < kAtOnce; ++i) rows[i] = first + list.places[next + i];
    constexpr Half kLanes = kAbove ? Half{0, 0, 0, 0, 0x101, 0x101, 0x101, 0x101} : Half{} + 0x100;
    const Half lanes[2]{kLanes, kLanes + 0x202};
    const Strip limits = pick(repeated(load_half(list.limits + next)), load_halves(lanes, lanes + 1));
    Strip v[8];
    for (int y = 0; y < 8; ++y) v[y] = load_eights(rows, y * stride);
    if (!kAbove) shuffle(v, 4);
    filter_lines(v, limits, roughness);
    if (!kAbove) shuffle(v, 3);
    for (int y = 0; y < 8; ++y) store_eights(rows, y * stride, v[y]);
  }
}

// Within a macroblock, each pixel trades an eighth of its difference with those one and two away, in its row
// and in its column, unless that is over the limit.
inline void calm(uint8_t* first, ptrdiff_t stride, const int* places, int count, int limit) {
  constexpr int kAtOnce = sizeof(Strip) / kSide;
  const Strip bias = all_bytes(limit - 128);
  const Strip most = all_bytes(2 * limit - 128);
  const auto flow = [&](Strip to, Strip from) {
    const Strip difference = difference_8(from, to);
    return unless(over_8(add_8(difference, bias), most), difference);
  };
  const Strip ahead[2]{repeated(Half{0x201, 0x403, 0x605, 0x807, 0xa09, 0xc0b, 0xe0d, 0xf0f}),
                       repeated(Half{0x302, 0x504, 0x706, 0x908, 0xb0a, 0xd0c, 0xf0e, 0xf0e})};
  for (int next = 0; next < count; next += kAtOnce) {
    uint8_t* low = first + places[next];
    uint8_t* high = first + places[next + kAtOnce - 1];
    const auto row_at = [&](int y) { return flipped(load_halves(low + y * stride, high + y * stride)); };
    Strip rows[3]{row_at(0), row_at(1)};
    Strip sums[3]{};
#pragma GCC unroll 16
    for (int y = 0; y < kSide; ++y, low += stride, high += stride) {
      const Strip own = rows[y % 3];
      const Strip near = flow(own, pick(own, ahead[0]));
      const Strip far = flow(own, pick(own, ahead[1]));
      Strip sum = subtract_8(add_8(add_8(sums[y % 3], near), far), add_8(later_8<1>(near), later_8<2>(far)));
      sums[y % 3] = {};
      if (y + 2 < kSide) rows[(y + 2) % 3] = row_at(2);
      for (int down = 1; down <= 2 && y + down < kSide; ++down) {
        const Strip taken = flow(own, rows[(y + down) % 3]);
        sum = add_8(sum, taken);
        sums[(y + down) % 3] = subtract_8(sums[(y + down) % 3], taken);
      }
      // With 128 added, it can be shifted as if it had no sign. Odd rows round their halves up.
      const Strip eighth = (add_8(sum, all_bytes(128 + 3 + y % 2)) >> 3) & all_bytes(31);
      store_halves(low, high, add_8(add_8(own, all_bytes(128 - 16)), eighth));
    }
  }
}

}  // namespace
}  // namespace sidelink::media::blocks
