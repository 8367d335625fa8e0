#include "media/picture/print_finder.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <set>

namespace sidelink::media {
namespace {

constexpr int kTurnMin = 12 * Cells::kLevel;  // small digits differ little in their ink
constexpr int kTurn = 1024;
constexpr int kFadesIn = 64;  // pictures
constexpr int kTurnsOfPrint = 7 * kTurn / 2;

// If more cells than this turn half as often as the busiest, that is light, a wiper, or a road that goes by.
constexpr int kCellsOfPrintMax = 100;
constexpr int kRunLengthMax = 16;  // a longer one is a train, say
constexpr int kRunsMax = 12;       // a dark road's dashes turn in place too
// Dashes lie on a track of many rows. So runs in more adjoining rows than a line of print has are print only
// if they turn more often than dashes can go by.
constexpr int kLineRowsMax = 4;
constexpr int kTurnsOfQuickPrint = 16 * kTurn;

// How many of the rows are in one stack with that one.
int adjoining(const std::set<int>& rows, int row) {
  int top = row;
  int end = row + 1;
  while (rows.contains(top - 1)) --top;
  while (rows.contains(end)) ++end;
  return end - top;
}

}  // namespace

void PrintFinder::Place::see(int change) {
  const bool turned = std::abs(change) > kTurnMin && (change > 0) != rose;
  rose = rose != turned;
  turns += (turned ? kTurn : 0) - turns / kFadesIn;
}

bool PrintFinder::crowded() const {
  const int least = std::max(std::ranges::max(places_, {}, &Place::turns).turns / 2, kTurnsOfPrint);
  return std::ranges::count_if(places_, [&](Place place) { return place.turns > least; }) > kCellsOfPrintMax;
}

std::vector<PrintFinder::Run> PrintFinder::busiest_runs(int across) const {
  std::vector<Run> runs;
  for (int cell = 0; cell < std::ssize(places_); ++cell) {
    if (places_[cell].turns <= kTurnsOfPrint) continue;
    if (cell % across == 0 || places_[cell - 1].turns <= kTurnsOfPrint) runs.push_back({cell});
    ++runs.back().length;
    runs.back().turns = std::max(runs.back().turns, places_[cell].turns);
  }
  std::erase_if(runs, [](const Run& run) { return run.length > kRunLengthMax; });
  std::ranges::stable_sort(runs, std::greater{}, &Run::turns);
  std::set<int> rows;  // without those that the road had turned before it froze, and that are fading
  for (const Run& run : runs)
    if (run.turns > runs.front().turns / 2) rows.insert(run.first / across);
  std::erase_if(runs, [&](const Run& run) {
    return run.turns < kTurnsOfQuickPrint && adjoining(rows, run.first / across) > kLineRowsMax;
  });
  runs.resize(std::min<size_t>(runs.size(), kRunsMax));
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
  for (const Run& run : busiest_runs(across)) {
    const int left = std::max(run.first % across - run.length, 0);
    const int end = std::min(run.first % across + 2 * run.length, across);
    const int row = run.first / across;
    for (ptrdiff_t y = std::max(row - 1, 0); y <= std::min(row + 1, down - 1); ++y)
      std::fill_n(mask.begin() + y * across + left, end - left, 1);
  }
  return mask;
}

}  // namespace sidelink::media
