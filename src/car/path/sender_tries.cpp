// Echoes outside the rounds: which of the tries that are due goes next, and what pays for it.
#include <ranges>

#include "car/path/sender_path.h"

namespace sidelink::car {
namespace {

using enum Grade;
using std::views::values;

// Of the stream's income, for a search that has outlasted a failover's time. Each receiver has its part.
constexpr double kLongSearchShare = 0.25;

// A slow cell makes every relay seem poor, and looking for a better one must not take the rescues' money. So
// that has this share of what the stream now earns, saved up for so long, or twice that if no echo is in
// time.
constexpr double kBetteringShare = 0.02;
constexpr Duration kRationSaved = 12s;

}  // namespace

// The sender's own relay is the nearest, and receivers share their uploads if they share a relay.
bool SenderPath::is_preferred(SiteId site) const {
  return site == link_.home() || std::ranges::count(values(peers_), site, &Peer::route) > 0;
}

// A relay that has lost one receiver's repair may lose the others' too.
Instant SenderPath::lost_repair_at(SiteId site) const {
  Instant last = kLongAgo;
  for (const Peer& peer : values(peers_)) last = std::max(last, peer.echoes.lost_repair_at(site));
  return last;
}

// The receiver's only relay has just lost a repair, and this is another. The promised time is then running,
// though its own echoes may all be good.
bool SenderPath::is_way_out(const Peer& peer, SiteId site, Instant now) const {
  const auto is_second = [&](SiteId each) {
    return each != peer.route && peer.echoes.grade(each) >= kDoubtful;
  };
  return site != peer.route && now - kFailoverMax < lost_repair_at(peer.route) &&
         std::ranges::none_of(peer.ranking, is_second);
}

// What a long search leaves in hand. Where it would take most of the income, that is more for each receiver
// that is being repaired.
int64_t SenderPath::kept_for_others(const Peer& peer, Instant now) const {
  const auto buying = std::ranges::count_if(values(peers_), [&](const Peer& each) {
    return &each != &peer && each.best > kSlow && each.asks(now);
  });
  const auto sounded =
      std::ranges::count_if(peer.ranking, [&](SiteId site) { return peer.echoes.fails_repairs(site); });
  const int64_t sweep_bytes =
      kSweptMax * try_bytes(context_.prices(budget_), 1) + sounded * kTwoRepairsBytes / 2;
  const bool dear = 2 * static_cast<double>(sweep_bytes) > income_ * to_seconds(kSweepGap);
  return dear ? 2 * buying * kTwoRepairsBytes : 0;
}

// The receiver has no relay, or asks for repairs that none brings in time, and money lies idle. No back-off
// or ration may then keep it from a relay that has healed.
bool SenderPath::is_pressing(const Peer& peer, Instant now) const {
  return peer.best <= (peer.asks(now) ? kSlow : kNone) &&
         budget_.spare(now) >= kTwoRepairsBytes + kept_for_others(peer, now);
}

// A try at each of its relays, whose sessions are open.
double SenderPath::sweep_bytes(const Peer& peer) const {
  const auto alike = std::ranges::count(values(peers_), peer.best, &Peer::best);
  return static_cast<double>(peer.ranking.size()) * round_bytes(context_.prices(budget_), alike);
}

// A stranded receiver's search is upkeep, so the others' repairs must leave room for it.
double SenderPath::upkeep_bytes_per_s(Instant now) const {
  double search = 0;
  for (const Peer& peer : values(peers_)) {
    if (peer.stranded(now) && std::ranges::count(values(peers_), kNone, &Peer::best) < std::ssize(peers_))
      search = sweep_bytes(peer) / to_seconds(paid_gap(peer, RelayState::kSwept));
  }
  return path_bytes_per_s(context_.prices(budget_), peers_.size(), search);
}

Instant SenderPath::tried_at(const Peer& peer, SiteId site) const {
  return std::max(peer.seats.at(site).tried, ways_.at(site).attached);
}

bool SenderPath::only_betters(const Peer& peer, SiteId site, Instant now) const {
  return peer.best > kNone && !peer.missed() && !is_way_out(peer, site, now);
}

Instant SenderPath::ration_due(const Peer& peer) const {
  return ration_paid_ - (peer.best == kSlow ? 2 : 1) * kRationSaved;
}

// What goes beyond the ration is no debt, or the next real trouble would find it empty.
void SenderPath::draw_on_ration(double bytes, Instant now) {
  const Duration earned_in = std::min(from_seconds(bytes / (kBetteringShare * income_)), kRationSaved / 4);
  ration_paid_ = std::min(std::max(ration_paid_, now) + earned_in, now + 2 * kRationSaved + kRoundGap);
}

// When that receiver's share of the budget pays for a try at a relay that it does not keep.
Instant SenderPath::search_due(const Peer& peer, Instant now) const {
  const auto needy =
      std::ranges::count_if(values(peers_), [](const Peer& each) { return each.best < kGood; });
  const auto lost = std::ranges::count(values(peers_), kNone, &Peer::best);
  const bool hurried = (peer.best < kGood || peer.missed()) && now < peer.fell_at + kFailoverMax;
  if ((hurried ? needy : lost) == std::ssize(peers_)) return searched_ + kTryGap;
  const double share = static_cast<double>(std::max<ptrdiff_t>(needy, 1)) /
                       static_cast<double>(peers_.size()) * (hurried ? 1 : kLongSearchShare);
  const auto bytes = static_cast<double>(try_bytes(context_.prices(budget_), std::max<ptrdiff_t>(needy, 1)));
  Duration gap = from_seconds(bytes / (share * context_.policy().budget_share * nominal_));
  if (peer.stranded(now) || is_pressing(peer, now)) gap = std::min(gap, kSweepGap / std::ssize(peer.ranking));
  return searched_ + std::max(gap, peer.best < kGood || hurried ? kTryGap : kRoundGap);
}

// Such a try leaves the rescues of the receivers that are served.
bool SenderPath::can_wait(const Peer& peer, size_t rank, Instant now) const {
  if (peer.best == kGood && !peer.missed()) return lost_repair_at(peer.route) == kLongAgo;
  return now >= peer.fell_at + kFailoverMax && !(rank == 0 && peer.missed()) && !peer.stranded(now) &&
         std::ranges::count(values(peers_), kGood, &Peer::best) > 0;
}

bool SenderPath::attach(SiteId site, int64_t kept, Instant now) {
  if (!link_.attach({place(site), budget_, kept}, now)) return false;
  ways_[site].silent = ways_[site].opened < ways_[site].attached;
  ways_[site].attached = attached_ = now;
  ways_[site].open_until = kLongAgo;
  news_.note_asked(site, now);
  asked_for_news_ = kNoSite;
  return true;
}

void SenderPath::try_next(Instant now) {
  // Relays that are kept go before a search, and those that answer poorly or not at all go
  // last.
  std::tuple first{true, true, true, kNever, size_t{0}, kNoSite, true};
  for (const Peer& peer : values(peers_)) {
    for (size_t rank = 0; rank < peer.ranking.size(); ++rank) {
      const SiteId site = peer.ranking[rank];
      const Instant due = try_due(peer, rank, now);
      if (!is_due(due, now) || (can_wait(peer, rank, now) && budget_.spare(now) < kTwoRepairsBytes)) continue;
      const bool open = is_open(site, now);
      const bool searches =
          rank >= 2 && !(open && ways_[site].fresh) && (!is_preferred(site) || (!open && peer.best < kGood));
      // In a long search some relay is always due, so one that went last would never have its turn.
      const bool by_turns =
          peer.stranded(now) || (now >= peer.fell_at + kFailoverMax && is_pressing(peer, now));
      const Way& way = ways_[site];
      if (is_due(open ? summoned_ + kSummonsGap : attached_ + kTryGap, now) &&
          (!searches || is_due(search_due(peer, now), now)))
        first = std::min(first, {!by_turns && way.attached >= std::max(peer.fell_at, way.open_until),
                                 !by_turns && way.poor() && (way.fresh || !peer.missed()), searches, due,
                                 rank, site, only_betters(peer, site, now)});
    }
  }
  const auto [ignored, poor, searches, due, rank, site, betters] = first;
  if (site == kNoSite) return;

  is_due(now + kSummonsGap, now);
  // An attach leaves enough to finish the tries that are under way, and one that is repeated its own too.
  const int64_t failover = failover_bytes(context_.prices(budget_), peers_.size());
  if (!is_open(site, now)) {
    const bool under_way = status(now).state != PathState::kSearching;
    if (!attach(site, ignored ? failover : under_way ? failover / 3 : 0, now)) return;
  } else {
    try_at(site, now);
  }
  if (searches) searched_ = now;
  if (betters) draw_on_ration(static_cast<double>(try_bytes(context_.prices(budget_), 1)), now);
}

// One call serves all the receivers whose turn at that relay is near. A blind one is told over cellular, and
// if that fails it is trying every relay anyway. One that may have to move is told too, since a burst can
// take every summons. An unfit relay is left in peace unless there is no other.
void SenderPath::try_at(SiteId site, Instant now) {
  Way& way = ways_[site];
  summoned_ = now;

  for (auto& [car, peer] : peers_) {
    const auto rank = static_cast<size_t>(std::ranges::find(peer.ranking, site) - peer.ranking.begin());
    if (rank == peer.ranking.size() || try_due(peer, rank, now) > now + kRepeatGap / 2) continue;
    if (standing(peer, rank, now).state == RelayState::kScouted) {
      way.call_at = wakeup_ = now;
      continue;
    }
    Seat& seat = peer.seats[site];
    seat.tried = now;
    if (way.unfit && peer.best > kSlow && peer.route != kNoSite && site != peer.route) {
      if (!way.fresh && std::ranges::count(values(peers_), site, &Peer::route) == 0) way.open_until = now;
      continue;
    }
    Instant due = now + gathering_time();
    if (now < way.asked + reply_wait(way)) {
      summon(peer, site, now);
      if ((peer.news.blind || is_way_out(peer, site, now)) && peer.best > kNone) {
        tell({.car = car, .elsewhere = site}, now);
        due += gathering_time();
      }
    }
    seat.due = std::min(seat.due, due);
  }
}

void SenderPath::summon(Peer& peer, SiteId site, Instant now) {
  peer.summons = {site, static_cast<uint8_t>(peer.summons.number + 1), now + gathering_time()};
  peer.has_news = true;
}

std::optional<SenderPath::Summons> SenderPath::summons(CarId car, Instant now) const {
  if (!peers_.contains(car) || peers_.at(car).summons.site == kNoSite) return {};
  const Peer& peer = peers_.at(car);
  return peer.missed() || now < peer.summons.until ? std::optional(peer.summons) : std::nullopt;
}

}  // namespace sidelink::car
