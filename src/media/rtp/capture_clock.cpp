#include "media/rtp/capture_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/frame.h"

namespace sidelink::media {
namespace {

// A timestamp has jumped if it is this far ahead of the time that has passed.
constexpr Duration kJumpMin = 100ms;

constexpr Duration kSilenceMax = 30s;  // after a longer one, as over a suspend, the stream is a new one
constexpr Duration kSettlingMax = 5s;  // some cameras never send two frames in a row at their pace
constexpr Duration kReportWait = 10s;  // twice the usual time between reports
constexpr int kCalmFrames = 6;         // that show a backlog to have drained
// Some servers begin a session with the frames since their last key frame.
constexpr Duration kReplayMax = 2s;
constexpr Duration kRounding = 1500us;  // some cameras count in whole milliseconds

// One short step between two even ones, though that frame came no sooner than usual, is the camera's clock
// being set back. A lag would have shown in the arrivals instead.
Duration clock_set_back(const FrameSpacing& steps, const FrameSpacing& gaps) {
  const Duration usual = std::min(steps[0], steps[2]);
  if (steps[1] <= 0us || std::chrono::abs(steps[0] - steps[2]) > kRounding || gaps[1] < usual * 3 / 4)
    return {};
  const Duration lost = std::min(gaps[1], usual) - steps[1];
  return lost > kRounding ? lost : 0us;
}

// The last frames were neither held up nor hurrying to catch up.
bool keep_a_pace(const FrameSpacing& gaps, Duration step) {
  const auto [least, most] = std::minmax({gaps[0], gaps[1], gaps[2]});
  return least >= step / 2 && most <= gaps.usual_most() * 5 / 4 &&
         gaps[0] + gaps[1] + gaps[2] >= step * 21 / 8;
}

}  // namespace

FrameTime CaptureClock::time_of(uint32_t timestamp, Instant arrived) {
  const Duration step = rtp_.between(timestamps_[0], timestamp);
  const Duration gap = arrived - arrived_;
  const bool afresh = gap > kSilenceMax || (broken_ && gap > kCaptureGapMax && is_jump(step, gap));
  if (afresh) start_afresh(step, arrived);
  std::shift_right(timestamps_.begin(), timestamps_.end(), 1);
  timestamps_[0] = timestamp;
  const bool reported = read_report();
  const Duration lag_last = lag();
  const uint32_t skipped = afresh ? UINT32_MAX : follow(step, arrived);
  broken_ = false;
  // Whatever holds up the frames around a report may have held it up too.
  if (reported && std::max(lag_last, lag()) > SenderReports::kTransitError) reports_.note_held_up();
  read_age();
  const Instant capture = due_ - std::max(timing_.delay_min, delay_reported_);
  if (capture + kRounding < answered_) return {capture, skipped};
  answered_ = std::max(capture, answered_ + 1us);
  return {answered_, skipped};
}

// A report that only repeats a frame's timestamp tells when that frame was sent, and not what time it is, so
// it would excuse any lag. Reports that run with the wall clock would convict counted timestamps.
bool CaptureClock::read_report() {
  const std::optional<SenderReport> report = std::exchange(report_new_, std::nullopt);
  const bool usable = report && !counted() && std::ranges::count(timestamps_, report->timestamp) == 0;
  if (usable) reports_.add(*report);
  return usable;
}

// A report that was held up can make frames older, but never younger.
void CaptureClock::read_age() {
  if (const std::optional<Duration> age = reports_.age_of(timestamps_[0], due_)) {
    delay_reported_ = reports_.held_up() ? std::max(*age, delay_reported_) : *age;
    delay_lapses_ = kNever;
  } else if (arrived_ >= delay_lapses_) {
    delay_reported_ = {};
  }
}

void CaptureClock::forget() {
  const Instant answered = answered_;
  *this = CaptureClock(timing_, rtp_);
  answered_ = answered;
}

bool CaptureClock::is_behind_last(uint32_t timestamp) const {
  return due_ != kLongAgo && rtp_.between(timestamps_[0], timestamp) < 0us;
}

bool CaptureClock::in_backlog() const {
  if (!settled_) return gained_ > kFrameDeadline;
  return outrun_ > kFrameDeadline && !counted() && !reports_.run_fast();
}

bool CaptureClock::is_jump(Duration step, Duration gap) const {
  const bool may_hide_lag = broken_ && gap > kCaptureGapMax && drift_.lag_stands();
  return step <= (may_hide_lag ? -kReplayMax : 0us) || step > gap + lag() + kJumpMin;
}

void CaptureClock::start_afresh(Duration step, Instant arrived) {
  // Timestamps that carry on from before the silence are not given the benefit of the doubt.
  const Duration gap = arrived - arrived_;
  const bool behind = due_ != kLongAgo && !is_jump(step, gap) && step < gap - kJumpMin;
  // A camera may send its first report just ahead of its first frame.
  const std::optional<SenderReport> report = report_new_;
  // A camera that held its frames back is taken to do so still, for as long as a report may take to come.
  const Duration delay = delay_reported_;
  forget();
  delay_reported_ = delay;
  delay_lapses_ = arrived + kReportWait;
  if (report && arrived - report->arrived < kCaptureGapMax) report_new_ = report;
  began_ = due_ = arrived_ = arrived;
  gained_ = behind ? gap : 0us;
  drift_.begin_at(arrived);
}

// Gives how many frames may have been left out before this one.
uint32_t CaptureClock::follow(Duration step, Instant arrived) {
  const Duration gap = arrived - arrived_;
  const Duration lag_last = lag();
  gaps_.add(gap);
  if (counted() && step == 0us) {
    step = std::max(gaps_.median(), kFrameIntervalMin);
  } else if (is_jump(step, gap)) {
    // Such a timestamp says nothing of this frame, so the frame is taken to be no later than the last was.
    step = std::max(gap, std::min(steps_[0], kCaptureGapMax));
    reports_.note_jump();
  }
  steps_.add(step);
  due_ += step;
  arrived_ = arrived;
  const Duration slip = std::clamp(find_slip(), 0us, std::max(lag(), 0us));
  due_ += slip;
  note_gain(std::max(-lag(), 0us), gap);
  due_ += drift_.follow(step, lag(), arrived);
  if (!settled_) settle(lag_last);
  const uint32_t skipped = captures_.skipped_in(step + slip);
  captures_.add(step + slip);
  return skipped;
}

Duration CaptureClock::find_slip() {
  if (counted()) return keep_a_pace(gaps_, steps_[0]) ? lag() : 0us;
  const Duration set_back = clock_set_back(steps_, gaps_);
  reports_.note_excused(set_back, from_ms(to_ms(steps_[0]) * drift_.likely()));
  return set_back + reports_.take_slip(timestamps_[0], steps_[0]);
}

// A frame that comes before it was due shows that those before it were older than they seemed. While that
// goes on, nothing says how much is still queued.
void CaptureClock::note_gain(Duration gain, Duration gap) {
  gained_ += gain;
  const Duration beyond = gain - from_ms(to_ms(gap) * SenderReports::kSteadyRateMax);
  if (beyond > 0us)
    frames_calm_ = 0;
  else if (lag() < kFrameDeadline)
    frames_calm_ = std::min(frames_calm_ + 1, kCalmFrames);
  outrun_ = frames_calm_ == kCalmFrames ? 0us : std::max(outrun_ + beyond, 0us);
}

void CaptureClock::settle(Duration lag_last) {
  const auto paced = [this](size_t back) {
    return steps_[back] > 0us && gaps_[back] >= steps_[back] * 3 / 4;
  };
  // Frames that are counted evenly and sent unevenly keep their pace only over several.
  const bool paced_unevenly = counted() && keep_a_pace(gaps_, steps_[0]);
  const bool at_pace = (paced(0) && paced(1)) || paced_unevenly;
  if (!at_pace && arrived_ - began_ < kSettlingMax) return;
  settled_ = true;
  if (at_pace) outrun_ = {};
  // A camera's very first packet often leaves by a quicker way than the rest, so it sets no standard.
  due_ += std::min(lag_last, lag());
  drift_.begin_at(arrived_);
}

std::string CaptureClock::explain(Duration age) const {
  constexpr std::string_view kRemedy = "; if its timestamps only count frames, set counted_timestamps = true";
  const std::string fact = fmt::format("frames are already {:.0f} ms old when they arrive", to_ms(age));
  if (counted()) return fact + ": the camera or its network held them up";
  if (delay_reported_ > age / 2)
    return fmt::format("{}: the camera's own RTCP reports say that it holds each one for {:.0f} ms{}", fact,
                       to_ms(delay_reported_), kRemedy);
  if (reports_.age_of(timestamps_[0], arrived_))
    return fmt::format("{}: the camera or its network is behind, unless its next RTCP report shows a slip{}",
                       fact, kRemedy);
  return fmt::format(
      "{}, by their timestamps: the camera sends no usable RTCP sender reports, so a lag cannot be told from "
      "a slip of its clock{}",
      fact, kRemedy);
}

}  // namespace sidelink::media
