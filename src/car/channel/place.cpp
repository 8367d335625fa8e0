#include "car/channel/place.h"

#include <algorithm>
#include <cmath>

namespace sidelink::car {
namespace {

using wire::Standing;

constexpr Duration kWantedFor = 3 * kWaitingJoinGap + 1s;
constexpr Duration kUnusedMax = 1s;

// A warning that the stream will yield is given this long to reach every viewer.
constexpr Duration kWarningFlight = 300ms;

// A waiting stream starts only once there has been room for this long, because after a stall its car first
// has to read what the others sent meanwhile.
constexpr Duration kRoomLasts = 100ms;

// A free place is left for this long to the streams that have waited longer, and a little longer for each of
// them. They may not take it, because the channel is full where they stand.
constexpr Duration kFirstRefusal = 1s;
constexpr Duration kFirstRefusalEach = 50ms;

// On a channel that is nearly full, streams begin one at a time. Otherwise their first frames would drown
// each other's offers, and all would find room.
constexpr double kCautiousBelow = 0.3;  // of the share left free
constexpr Duration kSettling = 200ms;

// A stream two hops away can often send at the same time as ours, so it counts for less in the shares.
constexpr double kBeyondWeight = 0.7;

// Streams that begin at the same moment can overfill the channel a little, which is no reason to end one.
constexpr double kExcessBorne = 0.1;  // of the places

}  // namespace

void Place::become(Standing standing, Instant now) {
  if (standing == Standing::kSending) waited_since_ = since_;
  standing_ = standing;
  since_ = used_at_ = now;
  room_since_ = kNever;
}

// Neighbours name our stream as soon as it claims a place, and for a while after it has ended.
int Place::count_beyond(Instant now) const {
  return neighbours_.count_beyond(wire::bit_of(stream_) | wire::bit_of(claimant_.value_or(stream_)), now);
}

// Negative if the channel is overfull. A stream that is alone always has a place.
int Place::places_free(const wire::Need& need, Instant now) const {
  double taken = need.load_least * ((held() ? 1 : 0) + count_beyond(now));
  for (const Neighbour& each : neighbours_.all()) taken += each.on_air(now) ? each.need.load_least : 0;
  const auto places = static_cast<int>(std::floor((share_ - taken) / need.load_least));
  return neighbours_.count_on_air(now) == 0 ? std::max(places, held() ? 0 : 1) : places;
}

void Place::note_wanted(const wire::Need& need, Instant now) {
  wanted_at_ = now;
  if (standing_ != Standing::kIdle) return;
  become(Standing::kWaiting, now);
  review_wait(need, now);
}

void Place::note_used(StreamId stream, Instant now) {
  stream_ = stream;
  used_at_ = now;
  waited_since_.reset();
}

void Place::review_wait(const wire::Need& need, Instant now) {
  if (!need.narrows()) return become(Standing::kSending, now);
  const auto just_placed = [&](const Neighbour& each) {
    return each.on_air(now) && now - each.since < kSettling;
  };
  const int places = places_free(need, now);
  room_since_ = places > 0 ? std::min(room_since_, now) : kNever;
  if (places * need.load_least < kCautiousBelow * share_ &&
      std::ranges::any_of(neighbours_.all(), just_placed))
    return;
  const auto ahead = std::ranges::count_if(
      neighbours_.all(), [&](const Neighbour& each) { return each.waits(now) && each.since < since_; });
  const Duration least = now == since_ ? 0us : kRoomLasts;
  const Duration patience = ahead < places ? least : kFirstRefusal + (ahead - places) * kFirstRefusalEach;
  if (places > 0 && now - room_since_ >= patience) become(Standing::kSending, now);
}

bool Place::must_make_way(const wire::Need& need, Instant now) const {
  if (!need.narrows() || now - since_ < kTenure) return false;
  const int places = places_free(need, now);
  const auto borne = static_cast<int>(kExcessBorne * share_ / need.load_least);
  int lacking = places < 0 ? std::max(0, -places - borne) : -places;
  for (const Neighbour& each : neighbours_.all()) {
    if (each.waits(now)) ++lacking;
    if (each.on_air(now) && each.need.narrows() && each.since < since_) --lacking;
  }
  return lacking > 0;
}

void Place::review(const wire::Need& need, Instant now) {
  if (standing_ == Standing::kWaiting)
    return now - wanted_at_ > kWantedFor ? become(Standing::kIdle, now) : review_wait(need, now);
  if (!held()) return;
  if (now - used_at_ > kUnusedMax) return become(Standing::kIdle, now);
  // The room may have been only a spell of deafness, or another stream may have taken it at the same moment.
  if (waited_since_ && need.narrows() && places_free(need, now) < 0) {
    become(Standing::kWaiting, now);
    since_ = *waited_since_;
  } else if (!must_make_way(need, now)) {
    standing_ = Standing::kSending;
  } else if (standing_ == Standing::kSending) {
    standing_ = Standing::kYielding;
    warned_at_ = now;
  } else if (now - warned_at_ >= kYieldWarning + kWarningFlight) {
    become(Standing::kWaiting, now);
    wanted_at_ = now;
  }
}

double Place::fair_load(const wire::Need& need, Instant now) const {
  std::vector<wire::Need> needs{need};
  for (const Neighbour& each : neighbours_.all()) {
    if (each.on_air(now)) needs.push_back(each.need);
  }
  const double beyond = kBeyondWeight * count_beyond(now);
  const auto fits = [&](double level) {
    double total = beyond * level;
    for (const wire::Need& each : needs) total += std::clamp(level, each.load_least, each.load_most);
    return total <= share_;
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
