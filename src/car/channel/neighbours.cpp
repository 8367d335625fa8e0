#include "car/channel/neighbours.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>

namespace sidelink::car {
namespace {

constexpr size_t kNeighboursMax = 256;
constexpr int kRumoursMax = 24;
constexpr size_t kStrangersMax = 32;

// A stream has ended once it has been silent for so many times longer than usual, within these limits.
constexpr int kSilences = 6;
constexpr Duration kSilenceMin = 400ms;
constexpr Duration kSilenceMax = 3s;

// A stream that has ended may still be named in our neighbours' offers for this long.
constexpr Duration kNamedFor = 4s;

constexpr Duration kReportedFor = 1s;
constexpr Duration kInTouchFor = 4s;  // as long as a collision burst
constexpr Duration kRememberedFor = 20s;

// One radio's measure of other traffic errs by about this much. A greater difference is that of two places.
constexpr double kForeignError = 0.03;

// A key frame may take this many times its stream's usual turn.
constexpr double kTurnStretchMax = 3;

Instant last_news(const Neighbour& each) {
  return std::max({each.offered_at, each.overheard_at, each.reported_at});
}

// `marked` is when the marked datagram was off the air.
Turn turn_of(const wire::TurnMark& mark, const wire::Need& need, Instant marked) {
  const Duration longest =
      std::chrono::round<Duration>(need.period * std::min(1.0, kTurnStretchMax * need.load_most));
  const Duration elapsed = std::min(mark.elapsed, longest);
  const Duration left = std::min(mark.left, longest - elapsed);
  return {marked - elapsed - mark.waited, marked - elapsed, marked + left, elapsed + left};
}

}  // namespace

bool Neighbour::keeps_place(Instant now) const {
  return has_place() && (last_news(*this) > ended_at || now < kept_until) &&
         now - vouched_at < kRememberedFor && now - last_news(*this) < kInTouchFor;
}

bool Neighbour::on_air(Instant now) const {
  return keeps_place(now) && last_news(*this) > ended_at &&
         now - last_news(*this) < std::clamp(kSilences * overheard_every, kSilenceMin, kSilenceMax);
}

bool Neighbour::is_foreseen(Instant now) const {
  return has_place() && now - turn.end < kForeseenFor && turn.start > ended_at;
}

bool Neighbour::is_in_touch(Instant now) const {
  if (standing == wire::Standing::kWaiting && ended_at > offered_at) return false;
  return now - offered_at < kInTouchFor || (on_air(now) && is_heard_well());
}

Neighbour* Neighbours::find(StreamId stream) {
  const auto found = std::ranges::find(all_, stream, &Neighbour::stream);
  return found == all_.end() ? nullptr : &*found;
}

Neighbour& Neighbours::add(StreamId stream, Instant now) {
  std::erase_if(all_, [&](const Neighbour& each) {
    return now - std::max(last_news(each), each.turn.end) > kRememberedFor;
  });
  if (all_.size() == kNeighboursMax) all_.erase(std::ranges::min_element(all_, {}, last_news));
  return all_.emplace_back(Neighbour{stream});
}

void Neighbours::forget_stranger(StreamId stream) {
  std::erase_if(strangers_, [&](const auto& each) { return each.first == stream; });
}

void Neighbours::note_offer(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                            Instant arrived) {
  // A car has one stream, so it cannot claim several shares. Its last one is remembered as having ended.
  const auto replaced = [&](const Neighbour& each) { return each.car == car && each.stream != stream; };
  std::erase_if(
      all_, [&](const Neighbour& each) { return replaced(each) && arrived - last_news(each) > kNamedFor; });
  for (Neighbour& each : all_) each.standing = replaced(each) ? wire::Standing::kIdle : each.standing;
  Neighbour* known = find(stream);
  Neighbour& neighbour = known != nullptr ? *known : add(stream, arrived);
  if (neighbour.car.value_or(car) != car) return;
  // The first copies of an offer may have been lost, so the earliest reckoning is the best.
  const bool same_spell = std::min(neighbour.standing, wire::Standing::kSending) ==
                          std::min(claim.standing, wire::Standing::kSending);
  neighbour.since = std::min(same_spell ? neighbour.since : kNever, signed_at - claim.age);
  neighbour.car = car;
  neighbour.vouched_at = arrived;
  neighbour.standing = claim.standing;
  neighbour.need = claim.need;
  neighbour.wish = claim.wish;
  neighbour.foreign_load = claim.foreign_load;
  neighbour.neighbours = claim.neighbours;
  neighbour.offered_at = arrived;
  neighbour.repeated = false;
  if (neighbour.has_place()) forget_stranger(stream);
}

void Neighbours::note_repeated(CarId car, StreamId stream, const wire::Claim& claim, Instant signed_at,
                               Instant arrived) {
  const auto is_heard = [&](const Neighbour& each) {
    return each.car == car && !each.repeated && arrived - last_news(each) < kInTouchFor - kReportedFor;
  };
  if (claim.standing != wire::Standing::kWaiting || std::ranges::any_of(all_, is_heard)) return;
  note_offer(car, stream, claim, signed_at, arrived);
  if (Neighbour* known = find(stream); known->car == car) known->repeated = true;
}

bool Neighbours::note_video(StreamId stream, const wire::TurnMark& mark, Instant arrived) {
  Neighbour* neighbour = find(stream);
  forget_stranger(stream);
  if (neighbour == nullptr || !neighbour->has_place() || arrived - neighbour->vouched_at >= kRememberedFor) {
    if (strangers_.size() == kStrangersMax) strangers_.erase(strangers_.begin());
    strangers_.emplace_back(stream, arrived);
    return false;
  }
  Turn turn = turn_of(mark, neighbour->need, arrived - latency_);
  // Whatever holds a datagram up makes the turn seem to have begun later.
  if (const Turn& known = neighbour->turn;
      std::chrono::abs(turn.ready - known.ready) < neighbour->need.period / 2) {
    turn.ready = std::min(turn.ready, known.ready);
    turn.start = std::min(turn.start, known.start);
  } else {
    const Duration silence = std::min(arrived - neighbour->overheard_at, kSilenceMax);
    neighbour->overheard_every += (silence - neighbour->overheard_every) / 8;
  }
  neighbour->turn = turn;
  neighbour->overheard_at = arrived;
  return true;
}

void Neighbours::note_ended(StreamId stream, CarId told, Instant arrived) {
  Neighbour* neighbour = find(stream);
  if (neighbour == nullptr) return;
  if (last_news(*neighbour) > neighbour->ended_at) neighbour->kept_until = arrived + kUnusedMax;
  if (neighbour->car == told) neighbour->kept_until = arrived;
  neighbour->ended_at = arrived;
}

void Neighbours::note_sighting(const wire::Sighting& sighting, Instant sent, bool vouched) {
  if (sighting.ago > kReportedFor) return;
  Neighbour* known = find(sighting.stream);
  const auto is_live_rumour = [&](const Neighbour& each) {
    return each.vouched_at == kLongAgo && sent - each.turn.end < kReportedFor;
  };
  if (known == nullptr && !vouched && std::ranges::count_if(all_, is_live_rumour) >= kRumoursMax) return;
  Neighbour& neighbour = known != nullptr ? *known : add(sighting.stream, sent);
  // A stream's own offer is the best word on it, while that is fresh.
  const Instant marked = sent - 2 * latency_ - sighting.ago;
  if (vouched ? marked - neighbour.offered_at > kReportedFor : neighbour.vouched_at == kLongAgo) {
    neighbour.need = sighting.need;
    if (!neighbour.has_place()) neighbour.since = kNever;
    neighbour.standing = std::max(neighbour.standing, wire::Standing::kSending);
  }
  const Turn turn = turn_of(sighting.mark, neighbour.need, marked);
  if (turn.ready - neighbour.turn.ready > neighbour.need.period / 2) neighbour.turn = turn;
  if (!vouched) return;
  forget_stranger(sighting.stream);
  neighbour.reported_at = std::max(neighbour.reported_at, turn.end);
  neighbour.vouched_at = std::max(neighbour.vouched_at, marked);
}

void Neighbours::note_alive(const wire::Sighting& sighting, Instant sent) {
  if (Neighbour* known = find(sighting.stream))
    known->rumoured_at = std::max(known->rumoured_at, sent - sighting.ago);
}

std::vector<wire::Sighting> Neighbours::sightings(StreamId watched, Instant now) {
  std::vector<wire::Sighting> seen;
  const auto report = [&](const Neighbour& each) {
    if (now - each.offered_at > kRememberedFor || !each.has_place() || now - each.overheard_at > kReportedFor)
      return;
    const Turn& turn = each.turn;
    const Instant end = turn.start + turn.length;
    const Instant marked = std::min(end, now - latency_);
    seen.push_back({each.stream,
                    each.need,
                    now - latency_ - marked,
                    {turn.start - turn.ready, marked - turn.start, end - marked}});
  };
  for (size_t tried = 0; tried < all_.size() && seen.size() + 1 < wire::kSightingsMax; ++tried) {
    if (const Neighbour& each = all_[next_reported_++ % all_.size()]; each.stream != watched) report(each);
  }
  if (const Neighbour* own = find(watched); own != nullptr && !seen.empty()) report(*own);
  return seen;
}

uint64_t Neighbours::bits_on_air(Instant now) const {
  uint64_t bits = 0;
  for (const Neighbour& each : all_) bits |= each.on_air(now) ? wire::bit_of(each.stream) : 0;
  return bits;
}

uint64_t Neighbours::bits_off_air(Instant now) const {
  uint64_t bits = 0;
  for (const Neighbour& each : all_)
    bits |= now - last_news(each) < kNamedFor ? wire::bit_of(each.stream) : 0;
  return bits & ~bits_on_air(now);
}

int Neighbours::count_beyond(uint64_t own_bits, Hearsay hearsay, Instant now) const {
  uint64_t named = 0;
  uint64_t reported = 0;
  for (const Neighbour& each : all_) {
    if (each.on_air(now) || (each.waits(now) && !each.repeated)) named |= each.neighbours;
    if (hearsay == Hearsay::kAny && each.is_foreseen(now)) reported |= wire::bit_of(each.stream);
  }
  return std::popcount(((named & ~bits_off_air(now)) | reported) & ~(own_bits | bits_on_air(now)));
}

int Neighbours::count_strangers(Instant now) const {
  return static_cast<int>(
      std::ranges::count_if(strangers_, [&](const auto& each) { return now - each.second < kSilenceMin; }));
}

bool Neighbours::is_silent(const Neighbour& neighbour, Instant now) const {
  return now - std::max(last_news(neighbour), neighbour.rumoured_at) >= kUnusedMax && !is_deaf(now);
}

// Several streams that were heard well fell silent together, and nothing has been heard since.
bool Neighbours::is_deaf(Instant now) const {
  Instant newest = kLongAgo;
  for (const Neighbour& each : all_) newest = std::max(newest, last_news(each));
  const auto went_last = [&](const Neighbour& each) {
    return each.keeps_place(now) && each.is_heard_well() && newest - last_news(each) < kSilenceMin;
  };
  return now - newest >= kSilenceMin && std::ranges::count_if(all_, went_last) > 1;
}

std::optional<double> Neighbours::foreign_load(std::optional<double> own, Instant now) const {
  absl::InlinedVector<double, 64> loads;
  if (own) loads.push_back(*own);
  for (const Neighbour& each : all_) {
    if (each.foreign_load && !each.repeated && now - each.offered_at < kInTouchFor)
      loads.push_back(*each.foreign_load);
  }
  if (loads.empty()) return {};
  auto* const middle = loads.begin() + (loads.size() - 1) / 2;
  std::ranges::nth_element(loads, middle);
  return own ? std::clamp(*middle, *own - kForeignError, *own + kForeignError) : *middle;
}

size_t Neighbours::count_on_air(Instant now) const {
  return std::ranges::count_if(all_, [&](const Neighbour& each) { return each.on_air(now); });
}

}  // namespace sidelink::car
