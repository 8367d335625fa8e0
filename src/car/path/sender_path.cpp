#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum PathState;

// A relay that has lost a repair is left this long after the grant, unless a later one has come through.
constexpr Duration kRepairWait = 700ms;

// A stream with no savings waits out a spike before it pays for leaving a silent relay.
constexpr Duration kSpikeWait = 120ms;

// From a summons until its answers are paid for, usually.
constexpr Duration kTripTime = 130ms;

// A move that is only for the better must cost no more than the income of this long.
constexpr Duration kMoveWorth = 400ms;

}  // namespace

void SenderPath::begin(Instant now) {
  if (!context_.policy().repair || std::exchange(begun_, true)) return;
  link_.enter(stream_);
  address_changes_ = link_.address_changes();
  named_since_ = wakeup_ = now;
}

void SenderPath::end(Instant now) {
  if (std::exchange(begun_, false)) link_.leave({place(relay_), budget_}, now);
}

SenderPath::Peer* SenderPath::find(CarId car) { return const_cast<Peer*>(std::as_const(*this).find(car)); }

const SenderPath::Peer* SenderPath::find(CarId car) const {
  const auto found = std::ranges::find(peers_, car, [](const Peer& peer) { return peer.news.car; });
  return found == peers_.end() ? nullptr : &*found;
}

void SenderPath::set_receivers(std::span<const ReceiverNews> receivers, Instant now) {
  std::erase_if(peers_, [&](const Peer& peer) {
    return std::ranges::none_of(receivers, [&](const ReceiverNews& news) {
      return news.car == peer.news.car && news.writer == peer.news.writer;
    });
  });
  absl::InlinedVector<SiteId, kReceiversMax> homes;
  for (const ReceiverNews& news : receivers) {
    Peer* peer = find(news.car);
    if (peer == nullptr) peer = &peers_.emplace_back(Peer{.missed_since = now});
    const ReceiverNews old = peer->news;
    const bool back = !news.offline && !news.blind && (old.offline || old.blind);
    // What a receiver says once our answer should have come shows whether it has.
    if (!peer->unanswered && peer->answered != kLongAgo && now < peer->due &&
        news.said_at > peer->answered + round_trip().wait()) {
      if (news.searching && !peer->missed()) wakeup_ = now;
      peer->missed_since = news.searching ? std::min(peer->missed_since, now) : kNever;
    }
    if (back && peer->missed_since != kNever) peer->missed_since = now;
    if (old.credential == nullptr || old.offline != news.offline || old.blind != news.blind ||
        (news.home != kNoSite && news.home != old.home))
      wakeup_ = now;
    if (peer->missed() && news.home != kNoSite && news.home != old.home) peer->missed_since = now;
    peer->news = news;
    peer->credential = *news.credential;
    if (news.home == kNoSite) peer->news.home = old.home;
    homes.push_back(peer->news.home);
  }
  choice_.set_homes(std::move(homes));
  upkeep_.receivers = std::ssize(peers_);
  upkeep_.header_bytes = static_cast<int64_t>(context_.header_bytes());
}

bool SenderPath::usable() const {
  return begun_ && answering_ && link_.online() && link_.sessions().find(place(relay_)) != nullptr;
}

std::optional<SenderPath::Summons> SenderPath::summons(CarId car) const {
  const Peer* peer = find(car);
  return peer != nullptr && peer->missed() && peer->summons.site != kNoSite ? std::optional(peer->summons)
                                                                            : std::nullopt;
}

bool SenderPath::awaited_at(const Peer& peer, SiteId site) const {
  return peer.missed() && (peer.news.blind || link_.in_reach(peer.news.home, site));
}

bool SenderPath::troubled(CarId car) const {
  const Peer* peer = find(car);
  return begun_ && peer != nullptr && (peer->missed() || in_debt() || !usable());
}

bool SenderPath::owes_answers() const {
  return std::ranges::any_of(peers_, [](const Peer& peer) { return peer.unanswered.has_value(); });
}

bool SenderPath::recovering() const {
  return in_debt() || !usable() ||
         std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.missed() && !peer.news.blind; });
}

bool SenderPath::reaches(CarId car, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now - peer->heard(relay_) < kRoundGapMax + kMoveWait;
}

PathStatus SenderPath::status(Instant now) const {
  if (!begun_) return {kIdle};
  if (!link_.online()) return {kOffline};
  if (!usable()) return {kSearching};
  const auto reached = [&](const Peer& peer) { return reaches(peer.news.car, now); };
  if (!std::ranges::all_of(peers_, reached)) return {kWaiting, relay_};
  if (choice_.slow(relay_)) return {kSlow, relay_};
  return {std::ranges::any_of(peers_, &Peer::missed) && named_ == relay_ ? kChecking : kWorking, relay_};
}

// The sender's part of a trip for those who are missed.
int64_t SenderPath::trip_bytes() const {
  int64_t bytes = 3 * upkeep_.message_bytes();
  for (const Peer& peer : peers_) {
    const bool introduced = peer.seats.contains(named_) && peer.seats.at(named_).introduced;
    if (awaited_at(peer, named_))
      bytes += upkeep_.message_bytes() + (introduced ? 0 : Upkeep::kCredentialBytes);
  }
  return bytes;
}

int64_t SenderPath::bytes_needed() const {
  return !usable()
             ? upkeep_.failover_bytes()
             : std::max(trip_bytes(), upkeep_.round_bytes() - upkeep_.receivers * upkeep_.message_bytes());
}

// A trip proves only that there was a path when its probe left, so the gap counts from then. Receivers that
// have fallen out of step join the others' round.
Instant SenderPath::next_round(Instant now) const {
  Instant next = kNever;
  for (const Peer& peer : peers_) {
    if (peer.unanswered)
      next = std::min(next, peer.unanswered->left + upkeep_.round_gap() + gathering_time());
    if (!peer.unanswered && peer.missed_since == kNever && peer.due > now + kRepeatGap)
      next = std::min(next, peer.due);
  }
  return std::max(next, now + round_trip().wait() + gathering_time());
}

wire::Answers SenderPath::answers_owed(Instant now) const {
  wire::Answers answers;
  for (const Peer& peer : peers_) {
    if (!peer.unanswered || answers.size() == kReceiversMax) continue;
    answers.push_back({.car = peer.news.car,
                       .echo = static_cast<uint16_t>(peer.unanswered->counter),
                       .probe_gap = next_round(now) - gathering_time() - now,
                       .greeted = peer.trying});
  }
  return answers;
}

bool SenderPath::send_answers(const wire::Answers& answers, Instant now) {
  if (!link_.post({place(named_), budget_}, {.answers = answers}, now)) return false;
  for (const wire::Answer& answer : answers) {
    Peer& peer = *find(answer.car);
    // A blind receiver cannot say that this answer was lost, except by trying again.
    if (peer.trying && peer.news.blind) recheck_at_ = now + kMoveWait;
    peer.unanswered.reset();
    peer.answered = now;
    peer.due = now + answer.probe_gap + gathering_time();
  }
  wakeup_ = now;
  return true;
}

void SenderPath::tell(CarId car, ByteView notice, Instant now) {
  const wire::Answer answer{.car = car, .elsewhere = named_ == relay_ ? kNoSite : named_, .notice = notice};
  if (usable() && reaches(car, now) && (answer.elsewhere != kNoSite || !notice.empty()))
    link_.post({place(relay_), budget_}, {.answers = {answer}}, now);
}

void SenderPath::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  const Instant asked = choice_.contact(site).asked;
  if (site != relay_ && site != named_ && delivery.asked != kLongAgo &&
      now - delivery.asked > 2 * round_trip().wait() && choice_.silent(site, now))
    choice_.shun(site, now + kShunTime);
  choice_.note_reply(delivery, now);
  wakeup_ = now;
  // Repairs that the relay refused as late were not lost. Whose delay that was is for round trips to show.
  if (delivery.message.reply.refused_late && site == relay_) {
    for (Peer& peer : peers_) peer.repairs.forget_before(now - kFrameDeadline);
  }
  const bool attached = delivery.kind == wire::Kind::kAttached;
  if (delivery.message.reply.strangers) {
    for (Peer& peer : peers_) peer.seats[site].introduced = false;
    if (site == named_ && !attached) call_at_ = now;
  }
  if (attached && site == named_) {
    name(site, now);
  } else if (attached && find_trouble(now).kind == Trouble::kAstray) {
    summon(site, now);
  }
  const RelayChoice::Contact& relay = choice_.contact(relay_);
  if (site == relay_ && named_ == relay_ && relay.slow_since != kNever && !choice_.slow(relay_))
    call_at_ = std::min(call_at_, relay.slow_since + kRepeatGap - relay.last.took);
  for (const wire::Probe& probe : delivery.message.probes) on_probe(delivery, probe, now);
  if (site != named_ || delivery.asked < asked) return;
  for (Peer& peer : peers_) {
    if (!peer.unanswered && peer.due <= delivery.asked) peer.missed_since = std::min(peer.missed_since, now);
  }
}

void SenderPath::on_probe(const RelayLink::Delivery& delivery, const wire::Probe& probe, Instant now) {
  Peer* peer = find(probe.car);
  if (peer == nullptr) return;
  const SiteId via = delivery.place.site;
  Seat& seat = peer->seats[via];
  const bool repeated = probe.counter < seat.counter_min;
  seat.heard = now;
  seat.counter_min = std::max(seat.counter_min, probe.counter + 1);
  if (probe.trying) peer->news.home = probe.trying->home;
  // A receiver that is heard only elsewhere cannot reach our relay, whatever the city file says.
  if (via != named_ && named_ == relay_ && peer->missed_since < now - kMoveWait &&
      !choice_.must_leave(via, now)) {
    choice_.shun(relay_, now + kShunTimeMax);
    if (choice_.contact(via).slow_since == kNever) name(via, now);
  }
  // A probe comes again until its answer has reached the relay.
  if (via != named_ || !probe.answer_wanted || (repeated && delivery.asked <= peer->answered)) return;
  const Instant left = delivery.arrived - probe.held - delivery.round_trip.value_or(round_trip().mean()) / 2;
  const bool trying = probe.trying || (peer->unanswered && peer->trying);
  peer->unanswered = {probe.counter, left};
  // A receiver that sends a second try in a row may not hear our answers, so it is missed until it says that
  // it has.
  if (!std::exchange(peer->trying, trying) || !trying) peer->missed_since = kNever;
  peer->summons = {};
}

void SenderPath::name(SiteId site, Instant now) {
  named_ = site;
  named_since_ = now;
  summoned_at_ = kLongAgo;
  call_at_ = kNever;
  for (Peer& peer : peers_) {
    peer.missed_since = now;
    peer.unanswered.reset();
    peer.answered = kLongAgo;
    peer.trying = false;
    if (peer.news.blind) tell(peer.news.car, {}, now);
  }
}

void SenderPath::settle_move(Instant now) {
  const auto left_behind = [&](const Peer& peer) {
    return reaches(peer.news.car, now) && peer.heard(named_) < named_since_;
  };
  const bool failed = !answering_ || choice_.slow(relay_) || choice_.contact(relay_).asked < named_since_;
  const bool over = is_due(named_since_ + kMoveWait, now);
  if (failed || std::ranges::none_of(peers_, left_behind) || (over && choice_.must_leave(relay_, now))) {
    if (failed) choice_.shun(relay_, now + kShunTime);
    const bool shunned = now < choice_.contact(relay_).shunned_until;
    if (relay_ != kNoSite) context_.counters.add(shunned ? Counter::kFailovers : Counter::kHandoffs);
    relay_ = named_;
    answering_ = true;
    for (Peer& peer : peers_) peer.repairs = {};
  } else if (over) {
    choice_.shun(named_, now + kShunTime);
    name(relay_, now);
  }
}

void SenderPath::note_granted(CarId car, FrameNumber frame, Instant now) {
  if (Peer* peer = find(car)) peer->repairs.note_granted(frame, now);
}

void SenderPath::note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now) {
  Peer* peer = find(car);
  if (peer == nullptr) return;
  peer->repairs.note_feedback(newest_frame, as_of - round_trip().trip_max() / 2 - 10ms);
  wakeup_ = std::min(wakeup_, peer->repairs.first_lost() + kRepairWait);
  // A lost repair is the first sign of a dead relay, unless that has been heard since.
  const Instant known_until = std::max(choice_.contact(relay_).heard, doubted_at_);
  if (named_ == relay_ && peer->repairs.first_lost(known_until) != kNever)
    doubted_at_ = call_at_ = wakeup_ = now;
}

// Probes are small, and can pass where repairs do not. Only using the relay again can show that it has
// mended.
void SenderPath::judge_repairs(Instant now) {
  for (Peer& peer : peers_) {
    if (!is_due(peer.repairs.first_lost() + kRepairWait, now)) continue;
    choice_.shun(relay_, now + kShunTimeMax);
    peer.repairs = {};
  }
}

bool SenderPath::is_due(Instant at, Instant now) {
  if (at > now) wakeup_ = std::min(wakeup_, at);
  return at <= now;
}

Instant SenderPath::next_wakeup() const {
  if (!begun_) return kNever;
  return address_changes_ == link_.address_changes() ? wakeup_ : kLongAgo;
}

void SenderPath::tick(Instant now) {
  if (now < next_wakeup()) return;
  const bool new_address =
      std::exchange(address_changes_, link_.address_changes()) != link_.address_changes();
  wakeup_ = now + kRoundGap;
  if (!link_.online()) {
    if (answering_) choice_.forget_questions();
    return;
  }
  const RelaySession* session = link_.sessions().find(place(relay_));
  answering_ = session != nullptr && session->channel.counter() < wire::kCounterWorn &&
               !is_due(choice_.silent_from(relay_), now);
  judge_repairs(now);
  if (named_ == relay_) {
    const bool seated =
        std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.heard(relay_) >= named_since_; });
    const SiteId winner = choice_.winner(session == nullptr ? kNoSite : relay_, seated, now, wakeup_);
    if (winner != kNoSite && link_.sessions().find(place(winner)) != nullptr) name(winner, now);
  }
  if (named_ != relay_) settle_move(now);

  // The relay must hear from the car's new address before it sends anything more to the old one.
  if (new_address && answering_) {
    if (!link_.in_reach(link_.home(), relay_)) call_at_ = now;
    link_.post({place(relay_), budget_}, {}, now);
  }
  unpaid_ = false;
  if (answering_) run_round(now);
  if (is_due(visit_.second, now)) call(std::exchange(visit_, {kNoSite, kNever}).first, true, 0, now);
  if (named_ == relay_) try_others(now);
  if (answering_) link_.fetch_revocations({place(relay_), budget_, upkeep_.failover_bytes()}, now);
}

void SenderPath::run_round(Instant now) {
  // More calls would be wasted on a relay that has died, so each waits for the reply to the last.
  if (named_ == relay_ && choice_.contact(relay_).asked != kNever) return;
  Instant call_at = recheck_at_;
  Instant summon_at = kNever;
  for (const Peer& peer : peers_) {
    if (peer.unanswered) continue;
    if (awaited_at(peer, named_)) {
      // A blind receiver begins to search only when its next probe has failed.
      const Instant since = is_due(peer.due, now) ? std::max(peer.missed_since, peer.due) : peer.missed_since;
      summon_at =
          std::min(summon_at, repeat_at(std::max(summoned_at_, peer.trying ? peer.answered : kLongAgo), since,
                                        kSummonsGapMin, upkeep_.summons_gap_max()));
    } else if (peer.missed_since == kNever) {
      call_at = std::min(call_at, peer.due);
    }
  }
  if (call_at_ == kNever && is_due(summon_at, now)) {
    // A try that waits long for its answer proves little, so the summons waits until the rest can be paid
    // for.
    unpaid_ = !budget_.covers(trip_bytes() - upkeep_.earned_in(kTripTime), now);
    if (!unpaid_) summon(named_, now);
  }
  if (unpaid_) is_due(now + kTryGap / 2, now);
  if (!is_due(std::min(call_at, call_at_), now)) return;
  const bool paid = call(named_, true, 0, now);
  if (paid) call_at_ = kNever;
  if (paid && now >= recheck_at_) recheck_at_ = kNever;
  unpaid_ = unpaid_ || !paid;
  is_due(!paid ? now + kTryGap / 2 : std::min(choice_.silent_from(named_), now + kSummonsGapMin), now);
}

void SenderPath::summon(SiteId site, Instant now) {
  ++summons_count_;
  for (Peer& peer : peers_) {
    if (awaited_at(peer, site)) peer.summons = {site, summons_count_};
  }
  if (site == named_) summoned_at_ = now;
  (site == named_ ? call_at_ : visit_.second) = now + gathering_time();
  if (site != named_) visit_.first = site;
  is_due(now + gathering_time(), now);
}

RelayChoice::Trouble SenderPath::find_trouble(Instant now) {
  Instant astray_since = kNever;
  for (const Peer& peer : peers_) {
    const Instant since =
        peer.news.blind ? std::max(peer.missed_since, peer.due) + kMoveWait : peer.missed_since;
    if (peer.missed() && is_due(since + kMoveWait, now)) astray_since = std::min(astray_since, since);
  }
  const RelayChoice::Contact& ours = choice_.contact(relay_);
  if (!answering_) return {Trouble::kSilent, std::min(ours.asked, std::max(named_since_, ours.heard))};
  if (choice_.slow(relay_)) return {Trouble::kSlow, ours.slow_since};
  if (astray_since != kNever && !choice_.must_leave(relay_, now)) return {Trouble::kAstray, astray_since};
  return {ours.asked != kNever && doubted_at_ > ours.heard ? Trouble::kDoubted : Trouble::kNone, doubted_at_};
}

void SenderPath::try_others(Instant now) {
  const Trouble trouble = find_trouble(now);
  const bool savings = covers_a_failover(now);
  const auto [site, due] = choice_.next_try(relay_, trouble, savings, now);
  const RelayChoice::Contact& rival = choice_.contact(site);
  const bool ignored = rival.asked != kNever && now - rival.tried < kShunTime;
  const bool may_be_spike = !answering_ && !savings && choice_.contact(relay_).asked != kNever;
  const Instant spike_ends = may_be_spike ? choice_.silent_from(relay_) + kSpikeWait : kLongAgo;
  if (!is_due(std::max({due, try_at_, ignored ? retry_at_ : kLongAgo, spike_ends}), now)) return;

  // A try that only might help must leave enough for a failover. One that is only for the better leads to a
  // move, which costs as much as a failover itself.
  const int64_t failover = upkeep_.failover_bytes();
  const bool leaving = !answering_ || choice_.must_leave(relay_, now);
  const bool needed = leaving || choice_.leaves_someone_out(relay_) ||
                      (trouble.kind == Trouble::kSlow && !choice_.delay_is_ours(relay_));
  const bool for_the_better = !needed && trouble.kind == Trouble::kNone;
  if ((!leaving && in_debt()) || (for_the_better && failover > upkeep_.earned_in(kMoveWorth))) return;
  const int64_t before = budget_.available(now);
  const bool paid = reach(site, trouble.kind, needed ? 0 : (for_the_better ? 3 : 1) * failover, now);
  try_at_ = now + (paid ? kTryGap : kTryGap / 2);
  is_due(try_at_, now);
  unpaid_ = unpaid_ || (needed && !paid);
  if (!paid) return;
  // While every relay is down, the search leaves a third of the income for the failover that will follow.
  retry_at_ = now + 3 * upkeep_.time_to_earn(before - budget_.available(now)) / 2;
  choice_.note_tried(site, now);
  // The relay in use is asked at the same moment, so that the two can be compared.
  if (site != relay_ && trouble.kind >= Trouble::kSlow && choice_.contact(relay_).asked != now)
    call(relay_, false, trouble.kind == Trouble::kSlow ? 0 : failover, now);
}

// A session that has been ignored, or long quiet, may be gone at the relay.
bool SenderPath::reach(SiteId site, Trouble::Kind trouble, int64_t kept, Instant now) {
  const RelaySession* session = link_.sessions().find(place(site));
  const bool ignored = choice_.contact(site).asked != kNever;
  if (site != relay_ && session != nullptr && !ignored && now - session->last_heard < 2 * kRoundGap) {
    if (trouble != Trouble::kAstray) return call(site, false, kept, now);
    if (!budget_.covers(0, now, kept)) return false;
    summon(site, now);
    return true;
  }
  // The credential is half of an attach's bytes. It is left out only if the relay should know it, and there
  // is no trouble that a failed attach would prolong.
  const bool known = kept > 0 && trouble == Trouble::kNone && !ignored && link_.sessions().known_at(site);
  if (!link_.attach({place(site), budget_, kept}, !known, now)) return false;
  choice_.note_asked(site, now);
  return true;
}

bool SenderPath::call(SiteId site, bool inviting, int64_t kept, Instant now) {
  wire::UpMessage message{{.reply_wanted = true}};
  for (Peer& peer : peers_) {
    if (!inviting || !awaited_at(peer, site) || message.invitations.size() == kReceiversMax) continue;
    const Seat& seat = peer.seats[site];
    message.invitations.push_back({peer.news.car, peer.news.writer, seat.counter_min,
                                   seat.introduced ? std::nullopt : std::optional(peer.credential)});
  }
  if (!link_.post({place(site), budget_, kept}, message, now)) return false;
  choice_.note_asked(site, now);
  for (const wire::Invitation& invitation : message.invitations)
    find(invitation.car)->seats[site].introduced = true;
  return true;
}

void SenderPath::send(wire::Kind kind, ByteView body, Instant now, Instant send_by) {
  Bytes datagram = *link_.sessions().begin(place(relay_), kind);
  ByteWriter(datagram).put_bytes(body);
  link_.sessions().send(place(relay_), std::move(datagram), now, send_by);
}

wire::Stamp SenderPath::to_relay_clock(Instant ours) const {
  return link_.sessions().find(place(relay_))->clock.to_peer(wire::stamp(ours));
}

wire::CellRoom SenderPath::room() const {
  const RelaySession* session = link_.sessions().find(place(relay_));
  return session == nullptr ? wire::kRoomFull : session->room;
}

}  // namespace sidelink::car
