#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum PathState;

// The gap between probes stretches, as far as it may, to keep them within this share of the stream's income.
constexpr double kProbeShare = 0.04;

// A receiver that cannot hear the direct link gets a larger share, since only its own probes can tell it that
// the relay has failed.
constexpr double kBlindProbeShare = 0.3;

// The four legs of a probe and its answer, without their IP and UDP headers.
constexpr int64_t kTripBytes = 170;

// A trip that takes this much longer than the last may have met a relay that lags.
constexpr Duration kClearlySlower = 2 * kFrameDeadline / 3;

// A relay is left if a receiver has had no repair for this long since one was granted.
constexpr Duration kRepairWait = kFailoverMax / 2;

}  // namespace

void SenderPath::begin(Instant now) {
  if (!context_.policy().repair || std::exchange(begun_, true)) return;
  link_.enter(stream_, now);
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
    if (peer == nullptr) peer = &peers_.emplace_back(Peer{.overdue_at = now});
    const ReceiverNews old = peer->news;
    if (old.credential == nullptr || old.offline != news.offline || old.blind != news.blind ||
        (news.home != kNoSite && news.home != old.home))
      wakeup_ = now;
    // A receiver that is still searching when our answer should have come has not had it.
    if (!peer->owed && news.searching_at > peer->answered + round_trip().trip_max() && now < peer->overdue_at)
      peer->overdue_at = wakeup_ = now;
    peer->news = news;
    peer->credential = *news.credential;
    if (news.home == kNoSite) peer->news.home = old.home;
    homes.push_back(peer->news.home);
  }
  choice_.set_homes(std::move(homes));
}

bool SenderPath::usable() const {
  return begun_ && answering_ && link_.online() && link_.sessions().find(place(relay_)) != nullptr;
}

bool SenderPath::misses(CarId car, Instant now) const {
  const Peer* peer = find(car);
  return usable() && peer != nullptr && peer->missed(now) && peer->seats.contains(named_) &&
         peer->seats.at(named_).invited >= named_since_;
}

// A receiver that is owed a call or an answer would only spend its credit on tries. So would one that is sent
// to a dead relay, which a stream with no savings cannot risk before the relay has replied.
SiteId SenderPath::named_for(CarId car, Instant now) const {
  const Peer* peer = find(car);
  if (peer == nullptr || peer->owed) return kNoSite;
  if (!peer->missed(now)) return named();
  const bool in_doubt = choice_.contact(named_).asked != kNever && !covers_a_failover(now);
  return unpaid_ || in_doubt || !misses(car, now) ? kNoSite : named();
}

bool SenderPath::recovering(Instant now) const {
  return in_debt() || !usable() ||
         std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.missed(now) && !peer.news.blind; });
}

bool SenderPath::reaches(CarId car, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now - peer->heard(relay_) < kProbeGapMax + kMoveWait;
}

PathStatus SenderPath::status(Instant now) const {
  if (!begun_) return {kIdle};
  if (!link_.online()) return {kOffline};
  if (!usable()) return {kSearching};
  const auto reached = [&](const Peer& peer) { return reaches(peer.news.car, now); };
  if (!std::ranges::all_of(peers_, reached)) return {kWaiting, relay_};
  if (choice_.slow(relay_)) return {kSlow, relay_};
  const bool overdue = std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.missed(now); });
  return {overdue && named_ == relay_ ? kChecking : kWorking, relay_};
}

int64_t SenderPath::trip_bytes() const {
  return kTripBytes + 4 * static_cast<int64_t>(context_.header_bytes());
}

// Two attaches, and an invitation and a trip for each receiver.
int64_t SenderPath::failover_bytes() const {
  return (1 + std::ssize(peers_)) * (trip_bytes() + static_cast<int64_t>(wire::kCredentialBytes));
}

Duration SenderPath::probe_gap(bool blind) const {
  const Duration least = blind ? 3 * kProbeGap / 4 : kProbeGap;
  const auto bytes = static_cast<double>(std::ssize(peers_) * trip_bytes());
  return std::clamp(
      from_seconds(bytes / std::max((blind ? kBlindProbeShare : kProbeShare) * income_per_s_, 1.0)), least,
      peers_.size() < 2 ? kProbeGap : kProbeGapMax);
}

// A receiver that is missed costs calls, which come to about three times as much as its probes did.
double SenderPath::upkeep_bytes_per_s() const {
  return static_cast<double>((std::ssize(peers_) + 2 * astray_count_) * trip_bytes()) /
         to_seconds(probe_gap(false));
}

// Receivers are kept out of step, so that the sender soon notices when its relay falls silent.
Duration SenderPath::plan_probe(const Peer& peer, Instant now) const {
  const Duration gap = probe_gap(peer.news.blind);
  if (in_debt() || budget_.available(now) < 3 * trip_bytes()) return gap;
  if (peer.missed(now)) return kRepeatGap;
  const Duration spacing = gap / (std::ssize(peers_) + 1);
  Instant overdue_at = now + gap + round_trip().trip_max();
  for (size_t pass = 1; pass < peers_.size(); ++pass) {
    for (const Peer& other : peers_) {
      if (&other != &peer && std::chrono::abs(overdue_at - other.overdue_at) < spacing)
        overdue_at = other.overdue_at - spacing;
    }
  }
  return std::max(overdue_at - round_trip().trip_max() - now, kRepeatGap);
}

bool SenderPath::answer(SiteId via, const wire::Probe& probe, bool prepaid, ByteView notice, Instant now) {
  Peer* peer = find(probe.car);
  // The direct link can say for nothing that the stream is elsewhere.
  if (peer == nullptr || (via != named_ && !peer->news.blind && !covers_a_failover(now))) return true;
  const wire::Answer answer{.car = probe.car,
                            .echo = static_cast<uint16_t>(probe.counter),
                            .probe_gap = plan_probe(*peer, now),
                            .elsewhere = via == named_ ? kNoSite : named_,
                            .greeted = probe.trying.has_value(),
                            .prepaid = prepaid && via == named_ && (!probe.trying || covers_a_failover(now)),
                            .notice = notice};
  peer->owed = !link_.post({place(via), budget_}, {.answer = answer}, now);
  if (peer->owed) return false;
  peer->answered = now;
  peer->probe_leaves = now + answer.probe_gap;
  if (via != named_ || (peer->missed(now) && answer.probe_gap == kRepeatGap)) return true;
  peer->overdue_at = now + answer.probe_gap + round_trip().trip_max();
  wakeup_ = std::min(wakeup_, peer->overdue_at);
  return true;
}

bool SenderPath::tell(CarId car, ByteView notice, Instant now) {
  const wire::Answer answer{.car = car, .elsewhere = named_ == relay_ ? kNoSite : named_, .notice = notice};
  return usable() && reaches(car, now) && link_.post({place(relay_), budget_}, {.answer = answer}, now);
}

void SenderPath::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  const bool was_silent = choice_.silent(site, now);
  choice_.note_reply(delivery, now);
  wakeup_ = now;
  // Repairs that the relay refused as late were not lost. Whose delay that was is for round trips to show.
  if (delivery.message.reply.refused_late && site == relay_) {
    for (Peer& peer : peers_)
      std::erase_if(peer.unconfirmed, [&](const auto& grant) { return now - grant.second > kFrameDeadline; });
  }
  // A relay that was silent may have restarted.
  const bool attached = delivery.kind == wire::Kind::kAttached;
  if (delivery.message.reply.strangers || (attached && was_silent)) {
    for (Peer& peer : peers_) {
      Seat& seat = peer.seats[site];
      if (std::exchange(seat.introduced, false) || attached) seat.invited = kLongAgo;
    }
  }
  if (attached && site == named_) {
    name(site, now);
    // A call proves the new session to the relay, which routes nothing to it until then.
    check_at_ = now;
  } else if (attached &&
             std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.missed(now - kMoveWait); })) {
    call(site, true, failover_bytes(), now);
  }
  const RelayChoice::Contact& relay = choice_.contact(relay_);
  if (site == relay_ && relay.slow_since != kNever && !choice_.slow(relay_))
    check_at_ = std::min(check_at_, relay.slow_since + kRepeatGap - relay.last.took);
  if (delivery.message.probe) on_probe(site, *delivery.message.probe, now);
}

bool SenderPath::Peer::note_trip(Instant now) {
  if (now < probe_leaves) return false;
  const Duration took = now - std::exchange(probe_leaves, kNever);
  return took - std::exchange(trip, took) > kClearlySlower;
}

void SenderPath::on_probe(SiteId via, const wire::Probe& probe, Instant now) {
  Peer* peer = find(probe.car);
  if (peer == nullptr) return;
  Seat& seat = peer->seats[via];
  seat.heard = now;
  seat.counter_min = std::max(seat.counter_min, probe.counter + 1);
  if (probe.trying) peer->news.home = probe.trying->home;
  if (via != named_) {
    // A receiver that is heard only elsewhere cannot reach our relay, whatever the city file says.
    if (!peer->missed(now - kMoveWait) || named_ != relay_ || choice_.must_leave(via, now)) return;
    choice_.shun(relay_, now + kShunTimeMax);
    if (choice_.contact(via).slow_since == kNever) name(via, now);
  } else if (probe.answer_wanted) {
    // A probe that is late may have been held up by the relay, which only a round trip of our own can show.
    const bool overdue = now > peer->overdue_at && seat.invited < peer->overdue_at;
    const bool slower = !probe.trying && peer->note_trip(now) && covers_a_failover(now);
    if (overdue || slower) check_at_ = std::min(check_at_, now);
    // A receiver that sends a second try in a row has not had our answer to the first.
    const bool deaf = std::exchange(peer->trying, probe.trying.has_value()) && probe.trying;
    peer->overdue_at = deaf ? std::min(peer->overdue_at, now) : now + kProbeGapMax;
  }
}

void SenderPath::name(SiteId site, Instant now) {
  named_ = site;
  named_since_ = now;
  for (Peer& peer : peers_) {
    // A blind receiver will not know of the change before its next probe has failed.
    peer.astray_from = peer.news.blind ? std::min(peer.overdue_at, now + kProbeGapMax) + kMoveWait : now;
    peer.overdue_at = now;
    peer.trying = peer.owed = false;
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
    check_at_ = choice_.contact(relay_).slow_since == kNever ? kNever : now;
    for (Peer& peer : peers_) peer.unconfirmed.clear();
  } else if (over) {
    choice_.shun(named_, now + kShunTime);
    name(relay_, now);
  }
}

void SenderPath::note_granted(CarId car, FrameNumber frame, Instant now) {
  Peer* peer = find(car);
  if (peer == nullptr) return;
  peer->unconfirmed.emplace_back(static_cast<uint16_t>(frame), now);
  wakeup_ = std::min(wakeup_, now + kRepairWait);
}

void SenderPath::note_repaired(CarId car, uint16_t newest_frame, Instant now) {
  Peer* peer = find(car);
  if (peer == nullptr) return;
  std::erase_if(peer->unconfirmed, [&](const auto& grant) {
    return static_cast<uint16_t>(newest_frame - grant.first) < UINT8_MAX;
  });
  // Feedback that has overtaken a repair is the first sign of a dead relay, unless that has been heard since.
  const Instant known_until = std::max(choice_.contact(relay_).heard, doubted_at_);
  const auto overtaken = [&](const auto& grant) {
    return grant.second > known_until && now - grant.second > round_trip().trip_max() / 2 + 10ms;
  };
  if (std::ranges::any_of(peer->unconfirmed, overtaken)) doubted_at_ = check_at_ = wakeup_ = now;
}

// Probes are small, and can pass where repairs do not. The more were lost, the longer the relay is shunned.
void SenderPath::judge_repairs(Instant now) {
  for (Peer& peer : peers_) {
    if (peer.unconfirmed.empty() || !is_due(peer.unconfirmed.front().second + kRepairWait, now)) continue;
    choice_.shun(relay_, now + std::min(kShunTime * std::ssize(peer.unconfirmed), kShunTimeMax));
    peer.unconfirmed.clear();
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
  wakeup_ = now + kProbeGap;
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
        std::ranges::any_of(peers_, [&](Peer& peer) { return peer.seats[relay_].invited >= named_since_; });
    const SiteId winner = choice_.winner(session == nullptr ? kNoSite : relay_, seated, now, wakeup_);
    if (winner != kNoSite && link_.sessions().find(place(winner)) != nullptr) name(winner, now);
  }
  if (named_ != relay_) settle_move(now);

  // The relay must hear from the car's new address before it sends anything more to the old one.
  if (new_address && answering_) {
    if (!link_.in_reach(link_.home(), relay_)) check_at_ = now;
    link_.post({place(relay_), budget_}, {}, now);
  }
  unpaid_ = false;
  if (answering_) call_relay(now);
  if (named_ == relay_) try_others(now);
  if (answering_) link_.fetch_revocations({place(relay_), budget_, failover_bytes()}, now);
}

void SenderPath::call_relay(Instant now) {
  // More calls would be wasted on a relay that has died, so each waits for the reply to the last.
  if (named_ == relay_ && choice_.contact(relay_).asked != kNever) return;
  const Duration gap_min = covers_a_failover(now) ? kRepeatGap : kProbeGap;
  bool inviting = false;
  for (Peer& peer : peers_) {
    if (peer.news.offline && !peer.news.blind) continue;
    inviting = is_due(repeat_at(peer.seats[named_].invited, peer.overdue_at, gap_min), now) || inviting;
  }
  const bool checking = is_due(check_at_, now) && named_ == relay_;
  unpaid_ = (inviting || checking) && !call(named_, inviting, 0, now);
  if (!inviting && !checking) return;
  if (!unpaid_) {
    check_at_ = kNever;
    is_due(std::min(choice_.silent_from(named_), now + kRepeatGap), now);
  } else {
    is_due(now + kTryGap / 2, now);
  }
}

RelayChoice::Trouble SenderPath::find_trouble(Instant now) {
  Instant astray_since = kNever;
  astray_count_ = 0;
  for (const Peer& peer : peers_) {
    const Instant since = std::max(peer.overdue_at, peer.astray_from);
    if (!peer.missed(now) || !is_due(since + kMoveWait, now)) continue;
    astray_since = std::min(astray_since, since);
    ++astray_count_;
  }
  const RelayChoice::Contact& ours = choice_.contact(relay_);
  if (!answering_) return {Trouble::kSilent, std::min(ours.asked, std::max(named_since_, ours.heard))};
  if (choice_.slow(relay_)) return {Trouble::kSlow, ours.slow_since};
  if (astray_since != kNever && !choice_.must_leave(relay_, now)) return {Trouble::kAstray, astray_since};
  return {ours.asked == doubted_at_ ? Trouble::kDoubted : Trouble::kNone, doubted_at_};
}

void SenderPath::try_others(Instant now) {
  const Trouble trouble = find_trouble(now);
  const auto [site, due] = choice_.next_try(relay_, trouble, covers_a_failover(now), now);
  if (!is_due(std::max(due, try_at_), now)) return;

  // A try that only might help must leave enough for a failover. One that is only for the better leads to a
  // move, which costs as much as a failover itself.
  const bool broken = trouble.kind >= Trouble::kSlow && !(answering_ && choice_.delay_is_ours(relay_));
  const bool needed = broken || choice_.must_leave(relay_, now) ||
                      (trouble.kind == Trouble::kNone && choice_.leaves_someone_out(relay_));
  const int64_t kept = needed ? 0 : (trouble.kind == Trouble::kNone ? 3 : 1) * failover_bytes();
  const bool paid = reach(site, trouble.kind, kept, now);
  try_at_ = now + (paid ? kTryGap : kTryGap / 2);
  is_due(try_at_, now);
  unpaid_ = unpaid_ || (needed && !paid);
  if (!paid) return;
  choice_.note_tried(site, now);
  // The relay in use is asked at the same moment, so that the two can be compared.
  if (site != relay_ && trouble.kind >= Trouble::kSlow && choice_.contact(relay_).asked != now)
    call(relay_, false, trouble.kind == Trouble::kSlow ? 0 : failover_bytes(), now);
}

// A session that has been ignored, or long quiet, may be gone at the relay.
bool SenderPath::reach(SiteId site, Trouble::Kind trouble, int64_t kept, Instant now) {
  const RelaySession* session = link_.sessions().find(place(site));
  const bool ignored = choice_.contact(site).asked != kNever;
  if (site != relay_ && session != nullptr && !ignored && now - session->last_heard < 2 * kProbeGap)
    return call(site, trouble == Trouble::kAstray, kept, now);
  // The credential is half of an attach's bytes. It is left out only if the relay should know it, and there
  // is no trouble that a failed attach would prolong.
  const bool known = kept > 0 && trouble == Trouble::kNone && link_.sessions().known_at(site);
  if (!link_.attach({place(site), budget_, kept}, !known, now)) return false;
  choice_.note_asked(site, now);
  return true;
}

bool SenderPath::call(SiteId site, bool inviting, int64_t kept, Instant now) {
  wire::UpMessage message{{.reply_wanted = true}};
  for (Peer& peer : peers_) {
    if (!inviting || !peer.missed(now) || message.invitations.size() == kReceiversMax) continue;
    const Seat& seat = peer.seats[site];
    message.invitations.push_back({peer.news.car, peer.news.writer, seat.counter_min,
                                   seat.introduced ? std::nullopt : std::optional(peer.credential)});
  }
  if (!link_.post({place(site), budget_, kept}, message, now)) return false;
  choice_.note_asked(site, now);
  for (const wire::Invitation& invitation : message.invitations) {
    Seat& seat = find(invitation.car)->seats[site];
    seat.invited = now;
    seat.introduced = true;
    find(invitation.car)->owed = false;
  }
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
