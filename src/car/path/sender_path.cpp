// The path's life, what is wrong with its relay, and the order in which its parts run.
#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum Trouble;
using std::views::values;

// After a lost repair, auditions have this long to find a relay.
constexpr Duration kAuditionsEnd = kFailoverMax - kMoveWait;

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
  contact_.served_well = trouble_since_ = wakeup_ = now;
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

void SenderPath::on_delivery(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  const wire::Reply& reply = delivery.message.reply;
  wakeup_ = now;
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
    if (contact_.took < kFrameDeadline && !reply.unfit) contact_.served_well = delivery.asked;
    contact_.slow_since = contact_.took < kFrameDeadline  ? kNever
                          : contact_.slow_since == kNever ? now
                                                          : contact_.slow_since;
    if (contact_.slow_since == now)
      contact_.call_at = std::min(contact_.call_at, now + kRepeatGap - contact_.took);  // was it a spike?
    if (now >= contact_.slow_since + kRepeatGap / 2) contact_.slow_since = kLongAgo;
  }
  for (const wire::Probe& probe : delivery.message.probes)
    on_probe({probe, delivery.asked, delivery.arrived}, now);
  for (Peer& peer : values(peers_)) {
    if (!peer.owed && peer.due <= delivery.asked) peer.missed_since = std::min(peer.missed_since, now);
  }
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
  if (standby_ && is_due(standby_ends(), now)) move_to(standby_->site, standby_->trip.took, now);
  auditions_.expire(now);
  if (const auto won = std::ranges::find_if(auditions_.open(), &Auditions::Audition::won);
      won != auditions_.open().end() && search_.would_do(won->site, relay_, kAstray, now) &&
      (won->needs_all || astray_))
    on_audition_won(Auditions::Audition(*won), now);
  const auto awaited = [&](const Peer& peer) {
    return peer.answered == kLongAgo && reaches(peer.news.car, now);
  };
  if (std::ranges::none_of(values(peers_), awaited) || is_due(contact_.began + kMoveWait, now))
    serving_ = relay_;
  const auto ill_served = [&](const Peer& peer) { return is_ill_served(peer, now); };
  const bool was_astray = std::exchange(astray_, std::ranges::any_of(values(peers_), ill_served));
  const Trouble trouble = standby_ ? trouble_ : find_trouble(now);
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

void SenderPath::send(wire::Kind kind, ByteView body, Instant now, Instant send_by) {
  Bytes datagram = *link_.sessions().begin(place(serving_), kind);
  ByteWriter(datagram).put_bytes(body);
  link_.sessions().send(place(serving_), std::move(datagram), now, send_by);
}

}  // namespace sidelink::car
