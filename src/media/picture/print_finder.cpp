#include "media/picture/print_finder.h"

#include <algorithm>
#include <cstdlib>

namespace sidelink::media {
namespace {

constexpr int kStrongTurn = 24 * Cells::kLevel;
constexpr int kFaintTurn = 12 * Cells::kLevel;  // small digits differ little in their ink
constexpr int kTurn = 1024;
constexpr int kFadesIn = 64;  // pictures
constexpr int kTurnsOfPrint = 7 * kTurn / 2;
constexpr int kTurnsOfQuickPrint = 14 * kTurn;  // no wiper turns so often

constexpr int kLineRowsMax = 9;
// Slower digits stand beside the quick ones, and the edges of both turn by less. In cells.
constexpr int kBeside = 16;
constexpr int kAbove = 3;

// The first and the last of the rows around the busiest that turn about as often.
std::pair<int, int> line_of(const std::vector<int>& turns) {
  const auto of = [&](int row) { return row >= 0 && row < std::ssize(turns) ? turns[row] : 0; };
  int top = static_cast<int>(std::ranges::max_element(turns) - turns.begin());
  int bottom = top;
  const int least = std::max(kTurnsOfPrint, turns[top] / 2);
  while (of(top - 1) > least) --top;
  while (of(bottom + 1) > least) ++bottom;
  return {top, bottom};
}

}  // namespace

void PrintFinder::Place::see(int change, int least) {
  const bool turned = std::abs(change) > least && (change > 0) != rose;
  rose = rose != turned;
  turns += (turned ? kTurn : 0) - turns / kFadesIn;
}

Cells::Mask PrintFinder::see(const Cells& cells, const Cells& before) {
  const std::span<const int16_t> now = cells.values(), then = before.values();
  const int across = cells.across();
  const int down = static_cast<int>(now.size()) / across;
  strong_.resize(now.size());
  faint_.resize(now.size());
  std::vector<int> most(down);  // faint turns in each row
  for (size_t i = 0; i < now.size(); ++i) {
    strong_[i].see(now[i] - then[i], kStrongTurn);
    faint_[i].see(now[i] - then[i], kFaintTurn);
    most[i / across] = std::max(most[i / across], faint_[i].turns);
  }
  const auto mask_of = [&](int top, int bottom, int left, int right) {
    Cells::Mask mask(now.size());
    for (ptrdiff_t y = std::max(top - kAbove, 0); y <= std::min(bottom + kAbove, down - 1); ++y)
      std::fill_n(mask.begin() + y * across + left, right - left + 1, 1);
    return mask;
  };
  const auto [top, bottom] = line_of(most);
  if (std::ranges::max(most) >= kTurnsOfQuickPrint && bottom - top < kLineRowsMax)
    return mask_of(top, bottom, 0, across - 1);

  const auto busiest = std::ranges::max_element(strong_, {}, &Place::turns);
  if (busiest->turns <= kTurnsOfPrint) return {};
  const int x = static_cast<int>(busiest - strong_.begin()) % across;
  const int y = static_cast<int>(busiest - strong_.begin()) / across;
  return mask_of(y, y, std::max(x - kBeside, 0), std::min(x + kBeside, across - 1));
}

}  // namespace sidelink::media
