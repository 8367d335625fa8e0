#include "media/picture/print_finder.h"

#include <algorithm>
#include <cstdlib>
#include <functional>

namespace sidelink::media {
namespace {

constexpr int kTurnMin = 12 * Cells::kLevel;  // small digits differ little in their ink
constexpr int kTurn = 1024;
constexpr int kFadesIn = 64;  // pictures
constexpr int kTurnsOfPrint = 7 * kTurn / 2;

// If more cells than this turn half as often as the busiest, that is light, a wiper, or a road that goes by.
constexpr int kCellsOfPrintMax = 100;
constexpr int kRunLengthMax = 16;  // a longer one is a train, say
// A run that turns as a whole may be a small digit, but also light on a road. So only the busiest count.
constexpr int kPlainRunsMax = 12;

std::vector<CellRun> print_among(std::vector<CellRun> runs) {
  mark_travel(runs);
  std::ranges::stable_sort(runs, std::greater{}, &CellRun::turns);
  std::vector<CellRun> print;
  for (int plain = 0; const CellRun& run : runs)
    if (run.changes.mixed() || (!run.on_track && ++plain <= kPlainRunsMax)) print.push_back(run);
  std::erase_if(print, std::mem_fn(&CellRun::slides));
  return print;
}

}  // namespace

void PrintFinder::Place::see(int change) {
  const bool turned = std::abs(change) > kTurnMin && (change > 0) != rose;
  rose = rose != turned;
  turns += (turned ? kTurn : 0) - turns / kFadesIn;
  std::shift_right(changes.begin(), changes.end(), 1);
  changes.front() = static_cast<int16_t>(change);
}

bool PrintFinder::crowded() const {
  const int least = std::max(std::ranges::max(places_, {}, &Place::turns).turns / 2, kTurnsOfPrint);
  return std::ranges::count_if(places_, [&](Place place) { return place.turns > least; }) > kCellsOfPrintMax;
}

std::vector<CellRun> PrintFinder::busy_runs(int across) const {
  std::vector<CellRun> runs;
  for (int cell = 0; cell < std::ssize(places_); ++cell) {
    if (places_[cell].turns <= kTurnsOfPrint) continue;
    if (cell % across == 0 || places_[cell - 1].turns <= kTurnsOfPrint)
      runs.push_back({.row = cell / across, .left = cell % across});
    ++runs.back().length;
    runs.back().turns = std::max(runs.back().turns, places_[cell].turns);
    runs.back().changes.add(places_[cell].changes);
  }
  std::erase_if(runs, [](const CellRun& run) { return run.length > kRunLengthMax; });
  return runs;
}

Cells::Mask PrintFinder::see(const Cells& cells, const Cells& before) {
  const std::span<const int16_t> now = cells.values(), then = before.values();
  places_.resize(now.size());
  for (size_t i = 0; i < now.size(); ++i) places_[i].see(now[i] - then[i]);
  if (crowded()) return {};

  const int across = cells.across();
  const int down = static_cast<int>(now.size()) / across;
  Cells::Mask mask(now.size());
  // Slower digits stand beside the quick ones, and the edges of both turn by less.
  for (const CellRun& run : print_among(busy_runs(across))) {
    const int left = std::max(run.left - run.length, 0);
    const int end = std::min(run.left + 2 * run.length, across);
    for (ptrdiff_t y = std::max(run.row - 1, 0); y <= std::min(run.row + 1, down - 1); ++y)
      std::fill_n(mask.begin() + y * across + left, end - left, 1);
  }
  return mask;
}

}  // namespace sidelink::media
