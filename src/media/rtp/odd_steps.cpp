#include "media/rtp/odd_steps.h"

#include <utility>

#include "base/frame.h"

namespace sidelink::media {
namespace {

constexpr size_t kEvenSteps = 8;            // that show what is usual
constexpr Duration kShortByMin = 6ms;       // less is worn away as drift
constexpr Duration kReportLeadMax = 250ms;  // it may come before the two frames that show the step
constexpr Duration kAheadForgotten = 10s;
constexpr Duration kShortForgotten = 30s;
constexpr Duration kReportError = 2ms;

// The most by which one of the last steps was longer or shorter than usual.
Duration unevenness_of(const FrameSpacing& steps) {
  const Duration usual = steps.median();
  Duration most{};
  for (size_t back = 0; back < kEvenSteps; ++back)
    most = std::max(most, std::chrono::abs(steps[back] - usual));
  return most;
}

}  // namespace

void SetBack::on_frame(Duration step, Duration gap, Instant arrived, const FrameSpacing& earlier) {
  if (earlier[kEvenSteps - 1] == 0us) return;
  const Duration short_by = earlier.median() - step;
  // A long step makes up for a timestamp that was only early, and a second short one is a new frame rate.
  if (const Duration last = std::exchange(suspected_, {}); std::chrono::abs(short_by) < last / 2) {
    shown_ += last;
    shown_at_ = arrived;
  }
  // Timestamps that had run ahead only come back with a short step.
  if (shown_ < 0us && arrived - shown_at_ > kAheadForgotten) shown_ = {};
  if (short_by <= -kShortByMin / 2) {
    shown_ += short_by;
    if (shown_ < 0us) shown_at_ = arrived;
  }
  if (short_by >= kShortByMin && unevenness_of(earlier) < short_by / 2 && gap - step > short_by / 2) {
    // Timestamps that have made up for the last short step run fast, and are only being put right.
    const bool made_up = arrived - short_at_ < kShortForgotten && lost_since_ < short_last_ / 2;
    if (made_up) shown_ = std::min(shown_, 0us);
    suspected_ = made_up ? 0us : short_by;
    short_last_ = short_by;
    short_at_ = arrived;
    lost_since_ = {};
  }
  lost_since_ += gap - step;
}

void SetBack::on_report(Duration lost, Instant arrived) {
  lost_ = lost;
  reported_at_ = arrived;
}

Duration SetBack::take() {
  if (shown_ <= 0us || reported_at_ + kReportLeadMax < shown_at_) return {};
  const Duration proved =
      lost_ > shown_ / 2 ? std::min(shown_, std::exchange(lost_, {}) + kReportError) : 0us;
  shown_ = reported_at_ > shown_at_ ? 0us : shown_ - proved;
  return proved;
}

void HiddenQueue::on_frame(Duration step, bool whole, const FrameSpacing& earlier) {
  const Duration most = earlier.usual_most();
  if (wait_ > 0us && step < (is_believed() ? usual_ * 9 / 10 : usual_ / 2)) {
    given_away_ = true;
    wait_ = std::max(wait_ + step - usual_, 0us);
  } else if (whole && earlier[kEvenSteps] != 0us && step > most + kFrameDeadline &&
             earlier[0] <= most + kFrameDeadline) {  // or else the rate has fallen
    usual_ = earlier.median();
    wait_ = step - usual_;
  } else if (std::exchange(wait_, {}) > 0us) {
    skips_ = std::min(skips_ + 1, kSkipsToClear);
  }
}

}  // namespace sidelink::media
