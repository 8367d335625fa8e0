#include "media/picture/cell_runs.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <span>

#include "media/picture/cells.h"

namespace sidelink::media {
namespace {

constexpr double kChangeOfNoise = 12 * Cells::kLevel;
constexpr int kGapInStackMax = 2;  // cells
// The pictures that a change takes to cross a track. Digits that change in every picture seem to take some.
constexpr double kCrossingMin = 2.5;
constexpr double kCarriedOnMin = 0.1;  // of a change, into the next picture

double energy(std::span<const double> changes) {
  return std::inner_product(changes.begin(), changes.end(), changes.begin(), 0.0);
}

// A number for each run. It is the same for all that rest on each other, however indirectly.
std::vector<size_t> stacks_of(const std::vector<CellRun>& runs) {
  std::vector<size_t> stacks(runs.size());
  std::iota(stacks.begin(), stacks.end(), 0);
  const auto root = [&](size_t run) {
    while (stacks[run] != run) run = stacks[run] = stacks[stacks[run]];
    return run;
  };
  for (size_t i = 0; i < runs.size(); ++i) {
    for (size_t j = i + 1; j < runs.size() && runs[j].row <= runs[i].row + 1; ++j) {
      const CellRun &upper = runs[i], &lower = runs[j];
      const int gap =
          std::max(upper.left - lower.left - lower.length, lower.left - upper.left - upper.length);
      if (lower.row > upper.row && gap <= kGapInStackMax) stacks[root(j)] = root(i);
    }
  }
  for (size_t i = 0; i < runs.size(); ++i) stacks[i] = root(i);
  return stacks;
}

}  // namespace

void RowChanges::add(const OfCell& cell) {
  for (size_t i = 0; i < kPictures; ++i) {
    net_[i] += cell[i];
    gross_[i] += std::abs(cell[i]);
    squares_ += cell[i] * cell[i];
    if (i > 0) carried_on_ += cell[i] * cell[i - 1];
  }
}

void RowChanges::add(const RowChanges& other) {
  std::ranges::transform(net_, other.net_, net_.begin(), std::plus{});
  std::ranges::transform(gross_, other.gross_, gross_.begin(), std::plus{});
  squares_ += other.squares_;
  carried_on_ += other.carried_on_;
}

bool RowChanges::mixed() const { return 2 * energy(net_) < energy(gross_); }

bool RowChanges::gradual() const {
  return carried_on_ > kCarriedOnMin * (squares_ + kChangeOfNoise * kChangeOfNoise);
}

double RowChanges::lead_over(const RowChanges& other) const {
  double lead = 0;
  for (size_t i = 1; i < kPictures; ++i) lead += net_[i] * other.net_[i - 1] - net_[i - 1] * other.net_[i];
  const double noise = kChangeOfNoise * kChangeOfNoise;
  return lead / std::sqrt((energy(gross_) + noise) * (energy(other.gross_) + noise));
}

void mark_travel(std::vector<CellRun>& runs) {
  const std::vector<size_t> stacks = stacks_of(runs);
  std::map<std::pair<size_t, int>, RowChanges> rows;  // by stack and row
  std::vector<RowChanges> wholes(runs.size());        // by stack
  for (size_t i = 0; i < runs.size(); ++i) {
    rows[{stacks[i], runs[i].row}].add(runs[i].changes);
    wholes[stacks[i]].add(runs[i].changes);
  }
  std::vector<double> crossings(runs.size());  // by stack
  for (const auto& [place, changes] : rows)
    if (const auto below = rows.find({place.first, place.second + 1}); below != rows.end())
      crossings[place.first] += changes.lead_over(below->second);
  for (size_t i = 0; i < runs.size(); ++i) {
    runs[i].on_track = std::abs(crossings[stacks[i]]) >= kCrossingMin;
    runs[i].slides = wholes[stacks[i]].gradual();
  }
}

}  // namespace sidelink::media
