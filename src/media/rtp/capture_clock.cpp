#include "media/rtp/capture_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/frame.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {
namespace {

constexpr Duration kSpan = 500ms;
constexpr Duration kJitter = 6ms;  // of a span's least lag
// A lag that has stood for this long is not growing faster than a clock can drift.
constexpr Duration kStood = from_ms(to_ms(kJitter) / ClockDrift::kMax);
constexpr Duration kRounding = 20us;    // a tick of the timestamps, but not two
constexpr Duration kSpellError = 20ms;  // of the time lost in one, from the jitter at its ends
constexpr Duration kJumpMin = 100ms;    // of a timestamp, ahead of the time that has passed
constexpr Duration kSilenceMax = 30s;   // after a longer one, as over a suspend, the stream is a new one
constexpr Duration kSettlingMax = 5s;   // frames that outrun their timestamps for longer are no backlog
// Some servers begin a session with the frames since their last key frame.
constexpr Duration kReplayMax = 2s;
constexpr int kPacedRun = 2;

Duration part(Duration whole, double share) { return from_ms(to_ms(whole) * share); }

}  // namespace

bool CaptureClock::is_behind_last(uint32_t timestamp) const {
  return due_ != kLongAgo && static_cast<int32_t>(timestamp - timestamp_) < 0;
}

bool CaptureClock::in_first_backlog() const { return !settled_ && gained_ > kFrameDeadline; }

Instant CaptureClock::capture(uint32_t timestamp, Instant arrived) {
  const auto step = std::chrono::round<Duration>(RtpTicks{static_cast<int32_t>(timestamp - timestamp_)});
  const Duration gap = arrived - arrived_;
  if (starts_afresh(step, gap)) {
    CaptureClock fresh(timing_);
    fresh.answered_ = answered_;
    fresh.began_ = fresh.due_ = fresh.arrived_ = fresh.span_.began = arrived;
    // Timestamps that carry on from before the silence are not given the benefit of the doubt.
    if (due_ != kLongAgo && !is_jump(step, gap) && step < gap - kJumpMin) fresh.gained_ = gap;
    *this = fresh;
  } else {
    const Duration lag_last = lag();
    const Duration passed = follow_pace(step, gap);
    const Duration slip = std::min(part(passed, slip_rate_), lag_last + gap - passed);
    due_ += passed + slip;
    arrived_ = arrived;
    span_.slip = {span_.slip.passed + passed, span_.slip.slipped + slip};
    gained_ -= std::min(slip, 0us);
    if (!settled_) settle(lag_last);
    if (timing_.counted && evenly_spaced()) due_ = arrived;
    judge_span();
  }
  timestamp_ = timestamp;
  broken_ = false;
  answered_ = std::max(due_ - timing_.delay_min, answered_ + 1us);
  return answered_;
}

bool CaptureClock::starts_afresh(Duration step, Duration gap) const {
  return gap > kSilenceMax || (broken_ && gap > kCaptureGapMax && is_jump(step, gap));
}

bool CaptureClock::is_jump(Duration step, Duration gap) const {
  const bool may_hide_lag = broken_ && gap > kCaptureGapMax && level_ > 0us;
  return step <= (may_hide_lag ? -kReplayMax : 0us) || step > gap + lag() + kJumpMin;
}

// Gives the time from the last capture to this one.
Duration CaptureClock::follow_pace(Duration step, Duration gap) {
  std::shift_right(gaps_.begin(), gaps_.end(), 1);
  gaps_[0] = gap;
  paced_frames_ = gap >= step * 3 / 4 ? paced_frames_ + 1 : 0;
  // A jump of the camera's clock says nothing of this frame, so it is no later than the last one was.
  if (is_jump(step, gap)) return std::max(gap, std::min(step_, kCaptureGapMax));
  if (!broken_) {
    follows_clock_ = follows_clock_ || (step_ != 0us && std::chrono::abs(step - step_) > kRounding);
    step_ = step;
  }
  if (const Duration lost = spell_.follow(step, gap); lost > 0us && !follows_clock_) {
    spell_lost_ += lost;
    span_.ended_spell = true;
  }
  return step;
}

void CaptureClock::settle(Duration lag_last) {
  if (paced_frames_ < kPacedRun && arrived_ - began_ < kSettlingMax) return;
  settled_ = true;
  // A camera's very first packet often leaves by a quicker way than the rest, so it sets no standard.
  due_ += std::min(lag_last, lag());
  span_ = {.began = arrived_};
  trial_ = {};
}

void CaptureClock::judge_span() {
  span_.least = std::min(span_.least, lag());
  if (arrived_ - span_.began < kSpan) return;
  const Span span = std::exchange(span_, {.began = arrived_});
  const Duration growth = span.least - least_;
  const bool steady = std::chrono::abs(growth) <= kJitter && !span.ended_spell;
  least_ = span.least;
  if (steady) judge_spell(growth);
  follow_drift(span);
  if (steady && spell_lost_ == 0us) level_steady_ = level_;
}

// While frames are on time, due_ slips as fast as drift allows, since the quickest of them hold it back.
// While a lag stands, it slips so as to keep the lag level. If the lag moves all the same, that was no drift.
void CaptureClock::follow_drift(const Span& span) {
  trial_ = {trial_.passed + span.slip.passed, trial_.slipped + span.slip.slipped};
  const bool moved = least_ <= kJitter ? level_ != 0us : std::chrono::abs(least_ - level_) > kJitter;
  if (moved) {
    const Duration unearned = least_ == 0us ? 0us : trial_.slipped - part(trial_.passed, drift_.likely());
    const Duration given_back = std::max(unearned, -std::min(least_, lag()));
    due_ -= given_back;
    least_ += given_back;
    level_ = least_ <= kJitter ? 0us : least_;
    level_since_ = arrived_;
  }
  const double levelling = drift_.likely() + to_ms(least_ - level_) / to_ms(2 * kSpan);
  slip_rate_ = level_ == 0us ? drift_.most() : drift_.nearest_to(levelling);
  const bool held =
      level_ == 0us ? least_ == 0us : arrived_ - level_since_ >= kStood && slip_rate_ == levelling;
  if (!moved && !held) return;
  if (!moved && span.slip.slipped >= -kJitter) drift_.measure(trial_.slipped, trial_.passed);
  trial_ = {};
}

// The lag is steady again. One that still shrinks, however slowly, is a queue.
void CaptureClock::judge_spell(Duration growth) {
  if (spell_lost_ == 0us || growth < -kJitter / 2) return;
  const Duration lost = std::exchange(spell_lost_, {});
  const Duration rise = least_ - level_steady_;
  if (follows_clock_ || std::chrono::abs(rise - lost) > kSpellError + lost / 16) return;
  due_ = std::min(due_ + rise, arrived_);
  least_ = level_steady_;
}

bool CaptureClock::evenly_spaced() const {
  const auto [least, most] = std::ranges::minmax(gaps_);
  return least >= step_ * 3 / 4 && most <= least * 5 / 4;
}

std::string say_too_old(Duration age) {
  return fmt::format(
      "by their timestamps, frames are already {:.0f} ms old when they arrive; if the camera's timestamps "
      "only count frames, set counted_timestamps = true",
      to_ms(age));
}

}  // namespace sidelink::media
