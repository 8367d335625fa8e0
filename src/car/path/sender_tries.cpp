// Echoes outside the rounds: which relay is tried for which receiver, and when.
#include <ranges>

#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum Grade;
using std::views::values;

// A receiver that has a good relay is in no hurry. Its second and the sender's own are then tried at least
// this often, and the others more rarely.
constexpr Duration kKeptGapMax = 4s;
constexpr Duration kSpareGapMax = 30s;

// Of the stream's income, for a search that has outlasted a failover's time. Each receiver has its part.
constexpr double kLongSearchShare = 0.25;

}  // namespace

// When the relay of that rank should next be tried for that receiver, if money were no object.
Instant SenderPath::try_due(const Peer& peer, size_t rank) const {
  const SiteId site = peer.ranking[rank];
  const Seat& seat = peer.seats.at(site);
  const bool awaited = seat.owed || (seat.due != kNever && seat.due != peer.next.due);
  if (!peer.sought() || awaited) return kNever;
  const Instant tried = std::max(seat.tried, ways_.at(site).attached);
  const Duration gap = std::max(kRepeatGap, reply_wait(ways_.at(site)));
  const auto repeat = [&](Instant since, Duration gap_max) {
    return repeat_at(tried, since, gap, std::max(gap, gap_max));
  };
  const bool kept = rank < peer.kept();
  if (kept && (peer.missed() || peer.best < kGood)) {
    const Instant due = repeat(peer.fell_at, kRoundGap);
    return site == peer.next.site && due > peer.next.due - kRepeatGap ? kNever : due;
  }
  // Trouble that is soon over was a spike, and needs no handshake.
  if (peer.best < kGood)
    return repeat(peer.fell_at + (rank < 2 ? 0us : kRepeatGap), (peer.best == kNone ? 1 : 2) * kRoundGap);
  if (kept && tried < peer.echoes.doubted_at()) return peer.echoes.doubted_at();
  const Grade grade = peer.echoes.grade(site);
  if (site == link_.home() && grade < kGood) return repeat(peer.echoes.fell_at(site), kKeptGapMax);
  const SiteId second = peer.ranking[peer.kept() - 1];
  if (peer.echoes.grade(second) >= kDoubtful) return kNever;
  return kept ? repeat(peer.echoes.fell_at(site), kKeptGapMax)
              : repeat(peer.echoes.fell_at(second) + kRoundGap, kSpareGapMax);
}

// When that receiver's share of the budget pays for a try at a relay that it does not keep.
Instant SenderPath::search_due(const Peer& peer, Instant now) const {
  const auto needy =
      std::ranges::count_if(values(peers_), [](const Peer& each) { return each.best < kGood; });
  const auto lost = std::ranges::count(values(peers_), kNone, &Peer::best);
  if (lost == std::ssize(peers_)) return searched_ + kTryGap;
  const bool hurried = peer.best < kGood && now < peer.fell_at + kFailoverMax;
  const double share = static_cast<double>(std::max<ptrdiff_t>(needy, 1)) /
                       static_cast<double>(peers_.size()) * (hurried ? 1 : kLongSearchShare);
  const auto bytes = static_cast<double>(try_bytes(context_.prices(budget_), std::max<ptrdiff_t>(needy, 1)));
  const Duration earned_in = from_seconds(bytes / (share * context_.policy().budget_share * nominal_));
  return searched_ + std::max(earned_in, peer.best < kGood ? kTryGap : kRoundGap);
}

void SenderPath::try_next(Instant now) {
  std::tuple first{true, kNever, size_t{0}, kNoSite};  // those that are kept go before a search
  for (const Peer& peer : values(peers_)) {
    for (size_t rank = 0; rank < peer.ranking.size(); ++rank) {
      const SiteId site = peer.ranking[rank];
      const Instant due = try_due(peer, rank);
      if (!is_due(due, now)) continue;
      const bool open = is_open(site, now);
      const bool searches =
          rank >= 2 && !(open && ways_[site].fresh) && (site != link_.home() || peer.best < kGood);
      if (is_due(open ? summoned_ + kSummonsGap : attached_ + kTryGap, now) &&
          (!searches || is_due(search_due(peer, now), now)))
        first = std::min(first, {searches, due, rank, site});
    }
  }
  const auto [searches, due, rank, site] = first;
  if (site == kNoSite) return;
  is_due(now + kSummonsGap, now);
  // A try must leave enough to finish those that are under way, and one that can wait, enough for a failover.
  const bool needed = std::ranges::any_of(values(peers_), [](const Peer& peer) { return peer.best < kGood; });
  const int64_t failover = failover_bytes(context_.prices(budget_), peers_.size());
  if (!is_open(site, now)) {
    const bool under_way = status(now).state != PathState::kSearching;
    if (!link_.attach({place(site), budget_, !needed ? 2 * failover : under_way ? failover / 3 : 0}, now))
      return;
    ways_[site].attached = attached_ = now;
  } else {
    summon(site, now);
  }
  if (searches) searched_ = now;
}

// One call serves all the receivers whose turn at that relay is near. A blind one is told over cellular, and
// if that fails it is trying every relay anyway. An unfit relay is left in peace unless there is no other.
void SenderPath::summon(SiteId site, Instant now) {
  Way& way = ways_[site];
  summoned_ = now;
  ++summons_count_;
  for (auto& [car, peer] : peers_) {
    const auto rank = static_cast<size_t>(std::ranges::find(peer.ranking, site) - peer.ranking.begin());
    if (rank == peer.ranking.size() || try_due(peer, rank) > now + kRepeatGap / 2) continue;
    Seat& seat = peer.seats[site];
    seat.tried = now;
    if (way.unfit && (peer.best > kSlow || (way.fresh && now < peer.fell_at + kRepeatGap))) {
      if (!way.fresh && std::ranges::count(values(peers_), site, &Peer::route) == 0) way.open_until = now;
      continue;
    }
    Instant due = now + gathering_time();
    if (now < way.asked + reply_wait(way)) {
      peer.summons = {site, summons_count_};
      peer.has_news = true;
      if (peer.news.blind && peer.best > kNone) {
        tell({.car = car, .elsewhere = site}, now);
        due += gathering_time();
      }
    }
    seat.due = std::min(seat.due, due);
  }
}

std::optional<SenderPath::Summons> SenderPath::summons(CarId car) const {
  if (!peers_.contains(car) || peers_.at(car).summons.site == kNoSite) return {};
  const Peer& peer = peers_.at(car);
  const Instant due = peer.seats.at(peer.summons.site).due;
  return peer.missed() || (due != kNever && due != peer.next.due) ? std::optional(peer.summons)
                                                                  : std::nullopt;
}

}  // namespace sidelink::car
