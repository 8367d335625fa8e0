// The levels of one transform, all chosen at once and with no branch. See journal/levels-at-once.md.
#pragma once

#include "media/blocks/kernels/kernels.h"
#include "media/blocks/kernels/lanes.h"

namespace sidelink::media::blocks {
namespace {

inline Rounded round_levels(const int16_t* coefficients, const Rounding& rounding, int16_t* levels) {
  constexpr int kRows = kHalf / 2;
  constexpr int kLower = kRows * kSide;
  Row values[kRows];
  Row last{};
  for (int y = 0; y < kRows; ++y) {
    values[y] = joined(load_half(coefficients + kSide * y), load_half(coefficients + kLower + kSide * y));
    last = larger(last, (magnitude(values[y]) > load_row(rounding.knees[y])) & load_row(rounding.ranks[y]));
  }
  last = across_halves(larger(last, joined(high_half(last), low_half(last))),
                       [](Row a, Row b) { return larger(a, b); });
  const Row beyond = last + all(1);
  Row surplus{};
  for (int y = 0; y < kRows; ++y) {
    const Row size = magnitude(values[y]);
    const Row over = larger(Row{}, smaller(size, load_row(rounding.large)) - load_row(rounding.faint[y])) &
                     (beyond > load_row(rounding.ranks[y]));
    surplus = surplus + over;
    const Row level =
        larger(all(1), scaled(size - load_row(rounding.bias), load_row(rounding.per_step))) & (over > Row{});
    const Row minus = values[y] >> 15;
    const Row made = level - ((level + level) & minus);
    store_half(levels + kSide * y, low_half(made));
    store_half(levels + kLower + kSide * y, high_half(made));
  }
  return {low_half(last)[0], total_32(products(surplus, all(1)))};
}

}  // namespace
}  // namespace sidelink::media::blocks
