#include "media/picture/sway.h"

#include <algorithm>
#include <array>
#include <climits>
#include <cmath>
#include <utility>

namespace sidelink::media {
namespace {

constexpr size_t kKeptMax = 32;
constexpr PictureSize kFine{320, 180};
constexpr PictureSize kMedium{160, 90};
constexpr PictureSize kCoarse{80, 46};
constexpr int kSearched = 2;          // coarse pixels each way
constexpr float kShiftMax = 0.032F;   // of the width; a camera that turns faster than this stays live
constexpr float kTurnMax = 0.06F;     // radians
constexpr double kTravelMax = 0.045;  // of the width; no sway keeps one speed for so far
constexpr double kSpeedError = 0.15;
constexpr Duration kSpeedKept = 200ms;
constexpr int kRefinements = 4;
constexpr double kSteepest = 12;  // grey levels to a pixel; a steeper edge, as of print, has no more say
constexpr double kMisfit = 0.5;   // pixels, at which a place has half of its say

// Where a place in the newest picture was in the earlier one. Shifts are in widths.
struct Move {
  float right = 0;
  float down = 0;
  float turn = 0;
};

// Calls `visit` with each place of the newest picture that the earlier one covers, and its brightness there.
void each_moved(const Picture& earlier, Move move, auto visit) {
  const int width = earlier.width(), height = earlier.height();
  const auto wide = static_cast<float>(width), high = static_cast<float>(height);
  const float cos = std::cos(move.turn), sin = std::sin(move.turn);
  const uint8_t* samples = earlier.row(0, 0);
  for (int y = 0; y < height; ++y) {
    const float below = static_cast<float>(y) - high / 2;
    const float left = wide * (0.5F + move.right - cos / 2) - sin * below;
    const float top = high / 2 + wide * (move.down - sin / 2) + cos * below;
    for (int x = 0; x < width; ++x) {
      const float across = left + cos * static_cast<float>(x), down = top + sin * static_cast<float>(x);
      if (!(across >= 0 && across < wide - 1 && down >= 0 && down < high - 1)) continue;
      const int column = static_cast<int>(across), row = static_cast<int>(down);
      const uint8_t* at = samples + static_cast<ptrdiff_t>(row) * width + column;
      const auto mix = [](float one, float other, float share) { return one + (other - one) * share; };
      const float share = across - static_cast<float>(column);
      visit(x, y,
            mix(mix(at[0], at[1], share), mix(at[width], at[width + 1], share),
                down - static_cast<float>(row)));
    }
  }
}

int coarse_distance(const Picture& newest, const Picture& earlier, int right, int down) {
  int sum = 0;
  for (int y = kSearched; y < kCoarse.height - kSearched; ++y) {
    const uint8_t *own = newest.row(0, y), *old = earlier.row(0, y + down) + right;
    for (int x = kSearched; x < kCoarse.width - kSearched; ++x) sum += std::abs(own[x] - old[x]);
  }
  return sum;
}

// A step of Lucas and Kanade's method, in which places that fit badly count for less.
Move refined(const Picture& newest, const Picture& earlier, Move move) {
  using Row = std::array<double, 4>;
  std::array<Row, 3> sums{Row{1, 0, 0, 0}, Row{0, 1, 0, 0},
                          Row{0, 0, 1, 0}};  // solvable for a flat picture too
  const int width = newest.width(), height = newest.height();
  each_moved(earlier, move, [&](int x, int y, float old) {
    if (x == 0 || y == 0 || x == width - 1 || y == height - 1) return;
    const uint8_t* at = newest.row(0, y) + x;
    const double across = (at[1] - at[-1]) / 2.0, down = (at[width] - at[-width]) / 2.0;
    const Row terms{across * width, down * width, down * (x - width / 2.0) - across * (y - height / 2.0),
                    static_cast<float>(*at) - old};
    const double slope = across * across + down * down, fit = (1 + slope) * kMisfit * kMisfit;
    const double weight = fit / ((fit + terms[3] * terms[3]) * (1 + slope / (kSteepest * kSteepest)));
    for (size_t i = 0; i < sums.size(); ++i)
      for (size_t j = 0; j < terms.size(); ++j) sums[i][j] += weight * terms[i] * terms[j];
  });
  for (size_t i = 0; i < sums.size(); ++i)
    for (size_t other = 0; other < sums.size(); ++other) {
      const double share = other == i ? 0 : sums[other][i] / sums[i][i];
      for (size_t j = 0; j < sums[i].size(); ++j) sums[other][j] -= share * sums[i][j];
    }
  const auto step = [&](size_t i) { return static_cast<float>(sums[i][3] / sums[i][i]); };
  return {move.right + step(0), move.down + step(1), move.turn + step(2)};
}

}  // namespace

void Sway::add(const Picture& picture, Instant capture) {
  if (kept_.size() == kKeptMax) kept_.pop_back();
  Kept& kept = kept_.emplace_front(Kept{capture, Picture(kFine), Picture(kMedium), Picture(kCoarse)});
  scale(picture, kept.fine);
  scale(kept.fine, kept.medium);
  scale(kept.medium, kept.coarse);
}

bool Sway::slides_on(double right, Instant from, Instant now) {
  const double speed = right / to_seconds(now - from);
  if (now > speed_until_ + kSpeedKept) {
    speed_ = speed;
    speed_until_ = std::max(from, now - kSpeedKept);
    slid_ = 0;
  }
  if (std::abs(speed - speed_) <= kSpeedError * std::abs(speed_))
    slid_ += std::abs(speed) * to_seconds(now - std::exchange(speed_until_, now));
  return slid_ > kTravelMax;
}

std::optional<Sway::Pair> Sway::undo(Duration age) {
  const Kept& newest = kept_.front();
  const Kept* best = nullptr;
  Move move;
  int least = INT_MAX;
  for (const Kept& old : kept_) {
    if (newest.capture - old.capture < age) continue;
    for (int down = -kSearched; down <= kSearched; ++down)
      for (int right = -kSearched; right <= kSearched; ++right) {
        const int apart = coarse_distance(newest.coarse, old.coarse, right, down);
        if (apart >= least) continue;
        least = apart;
        best = &old;
        move = {static_cast<float>(right) / kCoarse.width, static_cast<float>(down) / kCoarse.width};
      }
  }
  if (best == nullptr) return std::nullopt;
  for (int n = 0; n < kRefinements; ++n) move = refined(newest.medium, best->medium, move);
  if (!(std::abs(move.right) <= kShiftMax && std::abs(move.down) <= kShiftMax &&
        std::abs(move.turn) <= kTurnMax))
    return std::nullopt;
  if (slides_on(move.right, best->capture, newest.capture)) return std::nullopt;
  Pair pair{newest.fine, newest.fine};  // What has come into view shows no change.
  each_moved(best->fine, move, [&](int x, int y, float old) {
    pair.earlier.row(0, y)[x] = static_cast<uint8_t>(std::lrint(old));
  });
  return pair;
}

}  // namespace sidelink::media
