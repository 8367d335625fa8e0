#include "car/usage/wait_counter.h"

#include "car/common/allowance.h"
#include "car/usage/miss_judge.h"

namespace sidelink::car {
namespace {

constexpr Duration kPauseMin = 1s;
constexpr Duration kOfferNumberLife = wire::kOfferSignedFor + 1s;

Duration period_of(const wire::Offer& offer) {
  const bool steady = offer.trouble != SenderTrouble::kCamera && offer.trouble != SenderTrouble::kFrameRate;
  return steady ? offer.claim.need.period : 0us;
}

}  // namespace

void WaitCounter::note_asking(CarId sender, const wire::Offer* last_offer, Instant now) {
  waits_[sender] = last_offer == nullptr ? Wait{now} : Wait{now, last_offer->stream, period_of(*last_offer)};
}

void WaitCounter::note_asked_earlier(CarId sender, Duration by) {
  Wait& wait = waits_[sender];
  wait.counted_until -= by;
  wait.excused = by;
}

void WaitCounter::note_running(Wait& wait, Instant now) {
  if (now - kPauseMin > wait.tick_due) wait.resumed = now;
}

void WaitCounter::note_tick(CarId sender, Instant next_due, Instant now) {
  Wait& wait = waits_[sender];
  note_running(wait, now);
  wait.tick_due = std::max(next_due, now);
}

void WaitCounter::note_offer(CarId sender, const wire::Offer& offer, Instant arrived) {
  Wait& wait = waits_[sender];
  // Our own pause puts no sender out of range. Its offers' numbers show for how long it went on meanwhile.
  note_running(wait, arrived);
  if (arrived - kOutOfRangeAfter < wait.resumed && offer.writer == wait.run && offer.number > wait.number)
    wait.excused += (offer.number - wait.number) * kOfferNumberLife;
  if (wait.stream != offer.stream) {
    count(wait, wait.before_start, {});
    const Duration before = owed(wait, arrived);
    wait = {.counted_until = offer.number == 1 ? arrived : arrived - before,
            .stream = offer.stream,
            .before_start = offer.number == 1 ? before : 0us,
            .started = arrived,
            .excused = wait.excused,
            .tick_due = wait.tick_due,
            .resumed = wait.resumed};
  }
  wait.run = offer.writer;
  wait.number = offer.number;
  // The offer that ends a wait for a place does not say that there was one.
  const MissCause cause = plain_cause({.trouble = offer.trouble}, {});
  if (cause != MissCause::kNone) wait.cause = cause;
  wait.period = period_of(offer);
  if (offer.number > 1 && arrived - wait.started > kCaptureGapMax)
    count(wait, std::exchange(wait.before_start, 0us), {});
  if (!wait.newest) count_until(wait, arrived);
  wait.cause = cause;
  wait.excused = {};
}

void WaitCounter::note_joined(CarId sender, StreamId stream, FrameNumber newest, bool ended, Instant heard,
                              Instant now) {
  Wait& wait = waits_[sender];
  if (wait.stream != stream) return;
  if (!wait.newest) count_until(wait, now - kFrameDeadline);
  if (std::exchange(wait.newest, newest) != newest) wait.counted_until = heard;
  // A sender that has stalled says so only afterwards.
  if (ended && heard - wait.counted_until > 2 * kCaptureGapMax) count_until(wait, heard);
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
  return wait.ended || time - wait.excused > kOutOfRangeAfter ? 0us : std::max(time, 0us);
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
