#include "media/picture/still_detector.h"

#include <libyuv/scale.h>

#include <numeric>
#include <utility>

namespace sidelink::media {
namespace {

constexpr PictureSize kCellsMax{80, 45};
constexpr int kCellSideMin = 8;  // pixels
// Cameras print their clock along the top or the bottom, and it ticks on over a frozen picture.
constexpr int kMarginDivisor = 9;

// A picture is new if so many cells have changed by over a sixteenth of its contrast, within these grey
// levels. A dark road changes little as it goes by, and its encoder's errors are small too.
constexpr int kChangedCellsMin = 4;
constexpr int kContrastDivisor = 16;
constexpr int kToleranceMin = 2;
constexpr int kToleranceMax = 6;

// A coarse key frame and its first refinements may all look new.
constexpr int kMovingRun = 10;

constexpr size_t kSamples = 1000;
constexpr size_t kNoisySamplesMin = 100;

Bytes cells_of(const Picture& picture) {
  const int across = std::clamp(picture.width() / kCellSideMin, 1, kCellsMax.width);
  const int down = std::clamp(picture.height() / kCellSideMin, 1, kCellsMax.height);
  Bytes cells(static_cast<size_t>(across) * down);
  libyuv::ScalePlane(picture.row(0, 0), picture.width(), picture.width(), picture.height(), cells.data(),
                     across, across, down, libyuv::kFilterBox);
  const int margin = down / kMarginDivisor * across;
  return {cells.begin() + margin, cells.end() - margin};
}

bool alike(const Bytes& a, const Bytes& b, int tolerance) {
  const auto changed = [=](uint8_t x, uint8_t y) { return std::abs(x - y) > tolerance ? 1 : 0; };
  return a.size() == b.size() &&
         std::transform_reduce(a.begin(), a.end(), b.begin(), 0, std::plus{}, changed) < kChangedCellsMin;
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

void StillDetector::see(const Picture& picture, Instant capture) {
  see_noise(picture);
  // A loop is an unbroken run of pictures.
  if (capture - std::exchange(seen_at_, capture) > kRepeatsMax && !still_ && !known_.empty())
    known_.resize(1);
  Bytes cells = cells_of(picture);
  const auto [darkest, lightest] = std::ranges::minmax(cells);
  const int tolerance = std::clamp((lightest - darkest + kContrastDivisor / 2) / kContrastDivisor,
                                   kToleranceMin, kToleranceMax);
  // One flat grey cannot pass for a road, and would show no movement if it were one.
  if (lightest - darkest <= kToleranceMax) {
    new_at_ = capture;
    still_ = false;
    return;
  }
  // Dashes that go by at night are nearly a loop, so only a close likeness to an older picture raises the
  // doubt.
  const auto repeats = [&](const Bytes& known) {
    return alike(known, cells,
                 still_ || &known == &known_.front() ? tolerance : std::max((tolerance - 1) / 2, 1));
  };
  if (std::ranges::any_of(known_, repeats)) {
    if (capture - new_at_ < kRepeatsMax) return;
    still_ = true;
    run_ = 0;
    return;
  }
  new_at_ = capture;
  known_.push_front(std::move(cells));
  known_.resize(std::min(known_.size(), kLoopPicturesMax));
  run_ = std::min(run_ + 1, kMovingRun);
  still_ = still_ && run_ < kMovingRun;
}

}  // namespace sidelink::media
