#include "car/usage/wait_counter.h"

#include "car/common/allowance.h"
#include "car/usage/miss_judge.h"

namespace sidelink::car {

void WaitCounter::note_asking(CarId sender, std::optional<StreamId> offered, Instant now) {
  waits_[sender] = {offered, now};
}

void WaitCounter::note_offer(CarId sender, const wire::Offer& offer, Instant arrived) {
  Wait& wait = waits_[sender];
  if (wait.stream != offer.stream) wait = {offer.stream, arrived};
  const bool steady = offer.trouble != SenderTrouble::kCamera && offer.trouble != SenderTrouble::kFrameRate;
  // The offer that ends a wait for a place does not say that there was one.
  const MissCause cause = plain_cause({.trouble = offer.trouble}, {});
  if (cause != MissCause::kNone) wait.cause = cause;
  wait.period = steady ? offer.claim.need.period : 0us;
  count_until(wait, arrived);
  wait.cause = cause;
}

void WaitCounter::note_joined(CarId sender, StreamId stream, Instant now) {
  Wait& wait = waits_[sender];
  if (wait.stream == stream) count_until(wait, now - kFrameDeadline);
  wait.joined = wait.stream == stream;
}

void WaitCounter::count_until(Wait& wait, Instant until) {
  if (wait.joined || until <= wait.counted_until) return;
  // No frames were due from a sender that was out of range.
  if (wait.period == 0us || until - wait.counted_until > kOutOfRangeAfter) {
    wait.counted_until = until;
    return;
  }
  const int64_t frames = (until - wait.counted_until) / wait.period;
  if (frames == 0) return;
  wait.counted_until += frames * wait.period;
  Video video = missed_for(wait.cause, static_cast<uint64_t>(frames));
  video.due = static_cast<uint64_t>(frames);
  usage_.count_video(*wait.stream, video);
}

}  // namespace sidelink::car
