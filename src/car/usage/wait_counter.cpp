#include "car/usage/wait_counter.h"

#include "car/common/allowance.h"
#include "car/usage/miss_judge.h"

namespace sidelink::car {
namespace {

Duration period_of(const wire::Offer& offer) {
  const bool steady = offer.trouble != SenderTrouble::kCamera && offer.trouble != SenderTrouble::kFrameRate;
  return steady ? offer.claim.need.period : 0us;
}

}  // namespace

void WaitCounter::note_asking(CarId sender, const wire::Offer* last_offer, Instant now) {
  waits_[sender] = last_offer == nullptr ? Wait{now} : Wait{now, last_offer->stream, period_of(*last_offer)};
}

void WaitCounter::note_offer(CarId sender, const wire::Offer& offer, Instant arrived) {
  Wait& wait = waits_[sender];
  if (wait.stream != offer.stream) {
    count(wait, wait.before_start, {});
    const Duration before = owed(wait, arrived);
    wait = {.counted_until = offer.number == 1 ? arrived : arrived - before,
            .stream = offer.stream,
            .before_start = offer.number == 1 ? before : 0us,
            .started = arrived};
  }
  // The offer that ends a wait for a place does not say that there was one.
  const MissCause cause = plain_cause({.trouble = offer.trouble}, {});
  if (cause != MissCause::kNone) wait.cause = cause;
  wait.period = period_of(offer);
  if (offer.number > 1 && arrived - wait.started > kCaptureGapMax)
    count(wait, std::exchange(wait.before_start, 0us), {});
  if (!wait.newest) count_until(wait, arrived);
  wait.cause = cause;
}

void WaitCounter::note_joined(CarId sender, StreamId stream, FrameNumber newest, bool ended, Instant now) {
  Wait& wait = waits_[sender];
  if (wait.stream != stream) return;
  if (!wait.newest) count_until(wait, now - kFrameDeadline);
  if (std::exchange(wait.newest, newest) != newest) wait.counted_until = now;
  // A sender that has stalled says so only afterwards.
  if (ended && now - wait.counted_until > 2 * kCaptureGapMax) count_until(wait, now);
  wait.ended = ended;
}

void WaitCounter::forget(CarId sender, Instant now) {
  auto wait = waits_.extract(sender);
  if (!wait) return;
  count(wait.mapped(), wait.mapped().before_start, {});
  count_until(wait.mapped(), now - kFrameDeadline);
}

Duration WaitCounter::owed(const Wait& wait, Instant until) {
  const Duration time = until - wait.counted_until;
  return wait.ended || time > kOutOfRangeAfter ? 0us : std::max(time, 0us);
}

void WaitCounter::count_until(Wait& wait, Instant until) {
  const Duration time = owed(wait, until);
  count(wait, time, wait.cause);
  wait.counted_until = std::max(wait.counted_until, until - (wait.period > 0us ? time % wait.period : 0us));
}

void WaitCounter::count(const Wait& wait, Duration time, MissCause cause) {
  if (wait.period == 0us || time < wait.period) return;
  const auto frames = static_cast<uint64_t>(time / wait.period);
  Video video = missed_for(cause, frames);
  video.due = frames;
  usage_.count_video(wait.stream, video);
}

}  // namespace sidelink::car
