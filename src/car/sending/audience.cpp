#include "car/sending/audience.h"

#include <ranges>

namespace sidelink::car {
namespace {

constexpr size_t kPendingMax = 8;

// Once more cars than this have been given the stream's key, it is changed, so that they can be forgotten.
constexpr size_t kKeyHoldersMax = 32;  // the car asks its relay about each

constexpr size_t kJoinsRemembered = 256;
constexpr Duration kWelcomeProvedWithin = 100ms;  // by a feedback, unless one of the two is lost
constexpr Duration kPendingLife = 6s;

// A receiver that has been out of radio range for this long has left, whatever cellular brings from it.
constexpr Duration kSilenceMax = kOutOfRangeAfter + 1s;

// A notice can be this long on its way, and the lease runs from its arrival.
constexpr Duration kLeaseSlack = 2s;
constexpr Duration kLeavingLease = 3s;

// Credit is what the sender lends a receiver for its cellular messages. It counts against every window of the
// cap, so receivers get none for requests while they hold the stream's income of this long.
constexpr Duration kAllCreditIncome = 700ms;

// Credit that is held buys no repairs. At the least rate, this part of a window is seventeen tries for each
// of three receivers.
constexpr int64_t kHeldDivisor = 11;

// With less, a receiver could never pay for a revocation or its renewal beside a round's probe.
constexpr int64_t kCreditForRecord = 650;

// The most credit that may be lent, in all, to joins that have not yet been proved by a feedback.
constexpr int64_t kCreditUnprovedMax = 2 * kReceiversMax * kCreditKept;

constexpr int64_t kCreditAdvance = 175;

// Each receiver may be lent this share of the stream's income for its requests.
constexpr double kRequestShare = 0.16;

}  // namespace

bool Audience::has_room_for(CarId car, Instant now) const {
  return watchers_.size() < kReceiversMax || std::ranges::any_of(watchers_, [&](const Watcher& watcher) {
           return watcher.car == car || now - watcher.last_in_range > kSilenceYields;
         });
}

Vacancy Audience::vacancy(Instant now) const {
  if (has_room_for(context_.id(), now)) return Vacancy::kForAnyone;
  const bool any_blind = std::ranges::any_of(watchers_, [&](const Watcher& each) { return each.blind(now); });
  return any_blind ? Vacancy::kForItsOwn : Vacancy::kNone;
}

Watcher* Audience::find(CarId car) {
  const auto found = std::ranges::find(watchers_, car, &Watcher::car);
  return found == watchers_.end() ? nullptr : &*found;
}

std::vector<Watcher*> Audience::unproved(Instant now) {
  std::vector<Watcher*> newest;
  for (auto each = pending_.rbegin(); each != pending_.rend(); ++each) {
    const CarId car = each->watcher.car;
    if (find(car) == nullptr && has_room_for(car, now) && std::ranges::count(newest, car, &Watcher::car) == 0)
      newest.push_back(&each->watcher);
  }
  return newest;
}

// A car that has restarted may have no way to prove its new join but a repair path. Its earlier run has the
// seat until then, and the path again if it is heard after all.
Watcher& Audience::latest_run(Watcher& seated, Instant now) {
  for (Pending& each : std::views::reverse(pending_)) {
    Watcher& joined = each.watcher;
    if (joined.car == seated.car && joined.writer != seated.writer && joined.welcomed > seated.last_heard &&
        seated.blind(now))
      return joined;
  }
  return seated;
}

std::vector<Watcher*> Audience::welcomed(Instant now) {
  std::vector<Watcher*> all = unproved(now);
  for (Watcher& watcher : watchers_) all.push_back(&latest_run(watcher, now));
  return all;
}

std::vector<CarId> Audience::recipients(Instant now) {
  std::vector<CarId> cars;
  cars.reserve(kReceiversMax);
  for (const Watcher& watcher : watchers_) cars.push_back(watcher.car);
  const std::vector<Watcher*> waiting = unproved(now);
  for (auto each = waiting.rbegin(); each != waiting.rend() && cars.size() < kReceiversMax; ++each)
    cars.push_back((*each)->car);
  return cars;
}

bool Audience::Copies::take(ByteView body) {
  if (!std::ranges::equal(wire::handshake_in_join(body), message)) return false;
  const std::optional<wire::Timestamp> sent = wire::open_join_stamp(body, key);
  if (!sent || *sent - newest <= 0us) return false;
  newest = *sent;
  return true;
}

bool Audience::on_join(const wire::DirectDatagram& join, const Advertiser& advertiser, Instant arrived,
                       Instant now) {
  const uint64_t name = wire::handshake_name(join.body);
  const auto known =
      std::ranges::find(pending_, name, [](const Pending& each) { return each.watcher.join_name; });
  if (known != pending_.end()) {
    if (join.receiver != known->watcher.car || !known->copies.take(join.body)) return false;
    context_.send_in_gap(known->welcome, kUrgentWaitMax, now);
    known->watcher.last_notice = now;
    return true;
  }
  const auto waiting = std::ranges::find(applicants_, name, &Applicant::join_name);
  if (waiting != applicants_.end())
    return join.receiver == CarId{waiting->handshake.peer().id} && waiting->copies.take(join.body);
  const auto answered = std::ranges::find(answered_, name, &Answered::join_name);
  const bool seen = answered != answered_.end();
  if ((seen && !answered->refused) || applicants_.size() == kPendingMax) return false;

  const ByteView message = wire::handshake_in_join(join.body);
  std::optional<wire::Responder> handshake = wire::Responder::read_first(
      context_.config.identity, context_.trust, context_.wall, join.header, message);
  const std::optional<wire::Join> said = handshake ? wire::parse_join(handshake->payload()) : std::nullopt;
  std::optional<wire::Timestamp> sent{};
  if (said) sent = wire::open_join_stamp(join.body, handshake->first_key());
  const bool recent = said && advertiser.is_recent(said->offer_number, arrived);
  const bool back = said && !said->withdrawn && was_out_of_range(join.receiver, said->writer, now);
  if (!sent || !(recent || back) || handshake->peer().role != wire::Role::kCar ||
      CarId{handshake->peer().id} != join.receiver) {
    context_.counters.add(Counter::kUnauthentic);
    return false;
  }
  std::erase_if(asked_, [&](const auto& each) {
    return now - each.second.at > kWantedFor && find(each.first) == nullptr;
  });
  if (said->withdrawn) {
    asked_.erase(join.receiver);
    std::erase_if(applicants_,
                  [&](const Applicant& each) { return CarId{each.handshake.peer().id} == join.receiver; });
    remember({name});
    return true;
  }
  asked_[join.receiver] = {arrived, said->wish};
  if (recent) context_.calendar.note_witness(said->wall, arrived, wire::kJoinLife);
  Copies copies{Bytes(message.begin(), message.end()), handshake->first_key(), *sent};
  applicants_.push_back({std::move(*handshake),
                         name,
                         {*sent, wire::timestamp_of(arrived)},
                         arrived,
                         seen,
                         *said,
                         std::move(copies)});
  review_headers();
  return true;
}

// Such a car has heard no recent offer. A recording of its join is answered only once, and takes no place.
bool Audience::was_out_of_range(CarId car, WriterId run, Instant now) {
  if (const Watcher* watcher = find(car))
    return watcher->writer == run && now - watcher->last_in_range > kSilenceYields;
  return absent_.contains(car) && absent_.at(car) == run;
}

void Audience::review_headers() {
  size_t most = 0;
  for (const Applicant& each : applicants_) most = std::max<size_t>(most, each.said.overhead_bytes);
  for (const Pending& each : pending_) most = std::max(most, each.watcher.header_bytes);
  for (const Watcher& each : watchers_) most = std::max(most, each.header_bytes);
  budget_.peers_header_bytes = most;
}

bool Audience::is_asked_for(Instant now) const {
  return std::ranges::any_of(asked_, [&](const auto& each) { return now - each.second.at <= kWantedFor; });
}

void Audience::note_wish(CarId car, wire::Wish wish) {
  asked_.try_emplace(car, Asking{kLongAgo}).first->second.wish = wish;
}

wire::Wish Audience::wish(Instant now) const {
  std::optional<wire::Wish> highest;
  for (const auto& [car, asking] : asked_) {
    const bool watches = std::ranges::count(watchers_, car, &Watcher::car) > 0;
    if (watches || now - asking.at <= (watchers_.empty() ? kWantedFor : wire::kJoinLife))
      highest = std::max(highest.value_or(asking.wish), asking.wish);
  }
  return highest.value_or(wire::Wish::kOrdinary);
}

void Audience::remember(const Answered& answered) {
  answered_.push_back(answered);
  if (answered_.size() > kJoinsRemembered) answered_.pop_front();
}

void Audience::answer_joins(const wire::Welcome& welcome, Packetizer& packetizer, Instant now) {
  for (const Applicant& applicant : std::exchange(applicants_, {}))
    answer(applicant, welcome, packetizer, now);
  review_headers();
}

// If only a join drew its welcome, both would have to get through together: 1 try in 100 at a loss of 90%.
void Audience::repeat_welcomes(Instant now) {
  absl::InlinedVector<CarId, kPendingMax> served;
  for (const Pending& each : std::views::reverse(pending_)) {
    const Watcher& watcher = each.watcher;
    if (std::ranges::count(served, watcher.car) > 0) continue;
    served.push_back(watcher.car);
    const Watcher* seated = find(watcher.car);
    if (each.lost_race || (seated != nullptr && seated->welcomed >= watcher.welcomed) ||
        now - watcher.welcomed < kWelcomeProvedWithin || now - watcher.welcomed > wire::kJoinAcceptedFor)
      continue;
    for (int copy = 0; copy < kJoiningCopies; ++copy) context_.send_in_gap(each.welcome, kUrgentWaitMax, now);
  }
}

void Audience::answer(const Applicant& applicant, wire::Welcome welcome, Packetizer& packetizer,
                      Instant now) {
  const wire::Credential& peer = applicant.handshake.peer();
  const CarId car{peer.id};
  if (!context_.trust.still_valid(peer, context_.wall)) return;
  if (applicant.refused_before || !has_room_for(car, now)) {
    context_.counters.add(Counter::kJoinsRefused);
    welcome = {.full = true};
    welcome.wall = context_.wall;  // which dates the time that it waits
  } else {
    welcome.timing.clock = applicant.clock;
    welcome.wall = context_.wall;
    welcome.overhead_bytes = static_cast<uint8_t>(context_.own_header_bytes);
    packetizer.add_keys(car, welcome);
    welcome.repairs = path_.lends();
    welcome.thin = path_.thin();
    welcome.thin_and_off = !context_.policy().repair && !path_.affordable();
    // Others may be about to join.
    const int64_t share =
        std::min({search_credit(kReceiversMax), budget_.available(now), left_for_unproved()});
    welcome.credit = welcome.repairs ? std::max<int64_t>(share, 0) : 0;
  }
  Bytes datagram = wire::begin_direct(wire::Kind::kWelcome, stream_, car);
  const wire::SessionKeys keys =
      applicant.handshake.write_second(wire::encode(welcome), context_.entropy, datagram);
  context_.send_in_gap(datagram, kUrgentWaitMax, now);
  if (!applicant.refused_before) remember({applicant.join_name, welcome.full});
  if (welcome.full) return;

  note_key_holder(peer);
  const Instant arrived = applicant.arrived;
  Watcher watcher{car, wire::Channel(keys), {}, applicant.join_name, arrived, arrived, arrived};
  watcher.credential = peer;
  watcher.writer = applicant.said.writer;
  watcher.header_bytes = applicant.said.overhead_bytes;
  watcher.clock.observe(welcome.timing.clock);
  watcher.credit = static_cast<int64_t>(welcome.credit);
  budget_.lend(watcher.credit);
  watcher.welcomed = watcher.last_notice = now;
  watcher.renewable = static_cast<double>(context_.prices(budget_).for_headers(kCreditForRequests));
  watcher.renewed_at = now;
  if (pending_.size() == kPendingMax) drop_oldest_pending(now);
  pending_.push_back({std::move(watcher), std::move(datagram), applicant.copies});
}

Watcher* Audience::admit(CarId car, ByteView sealed, uint32_t counter, Instant now) {
  const auto proved = std::ranges::find_if(pending_, [&](Pending& each) {
    return each.watcher.car == car && each.watcher.channel.open(sealed, counter);
  });
  if (proved == pending_.end()) return nullptr;
  if (!has_room_for(car, now)) {
    proved->lost_race = true;
    return nullptr;
  }
  // A car that has joined again has given up the credit of its earlier join.
  if (Watcher* earlier = find(car)) earlier->state.leaving = true;
  remove(car, now);
  if (watchers_.size() == kReceiversMax)
    drop_silent(std::ranges::min_element(watchers_, {}, &Watcher::last_in_range)->car, now);
  absent_.erase(car);
  proved->watcher.proved = true;
  watchers_.push_back(std::move(proved->watcher));
  pending_.erase(proved);
  return &watchers_.back();
}

Watcher* Audience::open(CarId car, ByteView sealed, const wire::Feedback& feedback, Instant arrived,
                        Instant now) {
  Watcher* watcher = find(car);
  if (watcher == nullptr || !watcher->channel.open(sealed, feedback.counter)) {
    watcher = admit(car, sealed, feedback.counter, now);
  }
  if (watcher == nullptr) {
    context_.counters.add(Counter::kUnauthentic);
    return nullptr;
  }
  take_in(*watcher, feedback, arrived);
  return watcher;
}

Watcher* Audience::take_loser() {
  const auto loser = std::ranges::find(pending_, true, &Pending::lost_race);
  if (loser == pending_.end()) return nullptr;
  loser->lost_race = false;
  return &loser->watcher;
}

void Audience::take_in(Watcher& watcher, const wire::Feedback& feedback, Instant arrived) {
  watcher.last_heard = std::max(watcher.last_heard, arrived);
  note_spent(watcher, feedback.spent);
  const auto returned =
      static_cast<int64_t>(std::min<uint64_t>(feedback.returned, watcher.credit - watcher.spent));
  if (returned > watcher.returned) budget_.lend(std::exchange(watcher.returned, returned) - returned);
  if (feedback.counter != watcher.channel.newest()) return;

  watcher.state = feedback;
  watcher.state.requests.clear();
  if (feedback.decoded) watcher.decoded = feedback.decoded;
  watcher.decoded_heard_at = arrived;
  watcher.key_wanted_at = feedback.key_wanted ? arrived : kLongAgo;
}

void Audience::note_spent(Watcher& watcher, uint64_t spent) {
  const auto capped = static_cast<int64_t>(std::min<uint64_t>(spent, watcher.credit - watcher.returned));
  if (capped > watcher.spent) budget_.settle(capped - std::exchange(watcher.spent, capped));
}

void Audience::note_probe(Watcher& watcher, const wire::Probe& probe, Instant arrived) {
  if (watcher.proved) watcher.last_heard = std::max(watcher.last_heard, arrived);
  watcher.wants_notice = watcher.wants_notice || probe.credit_wanted;
  if (probe.trying) note_spent(watcher, probe.trying->spent);
}

int64_t Audience::seats_taken() const {
  return std::clamp<int64_t>(std::ssize(watchers_) + std::ssize(pending_), 1, kReceiversMax);
}

// Half of a window may be lent, with what receivers that have gone may still spend. But each has enough for
// a few tries.
int64_t Audience::search_credit_max(int64_t seats) const {
  int64_t left = budget_.lendable() / 2;
  for (const Debt& debt : debts_) left -= debt.bytes;
  const Prices prices = context_.prices(budget_);
  const int64_t least = std::min(prices.for_headers(kCreditForRecord), budget_.lendable() / (2 * seats));
  const int64_t most =
      std::clamp(budget_.lendable() / (kHeldDivisor * seats), least, prices.for_headers(kCreditKept));
  return std::clamp(left / seats, most / 6, most);
}

// What each receiver should hold for a search. The receivers own half of what a young stream has earned.
int64_t Audience::search_credit(int64_t seats) const {
  return std::min(search_credit_max(seats), budget_.earned() / (2 * seats));
}

// One that hears us, and that we do not hear, can ask in no other way.
int64_t Audience::credit_max(const Watcher& watcher, Instant now) const {
  const auto income = static_cast<int64_t>(budget_.income_per_s() * to_seconds(kAllCreditIncome));
  const Prices prices = context_.prices(budget_);
  const bool mute =
      watcher.blind(now) && watcher.last_in_range > std::max(watcher.last_direct, now - kFailoverMax);
  // On a shared channel the stream may be narrowed, and credit that is held would then take its repairs.
  const bool sweeps = !context_.channel.is_crowded(now);
  const int64_t for_search =
      std::clamp(budget_.lendable() / (kHeldDivisor * seats_taken()), sweeps_credit(prices, 0),
                 sweeps_credit(prices, sweeps ? path_.relays_in_reach(watcher.car) : 0));
  // Under a low floor, little of the income can be counted on.
  return std::clamp(std::min(income, budget_.lendable() / 3) / seats_taken(),
                    mute ? prices.for_headers(kCreditKept + kCreditForRequests * 2 / 3) : 0,
                    for_search + prices.for_headers(kCreditForRequests));
}

// Beyond its part of the receivers' half, a receiver waits until the sender could pay for a failover.
int64_t Audience::credit_due(const Watcher& watcher, Instant now) const {
  const int64_t seats = seats_taken();
  const int64_t available = budget_.available(now);
  const int64_t own = budget_.earned() / (2 * seats) - watcher.credit;
  return std::min({search_credit(seats) - watcher.held(), available,
                   std::max(own, available - failover_bytes(context_.prices(budget_), seats))});
}

bool Audience::is_short_of_credit(const Watcher& watcher, Instant now) const {
  return credit_due(watcher, now) > watcher.held() / 6;
}

int64_t Audience::left_for_unproved() const {
  int64_t left = context_.prices(budget_).for_headers(kCreditUnprovedMax);
  for (const Pending& each : pending_) left -= each.watcher.held();
  for (const Debt& debt : debts_) left -= debt.proved ? 0 : debt.bytes;
  return left;
}

void Audience::renew_credit(Watcher& watcher, Instant now) {
  if (!path_.lends()) return;
  const auto lend = [&](int64_t bytes) {
    bytes = std::max<int64_t>(watcher.proved ? bytes : std::min(bytes, left_for_unproved()), 0);
    budget_.lend(bytes);
    watcher.credit += bytes;
    return bytes;
  };
  const int64_t seats = seats_taken();
  lend(credit_due(watcher, now));
  watcher.funded = watcher.funded || watcher.held() >= search_credit_max(seats) * 3 / 4;

  // Requests are of no use without the means to repair, and a young stream's repairs need their part too.
  const int64_t most = credit_max(watcher, now);
  const double earned = kRequestShare * budget_.income_per_s() * to_seconds(now - watcher.renewed_at);
  watcher.renewable = std::min(static_cast<double>(2 * most), watcher.renewable + earned);
  watcher.renewed_at = now;
  const int64_t wanted = std::min(most, budget_.earned() / (2 * seats)) - watcher.held();
  if (!watcher.proved || most <= context_.prices(budget_).for_headers(kCreditKept) ||
      wanted < kCreditForRequests / 4)
    return;
  watcher.renewable -= static_cast<double>(
      lend(std::min({wanted, budget_.available_for_repairs(now), static_cast<int64_t>(watcher.renewable)})));
}

bool Audience::advance_credit(Watcher& watcher, Instant now) {
  const int64_t advance = context_.prices(budget_).for_headers(kCreditAdvance);
  if (budget_.spare(now) < advance) return false;
  budget_.lend(advance);
  watcher.credit += advance;
  return true;
}

void Audience::remove(CarId car, Instant now) {
  const auto watcher = std::ranges::find(watchers_, car, &Watcher::car);
  if (watcher == watchers_.end()) return;
  write_off(*watcher, now);
  watchers_.erase(watcher);
}

void Audience::drop_silent(CarId car, Instant now) {
  absent_[car] = find(car)->writer;
  remove(car, now);
}

void Audience::leave(CarId car, Instant now) {
  const Instant welcomed = find(car)->welcomed;
  remove(car, now);
  // Its earlier joins, whose welcomes it never had, must not keep the stream going.
  std::erase_if(pending_, [&](const Pending& each) {
    const bool abandoned = each.watcher.car == car && each.watcher.welcomed <= welcomed;
    if (abandoned) write_off(each.watcher, now);
    return abandoned;
  });
}

void Audience::drop_oldest_pending(Instant now) {
  write_off(pending_.front().watcher, now);
  pending_.erase(pending_.begin());
}

void Audience::write_off(const Watcher& watcher, Instant now) {
  const Instant lapses =
      watcher.state.leaving ? now + kLeavingLease : watcher.last_notice + kCreditLease + kLeaseSlack;
  if (watcher.held() > 0) debts_.push_back({watcher.held(), lapses, watcher.proved});
}

void Audience::note_new_key(Instant now) {
  const auto is_dropped = [&](const Watcher& watcher) {
    const bool invalid = !context_.trust.still_valid(watcher.credential, context_.wall);
    if (invalid) write_off(watcher, now);
    return invalid;
  };
  std::erase_if(watchers_, is_dropped);
  std::erase_if(pending_, [&](const Pending& each) { return is_dropped(each.watcher); });
  key_holders_.clear();
  const auto keep = [&](Watcher& watcher) {
    watcher.key_changed = true;
    note_key_holder(watcher.credential);
  };
  for (Watcher& watcher : watchers_) keep(watcher);
  for (Pending& each : pending_) keep(each.watcher);
}

void Audience::note_key_holder(const wire::Credential& holder) {
  if (std::ranges::count(key_holders_, holder) == 0) key_holders_.push_back(holder);
}

bool Audience::has_invalid() const {
  return std::ranges::any_of(key_holders_,
                             [&](const wire::Credential& holder) {
                               return !context_.trust.still_valid(holder, context_.wall);
                             }) ||
         key_holders_.size() > kKeyHoldersMax;
}

void Audience::expire(Instant now) {
  std::erase_if(applicants_, [&](const Applicant& each) { return now - each.arrived > wire::kJoinLife; });
  while (!pending_.empty() && now - pending_.front().watcher.last_heard > kPendingLife)
    drop_oldest_pending(now);
  const auto silent = std::ranges::find_if(
      watchers_, [&](const Watcher& watcher) { return now - watcher.last_in_range > kSilenceMax; });
  if (silent != watchers_.end()) drop_silent(silent->car, now);
  std::erase_if(debts_, [&](const Debt& debt) {
    if (now >= debt.lapses) budget_.settle(debt.bytes);
    return now >= debt.lapses;
  });
  review_headers();
}

}  // namespace sidelink::car
