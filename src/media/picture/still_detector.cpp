#include "media/picture/still_detector.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace sidelink::media {
namespace {

constexpr int kLevel = Cells::kLevel;

// A picture is new if so many cells differ from each known one by more than the tolerance.
constexpr int kChangedCellsMin = 3;
// That is a multiple of the step that all but this part of the patches stayed within, in the worst of the
// last pictures. Those reach back to a key frame, whose errors are the largest.
constexpr int kStepsInTolerance = 3;
constexpr int kOutlierDivisor = 14;
constexpr size_t kMeasuresKept = 32;
// Where everything moves, the step is no measure of noise, and it misses errors that keep to a few sharp
// edges. So the tolerance is held between these parts of the contrast, and between these levels.
constexpr int kLeastOfContrast = 48;
constexpr int kMostOfContrast = 6;
constexpr int kToleranceMin = 3 * kLevel / 2;
constexpr int kToleranceMax = 20 * kLevel;
// A well lit scene has many edges, and no need of a fine tolerance. So that is at least this part of the
// contrast that most of its cells span, up to that level.
constexpr int kLeastOfSpan = 6;
constexpr int kWellLitTolerance = 8 * kLevel;
constexpr int kFlatContrastMax = 6 * kLevel;

// A starved encoder's errors pass any tolerance. But a road that goes by is nearest to its last picture, and
// a loop is much nearer to an older one.
constexpr double kRepeatsWithin = 0.75;  // of the distance to the last
constexpr double kStaysStillWithin = 0.8;
constexpr int kNearingRun = 6;  // pictures, however slow the camera
// So is a road under a light or a wiper that has come back. But then its shapes have not come back with it.
// So no cells may have moved by this many steps since the older picture, which no noise explains. And each
// patch votes for that picture or for the last, and the older must win by so many times.
constexpr int kStepsBeyondNoise = 10;
constexpr double kRepeatsMajority = 1;
constexpr double kWentBackMajority = 4;  // one picture by itself must win by more
constexpr double kStaysStillMajority = 0.5;
constexpr double kDifferenceOfNoise = 3 * kLevel;  // a smaller one has little weight
constexpr double kVoteMin = 0.03;
constexpr double kVotesOfChance = 0.1;
// Where the encoder blurs the shapes too, time tells. A road leaves its old pictures ever further behind, and
// a loop stays about as near to them as to its recent ones.
constexpr size_t kSeenMax = 3 * kLoopPicturesMax;
constexpr double kNoFurtherWithin = 1.1;
// A loop that is much nearer to the old ones is longer than a driver's, and is a recording.
constexpr double kRecordingWithin = 0.5;

// Each still picture takes so many new ones to make up for. A coarse key frame and its first refinements may
// all look new, but they are fewer than the most.
constexpr int kDoubtOfEach = 2;
constexpr int kDoubtMax = 10;

constexpr size_t kSamples = 1000;
constexpr size_t kNoisySamplesMin = 100;

using Differences = std::vector<Cells::Difference>;

using Pictures = std::deque<Cells>;

// Which of these is nearest, and how near.
std::pair<Pictures::const_iterator, int> nearest_to(const Cells& cells, Pictures::const_iterator first,
                                                    const Pictures::const_iterator& end) {
  std::pair nearest{first, std::numeric_limits<int>::max()};
  for (; first != end; ++first)
    if (const int distance = cells.distance(*first); distance < nearest.second) nearest = {first, distance};
  return nearest;
}

int step_of(Differences differences) {
  if (differences.empty()) return 0;
  const auto edge = differences.end() - 1 - std::ssize(differences) / kOutlierDivisor;
  std::ranges::nth_element(differences, edge, {}, &Cells::Difference::of_both);
  return static_cast<int>(edge->of_both);
}

// Judges one picture by others.
class Comparison {
 public:
  Comparison(const Cells& cells, int tolerance, Cells::Mask print)
      : cells_(cells), tolerance_(tolerance), print_(std::move(print)) {}

  bool like(const Cells& other) const { return within(other, tolerance_); }

  // The votes for the older picture, as a multiple of those for the newer. None, if something has moved
  // since.
  double majority(const Cells& older, const Differences& from_older, const Differences& from_newer) const {
    if (!within(older, std::max(tolerance_, kStepsBeyondNoise * step_of(from_older)))) return 0;
    double for_older = 0;
    double for_newer = kVotesOfChance;
    for (size_t i = 0; i < from_older.size(); ++i) {
      const double to_older = from_older[i].of_fainter;
      const double to_newer = from_newer[i].of_fainter;
      const double vote = (to_newer - to_older) / (to_newer + to_older + kDifferenceOfNoise);
      (vote > 0 ? for_older : for_newer) += std::max(std::abs(vote) - kVoteMin, 0.0);
    }
    return for_older / for_newer;
  }

  bool gets_nowhere(const Pictures& seen) const {
    if (seen.size() <= kLoopPicturesMax) return false;
    const auto [recent, to_recent] = nearest_to(cells_, seen.begin(), seen.begin() + kLoopPicturesMax);
    // Pictures that have nothing in common, as in driving snow, are all equally far.
    if (to_recent >= kStaysStillWithin * cells_.distance(seen.front())) return false;
    const auto [old, to_old] = nearest_to(cells_, seen.begin() + kLoopPicturesMax, seen.end());
    return to_old < kNoFurtherWithin * to_recent && to_old > kRecordingWithin * to_recent &&
           majority(*old, cells_.differences(*old), cells_.differences(*recent)) > kStaysStillMajority;
  }

 private:
  bool within(const Cells& other, int most) const {
    return cells_.changed(other, most, print_) < kChangedCellsMin;
  }

  const Cells& cells_;
  int tolerance_;
  Cells::Mask print_;
};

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

// The contrast is that of the dullest of the last pictures, since a flash must not hide the road between.
int StillDetector::measure_tolerance(Measures latest) {
  measures_.push_front(latest);
  measures_.resize(std::min(measures_.size(), kMeasuresKept));
  const int noise = kStepsInTolerance * std::ranges::max(measures_, {}, &Measures::step).step;
  const int contrast = std::ranges::min(measures_, {}, &Measures::contrast).contrast;
  const int span = std::ranges::min(measures_, {}, &Measures::span).span;
  const int least = std::max(kToleranceMin, std::min(span / kLeastOfSpan, kWellLitTolerance));
  return std::clamp(std::clamp(noise, contrast / kLeastOfContrast, contrast / kMostOfContrast), least,
                    kToleranceMax);
}

StillDetector::Match StillDetector::match(const Cells& cells) {
  if (known_.empty()) return Match::kNone;
  const Cells& before = seen_.front();
  const auto [nearest, least] = nearest_to(cells, known_.begin(), known_.end());
  const int to_last = cells.distance(before);
  const Differences from_nearest = cells.differences(*nearest);
  const Differences from_last = cells.differences(before);
  const int step = step_of(to_last < least ? from_last : from_nearest);
  const Comparison comparison(cells, measure_tolerance({step, cells.contrast(), cells.span()}),
                              print_finder_.see(cells, before));
  const auto like = [&](const Cells& other) { return comparison.like(other); };

  const double majority = comparison.majority(*nearest, from_nearest, from_last);
  const bool nearer = least < kRepeatsWithin * to_last && majority > kRepeatsMajority;
  const bool stays = still_ && least < kStaysStillWithin * to_last && majority > kStaysStillMajority;
  went_back_ = nearer && majority > kWentBackMajority && nearest != known_.begin() && !like(before);
  if (went_back_) {  // a stuck buffer must not be forgotten
    const auto stuck = known_.begin() + (nearest - known_.cbegin());
    std::rotate(known_.begin() + 1, stuck, stuck + 1);
  }
  if (std::ranges::any_of(known_, like)) return Match::kAlike;
  return nearer || stays || comparison.gets_nowhere(seen_) ? Match::kNearer : Match::kNone;
}

void StillDetector::see(const Picture& picture, Instant capture) {
  see_noise(picture);
  // A loop is an unbroken run of pictures.
  if (capture - std::exchange(seen_at_, capture) > kRepeatsMax && !still_ && !known_.empty()) {
    known_.resize(1);
    seen_.resize(1);
  }
  Cells cells(picture);
  if (!seen_.empty() && !cells.same_shape(seen_.front())) {
    seen_.clear();
    known_.clear();
  }
  went_back_ = false;
  // One flat grey cannot pass for a road, and would show no movement if it were one.
  const bool flat = cells.contrast() <= kFlatContrastMax;
  const Match found = flat ? Match::kNone : match(cells);
  seen_.push_front(cells);
  if (seen_.size() > kSeenMax) seen_.pop_back();
  if (flat) {
    new_at_ = capture;
    still_ = false;
    return;
  }
  if (found != Match::kNone) {
    repeats_ = std::min(repeats_ + 1, kNearingRun);
    if (capture - new_at_ < kRepeatsMax || (found == Match::kNearer && repeats_ < kNearingRun)) return;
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
