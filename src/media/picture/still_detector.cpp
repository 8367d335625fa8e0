#include "media/picture/still_detector.h"

#include <numeric>
#include <utility>

namespace sidelink::media {
namespace {

constexpr PictureSize kCellsMax{80, 45};
constexpr int kCellSideMin = 8;  // pixels
constexpr int kLevel = 16;       // one grey level, in a cell's units. A dark road changes by less

// A picture is new if so many cells differ from each known one by more than the tolerance.
constexpr int kChangedCellsMin = 4;
// That is twice the step that nine cells in ten stayed within, in the worst of the last pictures. Those reach
// back to a key frame, whose errors are the largest.
constexpr int kStepsInTolerance = 2;
constexpr size_t kStepsKept = 32;
// Where everything moves, the step is no measure of noise, and it misses errors that keep to a few sharp
// edges. So the tolerance is held between these parts of the contrast, and between these levels.
constexpr int kLeastOfContrast = 48;
constexpr int kMostOfContrast = 8;
constexpr int kToleranceMin = 3 * kLevel / 2;
constexpr int kToleranceMax = 12 * kLevel;
// A well lit scene has many edges, and no need of a fine tolerance. So that is at least this part of the
// contrast that most of its cells span, up to that level.
constexpr int kLeastOfSpan = 12;
constexpr int kWellLitTolerance = 13 * kLevel / 2;
constexpr int kFlatContrastMax = 6 * kLevel;

// A starved encoder's errors pass any tolerance. But a road that goes by is nearest to its last picture, and
// a loop is much nearer to an older one.
constexpr double kRepeatsWithin = 2.0 / 3;  // of the distance to the last
constexpr double kStaysStillWithin = 0.9;
constexpr int kNearingRun = 6;  // pictures, however slow the camera
// One picture by itself must be nearer still, and must have changed this part of the cells. Evenly spaced
// dashes come back too, but they change fewer.
constexpr double kWentBackWithin = 0.5;
constexpr int kJumpDivisor = 32;

// Each still picture takes so many new ones to make up for. A coarse key frame and its first refinements may
// all look new, but they are fewer than the most.
constexpr int kDoubtOfEach = 2;
constexpr int kDoubtMax = 10;

constexpr size_t kSamples = 1000;
constexpr size_t kNoisySamplesMin = 100;

// Each is counted from their mean, since a lamp that flickers moves nothing.
std::vector<int16_t> cells_of(const Picture& picture) {
  const int width = picture.width();
  const int across = std::clamp(width / kCellSideMin, 1, kCellsMax.width);
  const int down = std::clamp(picture.height() / kCellSideMin, 1, kCellsMax.height);
  std::vector<int16_t> cells;
  std::vector<int> columns;
  for (int y = down / kMarginDivisor; y < down - down / kMarginDivisor; ++y) {
    const int top = y * picture.height() / down;
    const int bottom = (y + 1) * picture.height() / down;
    columns.assign(width, 0);
    for (int row = top; row < bottom; ++row)
      std::transform(columns.begin(), columns.end(), picture.row(0, row), columns.begin(), std::plus{});
    for (int x = 0; x < across; ++x) {
      const int left = x * width / across;
      const int right = (x + 1) * width / across;
      const int sum = std::reduce(columns.begin() + left, columns.begin() + right);
      cells.push_back(static_cast<int16_t>(sum * kLevel / ((right - left) * (bottom - top))));
    }
  }
  const auto mean = std::reduce(cells.begin(), cells.end(), 0) / std::ssize(cells);
  for (int16_t& cell : cells) cell = static_cast<int16_t>(cell - mean);
  return cells;
}

int changed_cells(std::span<const int16_t> a, std::span<const int16_t> b, int tolerance) {
  const auto changed = [=](int x, int y) { return std::abs(x - y) > tolerance ? 1 : 0; };
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0, std::plus{}, changed);
}

// No cell counts for much, or a wiper that comes back would outweigh the road.
int distance(std::span<const int16_t> a, std::span<const int16_t> b, int tolerance) {
  const auto apart = [=](int x, int y) { return std::min(std::abs(x - y), 2 * tolerance); };
  return std::transform_reduce(a.begin(), a.end(), b.begin(), 0, std::plus{}, apart);
}

// The value that all but a tenth of them come before.
template <typename Order = std::less<>>
int most_of(std::vector<int16_t> values, Order order = {}) {
  const auto edge = values.end() - 1 - std::ssize(values) / 10;
  std::ranges::nth_element(values, edge, order);
  return *edge;
}

}  // namespace

void StillDetector::see_noise(const Picture& picture) {
  const size_t area = static_cast<size_t>(picture.width()) * picture.height();
  samples_.resize(kSamples);
  size_t changed = 0;
  for (size_t i = 0; i < kSamples; ++i) {
    const uint8_t sample = picture.bytes()[i * (area - 1) / (kSamples - 1)];
    changed += std::exchange(samples_[i], sample) != sample ? 1 : 0;
  }
  noisy_ = (noisy_ || !still_) && changed >= kNoisySamplesMin;
}

int StillDetector::measure_tolerance(const Cells& cells, int contrast) {
  Cells changes(cells.size());
  std::ranges::transform(last_, cells, changes.begin(), [](int x, int y) { return std::abs(x - y); });
  steps_.push_front(most_of(std::move(changes)));
  steps_.resize(std::min(steps_.size(), kStepsKept));
  const int noise = kStepsInTolerance * std::ranges::max(steps_);
  const int span = most_of(cells) - most_of(cells, std::greater{});
  const int least = std::max(kToleranceMin, std::min(span / kLeastOfSpan, kWellLitTolerance));
  return std::clamp(std::clamp(noise, contrast / kLeastOfContrast, contrast / kMostOfContrast), least,
                    kToleranceMax);
}

bool StillDetector::nears_older(const Cells& cells, const Cells& before, int tolerance) {
  if (known_.empty()) return false;
  const auto away = [&](const Cells& other) { return distance(other, cells, tolerance); };
  const auto nearest = std::ranges::min_element(known_, {}, away);
  const int least = away(*nearest);
  went_back_ = nearest != known_.begin() && least < kWentBackWithin * away(before) &&
               changed_cells(before, cells, tolerance) > std::ssize(cells) / kJumpDivisor;
  if (went_back_)
    std::rotate(known_.begin() + 1, nearest, nearest + 1);  // a stuck buffer must not be forgotten
  return least < (still_ ? kStaysStillWithin : kRepeatsWithin) * away(before);
}

void StillDetector::see(const Picture& picture, Instant capture) {
  see_noise(picture);
  // A loop is an unbroken run of pictures.
  if (capture - std::exchange(seen_at_, capture) > kRepeatsMax && !still_ && !known_.empty())
    known_.resize(1);
  Cells cells = cells_of(picture);
  if (cells.size() != last_.size()) {
    last_ = cells;
    known_.clear();
  }
  const auto [darkest, lightest] = std::ranges::minmax(cells);
  const int tolerance = measure_tolerance(cells, lightest - darkest);
  const Cells before = std::exchange(last_, cells);
  went_back_ = false;
  // One flat grey cannot pass for a road, and would show no movement if it were one.
  if (lightest - darkest <= kFlatContrastMax) {
    new_at_ = capture;
    still_ = false;
    return;
  }
  const bool nears = nears_older(cells, before, tolerance);
  const bool alike = std::ranges::any_of(
      known_, [&](const Cells& known) { return changed_cells(known, cells, tolerance) < kChangedCellsMin; });
  if (alike || nears) {
    repeats_ = std::min(repeats_ + 1, kNearingRun);
    if (capture - new_at_ < kRepeatsMax || (!alike && repeats_ < kNearingRun)) return;
    owed_ = doubt_ = std::min((still_ ? doubt_ : 0) + kDoubtOfEach, kDoubtMax);
    still_ = true;
    return;
  }
  new_at_ = capture;
  repeats_ = 0;
  known_.push_front(std::move(cells));
  known_.resize(std::min(known_.size(), kLoopPicturesMax));
  still_ = still_ && --owed_ > 0;
}

}  // namespace sidelink::media
