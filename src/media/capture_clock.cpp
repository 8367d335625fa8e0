#include "media/capture_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "media/rtp.h"

namespace sidelink::media {
namespace {

// The camera's clock may run slow by one part in this many: twice the gap between 29.97 and 30 a second.
constexpr int kDriftParts = 500;
constexpr Duration kSecond = 1s;
constexpr Duration kSpan = 500ms;
constexpr Duration kOnTime = 6ms;
constexpr Duration kSteady = 8ms;

constexpr Duration kSlowSpellMin = 150ms;
constexpr Duration kBacklogMax = 2s;  // nothing live stays sixty pictures behind
constexpr int kSlowRun = 5;
constexpr int kPacedRun = 2;
constexpr int kEqualRun = 30;

}  // namespace

bool CaptureClock::is_behind_last(uint32_t timestamp) const {
  return due_ != kLongAgo && static_cast<int32_t>(timestamp - timestamp_) < 0;
}

Instant CaptureClock::capture(uint32_t timestamp, Instant arrived) {
  Instant due = arrived;
  if (due_ != kLongAgo) {
    const auto step = std::chrono::round<Duration>(RtpTicks{static_cast<int32_t>(timestamp - timestamp_)});
    const Duration lag_last = arrived_ - due_;
    due = std::min(due_ + follow_pace(step, arrived - arrived_), arrived);
    // A camera's very first packet often leaves by a quicker way than the rest, so it sets no standard.
    if (paced_frames_ >= kPacedRun && !std::exchange(settled_, true))
      due += std::min(lag_last, arrived - due);
    if (timing_.counted && evenly_spaced(step)) due = arrived;
  }
  due = std::min(due + judge_span(arrived - due, arrived), arrived);
  due_ = std::max(due, due_ + 1us);
  timestamp_ = timestamp;
  arrived_ = arrived;
  return due_ - timing_.delay_min;
}

// Gives the time from the last capture to this one.
Duration CaptureClock::follow_pace(Duration step, Duration gap) {
  std::shift_right(gaps_.begin(), gaps_.end(), 1);
  gaps_[0] = gap;
  equal_steps_ = std::chrono::abs(step - std::exchange(step_, step)) < 20us ? equal_steps_ + 1 : 0;
  paced_frames_ = gap >= step * 3 / 4 ? paced_frames_ + 1 : 0;
  slow_frames_ = gap >= step * 11 / 10 ? slow_frames_ + 1 : 0;
  slowed_ = slowed_ || slow_frames_ >= kSlowRun;
  // A jump of the camera's clock says nothing of this frame, so it is as late as the last one was.
  if (step <= 0us || step > gap + (arrived_ - due_) + kSecond) return gap;
  return lag_least_before_ <= kOnTime ? step + step / kDriftParts : step;
}

// Gives the part of the lag that has turned out not to be real.
Duration CaptureClock::judge_span(Duration lag, Instant arrived) {
  lag_least_ = std::min(lag, lag_least_.value_or(lag));
  if (lag <= kOnTime) slowed_ = false;
  if (arrived - span_began_ < kSpan) return {};
  const Duration drift_max = std::min(arrived - std::exchange(span_began_, arrived), kSecond) / kDriftParts;
  const Duration least = *std::exchange(lag_least_, std::nullopt);
  const Duration growth = least - lag_least_before_;
  const bool steady = std::chrono::abs(growth) <= kSteady && lag - least <= kSteady;
  const bool outgrown = least > kBacklogMax && growth > drift_max && equal_steps_ >= kEqualRun;
  timing_.counted = timing_.counted || (outgrown && evenly_spaced(step_));
  Duration unreal{};
  if (steady && least > (slowed_ ? kSlowSpellMin : kBacklogMax))
    unreal = least;
  else if (least > kOnTime && lag_least_before_ > kOnTime && std::chrono::abs(growth) <= drift_max)
    unreal = growth;
  lag_least_before_ = least - unreal;
  return unreal;
}

bool CaptureClock::evenly_spaced(Duration step) const {
  const auto [least, most] = std::ranges::minmax(gaps_);
  return least >= step * 3 / 4 && most <= least * 5 / 4;
}

std::string say_too_old(Duration age) {
  return fmt::format(
      "by their timestamps, frames are already {:.0f} ms old when they arrive; if the camera's timestamps "
      "only count frames, set counted_timestamps = true",
      to_ms(age));
}

}  // namespace sidelink::media
