#include "car/channel/place.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/frame.h"

namespace sidelink::car {
namespace {

using wire::Standing;

// A stream whose viewers are heard again within this time has kept its turn in the queue.
constexpr Duration kTurnKeptFor = 3 * kWantedFor;

// A new place is kept this long for a viewer to hear of it and join.
constexpr Duration kFirstUseMax = 1s;

// A warning that the stream will yield is given this long to reach every viewer.
constexpr Duration kWarningFlight = 300ms;

// A fade or a few dropped pictures can make an overfull channel seem to have room. A warning that began again
// each time might never end, so it is withdrawn only once it has had no reason for this long.
constexpr Duration kReasonKeptFor = 1500ms;

// A car that has just started listens before it sends, for long enough to hear a frame of each stream.
constexpr Duration kListenForVideo = 70ms;

// Among others, it takes one of the last places only once it has had time to hear of any stream that waits.
constexpr Duration kListenForWaiting = 600ms;
constexpr int kPlacesContested = 2;

// Video whose offer has not been heard may be forged, so it keeps a stream from a free place only this long.
constexpr Duration kStrangersHeeded = 3s;

// A waiting stream starts only once there has been room for this long, because after a stall its car first
// has to read what the others sent meanwhile.
constexpr Duration kRoomLasts = 100ms;

// A free place is left for this long to the streams that have waited longer, and a little longer for each of
// them. They may not take it, because the channel is full where they stand.
constexpr Duration kFirstRefusal = 1s;

// One whose offers have stopped may have left the queue unheard, so it has less time.
constexpr Duration kFirstRefusalUnheard = 500ms;
constexpr Duration kFirstRefusalEach = 50ms;

// A stream that has waited this long is overdue. It then minds only the streams in its own range that can
// hear it wait, and while it has no room, no later stream in its range may start.
constexpr Duration kOverdue = 15s;

// A neighbour whose offers are seldom heard may have had room for a long time.
constexpr Duration kListTrusted = 1s;

// Cars know each other's ages only roughly, so streams that follow each other this closely go by their names.
// Two cars can still disagree, so no stream ever waits without limit for one that only seems older.
constexpr Duration kSameAge = 150ms;

// Older streams may not hear what we hear. If too few of them yield within this time, and a little more for
// each of them, we do.
constexpr Duration kElderPatience = 1500ms;
constexpr Duration kElderPatienceEach = 150ms;
constexpr int kEldersMax = 6;

// On a channel that is nearly full, streams begin one at a time. Otherwise their first frames would drown
// each other's offers, and all would find room.
constexpr double kCautiousBelow = 0.3;  // of the share left free
constexpr Duration kSettling = 200ms;
constexpr Duration kCautionMax = 2 * kSettling;  // or streams that keep beginning would hold one up for good

// A stream two hops away can often send at the same time as ours, so it counts for less in the shares.
constexpr double kBeyondWeight = 0.6;

bool has_waited_too_long(Instant since, Instant now) { return now - since >= kOverdue; }

// How many of our own places that stream takes.
int size_in_places(const Neighbour& other, const wire::Need& need) {
  return std::max(1, static_cast<int>(std::lround(other.need.load_least / need.load_least)));
}

}  // namespace

void Place::become(Standing standing, Instant now) {
  if (standing == Standing::kSending) waited_since_ = since_;
  standing_ = standing;
  since_ = used_at_ = now;
  room_since_ = vacated_ = wanting_since_ = lapsed_since_ = kNever;
}

// Neighbours name our stream as soon as it claims a place, and for a while after it has ended.
uint64_t Place::own_bits() const { return wire::bit_of(stream_) | wire::bit_of(claimant_.value_or(stream_)); }

// Among the streams that wait, or those that have places. A whole row of streams that each began just after
// the last is of one age, or three could each be older than the next.
bool Place::is_older(const Neighbour& other, Instant now) const {
  auto [reached, last] = std::pair{std::min(other.since, since_), std::max(other.since, since_)};
  while (last - reached >= kSameAge) {
    const Instant from = reached;
    for (const Neighbour& each : neighbours_.all()) {
      if ((held() ? each.on_air(now) : each.waits(now)) && each.since < from + kSameAge)
        reached = std::max(reached, each.since);
    }
    if (reached == from) return other.since < since_;
  }
  return other.stream < offered_;
}

bool Place::is_overdue(Instant now) const {
  return has_waited_too_long(standing_ == Standing::kWaiting ? since_ : waited_since_.value_or(now), now);
}

// Negative if the channel is overfull. A stream that is alone always has a place.
int Place::places_free(const wire::Need& need, Instant now) const {
  double taken = 0;
  for (const Neighbour& each : neighbours_.all()) {
    const bool counts =
        (held() ? each.on_air(now) : each.keeps_place(now)) && !neighbours_.is_silent(each, now);
    taken += counts && (each.is_in_touch(now) || !is_overdue(now)) ? each.need.load_least : 0;
  }
  const auto places = static_cast<int>(std::floor((share_ - taken) / need.load_least));
  return (taken == 0 ? std::max(places, 1) : places) - (held() ? 1 : 0);
}

// Whether one more stream would overfill the channel where a neighbour stands, or keep an overdue one
// waiting.
bool Place::would_harm(const Neighbour& other, const wire::Need& need, Instant now) const {
  uint64_t theirs = other.neighbours & ~neighbours_.bits_off_air(now) & ~own_bits();
  double taken = need.load_least + other.need.load_least;
  for (const Neighbour& each : neighbours_.all()) {
    if (!each.on_air(now) || (theirs & wire::bit_of(each.stream)) == 0) continue;
    theirs &= ~wire::bit_of(each.stream);
    taken += neighbours_.is_silent(each, now) ? 0 : each.need.load_least;
  }
  // Those that we do not hear are taken to be like the lesser of us two.
  taken += std::popcount(theirs) * std::min(need.load_least, other.need.load_least);
  if (taken <= share_) return false;
  if (other.waits(now)) return since_ - other.since >= kSameAge && has_waited_too_long(other.since, now);
  return other.on_air(now) && !neighbours_.is_silent(other, now) && now - other.offered_at < kListTrusted &&
         !is_overdue(now);
}

// Whether the channel may be fuller than it seems, for a moment yet.
bool Place::is_unsettled(const wire::Need& need, int places, Instant now) const {
  const bool has_company = neighbours_.count_on_air(now) > 0 || neighbours_.count_strangers(now) > 0;
  if (has_company && places <= kPlacesContested && now - listening_since_ < kListenForWaiting) return true;
  // Cars that are held up by the same stream must not all begin at the same moment.
  const Duration stagger(raw(offered_) % kSettling.count());
  const Duration settling = kSettling + (standing_ == Standing::kIdle ? stagger : 0us);
  if (now - stagger - kCautionMax >= cautious_since_) return false;
  // One that is known only by report has no age, and may never be heard.
  const auto is_new = [&](const Neighbour& each) {
    return each.on_air(now) && each.since != kNever && now - each.since < settling;
  };
  return places * need.load_least < kCautiousBelow * share_ && std::ranges::any_of(neighbours_.all(), is_new);
}

void Place::note_wanted(const wire::Need& need, Instant now) {
  if (now - std::exchange(wanted_at_, now) > kSettling + kCautionMax) cautious_since_ = kNever;
  if (standing_ != Standing::kIdle || now - listening_since_ < kListenForVideo) return;
  const Instant waiting_since = now - since_ < kTurnKeptFor ? std::min(lapsed_since_, now) : now;
  // A moment's caution is not a full channel, and the car does not call it one.
  const int places = places_free(need, now) - neighbours_.count_strangers(now);
  if (places > 0 && is_unsettled(need, places, now)) {
    cautious_since_ = std::min(cautious_since_, now);
    return;
  }
  // Whoever still waits has had the room for longer than we have looked for it.
  const Instant vacated = std::max({since_, listening_since_, neighbours_.last_vacated(now)});
  become(Standing::kWaiting, now);
  since_ = waiting_since;
  vacated_ = vacated;
  review_wait(need, 0us, now);
  cautious_since_ = kNever;
}

void Place::note_used(StreamId stream, Instant now) {
  stream_ = stream;
  used_at_ = now;
  waited_since_.reset();
}

void Place::review_wait(const wire::Need& need, Duration room_lasts, Instant now) {
  int places = places_free(need, now);
  room_since_ = places > 0 ? std::min(room_since_, now) : kNever;
  if (places <= 0) vacated_ = kNever;
  const bool unclaimed = now - kFirstRefusalUnheard >= room_since_ || now - 2 * kRoomLasts >= vacated_;
  if (places > 0 && now - room_since_ < kStrangersHeeded) places -= neighbours_.count_strangers(now);
  // Streams that have waited for a while know their order, and need no caution.
  if (places <= 0 || (now - since_ < kFirstRefusal && is_unsettled(need, places, now))) return;
  int ahead = 0;
  for (const Neighbour& each : neighbours_.all()) {
    if (would_harm(each, need, now)) {
      if (each.waits(now)) room_since_ = kNever;  // The room was that stream's.
      return;
    }
    if (now - each.offered_at >= kListTrusted && unclaimed) continue;
    if (each.waits(now) && is_older(each, now))
      ahead += has_waited_too_long(each.since, now) ? size_in_places(each, need) : 1;
  }
  const Duration patience =
      ahead < places ? room_lasts : kFirstRefusal + (ahead - places) * kFirstRefusalEach;
  if (now - room_since_ >= patience) become(Standing::kSending, now);
}

// A large stream needs several to yield at once. One that went sooner would only wait for the others too. No
// stream begins beside an overdue one, so there comes a time when all have had their tenure.
int Place::places_wanted_by(const Neighbour& waiting, const wire::Need& need, Instant now) const {
  if (size_in_places(waiting, need) == 1) return 1;
  double staying = waiting.need.load_least;
  double leaving = need.load_least;
  for (const Neighbour& each : neighbours_.all()) {
    if (each.on_air(now)) (each.since > now - kTenure ? staying : leaving) += each.need.load_least;
  }
  if (staying > std::max(share_, waiting.need.load_least) && now - waiting.since < kOverdue + kTenure)
    return 0;
  return std::max(1, static_cast<int>(std::ceil((staying + leaving - share_) / need.load_least)));
}

// If too many have warned, their names say which of them go, since that is the one order on which all cars
// agree. But an overfull channel does not wait for a warning that must end later than ours.
bool Place::goes_first(const Neighbour& yielding, bool overfull, Instant now) const {
  if (standing_ != Standing::kYielding) return yielding.stream < offered_ || is_older(yielding, now);
  return yielding.stream < offered_ && !(overfull && yielding.since > warned_at_ + kSameAge - kTenure);
}

// Each stream that waits, and each that is one too many, needs a stream to yield. The oldest go first.
bool Place::must_make_way(const wire::Need& need, Instant now) {
  const int places = places_free(need, now);
  int wanting = std::max(0, -places);
  int elders = 0;  // that have yet to yield
  for (const Neighbour& each : neighbours_.all()) {
    if (each.waits(now)) wanting += places_wanted_by(each, need, now);
    if (!each.on_air(now)) continue;
    if (each.standing != Standing::kYielding) {
      elders += is_older(each, now) ? size_in_places(each, need) : 0;
    } else if (goes_first(each, places < 0, now)) {
      wanting -= size_in_places(each, need);
    }
  }
  wanting_since_ = wanting > 0 ? std::min(wanting_since_, now) : kNever;
  if (now - since_ < kTenure || wanting <= 0) return false;
  return standing_ == Standing::kYielding || wanting - std::max(0, places) > elders ||
         now - wanting_since_ >= kElderPatience + std::min(elders, kEldersMax) * kElderPatienceEach;
}

void Place::review(const wire::Need& need, Instant now) {
  if (standing_ == Standing::kWaiting) {
    if (now - wanted_at_ <= kWantedFor) return review_wait(need, kRoomLasts, now);
    const Instant waiting_since = since_;
    become(Standing::kIdle, now);
    lapsed_since_ = waiting_since;
  }
  if (!held()) return;
  if (now - used_at_ > (waited_since_ ? kFirstUseMax : kUnusedMax)) {
    const bool unheard = waited_since_ && now - wanted_at_ > kCaptureGapMax;
    become(Standing::kIdle, now);
    if (unheard) lapsed_since_ = *waited_since_;
    return;
  }
  // The room may have been only a spell of deafness, or another stream may have taken it at the same moment.
  if (waited_since_ && places_free(need, now) < 0) {
    become(Standing::kWaiting, now);
    since_ = *waited_since_;
  } else if (!must_make_way(need, now)) {
    if (now - reason_at_ >= kReasonKeptFor) standing_ = Standing::kSending;
  } else {
    warn_or_yield(now);
  }
}

void Place::warn_or_yield(Instant now) {
  reason_at_ = now;
  if (std::exchange(standing_, Standing::kYielding) == Standing::kSending) warned_at_ = now;
  if (now - warned_at_ >= kYieldWarning + kWarningFlight) {
    become(Standing::kWaiting, now);
    wanted_at_ = now;
  }
}

double Place::fair_load(const wire::Need& need, double share, Hearsay hearsay, Instant now) const {
  std::vector<wire::Need> needs{need};
  for (const Neighbour& each : neighbours_.all()) {
    if (each.on_air(now)) needs.push_back(each.need);
  }
  const double beyond = kBeyondWeight * neighbours_.count_beyond(own_bits(), hearsay, now);
  const auto fits = [&](double level) {
    double total = beyond * level;
    for (const wire::Need& each : needs) total += std::clamp(level, each.load_least, each.load_most);
    return total <= share;
  };
  double low = need.load_least;
  double high = need.load_most;
  if (fits(high)) return high;
  for (int halving = 0; halving < 12; ++halving) {
    const double middle = (low + high) / 2;
    (fits(middle) ? low : high) = middle;
  }
  return low;
}

}  // namespace sidelink::car
