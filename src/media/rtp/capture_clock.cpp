#include "media/rtp/capture_clock.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/frame.h"

namespace sidelink::media {
namespace {

// A timestamp has jumped if it is this far ahead of the time that has passed, or behind the last. Any smaller
// step is believed, so that the errors of jittered, coarse or repeated timestamps cancel out.
constexpr Duration kJumpMin = 100ms;

using Place = FrameHistory::Place;

constexpr Duration kSilenceMax = 30s;  // after a longer one, as over a suspend, the stream is a new one
constexpr Duration kSettlingMax = 5s;  // some cameras never send two frames in a row at their pace
constexpr Duration kReportWait = 10s;  // twice the usual time between reports
constexpr int kCalmFrames = 6;         // that show a backlog to have drained
// Some servers begin a session with the frames since their last key frame.
constexpr Duration kReplayMax = 2s;
constexpr Duration kReportError = 5ms;
constexpr Duration kRounding = 1500us;  // some cameras count in whole milliseconds

}  // namespace

FrameTime CaptureClock::time_of(uint32_t timestamp, Instant arrived) {
  const Duration step = rtp_.between(frames_.newest(), timestamp);
  const Duration gap = arrived - arrived_;
  const bool afresh = gap > kSilenceMax || (broken_ && gap > kCaptureGapMax && is_jump(step, gap));
  if (afresh) start_afresh(step, arrived);
  frames_.add(timestamp, !afresh && !broken_ && steps_.skipped_in(step) == 0);
  const Duration lag_last = lag();
  const bool reported = read_report(afresh ? arrived : std::min(due_ + step, arrived));
  const uint32_t skipped = afresh ? UINT32_MAX : follow(step, arrived);
  broken_ = false;
  // Whatever holds up the frames around a report may have held it up too.
  if (reported && std::max(lag_last, lag()) > SenderReports::kTransitError) reports_.note_held_up();
  read_age();
  const Instant capture = due_ - queue_.wait() - std::max(timing_.delay_min, delay_reported_);
  if (capture + kRounding < answered_) return {capture, skipped};
  answered_ = std::max(capture, answered_ + 1us);
  return {answered_, skipped};
}

void CaptureClock::judge_trial() {
  const Place place = trial_ ? frames_.place_of(trial_->timestamp, rtp_) : Place::kAhead;
  if (place == Place::kAhead) return;
  if (place != Place::kBetween) reports_ = trial_->before;
  trial_.reset();
}

// `due` is when the newest frame would have come, had it been as quick as the quickest.
bool CaptureClock::read_report(Instant due) {
  judge_trial();
  const std::optional<SenderReport> report = std::exchange(report_new_, std::nullopt);
  if (!report) return false;
  ++reports_in_vain_;
  understatement_.on_report(*report);
  const Place place = frames_.place_of(report->timestamp, rtp_);
  // A repeat would have the frames come as they are captured.
  const Duration age = due - report->arrived - rtp_.between(report->timestamp, frames_.newest());
  if (place == Place::kOnAFrame || (place == Place::kInAGap && std::chrono::abs(age) <= kFrameDeadline))
    return false;
  if (place != Place::kAhead) trial_.reset();
  if (place == Place::kAhead) trial_ = {report->timestamp, trial_ ? trial_->before : reports_};
  lag_unjudged_ = reports_.empty() ? lag() : 0us;
  vouched_before_ = vouched_;
  reports_.add(*report);
  set_back_.on_report(reports_.lost(), report->arrived);
  return true;
}

// A report that was held up can make frames older, but never younger. So it may well give an impossible age.
void CaptureClock::read_age() {
  const std::optional<Duration> age = reports_.age_of(frames_.newest(), due_);
  // One by which frames are too old lets none through anyway.
  const bool counts = age && (!trial_ || vouched_before_ || *age > kFrameDeadline);
  if (age && !counts) delay_reported_ = std::max(delay_reported_, *age);
  vouched_ = counts && (reports_.is_possible(*age + understatement_.explained(), due_) ||
                        (reports_.held_up() && vouched_before_));
  if (age && vouched_) {
    if (!reports_.held_up()) understatement_.on_age(*age + lag());
    delay_reported_ = reports_.held_up() ? std::max(corrected(*age), delay_reported_) : corrected(*age);
    delay_lapses_ = kNever;
    reports_in_vain_ = 0;
  } else if (arrived_ >= delay_lapses_) {
    delay_reported_ = {};
  }
}

// The frame that showed the amount had been on its way for the least delay too.
Duration CaptureClock::corrected(Duration age) const {
  const Duration amount = understatement_.amount();
  return amount == 0us ? age : age + amount + timing_.delay_min - kReportError;
}

void CaptureClock::forget() {
  CaptureClock fresh(timing_, rtp_);
  fresh.answered_ = answered_;
  fresh.understatement_ = understatement_;
  *this = fresh;
}

bool CaptureClock::is_behind_last(uint32_t timestamp) const {
  return due_ != kLongAgo && rtp_.between(frames_.newest(), timestamp) < 0us;
}

bool CaptureClock::in_backlog() const {
  if (!settled_) return gained_ > kFrameDeadline;
  return outrun_ > kFrameDeadline && !reports_.run_fast();
}

std::string_view CaptureClock::doubt() const {
  if (in_backlog()) return kBacklog;
  if (!timing_.require_reports || vouched_) return "";
  if (!trial_ && reports_.age_of(frames_.newest(), due_))
    return "frames are withheld because the camera's RTCP sender reports say that they arrive before their "
           "capture, and so cannot show that they are fresh; if it is ffmpeg, give it timestamps of the wall "
           "clock, with -copyts -start_time_realtime 1, or start it after the car, with -c:v libx264 -tune "
           "zerolatency; or measure its delay and set require_reports = false";
  // ffmpeg's first report may bear its first frame's timestamp, so one says little of the rest.
  if (reports_in_vain_ > 1)
    return "frames are withheld because the camera's RTCP sender reports only repeat a frame's timestamp, or "
           "are on another clock, and so do not show that they are fresh; if that cannot be changed, measure "
           "its delay and set require_reports = false";
  return "frames are withheld until the camera sends an RTCP sender report, since nothing else shows that "
         "they are fresh; if it cannot send any, measure its delay and set require_reports = false";
}

bool CaptureClock::is_jump(Duration step, Duration gap) const {
  const bool may_hide_lag = broken_ && gap > kCaptureGapMax && drift_.lag_stands();
  return step <= (may_hide_lag ? -kReplayMax : -kJumpMin) || step > gap + lag() + kJumpMin;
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
  if (is_jump(step, gap)) {
    // Such a timestamp says nothing of this frame, so it is taken to follow the last at the usual distance.
    // Only if frames are missing can they account for a longer wait.
    step = std::max(broken_ ? gap : 0us, std::clamp(steps_.median(), 0us, kCaptureGapMax));
    reports_.note_jump();
    trial_.reset();
  }
  set_back_.on_frame(step, gap, arrived, steps_);
  if (understatement_.heard_x264()) queue_.suspect();
  queue_.on_frame(step, !broken_, steps_);
  steps_.add(step);
  due_ += step;
  arrived_ = arrived;
  const Duration slip = std::clamp(find_slip() + set_back_.take(), 0us, std::max(lag(), 0us));
  due_ += slip;
  note_gain(std::max(-lag(), 0us), gap);
  due_ += drift_.follow(step, lag(), arrived);
  if (!settled_) settle(lag_last);
  const uint32_t skipped = captures_.skipped_in(step + slip);
  captures_.add(step + slip);
  return skipped;
}

// A slip shows between two reports. One that came before the first shows when that calls a late frame fresh.
Duration CaptureClock::find_slip() {
  reports_.note_excused({}, from_ms(to_ms(steps_[0]) * drift_.likely()));
  const std::optional<Duration> age = reports_.age_of(frames_.newest(), arrived_);
  const bool fresh = age && !trial_ && *age >= -kReportError && *age <= timing_.delay_min + kReportError;
  return (fresh ? std::exchange(lag_unjudged_, {}) : 0us) + reports_.take_slip(frames_.newest(), steps_[0]);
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
  const bool at_pace = paced(0) && paced(1);
  if (!at_pace && arrived_ - began_ < kSettlingMax) return;
  settled_ = true;
  if (at_pace) outrun_ = {};
  // A camera's very first packet often leaves by a quicker way than the rest, so it sets no standard.
  due_ += std::min(lag_last, lag());
  drift_.begin_at(arrived_);
}

std::string CaptureClock::explain(Duration age) const {
  constexpr std::string_view kRemedy =
      "; if its timestamps only count frames, have it stamp each with the time of its capture";
  const std::string fact = fmt::format("frames are already {:.0f} ms old when they arrive", to_ms(age));
  if (queue_.wait() > age / 2)
    return fmt::format(
        "withheld a frame that may be {:.0f} ms old: it follows a gap in the camera's timestamps, as one "
        "that had waited for a stalled encoder can",
        to_ms(age));
  if (delay_reported_ > age / 2)
    return fmt::format("{}: the camera's own RTCP reports say that it holds each one for {:.0f} ms{}", fact,
                       to_ms(delay_reported_), kRemedy);
  if (reports_.age_of(frames_.newest(), arrived_))
    return fmt::format("{}: the camera or its network is behind, unless its next RTCP report shows a slip{}",
                       fact, kRemedy);
  return fmt::format(
      "{}, by their timestamps: the camera sends no usable RTCP sender reports, so a lag cannot be told from "
      "a slip of its clock{}",
      fact, kRemedy);
}

}  // namespace sidelink::media
