#include "media/blocks/motion_search.h"

#include "media/vp8/simd.h"

namespace sidelink::media::blocks {
namespace {

// In pixels, across and down. A road's things move further sideways.
constexpr std::array<std::pair<int, int>, 3> kMoves{{{8, 4}, {3, 1}, {1, 1}}};
// These two keep a step short where the picture is flat, or has only one edge. The first is in bits.
constexpr float kDamping = 0.05F;
constexpr float kCouplingShare = 0.98F;
constexpr float kStepLengthMax = 63;

}  // namespace

// It goes by the absolute errors of every other row.
Motion search_far(const FarSearch& search, Motion start, std::span<const Motion> hints) {
  using vp8::U8x16;
  const PictureSize size = search.reference.size();
  const int left = search.reference.x_of(search.place);
  const int top = search.reference.y_of(search.place);
  if (left + kSide > size.width || top + kSide > size.height) return start;
  std::array<U8x16, kHalf> rows;
  for (int row = 0; row < kHalf; ++row)
    rows[row] = vp8::load<U8x16>(search.source.brightness_at(left, top + 2 * row));

  uint64_t best = UINT64_MAX;  // the cost, the row and the column, so that no branch is needed
  const auto column_of = [](uint64_t found) -> int { return static_cast<uint16_t>(found); };
  const auto row_of = [](uint64_t found) -> int { return static_cast<uint16_t>(found >> 16); };
  const auto judge = [&](int x, int y, int cost) {
    x = std::min(std::max(x, 0), size.width - kSide);
    y = std::min(std::max(y, 0), size.height - kSide);
    const uint8_t* const first = search.reference.brightness_at(x, y);
    vp8::I32x4 sums{};
    for (int row = 0; row < kHalf; ++row)
      sums += vp8::absolute_errors(vp8::load<U8x16>(first + ptrdiff_t{2} * row * size.width), rows[row]);
    best = std::min(best, static_cast<uint64_t>(vp8::total(sums) + cost) << 32 | y << 16 | x);
  };
  const auto judge_motion = [&](Motion motion, int cost) {
    judge(left + ((motion.x + 2) >> 2), top + ((motion.y + 2) >> 2), cost);
  };
  judge_motion(start, 0);
  const uint64_t first = best;
  for (const Motion hint : hints) judge_motion(hint, search.move_cost);
  if (const uint64_t middle = best; search.scanned > 0)
    for (int y = -search.scanned; y <= search.scanned; ++y)
      for (int x = -search.scanned; x <= search.scanned; ++x)
        judge(column_of(middle) + x, row_of(middle) + y, 4 * search.move_cost);
  for (const auto& [across, down] : kMoves) {
    for (int move = 0; move < search.moves; ++move) {
      const uint64_t from = best;
      for (const int sign : {-1, 1}) {
        judge(column_of(from) + sign * across, row_of(from), search.move_cost);
        judge(column_of(from), row_of(from) + sign * down, search.move_cost);
      }
      if (best == from) break;
    }
  }
  return best == first ? start : motion_of(4 * (column_of(best) - left), 4 * (row_of(best) - top));
}

// A quarter of a pixel changes the picture by an eighth of each slope.
Motion step_along(const Slopes& slopes, Motion start, float bit_price, float gain_min) {
  const float damping = 64 * kDamping * bit_price;
  const float right = static_cast<float>(slopes.right_right) + damping;
  const float down = static_cast<float>(slopes.down_down) + damping;
  const float both = kCouplingShare * static_cast<float>(slopes.right_down);
  const auto to_right = static_cast<float>(slopes.right_error);
  const auto to_down = static_cast<float>(slopes.down_error);
  const float scale = 8 / (right * down - both * both);
  const float x = scale * (down * to_right - both * to_down);
  const float y = scale * (right * to_down - both * to_right);
  if (x * to_right + y * to_down < 8 * gain_min) return start;
  const auto rounded = [](float value) {
    return (static_cast<int>(2 * std::clamp(value, -kStepLengthMax, kStepLengthMax)) + (value < 0 ? -1 : 1)) /
           2;
  };
  return motion_of(start.x + rounded(x), start.y + rounded(y));
}

}  // namespace sidelink::media::blocks
