#include "car/path/sender_path.h"

#include <ranges>

namespace sidelink::car {
namespace {

using enum Trouble;
using std::views::values;

// However many relays are left to try, a stream that has none must move in time to prove its new path.
constexpr Duration kStandbyMax = 1200ms;

constexpr Duration kClearlySooner = kFrameDeadline / 2;
constexpr Duration kShunTime = 2400ms;
constexpr Duration kShunTimeLong = 4 * kShunTime;  // for a fault that only using the relay can show

// After a lost repair, auditions have this long to find a relay.
constexpr Duration kAuditionsEnd = kFailoverMax - kMoveWait;

constexpr int64_t kTwoRepairsBytes = 4 * wire::kDatagramBytesMax;  // of one packet, or two padded soundings

constexpr double kLongSearchShare = 0.2;  // of the income

// A notice names one relay, so a summons gets this long on the air before the next.
constexpr Duration kSummonsGap = kTryGap / 3;

// If so many are slow and none is quick, the car's own cell is taken to be the cause.
constexpr int64_t kSlowRelaysMax = 3;

bool is_race(Trouble trouble) { return trouble >= kDoubted && trouble != kUnfit; }

}  // namespace

bool SenderPath::affordable() const {
  return nominal_ + 1 > path_paying_bytes_per_s(context_.prices(budget_), context_.policy());
}

void SenderPath::begin(Instant now) {
  if (repairs()) return;
  rest_state_ = !context_.policy().repair ? PathState::kOff
                : affordable()            ? PathState::kWorking
                                          : PathState::kThin;
  if (repairs()) link_.enter(stream_);
  trouble_since_ = wakeup_ = now;
}

void SenderPath::end(Instant now) {
  if (repairs()) link_.leave({place(relay_), budget_}, now);
  rest_state_ = PathState::kIdle;
  // The last report closes the session, so a path that begins again must attach.
  relay_ = serving_ = kNoSite;
  trouble_ = kSilent;
  contact_ = {};
  leader_ = {};
  standby_.reset();
  auditions_.clear();
}

void SenderPath::set_receivers(std::span<const ReceiverNews> receivers, Instant now) {
  std::erase_if(peers_, [&](const auto& peer) {
    const auto news = std::ranges::find(receivers, peer.first, &ReceiverNews::car);
    return news == receivers.end() || news->writer != peer.second.news.writer;
  });
  absl::InlinedVector<SiteId, kReceiversMax> homes;
  for (const ReceiverNews& news : receivers) {
    Peer& peer = peers_.try_emplace(news.car, Peer{.missed_since = now}).first->second;
    // What a receiver says once our answer should have come shows whether it has.
    if (!peer.owed && peer.answered != kLongAgo && now < peer.due &&
        news.said_at > peer.answered + round_trip().wait())
      peer.missed_since = news.searching ? std::min(peer.missed_since, now) : kNever;
    // One that is back in touch has only now had its chance to come.
    const bool back = !news.offline && !news.blind && (peer.news.offline || peer.news.blind);
    if (back && peer.missed_since != kNever) peer.missed_since = now;
    homes.push_back(news.home == kNoSite ? peer.news.home : news.home);
    (peer.news = news).home = homes.back();
  }
  search_.set_homes(std::move(homes));
  wakeup_ = now;
}

bool SenderPath::reaches(CarId car, Instant now) const {
  return peers_.contains(car) && peers_.at(car).seats.contains(serving_) &&
         now - peers_.at(car).seats.at(serving_).heard < kFailoverMax;
}

std::optional<SenderPath::Summons> SenderPath::summons(CarId car, Instant now) const {
  if (!usable() || !peers_.contains(car)) return {};
  const Peer& peer = peers_.at(car);
  const bool stands = peer.missed() || (peer.summons.site != relay_ && now < peer.summoned + kTryGap);
  return stands && peer.summons.site != kNoSite ? std::optional(peer.summons) : std::nullopt;
}

PathStatus SenderPath::status(Instant now) const {
  using enum PathState;
  if (!repairs()) return {rest_state_};
  if (!usable()) return {link_.online() ? kSearching : kOffline};
  if (!std::ranges::all_of(peers_, [&](const auto& peer) { return reaches(peer.first, now); }))
    return {kWaiting, serving_};
  if (trouble_ == Trouble::kSlow ||
      std::ranges::any_of(values(peers_), [&](const Peer& peer) { return is_late(peer); }))
    return {PathState::kSlow, serving_};
  return {std::ranges::any_of(values(peers_), &Peer::missed) && serving_ == relay_ ? kChecking : kWorking,
          serving_};
}

// A trip proves only that there was a path when its probe left, so the gap counts from then. Receivers that
// have fallen out of step join the others' round.
wire::Answers SenderPath::answers_owed(Instant now) const {
  Instant next = kNever;
  wire::Answers answers;
  for (const auto& [car, peer] : peers_) {
    if (peer.owed && answers.size() < kReceiversMax) {
      answers.push_back(
          {.car = car, .echo = static_cast<uint16_t>(peer.owed->first), .greeted = peer.trying});
      next = std::min(next, peer.owed->second + kRoundGap);
    } else if (peer.missed_since == kNever && peer.due > now + kRepeatGap) {
      next = std::min(next, peer.due - gathering_time());
    }
  }
  for (wire::Answer& answer : answers)
    answer.probe_gap = std::max(peers_.at(answer.car).unconfirmed() ? 0us : next - now, round_trip().wait());
  return answers;
}

bool SenderPath::post_answers(SiteId site, const wire::Answers& answers, int64_t kept, Instant now,
                              bool reply_wanted) {
  wire::UpMessage message;
  message.heartbeat.reply_wanted = reply_wanted;
  message.answers = answers;
  return link_.post({place(site), budget_, kept}, message, now);
}

bool SenderPath::send_answers(const wire::Answers& answers, Instant now) {
  // A probe that is answered again may have had the first answer, so that one is not timed.
  const auto timed = std::ranges::find_if(answers, [&](const wire::Answer& answer) {
    const Peer& peer = peers_.at(answer.car);
    return session(relay_) != nullptr && peer.answered_counter != peer.owed->first &&
           peer.news.lateness.answer < kFrameDeadline &&
           session(relay_)->clock.is_early_for(peer.news.lateness.answer);
  });
  if (!post_answers(relay_, answers, kept_from_rounds(), now, timed != answers.end())) return false;
  if (timed != answers.end()) link_.sessions().clock_at(place(relay_)).time_answer(*timed, now);
  for (const wire::Answer& answer : answers) {
    Peer& peer = peers_.at(answer.car);
    peer.answered_counter = std::exchange(peer.owed, std::nullopt)->first;
    peer.answered = wakeup_ = now;
    peer.due = now + answer.probe_gap + gathering_time();
  }
  return true;
}

void SenderPath::tell(const wire::Answer& news, Instant now) {
  // The relay keeps a seat for longer than its receiver's credit lasts.
  if (!peers_.contains(news.car) || now - peers_.at(news.car).seats[serving_].heard >= kCreditLease) return;
  post_answers(serving_, {news}, 0, now);
}

bool SenderPath::take_reminder(CarId car, Instant now) {
  if (!usable() || !peers_.contains(car)) return false;
  Peer& peer = peers_.at(car);
  if (!peer.news.blind || now - 2 * kMoveWait < std::max(peer.missed_since, peer.reminded)) return false;
  peer.reminded = now;
  return true;
}

std::vector<SenderPath::Sounding> SenderPath::soundings_owed() {
  std::vector<Sounding> owed;
  for (const Auditions::Audition& audition : auditions_.open()) {
    for (const Auditions::Subject& subject : audition.subjects) {
      if (subject.tried && !subject.number && !subject.passed && peers_.contains(subject.car))
        owed.push_back({subject.car, audition.site, subject.padded});
    }
  }
  return owed;
}

// A receiver does not follow an answer that names a relay. Its number is far from those of the receiver's
// probes, so that nobody takes it for the answer to one.
std::optional<uint16_t> SenderPath::sound(const Sounding& sounding, ByteView notice, Instant now) {
  if (!peers_.contains(sounding.car)) return {};
  Auditions::Audition* audition = sounding.site == serving_ ? nullptr : auditions_.at(sounding.site);
  Auditions::Subject* subject = audition ? audition->subject(sounding.car) : nullptr;
  const auto number = static_cast<uint16_t>(peers_.at(sounding.car).seats[serving_].counter_min + 0x4000 +
                                            ++soundings_count_ % 0x4000);
  const wire::Answer answer{.car = sounding.car,
                            .echo = number,
                            .elsewhere = relay_,
                            .greeted = subject != nullptr,
                            .notice = notice};
  const int64_t kept = sounding.padded ? std::max<int64_t>(budget_.available(now) - budget_.spare(now), 0)
                       : subject       ? 0
                                       : kept_from_rounds();
  if (subject) subject->tried = false;
  if (!post_answers(sounding.site, {answer}, kept, now)) return {};
  if (subject == nullptr) return number;
  subject->number = number;
  subject->sounded = now;
  if (sounding.padded) search_.note_padded_sounding(sounding.site);
  return number;
}

void SenderPath::note_arrival(CarId car, uint16_t number, Instant arrived, Instant now) {
  auditions_.note_arrival(car, number, arrived);
  if (session(relay_) != nullptr) link_.sessions().clock_at(place(relay_)).note_arrival(car, number, arrived);
  if (!auditions_.open().empty()) wakeup_ = now;
}

void SenderPath::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  const wire::Reply& reply = delivery.message.reply;
  wakeup_ = now;
  if (delivery.round_trip && *delivery.round_trip < kFrameDeadline) quick_at_ = now;
  if (reply.unfit) search_.shun(site, now + kShunTime);
  for (Peer& peer : values(peers_)) {
    if (reply.strangers) peer.seats[site].introduced = false;
    // Repairs that the relay refused as late were not lost. Whose delay that was is for round trips to show.
    if (reply.refused_late && site == serving_) peer.lost = peer.oldest.at = kNever;
  }
  if (site != relay_ || delivery.kind == wire::Kind::kAttached) on_rival(delivery, now);
  if (site != relay_) return;
  if (reply.unfit) contact_.unfit_until = now + kRoundGap + kRepeatGap;
  contact_.replied_to = std::max(contact_.replied_to, delivery.asked);
  if (delivery.asked >= contact_.asked)
    contact_.asked = delivery.asked >= contact_.called ? kNever : contact_.called;
  if (delivery.asked >= leader_.answer.trip.sent) leader_ = {};
  if (delivery.round_trip && delivery.asked >= contact_.began) {
    contact_.took = *delivery.round_trip;
    contact_.slow_since = contact_.took < kFrameDeadline  ? kNever
                          : contact_.slow_since == kNever ? now
                                                          : contact_.slow_since;
    if (contact_.slow_since == now)
      contact_.call_at = std::min(contact_.call_at, now + kRepeatGap - contact_.took);  // was it a spike?
    if (now >= contact_.slow_since + kRepeatGap / 2) contact_.slow_since = kLongAgo;
  }
  for (const wire::Probe& probe : delivery.message.probes) on_probe(delivery, probe, now);
  for (Peer& peer : values(peers_)) {
    if (!peer.owed && peer.due <= delivery.asked) peer.missed_since = std::min(peer.missed_since, now);
  }
}

// A delay may be the car's own, so a relay that is slow or silent is left only when it loses a race.
void SenderPath::on_rival(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  search_.note_answered(site, delivery.round_trip.value_or(0us) >= kFrameDeadline);
  if (delivery.kind != wire::Kind::kAttached) {
    if (Auditions::Audition* audition = auditions_.at(site)) {
      for (const wire::Probe& probe : delivery.message.probes)
        on_audition_probe(*audition, probe, delivery.arrived);
    }
    return;
  }
  if (!delivery.round_trip || !search_.would_do(site, relay_, trouble_, now)) return;
  const Duration took = *delivery.round_trip;
  const bool fit = !delivery.message.reply.unfit;
  const Answer answer{site, {delivery.asked, took}, fit};
  if (site != relay_ && may_have_returned(now) && leader_.wins == kNever && !standby_ &&
      link_.attach({place(relay_), budget_}, now)) {
    search_.note_tried(relay_, trouble_since_, now);
    leader_ = {answer, now + took + kClearlySooner};
    return;
  }
  if (site == relay_ || standby_ || session(relay_) == nullptr || (fit && trouble_ == kUnfit))
    return on_winner(answer, now);
  if (trouble_ >= kDoubted) {
    // The race is fair only from when the relay in use was called.
    const Instant from = contact_.asked == kNever ? delivery.asked : std::max(delivery.asked, contact_.asked);
    const Instant wins = from + std::max(kFrameDeadline, took + kClearlySooner);
    if (wins < leader_.wins && contact_.replied_to < delivery.asked &&
        (trouble_ == kSilent || contact_.asked != kNever))
      leader_ = {answer, wins};
    // A race shows nothing of the way to the receivers.
    if (trouble_ != kSlow || !search_.would_do(site, relay_, kAstray, now)) return;
  }
  if (!fit || took >= std::max(kFrameDeadline, contact_.took + kClearlySooner)) return;
  const bool slow = trouble_ == kSlow;
  const bool better_placed =
      slow ? search_.reach(site) > search_.reach(relay_) : search_.would_do(site, relay_, kMisplaced, now);
  if (!better_placed || search_.suspicion(site) != Suspicion::kNone) {
    if (!slow || leaves_rescues(site, now)) audition(site, took, now);
    return;
  }
  trouble_ = kMisplaced;
  move_to(site, took, now);
}

// After a long outage of every relay, a blind receiver has credit left only for the one that it last used.
bool SenderPath::may_have_returned(Instant now) const {
  return trouble_ == kSilent && now > trouble_since_ + kFailoverMax / 2 && session(relay_) != nullptr &&
         link_.in_reach(link_.home(), relay_) &&
         std::ranges::any_of(values(peers_), [](const Peer& peer) { return peer.news.blind; });
}

// A move costs as much as four tries, and a poor relay would have to be left again. So such a winner stands
// by until the other relays have had their turn.
void SenderPath::on_winner(const Answer& winner, Instant now) {
  leader_ = {};
  if (!winner.poor()) return move_to(winner.site, winner.trip.took, now);
  const auto rank = [&](const Answer& answer, Duration handicap) {
    return std::tuple(!answer.fit, -search_.reach(answer.site), answer.trip.took + handicap);
  };
  if (!standby_) standby_ = {winner, std::max(trouble_, kDoubted)};
  if (rank(winner, kClearlySooner) < rank(standby_->answer, 0us)) standby_->answer = winner;
}

// A stream that has no relay does not wait in a cell that has long been slow, where none will be quicker.
Instant SenderPath::standby_ends(Instant now) const {
  const bool slow_cell =
      standby_->trouble == kSilent && standby_->answer.fit && now - quick_at_ > kFailoverMax;
  if (slow_cell && search_.slow_count(quick_at_) >= kSlowRelaysMax) return now;
  const Instant tried = search_.all_tried(relay_, slow_cell ? quick_at_ : trouble_since_) + kFrameDeadline;
  const bool has_none = standby_->trouble == kDoubted || standby_->trouble == kSilent;
  return has_none && standby_->answer.fit ? std::min(tried, trouble_since_ + kStandbyMax) : tried;
}

// A relay that has failed a receiver before must serve all of them, if the stream has no need to move.
void SenderPath::audition(SiteId site, Duration took, Instant now) {
  Auditions::Audition audition{site, took, trouble_ == kMisplaced, {}, now};
  for (const auto& [car, peer] : peers_) {
    const Lateness& lateness = peer.news.lateness;
    if (audition.needs_all && !peer.news.offline) {
      audition.subjects.push_back({car, std::max(lateness.allowed, lateness.usual + kClearlySooner / 5),
                                   search_.suspicion(site) == Suspicion::kOfSize});
    } else if (is_astray(peer, now)) {
      audition.subjects.push_back({car, kMoveWait});
    } else if (has_lost_repair(peer, kRoundGap, now)) {
      audition.subjects.push_back({car, kMoveWait, true});
    } else if (is_late(peer)) {
      audition.subjects.push_back({car, lateness.allowed, lateness.of_size});
    }
  }
  if (audition.needs_all) search_.shun(site, now + kShunTimeLong);
  if (audition.needs_all || !audition.subjects.empty()) auditions_.begin(std::move(audition));
}

// A blind receiver that has no path cannot report a sounding. It passes with a try that it sent after our
// answer should have come.
void SenderPath::on_audition_probe(Auditions::Audition& audition, const wire::Probe& probe, Instant arrived) {
  Auditions::Subject* subject = audition.subject(probe.car);
  if (subject == nullptr || !peers_.contains(probe.car)) return;
  const Peer& peer = peers_.at(probe.car);
  subject->tried = !peer.news.blind || !peer.missed();
  if (!subject->tried)
    subject->passed =
        peer.answered == kLongAgo || arrived - probe.held > peer.missed_since + round_trip().wait();
}

void SenderPath::on_probe(const RelayLink::Delivery& delivery, const wire::Probe& probe, Instant now) {
  if (!peers_.contains(probe.car)) return;
  Peer& peer = peers_.at(probe.car);
  Seat& seat = peer.seats[relay_];
  // Until the relay has replied to an invitation, a probe may be from the car's earlier run, whose counter
  // must not bar this one's.
  if (seat.heard == kLongAgo && (probe.urgent || delivery.asked < seat.invited)) return;
  const bool repeated = probe.counter < seat.counter_min;
  seat.heard = now;
  seat.counter_min = std::max(seat.counter_min, probe.counter + 1);
  if (probe.trying) peer.news.home = probe.trying->home;
  // A probe comes again until its answer has reached the relay.
  if (!probe.answer_wanted || (repeated && delivery.asked <= peer.answered)) return;
  const bool trying = probe.trying || (peer.owed && peer.trying);
  peer.owed = {probe.counter, delivery.arrived - probe.held - contact_.took / 2};
  // A receiver that tries twice in a row may not hear our answers, and a blind one cannot say whether it has.
  if (!std::exchange(peer.trying, trying) || !trying)
    peer.missed_since = trying && peer.news.blind ? now : kNever;
}

// Blind receivers are told through the old relay, which may work after all.
void SenderPath::move_to(SiteId site, Duration took, Instant now) {
  const bool leaving = relay_ != kNoSite && site != relay_;
  const bool failed = trouble_ != kMisplaced && link_.in_reach(link_.home(), relay_);
  if (leaving) context_.counters.add(failed ? Counter::kFailovers : Counter::kHandoffs);
  const bool lost = std::ranges::any_of(values(peers_), [](const Peer& peer) { return peer.lost != kNever; });
  const bool hidden = trouble_ == kAstray || (trouble_ == kUnfit && lost);
  if (leaving && (failed || lost) && !may_have_returned(now))
    search_.shun(relay_, now + (hidden ? kShunTimeLong : kShunTime));
  const auto ill_served = [&](const Peer& peer) { return is_ill_served(peer, now); };
  const auto of_size = [&](const Peer& peer) {
    return has_lost_repair(peer, kRoundGap, now) || (is_late(peer) && peer.news.lateness.of_size);
  };
  if (leaving) {
    if (may_have_returned(now)) search_.note_answered(relay_, false);
    search_.note_left(relay_, std::ranges::any_of(values(peers_), of_size)      ? Suspicion::kOfSize
                              : std::ranges::any_of(values(peers_), ill_served) ? Suspicion::kOfReach
                                                                                : Suspicion::kNone);
  }
  search_.note_entered(site);
  for (auto& [car, peer] : peers_) {
    if (leaving && peer.news.blind) tell({.car = car, .elsewhere = site}, now);
    peer = {.news = peer.news,
            .seats = std::move(peer.seats),
            .missed_since = now,
            .answered_counter = peer.answered_counter};
  }
  if (is_race(trouble_) || !link_.in_reach(link_.home(), serving_)) serving_ = site;
  relay_ = site;
  contact_ = {now, took, took,
              took < kFrameDeadline       ? kNever
              : took < 2 * kFrameDeadline ? now + kAnswerWait
                                          : kLongAgo};
  leader_ = {};
  standby_.reset();
  auditions_.clear();
  if (contact_.slow_since > now) contact_.call_at = contact_.slow_since + kRepeatGap / 2;  // was it a spike?
  trouble_ = kNone;
  astray_ = false;
}

void SenderPath::note_granted(CarId car, FrameNumber frame, Instant now) {
  Peer& peer = peers_.at(car);
  peer.newest = {static_cast<uint16_t>(frame), now};
  if (peer.oldest.at == kNever) peer.oldest = peer.newest;
}

// A repair is lost if feedback that was sent after it should have come does not have it. A later one that
// does come forgives it.
void SenderPath::note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now) {
  if (!peers_.contains(car)) return;
  Peer& peer = peers_.at(car);
  const auto came = [&](const Grant& grant) {
    return static_cast<uint16_t>(newest_frame - grant.frame) < UINT8_MAX;
  };
  if (peer.oldest.at != kNever && came(peer.oldest)) {
    peer.oldest = came(peer.newest) ? Grant{} : peer.newest;
    peer.lost = kNever;
  }
  if (peer.lost != kNever || peer.oldest.at >= as_of - round_trip().trip_max() / 2 - 10ms) return;
  peer.lost = peer.oldest.at;
  contact_.call_at = wakeup_ = now;  // it is the first sign of a dead relay
}

bool SenderPath::is_due(Instant at, Instant now) {
  if (at > now) wakeup_ = std::min(wakeup_, at);
  return at <= now;
}

Instant SenderPath::next_wakeup() const {
  if (!repairs()) return kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

void SenderPath::tick(Instant now) {
  if (now < next_wakeup()) return;
  const bool moved = std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  wakeup_ = now + kRoundGap;
  if (!link_.online()) {
    if (trouble_ != kSilent) contact_.asked = kNever;
    return;
  }
  // The relay must hear from the car's new address before it can send anything more.
  if (moved && session(relay_) != nullptr) call(relay_, now);
  if (is_due(leader_.wins, now)) on_winner(Answer(leader_.answer), now);
  if (standby_ && is_due(standby_ends(now), now))
    move_to(standby_->answer.site, standby_->answer.trip.took, now);
  auditions_.expire(now);
  if (const auto won = std::ranges::find_if(auditions_.open(), &Auditions::Audition::won);
      won != auditions_.open().end() && search_.would_do(won->site, relay_, kAstray, now) &&
      (won->needs_all || astray_)) {
    trouble_ = won->needs_all ? kMisplaced : kAstray;
    move_to(won->site, won->took, now);
  }
  const auto awaited = [&](const Peer& peer) {
    return peer.answered == kLongAgo && reaches(peer.news.car, now);
  };
  if (std::ranges::none_of(values(peers_), awaited) || is_due(contact_.began + kMoveWait, now))
    serving_ = relay_;
  const auto ill_served = [&](const Peer& peer) { return is_ill_served(peer, now); };
  const bool was_astray = std::exchange(astray_, std::ranges::any_of(values(peers_), ill_served));
  const Trouble trouble = standby_ ? standby_->trouble : find_trouble(now);
  // A doubt that ends in silence is one trouble.
  if (trouble > trouble_ && (trouble != kSilent || trouble_ != kDoubted)) trouble_since_ = now;
  // A slow relay may have been so for long, and this is a new reason to search.
  if (trouble == kSlow && astray_ && !was_astray && !standby_) trouble_since_ = now;
  trouble_ = trouble;
  if (trouble != kNone) search(now);
  if (trouble == kSilent || standby_) return;
  run_auditions(now);
  run_round(now);
  link_.fetch_revocations({place(relay_), budget_, failover_bytes(context_.prices(budget_), peers_.size())},
                          now);
}

Trouble SenderPath::find_trouble(Instant now) {
  if (session(relay_) == nullptr || session(relay_)->channel.counter() >= wire::kCounterWorn ||
      is_due(contact_.asked + reply_wait() + kAnswerWait, now))
    return kSilent;
  // Auditions find a relay that carries repairs. If they are beyond the stream's means or find none, any
  // other will do.
  const auto lost = [&](const Peer& peer) {
    return has_lost_repair(peer, kRoundGap, now) &&
           (contact_.slow_since == kLongAgo || budget_.spare(now) < kTwoRepairsBytes ||
            has_lost_repair(peer, kAuditionsEnd, now));
  };
  if (now < contact_.unfit_until || std::ranges::any_of(values(peers_), lost)) return kUnfit;
  if (contact_.slow_since == kLongAgo) return kSlow;
  const auto doubts = [&](const Peer& peer) {
    return peer.lost != kNever && peer.lost > contact_.replied_to;
  };
  if (is_due(contact_.asked + reply_wait(), now) || std::ranges::any_of(values(peers_), doubts))
    return kDoubted;
  if (astray_) return kAstray;
  return search_.misplaced(relay_, now) ? kMisplaced : kNone;
}

// A blind receiver needs a round more to find a relay that the stream has moved to, and in a very slow cell
// any receiver needs longer.
bool SenderPath::is_astray(const Peer& peer, Instant now) {
  const Duration finding =
      (peer.news.blind ? kMoveWait : 0us) + 2 * std::max<Duration>(contact_.took - 2 * kFrameDeadline, 0us);
  return peer.missed() &&
         is_due(peer.missed_since + kMoveWait + (peer.answered == kLongAgo ? finding : 0us), now);
}

bool SenderPath::is_late(const Peer& peer) const {
  const Lateness& lateness = peer.news.lateness;
  return !peer.missed() && !peer.news.offline && !lateness.in_doubt &&
         lateness.until - kLateFor >= std::max(lateness.from, contact_.began);
}

// While the receiver is missed, that is the trouble.
bool SenderPath::has_lost_repair(const Peer& peer, Duration ago, Instant now) {
  return !peer.missed() && is_due(peer.lost + ago, now);
}

bool SenderPath::is_ill_served(const Peer& peer, Instant now) {
  return is_astray(peer, now) || is_late(peer) || has_lost_repair(peer, kRoundGap, now);
}

int64_t SenderPath::served_count(Instant now) {
  return std::ranges::count_if(values(peers_), [&](const Peer& peer) { return !is_ill_served(peer, now); });
}

bool SenderPath::leaves_rescues(SiteId site, Instant now) {
  const bool nearer = search_.reach(site) > search_.reach(relay_);
  const bool only_home = trouble_ == kMisplaced && !nearer;
  return (!only_home && now <= trouble_since_ + kFailoverMax / 2) ||
         budget_.spare(now) >= (nearer ? 0 : served_count(now) * kTwoRepairsBytes);
}

// In the two mildest troubles the relay works for some receivers, and the search may last as long as the
// stream. So it leaves them their rescues, and once it has tried each relay, most of the income.
bool SenderPath::is_worth_trying(SiteId site, Instant now) {
  if (!leaves_rescues(site, now)) return false;
  const double audition_s = static_cast<double>(failover_bytes(context_.prices(budget_), 1)) /
                            (kLongSearchShare * context_.policy().budget_share * nominal_);
  return trouble_ == kMisplaced || served_count(now) == 0 || search_.tried_at(site) < trouble_since_ ||
         now >= search_.tried_at() + from_seconds(audition_s);
}

// Rounds through a slow relay bring no repair, so they must not take what the search needs until it has tried
// every other. But a relay that was slow from the start may be the best there is, so it first gets one round.
bool SenderPath::searches_first() const {
  if (standby_) return true;
  if (trouble_ < kDoubted || contact_.took < kFrameDeadline) return false;
  const auto unanswered = [](const Peer& peer) { return peer.answered == kLongAgo; };
  return (contact_.took >= contact_.took_first + kClearlySooner ||
          std::ranges::none_of(values(peers_), unanswered)) &&
         search_.all_tried(relay_, trouble_since_) == kNever;
}

int64_t SenderPath::kept_from_rounds() const {
  return searches_first() ? failover_bytes(context_.prices(budget_), peers_.size()) : 0;
}

void SenderPath::search(Instant now) {
  const auto [site, due] = search_.next_try(relay_, trouble_, trouble_since_, now);
  if (!is_due(due, now) || leader_.wins < now + kTryGap) return;
  is_due(now + kTryGap, now);
  if (trouble_ <= kAstray && !is_worth_trying(site, now)) return;
  // The relay in use is called at the same moment, as a race. What is less likely to help must leave enough
  // for the receivers' seats.
  const int64_t kept =
      failover_bytes(context_.prices(budget_), peers_.size()) / (contact_.took > 2 * kFrameDeadline ? 3 : 2);
  const auto call_bytes = static_cast<int64_t>(3 * message_bytes(context_.prices(budget_)));
  if (!link_.attach({place(site), budget_,
                     trouble_ == kSilent || standby_ ? 0
                     : searches_first()              ? call_bytes
                                                     : kept},
                    now))
    return;
  search_.note_tried(site, trouble_since_, now);
  const bool given_up =
      trouble_ == kSilent && (now >= trouble_since_ + kMoveWait || budget_.available(now) < 2 * kept);
  if (is_race(trouble_) && site != relay_ && !given_up && !standby_) call(relay_, now);
}

void SenderPath::run_round(Instant now) {
  Instant call_at = contact_.call_at;
  Instant summon_at = kNever;
  for (const Peer& peer : values(peers_)) {
    if (peer.owed) continue;
    if (peer.missed_since == kNever || (peer.unconfirmed() && contact_.called < peer.due))
      call_at = std::min(call_at, peer.due);
    if (!peer.missed()) continue;
    const Duration gap_max = now < peer.missed_since + kFailoverMax ? kRepeatGap : kRoundGap;
    const Instant repeat =
        repeat_at(std::max(contact_.summoned, peer.answered), peer.missed_since, kRepeatGap / 2, gap_max);
    summon_at = std::min(summon_at, peer.unconfirmed() ? std::max(repeat, peer.due + reply_wait()) : repeat);
  }
  // A call waits for the reply to the last. That is repeated once, in case it was only lost.
  if (contact_.asked != kNever) call_at = contact_.called + reply_wait();
  // In a slow cell some call is always open, so only a relay that is in doubt holds a summons back.
  if ((contact_.asked == kNever || trouble_ != kDoubted) && contact_.collect_at == kNever &&
      is_due(std::max(summon_at, summoned_ + kSummonsGap), now)) {
    ++summons_count_;
    for (Peer& peer : values(peers_)) {
      if (peer.missed()) summon(peer, relay_, now);
    }
    contact_.summoned = now;
    contact_.collect_at = now + gathering_time();
  }
  if (contact_.called != now && is_due(call_at, now))
    call(relay_, now, now >= contact_.call_at ? 0 : kept_from_rounds());
  if (is_due(contact_.collect_at, now)) call(relay_, now, kept_from_rounds());
}

void SenderPath::run_auditions(Instant now) {
  for (Auditions::Audition& audition : auditions_.open()) {
    if (audition.summoned == kNever && is_due(summoned_ + kSummonsGap, now)) {
      audition.summoned = now;
      ++summons_count_;
      for (auto& [car, peer] : peers_) {
        if (audition.subject(car) == nullptr) continue;
        summon(peer, audition.site, now);
        if (peer.news.blind && !peer.missed()) tell({.car = car, .elsewhere = audition.site}, now);
      }
    }
    // A receiver's uplink may be much slower than ours, so there is a second call.
    if (audition.summoned != kNever && audition.calls < 2 && audition.awaits_a_try() &&
        is_due(audition.summoned + gathering_time() + audition.calls * kRepeatGap, now))
      call(audition.site, now);
  }
}

void SenderPath::summon(Peer& peer, SiteId site, Instant now) {
  peer.summons = {site, summons_count_};
  peer.summoned = summoned_ = now;
}

void SenderPath::call(SiteId site, Instant now, int64_t kept) {
  wire::UpMessage message{{.reply_wanted = true}};
  Auditions::Audition* audition = auditions_.at(site);
  for (auto& [car, peer] : peers_) {
    const bool wanted = audition ? audition->subject(car) != nullptr : peer.missed();
    if (!wanted || message.invitations.size() == kReceiversMax) continue;
    const Seat& seat = peer.seats[site];
    message.invitations.push_back({car, peer.news.writer, seat.counter_min,
                                   seat.introduced ? std::nullopt : std::optional(peer.news.credential)});
  }
  is_due(now + kTryGap, now);
  if (!link_.post({place(site), budget_, kept}, message, now)) return;
  for (const wire::Invitation& invitation : message.invitations) {
    Seat& seat = peers_.at(invitation.car).seats[site];
    seat.invited = std::min(seat.invited, now);
    seat.introduced = true;
  }
  if (audition) ++audition->calls;
  if (site != relay_) return;
  if (now >= contact_.collect_at) contact_.collect_at = kNever;
  contact_.asked = std::min(contact_.asked, now);
  contact_.called = now;
  if (now >= contact_.call_at) contact_.call_at = kNever;
}

void SenderPath::send(wire::Kind kind, ByteView body, Instant now, Instant send_by) {
  Bytes datagram = *link_.sessions().begin(place(serving_), kind);
  ByteWriter(datagram).put_bytes(body);
  link_.sessions().send(place(serving_), std::move(datagram), now, send_by);
}

}  // namespace sidelink::car
