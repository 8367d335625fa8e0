#include "car/channel/place.h"

#include <algorithm>
#include <utility>

#include "base/frame.h"

namespace sidelink::car {
namespace {

using wire::Standing;

// Long enough to hear a frame of each stream, after a start or a stall.
constexpr Duration kListening = 70ms;

// A new standing is given this long to reach every viewer.
constexpr Duration kNewsFlight = 300ms;

// A car's streams may be urgent on a contended channel for so long, and earn a third of their other time
// back. So in the long run, urgency gives a camera a quarter of the time.
constexpr Duration kUrgencySaved = 60s;
constexpr int kUrgencyEarnedOneIn = 3;

}  // namespace

void Place::become(Standing standing, Instant now) {
  standing_ = standing;
  announcing_ = false;
  entered_urgently_ = standing == Standing::kSending && wish() == wire::Wish::kUrgent;
  urged_since_ = kNever;
  since_ = used_at_ = now;
  cause_since_ = kNever;
  if (standing != Standing::kIdle) turn_ = std::min(turn_, now);
}

wire::Wish Place::wish() const {
  return urgency_spent_ < kUrgencySaved ? asked_ : std::min(asked_, wire::Wish::kOrdinary);
}

// A place that urgency has won is paid for until it is left, so a short signal buys no long stay.
void Place::ration_urgency(bool spends, Instant now) {
  const Duration span = std::min<Duration>(now - std::exchange(rationed_at_, now), 1h);
  const Duration spent = spends ? std::min(span, kCaptureGapMax) : 0us;
  urgency_spent_ = std::max(urgency_spent_ + spent - (span - spent) / kUrgencyEarnedOneIn, 0us);
}

// Neighbours name our stream as soon as it claims a place, and for a while after it has ended.
uint64_t Place::own_bits() const { return wire::bit_of(stream_) | wire::bit_of(claimant_.value_or(stream_)); }

Queue Place::queue(const wire::Need& need, Instant now) const {
  const Instant since = held() ? since_ : std::min(turn_, now);
  return {neighbours_,
          share_,
          {offered_, own_bits(), standing_, need.load_least, since, turn_ <= now - kOverdue, wish(), lean_},
          now};
}

bool Place::cause_has_lasted(std::optional<Duration> patience, Instant now) {
  cause_since_ = patience ? std::min(cause_since_, now) : kNever;
  return patience && now - cause_since_ >= *patience;
}

void Place::note_wanted(const wire::Need& need, Instant now) {
  const bool anew = now - std::exchange(wanted_at_, now) > kHesitation;
  if (announcing_ && now - since_ >= kListening && queue(need, now).has_room()) announcing_ = false;
  if (standing_ != Standing::kIdle || now - listening_since_ < kListening) return;
  if (anew) cause_since_ = kNever;
  if (now - since_ >= kTenure) turn_ = kNever;
  const Queue seen = queue(need, now);
  const std::optional<Duration> patience = seen.patience_to_begin(listening_since_);
  if (cause_has_lasted(patience, now)) {
    become(Standing::kSending, now);
    announcing_ = !seen.has_room_for_all() && !neighbours_.all().empty();
    return;
  }
  if (patience && now - cause_since_ < kHesitation && !seen.is_spoken_for()) return;
  standing_ = Standing::kWaiting;
  turn_ = std::min({turn_, cause_since_, now});
}

void Place::leave(Instant now) {
  become(Standing::kIdle, now);
  turn_ = kNever;
}

void Place::note_used(StreamId stream, Instant now) {
  stream_ = stream;
  used_at_ = now;
  if (held()) turn_ = kNever;
}

void Place::review(const wire::Need& need, Instant now) {
  if (standing_ == Standing::kIdle) return ration_urgency(false, now);
  const Queue seen = queue(need, now);
  ration_urgency(held() && entered_urgently_ && seen.is_contended(), now);
  if (standing_ == Standing::kWaiting) return review_wait(seen, now);
  if (now - used_at_ > kUnusedMax) {
    // A place that it never used leaves it its turn, if what it lacked was word from its viewers.
    now - wanted_at_ > kNewsFlight ? become(Standing::kIdle, now) : leave(now);
  } else if (turn_ == kNever) {
    review_use(seen, now);
  } else if (!seen.has_room()) {
    // The room was only a spell of deafness, or another stream took it at the same moment.
    become(Standing::kWaiting, now);
  }
}

void Place::review_wait(const Queue& seen, Instant now) {
  if (now - wanted_at_ > kWantedFor) return become(Standing::kIdle, now);
  if (cause_has_lasted(seen.patience_to_begin(listening_since_), now) &&
      (now - cause_since_ >= kListening || wish() == wire::Wish::kUrgent))
    become(Standing::kSending, now);
}

void Place::review_use(const Queue& seen, Instant now) {
  const std::optional<Duration> urged = seen.patience_to_give_way();
  urged_since_ = urged ? std::min(urged_since_, now) : kNever;
  if (urged && now - urged_since_ >= *urged) {
    become(Standing::kWaiting, now);
    wanted_at_ = now;
    return;
  }
  const std::optional<Duration> patience = seen.patience_to_yield(warned_at_);
  if (standing_ == Standing::kSending) {
    if (!cause_has_lasted(patience, now) || now - since_ < kTenure) return;
    standing_ = Standing::kYielding;
    warned_at_ = now;
    cause_since_ = kNever;
  } else if (cause_has_lasted(patience ? std::nullopt : std::optional(kPatience), now)) {
    // Not at once, since a fade can make room seem to come, and a warning that began again might never end.
    standing_ = Standing::kSending;
    cause_since_ = kNever;
  } else if (patience && now - warned_at_ >= kYieldWarning + kNewsFlight) {
    become(Standing::kWaiting, now);
    wanted_at_ = now;
  }
}

}  // namespace sidelink::car
