#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

constexpr size_t kGrantsLostMax = 3;
constexpr int64_t kAnswerBytes = 220;  // to a probe: a call is no use unless that can be paid for too
constexpr Duration kSlowSpellMax =
    3 * kCallGap / 2;  // trouble that is over sooner is no reason to leave a relay

}  // namespace

Instant SenderPath::Peer::heard_via(SiteId site) const {
  const auto found = std::ranges::find(heard, site, &std::pair<SiteId, Instant>::first);
  return found == heard.end() ? kLongAgo : found->second;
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
    peers.push_back(known == nullptr ? Peer{news} : Peer{news, known->heard});
  }
  peers_ = std::move(peers);
  wakeup_ = now;
}

void SenderPath::note_heard(CarId car, SiteId via, Instant arrived) {
  for (Peer& peer : peers_) {
    if (peer.news.car != car) continue;
    // Otherwise a round trip is only timed when the next probe comes, which with one receiver is too late.
    const Duration lateness = arrived - peer.heard_via(via) - kProbeGap;
    if (via == relay_ && lateness > kAnswerWait / 2 && lateness < trip_wait()) retime_at_ = arrived;
    const auto outdated = [&](const auto& each) {
      return each.first == via || arrived - each.second > kSessionQuietMax;
    };
    peer.heard.erase(std::remove_if(peer.heard.begin(), peer.heard.end(), outdated), peer.heard.end());
    peer.heard.emplace_back(via, arrived);
  }
}

SiteId SenderPath::named() const {
  if (move_ && move_->answered != kNever) return move_->to;
  return state() == PathState::kSearching ? kNoSite : relay_;
}

Instant SenderPath::overdue_at(const Peer& peer, SiteId via) const {
  const Duration gap = peer.news.blind ? kProbeGap / 2 + answer_wait() : kProbeGap;
  return peer.news.searching ? kLongAgo : peer.heard_via(via) + gap + trip_wait();
}

bool SenderPath::hears(CarId car, SiteId via, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now < overdue_at(*peer, via);
}

bool SenderPath::reaches(CarId car, Instant now) const {
  const Peer* peer = find(car);
  return peer != nullptr && now - peer->heard_via(relay_) < kSessionQuietMax + trip_wait();
}

bool SenderPath::misses(const Peer& peer, Instant now) const {
  const bool excused = peer.news.offline && !peer.news.blind;
  return !excused && now >= std::max(overdue_at(peer, relay_), overdue_at(peer, named()));
}

bool SenderPath::trips_in_time(Instant now) const {
  return std::ranges::none_of(peers_, [&](const Peer& peer) { return misses(peer, now); }) &&
         std::ranges::any_of(peers_, [&](const Peer& peer) { return reaches(peer.news.car, now); });
}

// A relay that answers too slowly for any repair is left, but only for one that is clearly quicker: the delay
// may well be the car's own.
void SenderPath::on_round_trip(SiteId site, Duration took, Instant now) {
  if (site == relay_) {
    slow_since_ = took < kFrameDeadline ? kNever : std::min(slow_since_, now);
    if (now - slow_since_ >= kSlowSpellMax) {
      move_for_speed_ = move_for_speed_ || !shunned(relay_, now);
      shun(relay_, now, kProbeGap + kCallGap);
    }
    retime_at_ = slow_since_ != kNever && now - slow_since_ < kSlowSpellMax
                     ? slow_since_ + kSlowSpellMax - took
                     : kNever;
    return;
  }
  if (move_ && move_->answered != kNever) return;
  if (too_slow(now) && took < last_round_trip_ - kFrameDeadline / 2 && in_reach(link_.home(), site)) {
    shunned_.erase(site);
    move_ = {.to = site, .began = now, .try_at = now + kCallGap, .answered = now};
  } else if (move_for_speed_) {
    shun(site, now);
  } else if (move_ && move_->to == site && took < answer_wait()) {
    move_->answered = now;
  }
}

// Probes are small, and can pass where repairs do not. The span must be longer than a spike.
void SenderPath::judge_repairs(Instant now) {
  if (state() != PathState::kWorking || move_) unconfirmed_.clear();
  if (unconfirmed_.size() < kGrantsLostMax || now - unconfirmed_.front() < kProbeGap ||
      now - unconfirmed_.back() < kCallGap)
    return;
  shun(relay_, now, 4 * kShunTime);
  unconfirmed_.clear();
}

Instant SenderPath::review(Instant now) {
  judge_repairs(now);
  if (!shunned(relay_, now)) move_for_speed_ = false;
  if (now >= retime_at_) {
    retime_at_ = kNever;
    greet(relay_, now);
  }
  const auto left_behind = [&](const Peer& peer) {
    return now < overdue_at(peer, relay_) && peer.heard_via(move_->to) < move_->began;
  };
  if (move_ && move_->answered != kNever && std::ranges::none_of(peers_, left_behind)) {
    const Counter reason = shunned(relay_, now) ? Counter::kFailovers : Counter::kHandoffs;
    shun(relay_, now);
    slow_since_ = kNever;
    switch_to(move_->to, reason);
  }
  Instant next = std::min(now + (shunned(relay_, now) ? kCallGap : kProbeGap), retime_at_);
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

SiteId SenderPath::preferred(Instant now) const {
  // A receiver that is only ever heard through another relay cannot reach ours, whatever the city file says.
  if (state() == PathState::kWaiting && now - troubled_since_ >= kProbeGap) {
    for (const Peer& peer : peers_) {
      const SiteId via = peer.heard.empty() ? relay_ : peer.heard.back().first;
      if (via != relay_ && misses(peer, now) && now < overdue_at(peer, via) && !shunned(via, now)) return via;
    }
  }
  const bool must_leave = shunned(relay_, now) || !in_reach(link_.home(), relay_);
  if (!must_leave && rank(relay_) == 2 * static_cast<int>(peers_.size()) + 1) return kNoSite;
  for (const SiteId site : candidates()) {
    if (site == relay_ || shunned(site, now)) continue;
    return must_leave || (rank(site) > rank(relay_) && covers_a_search(now)) ? site : kNoSite;
  }
  // When every relay has failed, one may have mended since. The one that failed longest ago is tried again.
  SiteId oldest = kNoSite;
  Instant failed_at = now - kSearchRound;
  for (const SiteId site : must_leave ? candidates() : std::vector<SiteId>{}) {
    if (site == relay_ || shunned_.at(site).from > failed_at) continue;
    oldest = site;
    failed_at = shunned_.at(site).from;
  }
  return oldest;
}

// Receivers get a moment to come when told. One that is blind must find the relay by itself, which takes
// longer.
Duration SenderPath::try_gap(int tries, int relays, Instant /*now*/) const {
  const bool blind = std::ranges::any_of(peers_, [](const Peer& peer) { return peer.news.blind; });
  if (tries == 0) return kCallGap;
  if (tries < relays && state() == PathState::kSearching) return kAnswerWait / 2;
  if (tries < relays) return kAnswerWait;
  return std::max(kAnswerWait, kSearchRound / (blind ? 2 : 1) / relays);
}

bool SenderPath::answer(SiteId via, const wire::Carried& notice, Instant now) {
  return post(via, wire::Kind::kNoticeUp, {{}, notice}, 0, now);
}

bool SenderPath::call(SiteId via, const wire::Carried& notice,
                      const std::optional<wire::Credential>& introduction, Instant now) {
  // A receiver that the direct link reaches has more use for credit than for a call.
  const Peer* peer = find(notice.peer);
  const int64_t kept =
      peer != nullptr && peer->news.blind ? context_.for_headers(kAnswerBytes) : search_bytes();
  return post(via, wire::Kind::kNoticeUp, {{.introduction = introduction}, notice}, kept, now);
}

void SenderPath::greet(SiteId site, Instant now) {
  post(site, wire::Kind::kHeartbeat, {{.reply_wanted = true}}, 0, now);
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
