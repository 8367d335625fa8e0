#include "car/channel/queue.h"

#include <algorithm>
#include <bit>

namespace sidelink::car {
namespace {

using wire::Standing;
using wire::Wish;

// Cars know each other's ages only roughly, so streams that follow each other this closely go by their names.
constexpr Duration kSameAge = 150ms;

// So many of the last places are taken one at a time.
constexpr int kPlacesContested = 2;

// A channel with fewer places keeps none free.
constexpr int kPlacesToKeepOne = 5;

// For an urgent stream that is before ours to begin, or an idle one to give way.
constexpr Duration kUrgentPatience = 200ms;

// A little longer for each stream that is before ours, so that we do not all give up together.
Duration patience_behind(int streams) { return kPatience + streams * kPatience / 12; }

}  // namespace

Queue::Queue(const Neighbours& neighbours, double share, const Own& own, Instant now)
    : neighbours_(neighbours), share_(share), own_(own), now_(now) {
  for (const Neighbour& each : neighbours.all()) {
    const bool holds = own.standing >= Standing::kSending ? each.on_air(now) : each.keeps_place(now);
    if (!holds || neighbours.is_silent(each, now) || (own.overdue && !each.is_in_touch(now))) continue;
    taken_ += each.need.load_least;
    any_idle_ = any_idle_ || each.wish == Wish::kIdle;
    if (each.since > now - kTenure) protected_ += each.need.load_least;
  }
}

// One place is kept for an urgent view. An idle stream gives way at once, so its place will do.
double Queue::kept() const {
  const bool keeps = own_.lean && own_.wish == Wish::kOrdinary && !any_idle_;
  return keeps && kPlacesToKeepOne * own_.load <= share_ ? own_.load : 0;
}

// At least one may be, though its offers have been lost.
bool Queue::has_room_for_all() const {
  double others = 0;
  for (const Neighbour& each : neighbours_.all())
    others += !each.has_place() && each.is_in_touch(now_) ? each.need.load_least : 0;
  return fits(taken_ + own_.load, std::max(others, own_.load));
}

// With only a few places, one that cannot begin where it stands would decide this.
bool Queue::is_spoken_for() const {
  if (kPlacesToKeepOne * own_.load > share_ || own_.wish == Wish::kUrgent) return false;
  double ahead = 0;
  for (const Neighbour& each : neighbours_.all()) {
    if (each.waits(now_) && !each.repeated && now_ - each.offered_at < kPatience && is_older(each))
      ahead += each.need.load_least;
  }
  return taken_ > 0 && taken_ + ahead > share_;
}

// Among the streams that wait, or those that have places. A whole row of streams that each began just after
// the last is of one age, or three could each be older than the next.
bool Queue::is_older(const Neighbour& other) const {
  if (!other.has_place() && (other.wish == Wish::kUrgent) != (own_.wish == Wish::kUrgent))
    return other.wish == Wish::kUrgent;
  auto [reached, last] = std::pair{std::min(other.since, own_.since), std::max(other.since, own_.since)};
  while (last - reached >= kSameAge) {
    const Instant from = reached;
    for (const Neighbour& each : neighbours_.all()) {
      if ((other.has_place() ? each.on_air(now_) : each.waits(now_)) && each.since < from + kSameAge)
        reached = std::max(reached, each.since);
    }
    if (reached == from) return other.since < own_.since;
  }
  return other.stream < own_.stream;
}

// Whether room is made for it now. A large stream needs several to yield at once, and one that went sooner
// would only wait for the others too. None begins beside an overdue one, so every tenure ends at last.
bool Queue::is_due(const Neighbour& waiting) const {
  return waiting.need.load_least < 1.5 * own_.load || fits(protected_, waiting.need.load_least) ||
         now_ - waiting.since >= kOverdue + kTenure;
}

// By the streams that its offer names, ours aside.
double Queue::taken_beside(const Neighbour& other) const {
  uint64_t theirs = other.neighbours & ~neighbours_.bits_off_air(now_) & ~own_.bits;
  double taken = 0;
  for (const Neighbour& each : neighbours_.all()) {
    if (!each.on_air(now_) || (theirs & wire::bit_of(each.stream)) == 0) continue;
    theirs &= ~wire::bit_of(each.stream);
    taken += neighbours_.is_silent(each, now_) ? 0 : each.need.load_least;
  }
  // Those that we do not hear are taken to be like the lesser of us two.
  return taken + std::popcount(theirs) * std::min(own_.load, other.need.load_least);
}

// Whether our stream would keep an overdue one waiting.
bool Queue::would_harm(const Neighbour& other) const {
  if (!other.waits(now_) || other.repeated || own_.since - other.since < kSameAge ||
      now_ - other.since < kOverdue)
    return false;
  const double taken = taken_beside(other);
  // One that has room, and has fallen silent, is not coming.
  if (now_ - other.offered_at >= kPatience && fits(taken, other.need.load_least)) return false;
  return !fits(taken + other.need.load_least, own_.load);
}

// A car that has just started has yet to hear who waits. And streams that began together would drown each
// other's offers, so that all would find room.
bool Queue::is_unsettled(Duration stagger, Instant listening_since) const {
  if (now_ - listening_since < kHesitation + stagger) return true;
  return now_ - own_.since < kPatience && std::ranges::any_of(neighbours_.all(), [&](const Neighbour& each) {
           return each.on_air(now_) && each.since <= now_ && now_ - each.since < kHesitation / 3 + stagger;
         });
}

std::optional<Duration> Queue::patience_if_urgent() const {
  int elders = 0;
  double ahead = 0;
  for (const Neighbour& each : neighbours_.all()) {
    if (!each.waits(now_) || !is_older(each)) continue;
    ++elders;
    ahead += each.need.load_least;
  }
  return fits(taken_ + ahead, own_.load) ? 0us : elders * kUrgentPatience;
}

// The oldest idle streams go, until the urgent ones fit.
std::optional<Duration> Queue::patience_to_give_way() const {
  if (own_.wish != Wish::kIdle) return {};
  double urgent = 0;
  int elders = 0;
  double of_elders = 0;
  for (const Neighbour& each : neighbours_.all()) {
    if (each.wish == Wish::kUrgent && each.waits(now_) && !each.repeated &&
        now_ - each.offered_at < kPatience) {
      urgent += each.need.load_least;
    } else if (each.wish == Wish::kIdle && each.on_air(now_) && is_older(each)) {
      ++elders;
      of_elders += each.need.load_least;
    }
  }
  if (urgent == 0 || fits(taken_ + urgent, own_.load)) return {};
  return fits(taken_ + urgent - of_elders, own_.load) ? kUrgentPatience + elders * kUrgentPatience / 2 : 0us;
}

std::optional<Duration> Queue::patience_to_begin(Instant listening_since) const {
  if (!fits(taken_, own_.load + kept())) return {};
  if (own_.wish == Wish::kUrgent) return patience_if_urgent();
  int elders = 0;
  double ahead = 0;
  double ahead_unheard = 0;  // their offers have stopped, so they may have left
  for (const Neighbour& each : neighbours_.all()) {
    if (would_harm(each)) return {};
    if (!each.waits(now_) || !is_older(each)) continue;
    if (!each.repeated && is_due(each) && !fits(taken_, each.need.load_least)) return {};
    // It cannot take room that we have while streams that we do not hear fill the channel where it stands.
    if (fits(taken_, each.need.load_least) && !fits(taken_beside(each), each.need.load_least)) continue;
    ++elders;
    (now_ - each.offered_at < kPatience ? ahead : ahead_unheard) += each.need.load_least;
  }
  // Video whose offer has not been heard may be forged.
  const double taken = taken_ + neighbours_.count_strangers(now_) * own_.load;
  if (!fits(taken, own_.load)) return 3 * kPatience;
  if (!fits(taken + ahead, own_.load)) return patience_behind(elders);
  const Duration stagger = Duration(raw(own_.stream) % (kHesitation / 3).count());
  const bool contested = taken > 0 && !fits(taken, (kPlacesContested + 1) * own_.load);
  const bool doubtful = !fits(taken + ahead + ahead_unheard, own_.load) ||
                        (contested && is_unsettled(stagger, listening_since));
  return doubtful ? kHesitation * 2 / 3 + stagger : 0us;
}

// If too many have warned, their names say which of them go, since that is the one order on which all cars
// agree. But an overfull channel does not wait for a warning that must end later than ours.
bool Queue::goes_first(const Neighbour& yielding, Instant warned_at) const {
  if (own_.standing != Standing::kYielding) return yielding.stream < own_.stream || is_older(yielding);
  return yielding.stream < own_.stream && (has_room() || yielding.since <= warned_at + kSameAge - kTenure);
}

std::optional<Duration> Queue::patience_to_yield(Instant warned_at) const {
  double others = taken_;  // the load beside ours, once those that wait have begun and the warned have gone
  double unserved = 0;     // one that waits needs a stream to yield even so: the channel is full where it is
  int elders = 0;          // that have yet to warn
  double of_elders = 0;
  for (const Neighbour& each : neighbours_.all()) {
    const double load = each.need.load_least;
    if (each.waits(now_)) {
      // A claim that only its viewer brings may come from far away, so it counts for no more than it names.
      if (!is_due(each) || (each.repeated && (each.neighbours & own_.bits) == 0)) continue;
      others += load;
      unserved += each.repeated ? 0 : std::min(1.0, load / own_.load + 0.5);
    } else if (each.on_air(now_) && each.standing != Standing::kYielding) {
      if (!is_older(each)) continue;
      ++elders;
      of_elders += load;
    } else if (each.on_air(now_) && goes_first(each, warned_at)) {
      others -= load;
      unserved -= load / own_.load;
    }
  }
  constexpr double kRounding = 1e-9;
  const auto leaves_room = [&](double load) { return load < kRounding || fits(load, own_.load); };
  if (!leaves_room(others - of_elders)) return 0us;
  if (!leaves_room(others) || unserved > 0.5) return patience_behind(elders) * 3 / 2;
  return {};
}

}  // namespace sidelink::car
