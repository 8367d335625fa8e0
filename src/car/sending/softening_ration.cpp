#include "car/sending/softening_ration.h"

#include <algorithm>
#include "car/common/knob.h" //DBG
#include <utility>

namespace sidelink::car {
namespace {

// A pause ends a stretch.
constexpr Duration kStretchMax = 4800ms;
constexpr Duration kStretchPause = 1200ms;
constexpr Duration kWindow = 60s;
constexpr Duration kTotalMax = 14800ms;

// Beyond the ration, lone frames are still granted, so that the receiver is never shut out. The more frames
// each drags after it, the further apart they are, and the sooner they begin.
constexpr Duration kRation = 12600ms;
constexpr int kLoneInterval = 36;
constexpr int kLonePausePerCost = 20;
constexpr Duration kLonePauseMax = 4s;
constexpr int kLonePausePerHold = 6;
constexpr int kHoldsSetAside = 2;
static_assert(kRation + (kWindow - kRation) / kLoneInterval < kTotalMax);

// A picture that is still reduced so long after a grant and the source's hold has a reason of its own.
constexpr Duration kAftermathMax = 1s;

// A source that cannot shrink shows the whole picture at any price, which the others pay in time on the air.
constexpr double kUsualSizesMax = 2;

}  // namespace

bool SofteningRation::take_small(Instant capture, Duration interval) {
  // A free burden may turn out to do harm, and there must be room for that.
  return take(capture, interval, burden_harms_ ? 0us : source_.reduced_hold);
}

bool SofteningRation::take_burden(Instant capture, Duration interval) {
  if (KNOB(NOBURDEN, 0) && capture == asked_at_ && !charges_.contains(capture)) return false;
  if (burden_harms_ && !take(capture, interval, 0us)) return false;
  asked_at_ = granted_at_ = capture;
  burdened_ = true;
  return true;
}

void SofteningRation::go_on_from(SofteningHistory& history) {
  history_ = &history;
  if (KNOB(CARRY, 0)) { charges_ = history.charges; for (auto& each : charges_) total_ += each.second; }
}

void SofteningRation::note_unasked(Instant from, Instant until) {
  from = std::max(from, until - kStretchPause);
  if (!whole_) charge(from, until - from);
}

bool SofteningRation::wants_whole(Instant capture) const {
  return capture - asked_at_ <= kAftermathMax && !charges_.contains(capture);
}

bool SofteningRation::take(Instant capture, Duration interval, Duration reserve) {
  asked_at_ = capture;
  if (charges_.contains(capture)) return true;
  for (; !charges_.empty() && capture - charges_.begin()->first > kWindow; charges_.erase(charges_.begin()))
    total_ -= charges_.begin()->second;
  const Duration hold = source_.reduced_hold;
  if (KNOB(WAY, 0) == 1) {
    if (history_->paid_until + from_seconds(to_seconds(hold + interval) * KNOB(ONEIN, 5)) > capture + from_seconds(KNOB(SAVED, 3) * KNOB(ONEIN, 5))) return false;
    granted_at_ = capture;
    charge(capture, interval);
    return true;
  }
  const Duration pause = charges_.empty() ? kWindow : capture - charges_.rbegin()->first;
  if (pause <= kStretchPause && capture + hold - stretch_began_ >= kStretchMax) return false;
  if (total_ + hold < kRation - kHoldsSetAside * hold) {
    lone_cost_.reset();
  } else {
    const Duration pause_min =
        std::max({kStretchPause, kLoneInterval * interval, kLonePausePerHold * hold,
                  std::min(kLonePausePerCost * lone_cost_.value_or(0us), kLonePauseMax)});
    if (pause <= pause_min || total_ + hold + reserve >= kTotalMax) return false;
    lone_cost_ = 0us;
  }
  granted_at_ = capture;
  charge(capture, interval);
  return true;
}

void SofteningRation::charge(Instant capture, Duration interval) {
  if (charges_.empty() || capture - charges_.rbegin()->first > kStretchPause) stretch_began_ = capture;
  if (!charges_.emplace(capture, interval).second) return;
  total_ += interval;
  history_->paid_until = std::max(history_->paid_until, capture) + from_seconds(to_seconds(interval) * KNOB(ONEIN, 5));
  if (KNOB(CARRY, 0)) history_->charges = charges_;
  if (lone_cost_) *lone_cost_ += interval;
}

void SofteningRation::note_sent(Instant capture, size_t bytes, const Coverage& coverage) {
  const Duration interval = std::min(capture - std::exchange(sent_at_, capture), kCaptureGapMax);
  const bool oversize =
      source_.nominal_bytes_per_s == 0 && source_.fixed_bytes_per_s > 0 &&
      static_cast<double>(bytes) > kUsualSizesMax * source_.fixed_bytes_per_s * to_seconds(interval);
  // A frame that was made small for a burst says nothing of those of the usual size.
  if (std::exchange(burdened_, false) && coverage.cause != Narrowing::kLoss)
    burden_harms_ = !coverage.whole() || oversize;

  const Duration since = capture - granted_at_;
  if (std::exchange(whole_, coverage.whole())) blamed_ = since <= kAftermathMax;
  if (!whole_ && since <= source_.reduced_hold + (blamed_ ? kAftermathMax : 0us)) charge(capture, interval);
}

}  // namespace sidelink::car
