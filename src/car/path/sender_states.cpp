// The state of each of a receiver's relays, and from that when it is next tried.
#include <ranges>

#include "car/path/sender_path.h"

namespace sidelink::car {

using enum RelayState;

SenderPath::Standing SenderPath::standing(const Peer& peer, size_t rank, Instant now) const {
  const SiteId site = peer.ranking[rank];
  const Way& way = ways_.at(site);
  if (!peer.sought() || peer.awaits(site)) return {};
  if (way.fresh && way.poor() && (peer.best == Grade::kGood || others_go_first(peer, site, now)))
    return {kStandby, peer.best < Grade::kGood ? std::min(peer.fell_at, way.attached) : way.attached};
  if (way.fresh && way.unfit && !peer.stranded(now)) return {kUnfit, way.attached};
  if (peer.missed() || peer.best < Grade::kGood) return {state_in_trouble(peer, rank, now), peer.fell_at};
  return standing_while_served(peer, rank);
}

// Another relay has not had its turn, or that is not over.
bool SenderPath::others_go_first(const Peer& peer, SiteId site, Instant now) const {
  const Instant since = std::min(peer.fell_at, ways_.at(site).attached);
  return std::ranges::any_of(peer.ranking | std::views::take(kSweptMax), [&](SiteId each) {
    const Way& way = ways_.at(each);
    const Duration takes = !is_open(each, now) ? kFrameDeadline : way.poor() ? 0us : kRepeatGap;
    return (!way.fresh && tried_at(peer, each) < since) || now - way.attached < takes ||
           (peer.awaits(each) && replies(way, now));
  });
}

RelayState SenderPath::state_in_trouble(const Peer& peer, size_t rank, Instant now) const {
  const SiteId site = peer.ranking[rank];
  const Grade grade = peer.echoes.grade(site);
  const bool open = is_open(site, now);
  const bool has_path = !peer.missed() && peer.best > Grade::kNone;
  // Where all relays are slow, receivers still gather at the sender's own, and share its calls.
  const bool needs_echo = site == peer.next.site || (site == link_.home() && grade == Grade::kNone);
  const bool slow = peer.best == Grade::kSlow || grade == Grade::kSlow;
  if (peer.best == Grade::kNone && now - kFailoverMax < ways_.at(site).returned) return kReturned;
  if (peer.stranded(now) && !is_preferred(site)) return kSwept;
  if (peer.news.blind && peer.best == Grade::kNone && open) return kPolled;
  if (has_path && open && !needs_echo && ways_.at(site).took >= kFrameDeadline) return kScouted;
  if (has_path && slow && peer.echoes.fails_repairs(site)) return kFailing;
  if (rank >= 2) return kReserve;
  return peer.best < Grade::kGood || grade == Grade::kGood || peer.kept() == 1 ? kFirstChoice : kSecondChoice;
}

SenderPath::Standing SenderPath::standing_while_served(const Peer& peer, size_t rank) const {
  const SiteId site = peer.ranking[rank];
  const SiteId second = peer.ranking[peer.kept() - 1];
  const Grade grade = peer.echoes.grade(site);
  const bool kept = rank < peer.kept();
  // A lost repair is a new trouble, so the gaps that had grown at other relays begin again.
  const Instant lost_at = site == peer.route ? kLongAgo : lost_repair_at(peer.route);
  const auto since = [&](SiteId each) { return std::max({peer.echoes.fell_at(each), moved_, lost_at}); };
  const bool confirmed = !kept || tried_at(peer, site) >= peer.fell_at - kAnswerWait;
  if (grade == Grade::kGood) return {confirmed ? kResting : kUnconfirmed, peer.fell_at};
  if (grade == Grade::kShaken) return {site == peer.route ? kShaken : kResting, since(site)};
  if (is_preferred(site)) return {kept && grade == Grade::kDoubtful ? kResting : kWanted, since(site)};
  if (peer.echoes.grade(second) >= Grade::kDoubtful) return {};
  return {kept ? kWanted : kSpare, since(second)};
}

// The gap at which tries at each of its relays, whose sessions are open, keep to that state's share.
Duration SenderPath::paid_gap(const Peer& peer, RelayState state) const {
  const TryPace pace = pace_of(state);
  const Duration earned_in = from_seconds(sweep_bytes(peer) / (pace.income_share * income_));
  return std::max(std::min(earned_in, pace.paid_gap_max), pace.gap_min);
}

Instant SenderPath::try_due(const Peer& peer, size_t rank, Instant now) const {
  const auto [state, since] = standing(peer, rank, now);
  if (state == kResting) return kNever;
  const SiteId site = peer.ranking[rank];
  const Way& way = ways_.at(site);
  const bool open = is_open(site, now);
  const TryPace pace = pace_of(state);
  // Round trips from before an attach may be those of a hold that is over.
  const Duration reply = std::min(reply_wait(way), kFailoverMax / (open ? 2 : 4));
  const Duration gap_min = std::max(paid_gap(peer, state), reply);
  const bool losing = lost_repair_at(peer.route) != kLongAgo;
  const Duration gap_max = std::max(gap_min, losing ? std::min(pace.gap_max, 2 * kRoundGap) : pace.gap_max);
  const Instant tried = !open ? way.attached : state == kScouted ? way.called : peer.seats.at(site).tried;
  Instant due = repeat_at(tried, since + pace.first, gap_min, gap_max);
  // Jitter begins a new trouble every second. Beyond their ration, tries keep only the pace that is promised.
  if (only_betters(peer, site, now) && now < ration_due(peer)) {
    const bool owed =
        is_pressing(peer, now) || (state == kFailing && peer.best == Grade::kSlow && peer.asks(now));
    due = std::max(due, owed ? tried + gap_max : ration_due(peer));
  }
  const Instant round_near = peer.next.due - (round_trip().round_gap() - kRoundGap) - kRepeatGap;
  return site == peer.next.site && due > round_near ? kNever : due;  // its round will do
}

}  // namespace sidelink::car
