#include "car/sending/softening_ration.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

// One frame in five may be made worse, so that the weak receiver keeps a view and the others a sharp one.
// What is saved up covers most bursts whole, and keeps any minute under 15 s.
constexpr int kEarnedPerSpent = 5;
constexpr Duration kSaved = 2800ms;

constexpr Duration kUnaskedMax = 1200ms;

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
  if (burden_harms_ && !take(capture, interval, 0us)) return false;
  asked_at_ = granted_at_ = capture;
  burdened_ = true;
  return true;
}

void SofteningRation::note_unasked(Instant from, Instant until) {
  from = std::max(from, until - kUnaskedMax);
  if (!whole_) charge(from, until - from);
}

bool SofteningRation::wants_whole(Instant capture) const {
  return capture - asked_at_ <= kAftermathMax && !charged_.contains(capture);
}

// The more frames each grant drags after it, the further apart they are, but the receiver is never shut out.
bool SofteningRation::take(Instant capture, Duration interval, Duration reserve) {
  asked_at_ = capture;
  if (charged_.contains(capture)) return true;
  const Duration cost = std::min(interval + source_.reduced_hold + reserve, kSaved);
  if (paid_until_ > capture + kEarnedPerSpent * (kSaved - cost)) return false;
  granted_at_ = capture;
  charge(capture, interval);
  return true;
}

void SofteningRation::charge(Instant capture, Duration interval) {
  charged_.erase(charged_.begin(), charged_.lower_bound(capture - kUnaskedMax));
  if (charged_.insert(capture).second)
    paid_until_ = std::max(paid_until_, capture) + kEarnedPerSpent * interval;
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
