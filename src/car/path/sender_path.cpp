#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

constexpr size_t kGrantsLostMax = 3;
constexpr Duration kClearlyQuicker = kFrameDeadline / 2;
constexpr int64_t kRaceBytes = 400;  // a question to the relay in use, and an attach to another

}  // namespace

void SenderPath::Lately::note(SiteId site, Instant at) {
  const auto outdated = [&](const auto& each) {
    return each.first == site || at - each.second > kSessionQuietMax;
  };
  times_.erase(std::remove_if(times_.begin(), times_.end(), outdated), times_.end());
  times_.emplace_back(site, at);
}

Instant SenderPath::Lately::via(SiteId site) const {
  const auto found = std::ranges::find(times_, site, &std::pair<SiteId, Instant>::first);
  return found == times_.end() ? kLongAgo : found->second;
}

const SenderPath::Peer* SenderPath::find(CarId car) const {
  const auto found = std::ranges::find(peers_, car, [](const Peer& peer) { return peer.news.car; });
  return found == peers_.end() ? nullptr : &*found;
}

void SenderPath::set_receivers(std::span<const ReceiverNews> receivers, Instant now) {
  if (std::ranges::equal(receivers, peers_, {}, {}, &Peer::news)) return;
  std::vector<Peer> peers;
  for (const ReceiverNews& news : receivers) {
    const Peer* known = find(news.car);
    if (known != nullptr && known->news.repairs != news.repairs) unconfirmed_.clear();
    peers.push_back(known == nullptr ? Peer{news} : Peer{news, known->heard, known->called});
  }
  peers_ = std::move(peers);
  wakeup_ = now;
}

void SenderPath::note_heard(CarId car, SiteId via, Instant arrived) {
  for (Peer& peer : peers_) {
    if (peer.news.car != car) continue;
    // Otherwise a round trip is only timed when the next probe comes, which with one receiver is too late.
    const Duration lateness = arrived - peer.heard.via(via) - kProbeGap;
    if (via == relay_ && lateness > kAnswerWait / 2 && lateness < trip_wait()) retime_at_ = arrived;
    peer.heard.note(via, arrived);
  }
}

SiteId SenderPath::named() const {
  if (state() == PathState::kSearching) return kNoSite;
  return move_ ? move_->to : relay_;
}

Instant SenderPath::overdue_at(const Peer& peer, SiteId via) const {
  return peer.news.searching ? kLongAgo : peer.heard.via(via) + kProbeGap + trip_wait();
}

bool SenderPath::hears(CarId car, SiteId via, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now < overdue_at(*peer, via);
}

bool SenderPath::reaches(CarId car, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now - peer->heard.via(relay_) < kSessionQuietMax + trip_wait();
}

bool SenderPath::misses(const Peer& peer, Instant now) const {
  const bool excused = peer.news.offline && !peer.news.blind;
  return !excused && now >= std::max(overdue_at(peer, relay_), overdue_at(peer, named()));
}

bool SenderPath::trips_in_time(Instant now) const {
  return std::ranges::none_of(peers_, [&](const Peer& peer) { return misses(peer, now); }) &&
         std::ranges::any_of(peers_, [&](const Peer& peer) { return reaches(peer.news.car, now); });
}

void SenderPath::shun(SiteId site, Instant until) { shunned_[site] = std::max(shunned_until(site), until); }

Instant SenderPath::shunned_until(SiteId site) const {
  const auto found = shunned_.find(site);
  return found == shunned_.end() ? kLongAgo : found->second;
}

bool SenderPath::must_leave(Instant now) const {
  return now < shunned_until(relay_) || !in_reach(link_.home(), relay_);
}

// Of two relays that have failed, the one that failed earlier is likelier to have mended.
bool SenderPath::better(SiteId site, Instant now) const {
  if (!in_reach(link_.home(), site)) return false;
  if (now < shunned_until(site))
    return shunned_until(site) + kSearchRound < shunned_until(relay_) || !in_reach(link_.home(), relay_);
  return must_leave(now) || rank(site) > rank(relay_);
}

void SenderPath::leave_relay(Instant now) {
  shun(relay_, now + kShunTime);
  slow_since_ = race_at_ = retime_at_ = kNever;
  silent_at_ = kLongAgo;
}

void SenderPath::on_relay_found(SiteId site, Instant now) {
  move_.reset();
  if (site != relay_) {
    leave_relay(now);
    shunned_.erase(site);
  } else if (now - std::exchange(silent_at_, now) < kSessionQuietMax) {
    // One silence may have been a spike of the car's own. A second so soon is the relay's fault.
    shun(relay_, now + kShunTime);
  }
}

void SenderPath::on_answer(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.site;
  // A relay that was starved a moment ago is still better than one that is too slow now.
  if (delivery.reply.unfit && (site == relay_ || slow_since_ == kNever)) shun(site, now + kShunTime);
  if (!delivery.round_trip) return;
  if (site == relay_) judge_speed(delivery, now);
  pick_quicker(now);
  if (site == relay_) return;
  const bool quick = *delivery.round_trip < kFrameDeadline ||
                     (must_leave(now) && *delivery.round_trip < contact(relay_).last.took + kClearlyQuicker);
  if (!move_ && quick && better(site, now)) begin_move(site, now);
  if (delivery.kind == wire::Kind::kAttached && state() == PathState::kWaiting) visit(site, now);
}

// A relay that stays too slow for any repair is raced against the others.
void SenderPath::judge_speed(const RelayLink::Delivery& delivery, Instant now) {
  retime_at_ = race_at_ = kNever;
  if (*delivery.round_trip < kFrameDeadline) {
    slow_since_ = kNever;
    return;
  }
  const bool first = slow_since_ == kNever;
  if (first) slow_since_ = delivery.asked;
  const Instant spell_ends = slow_since_ + kCallGap;
  if (first || now < spell_ends) {
    retime_at_ = spell_ends - *delivery.round_trip;
  } else {
    race_at_ = std::max(now, raced_at_ + kSearchRound);
  }
}

// The delay may well be the car's own, so only round trips that began together are compared.
void SenderPath::pick_quicker(Instant now) {
  if (move_ || slow_since_ == kNever) return;
  const Instant asked = contact(relay_).asked;
  const RoundTripSample ours =
      now - asked >= kFrameDeadline ? RoundTripSample{asked, now - asked} : contact(relay_).last;
  SiteId quickest = kNoSite;
  Duration took = ours.took - kClearlyQuicker;
  for (const SiteId site : candidates()) {
    const RoundTripSample& rival = contact(site).last;
    const bool together = std::chrono::abs(rival.sent - ours.sent) < kAnswerWait;
    if (together && rival.took < took && contact(site).asked == kNever)
      std::tie(quickest, took) = std::pair(site, rival.took);
  }
  if (quickest == kNoSite) return;
  shun(relay_, now + kShunTime);
  begin_move(quickest, now);
}

void SenderPath::race(Instant now) {
  race_at_ = now + kUnpaidWait;
  if (move_ || !holds(kRaceBytes, now)) return;
  race_at_ = kNever;
  raced_at_ = now;
  greet(relay_, now);
  std::vector<SiteId> sites = candidates();
  std::erase(sites, relay_);
  std::ranges::stable_sort(sites, {}, [&](SiteId site) { return contact(site).tried; });
  for (const SiteId site : sites) reach(site, now);
}

void SenderPath::begin_move(SiteId to, Instant now) {
  move_ = {to, now};
  shunned_.erase(to);
  visit(to, now);
}

// A receiver that is only ever heard through another relay cannot reach ours, whatever the city file says.
void SenderPath::follow_stray(Instant now) {
  if (move_ || now - since_ < kProbeGap) return;
  for (const Peer& peer : peers_) {
    const SiteId via = peer.heard.last().first;
    const bool sound =
        now >= shunned_until(via) && contact(via).last.took < contact(relay_).last.took + kFrameDeadline;
    if (via != relay_ && sound && misses(peer, now) && now < overdue_at(peer, via))
      return begin_move(via, now);
  }
}

void SenderPath::review_move(Instant now) {
  const auto left_behind = [&](const Peer& peer) {
    return now < overdue_at(peer, relay_) && peer.heard.via(move_->to) < move_->began;
  };
  const bool refused =
      now < shunned_until(move_->to) || now - contact(move_->to).asked >= 2 * answer_wait(move_->to);
  const bool over = now - move_->began >= kMoveWait;
  if (!refused && (std::ranges::none_of(peers_, left_behind) || (over && must_leave(now)))) {
    const Counter reason = now < shunned_until(relay_) ? Counter::kFailovers : Counter::kHandoffs;
    leave_relay(now);
    switch_to(move_->to, reason);
    if (contact(relay_).last.took >= kFrameDeadline) retime_at_ = now;
    move_.reset();
  } else if (refused || over) {
    shun(move_->to, now + kShunTime);
    move_.reset();
  }
}

// Probes are small, and can pass where repairs do not. The span must be longer than a spike.
void SenderPath::judge_repairs(Instant now) {
  if (state() != PathState::kWorking || move_) unconfirmed_.clear();
  if (unconfirmed_.size() < kGrantsLostMax || now - unconfirmed_.front() < kProbeGap ||
      now - unconfirmed_.back() < kCallGap)
    return;
  shun(relay_, now + 4 * kShunTime);
  unconfirmed_.clear();
}

// When a silent relay is asked whether it is there, before any probe is overdue. A blind receiver cannot
// report its loss, and several receivers may have fallen into step.
Instant SenderPath::silence_ends() const {
  const Contact& relay = contact(relay_);
  if (relay.asked != kNever) return kNever;
  if (std::ranges::any_of(peers_, [](const Peer& peer) { return peer.news.blind; }))
    return relay.heard + kProbeGap / 2;
  return peers_.size() > 1 ? relay.heard + kMoveWait : kNever;
}

Instant SenderPath::review(Instant now) {
  judge_repairs(now);
  const Instant check_at = silence_ends();
  if (now >= retime_at_ || (now >= check_at && covers_a_search(now))) {
    retime_at_ = kNever;
    greet(relay_, now);
  }
  if (now >= race_at_) race(now);
  pick_quicker(now);
  follow_stray(now);
  if (move_) review_move(now);
  Instant next = std::min({move_ ? move_->began + kMoveWait : now + kProbeGap, retime_at_, race_at_,
                           check_at > now ? check_at : kNever});
  if (slow_since_ != kNever && contact(relay_).asked != kNever) next = std::min(next, now + kUnpaidWait);
  for (const Peer& peer : peers_) {
    const Instant overdue = std::max(overdue_at(peer, relay_), overdue_at(peer, named()));
    if (overdue > now) next = std::min(next, overdue);
  }
  return next;
}

int SenderPath::rank(SiteId site) const {
  const auto reached =
      std::ranges::count_if(peers_, [&](const Peer& peer) { return in_reach(peer.news.home, site); });
  return 2 * static_cast<int>(reached) + (site == link_.home() ? 1 : 0);
}

bool SenderPath::settled(Instant now) const {
  return state() < PathState::kWaiting && !must_leave(now) &&
         rank(relay_) == 2 * static_cast<int>(peers_.size()) + 1;
}

Instant SenderPath::due(SiteId site, Instant now) const {
  const Contact& relay = contact(site);
  const Instant next_round = relay.tried + kSearchRound;
  // A search begins with the relay in use, which may only have restarted, or been hidden by a spike.
  if (state() == PathState::kSearching) {
    if (relay.tried >= since_) return holds(kCreditKept, now) ? relay.tried + kSearchRound / 2 : next_round;
    if (site != relay_) return since_;
    return now < shunned_until(site) ? since_ + 1us : kLongAgo;
  }
  const bool waiting = state() == PathState::kWaiting;
  const bool rich = covers_a_search(now);
  const bool blind =
      std::ranges::any_of(peers_, [&](const Peer& peer) { return peer.news.blind && misses(peer, now); });
  if (site == relay_)
    return waiting ? backed_off(site, since_, rich || blind ? kCallGap : kProbeGap) : kNever;

  Instant at = kNever;
  if (!move_ && better(site, now) && (rich || must_leave(now)))
    at = must_leave(now) ? next_round : next_round + kSearchRound;
  // Receivers get a moment to come when told. One that is blind may be at any relay, and those that were down
  // during the search may have come back with the one that ended it.
  const bool stale = relay.tried < since_ && relay.asked != kNever;
  if (waiting && (blind || rich))
    at = std::min(at, std::max(since_ + (blind ? kTripWait : kCallGap), stale ? kLongAgo : next_round));
  // A greeting that is ignored is followed by an attach.
  if (at != kNever && relay.greeted && relay.asked != kNever)
    at = std::min(at, relay.tried + answer_wait(site));
  return at;
}

Duration SenderPath::try_gap(Instant /*now*/) const {
  return state() == PathState::kSearching ? kAnswerWait / 2 : kAnswerWait;
}

bool SenderPath::answer(SiteId via, const wire::Carried& notice, Instant now) {
  return post(via, wire::Kind::kNoticeUp, {{}, notice}, 0, now);
}

// A call brings credit to a blind receiver that waits at that relay. One that comes there later will probe,
// so calling again is for a sender with bytes to spare, as is calling a receiver that the direct link
// reaches.
bool SenderPath::should_call(CarId car, SiteId via, Instant now) const {
  const Peer* peer = find(car);
  if (peer == nullptr || hears(car, named(), now)) return false;
  const Instant called = peer->called.via(via);
  const bool first =
      called < std::max({contact(via).attached, peer->heard.last().second, now - kSessionQuietMax});
  if (peer->news.blind && first) return true;
  return (peer->news.blind || (peer->news.searching && now - since_ >= trip_wait())) && covers_a_search(now);
}

// The first call through a relay introduces a missing receiver, whose later attaches can then be smaller.
bool SenderPath::call(SiteId via, const wire::Carried& notice, const wire::Credential& credential,
                      Instant now) {
  const auto peer = std::ranges::find(peers_, notice.peer, [](const Peer& each) { return each.news.car; });
  const bool missing = peer != peers_.end() && misses(*peer, now);
  wire::Heartbeat heartbeat{.reply_wanted = contact(via).heard < now && contact(via).asked == kNever};
  if (missing && peer->called.via(via) <= contact(via).attached) heartbeat.introduction = credential;
  if (!post(via, wire::Kind::kNoticeUp, {heartbeat, notice}, 0, now)) {
    if (contact(via).posted < contact(via).attached) greet(via, now);  // which costs less
    visit_later(via, now);
    return false;
  }
  if (missing) peer->called.note(via, now);
  return true;
}

// Another relay that has only just answered need not be asked, but it must hear which stream we send.
void SenderPath::greet(SiteId site, Instant now) {
  const bool asks = site == relay_ || contact(site).attached < now;
  if (!post(site, wire::Kind::kHeartbeat, {{.reply_wanted = asks}}, 0, now)) visit_later(site, now);
}

void SenderPath::send(wire::Kind kind, ByteView body, Instant now, Instant send_by) {
  if (unconfirmed_.size() < kGrantsLostMax &&
      (unconfirmed_.empty() || now - unconfirmed_.back() > kAnswerWait / 4))
    unconfirmed_.push_back(now);
  link_.sessions().send(relay_, kind, stream_, body, now, send_by);
}

wire::Stamp SenderPath::to_relay_clock(Instant ours) const {
  return link_.sessions().find(relay_)->clock.to_peer(wire::stamp(ours));
}

wire::CellRoom SenderPath::room() const {
  const RelaySession* session = link_.sessions().find(relay_);
  return session == nullptr ? wire::kRoomFull : session->room;
}

}  // namespace sidelink::car
