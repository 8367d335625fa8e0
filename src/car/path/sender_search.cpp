// The sender's search for another relay: which tries it pays for, the race, and the move to the winner.
#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum Trouble;
using std::views::values;

constexpr double kLongSearchShare = 0.2;  // of the income

// A blind receiver hears no summons. It tries the relays in its sender's order, but begins up to a round
// later, so only this many are sure to have its try in time.
constexpr size_t kFoundBlind = 9;

constexpr Duration kStandbyCallGap = 150ms;

bool is_race(Trouble trouble) { return trouble >= kDoubted && trouble != kUnfit; }

}  // namespace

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

// In the two mildest troubles the relay works for some receivers, and the search may last as long as the
// stream. So it leaves them their rescues, and once it has tried each relay, most of the income.
bool SenderPath::is_worth_trying(SiteId site, Instant now) {
  if (!leaves_rescues(site, now)) return false;
  const double audition_s = static_cast<double>(failover_bytes(context_.prices(budget_), 1)) /
                            (kLongSearchShare * context_.policy().budget_share * nominal_);
  return trouble_ == kMisplaced || served_count(now) == 0 || search_.tried_at(site) < trouble_since_ ||
         now >= search_.tried_at() + from_seconds(audition_s);
}

bool SenderPath::leaves_rescues(SiteId site, Instant now) {
  const bool nearer = search_.reach(site) > search_.reach(relay_);
  const bool only_home = trouble_ == kMisplaced && !nearer;
  return (!only_home && now <= trouble_since_ + kFailoverMax / 2) ||
         budget_.spare(now) >= (nearer ? 0 : served_count(now) * kTwoRepairsBytes);
}

int64_t SenderPath::served_count(Instant now) {
  return std::ranges::count_if(values(peers_), [&](const Peer& peer) { return !is_ill_served(peer, now); });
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

// A delay may be the car's own, so a relay that is slow or silent is left only when it loses a race.
void SenderPath::on_rival(const RelayLink::Delivery& delivery, Instant now) {
  const SiteId site = delivery.place.site;
  search_.note_answered(site, delivery.round_trip.value_or(0us) >= kFrameDeadline);
  if (delivery.kind != wire::Kind::kAttached) {
    if (Auditions::Audition* audition = auditions_.at(site)) {
      for (const wire::Probe& probe : delivery.message.probes)
        on_audition_probe(*audition, {probe, delivery.asked, delivery.arrived});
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
  // A standby may die unseen, so of two that are alike the newer is taken, unless the older is our own
  // site's. In a long order the older is kept while it answers, since any receiver may be blind by the move.
  const bool long_order = link_.candidates(stream_).size() > kFoundBlind;
  if (long_order && standby_ && standby_->site == winner.site) standby_.reset();
  const bool keeps_older =
      standby_ && (long_order ? still_stands_by(winner, now) : standby_->site == link_.home());
  const Duration handicap = keeps_older ? kClearlySooner : -kClearlySooner / 2;
  if (!standby_ || rank(winner, handicap) < rank(*standby_, 0us)) standby_ = winner;
  trouble_ = std::max(trouble_, kDoubted);
}

// Calls the standby again now and then. It is gone once a relay that was called clearly later has answered.
bool SenderPath::still_stands_by(const Answer& winner, Instant now) {
  if (standby_->called_again != kNever) return winner.trip.sent < standby_->called_again + kClearlySooner;
  if (now >= standby_->trip.sent + kStandbyCallGap && link_.attach({place(standby_->site), budget_}, now))
    standby_->called_again = now;
  return true;
}

// The relay in use may have failed just after it last served well. However many others are left to try, the
// move must then begin in time for a summons, a call and the answers, and for paying for them.
Instant SenderPath::standby_ends() const {
  Instant failed = contact_.served_well;
  for (const Peer& peer : values(peers_)) failed = std::min(failed, peer.lost);
  const Duration proving = gathering_time() + 2 * standby_->trip.took + kRepeatGap;
  return std::min(search_.all_tried(relay_, trouble_since_) + kFrameDeadline,
                  failed + kFailoverMax - proving);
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
    peer = {.news = peer.news, .seats = std::move(peer.seats), .missed_since = now};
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

}  // namespace sidelink::car
