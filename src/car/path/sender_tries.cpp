// Echoes outside the rounds: which relay is tried for which receiver, and when.
#include <ranges>

#include "car/path/sender_path.h"
#include "car/common/knob.h" //DBG
#include <cstdio> //DBG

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

// A slow cell makes every relay seem poor, and looking for a better one must not take the rescues' money. So
// that has this share of what the stream now earns, saved up for so long, or twice that if no echo is in
// time.
constexpr double kBetteringShare = 0.02;
constexpr Duration kRationSaved = 12s;

// Of the income, for tries at all relays in turn: for a stranded receiver, and at relays that fail repairs.
constexpr double kSweepShare = 0.15;
constexpr double kFailingShare = 0.2;
// The promised time must also hold a round trip, and the first moments of a relay that wakes from a pause,
// whose tries it may drop.
constexpr Duration kSweepGapMax = kFailoverMax - 500ms;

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

Duration SenderPath::sweep_gap(const Peer& peer) const {
  return std::clamp(from_seconds(sweep_bytes(peer) / (kSweepShare * income_)), kRoundGap, kSweepGapMax);
}

// A stranded receiver's search is upkeep, so the others' repairs must leave room for it.
double SenderPath::upkeep_bytes_per_s(Instant now) const {
  double search = 0;
  for (const Peer& peer : values(peers_)) {
    if (peer.stranded(now) && std::ranges::count(values(peers_), kNone, &Peer::best) < std::ssize(peers_))
      search = sweep_bytes(peer) / to_seconds(sweep_gap(peer));
  }
  return path_bytes_per_s(context_.prices(budget_), peers_.size(), search);
}

Instant SenderPath::tried_at(const Peer& peer, SiteId site) const {
  return std::max(peer.seats.at(site).tried, ways_.at(site).attached);
}

// When the relay of that rank should next be tried for that receiver, if money were no object.
Instant SenderPath::old_try_due(const Peer& peer, size_t rank, Instant now) const {
  const SiteId site = peer.ranking[rank];
  const Seat& seat = peer.seats.at(site);
  const bool awaited = seat.owed || (seat.due != kNever && seat.due != peer.next.due);
  if (!peer.sought() || awaited) return kNever;
  const Way& way = ways_.at(site);
  // Invitations cost more than attaches, so a relay that has answered poorly waits for the others' turns.
  const auto untried = [&](SiteId each) {
    const Way& other = ways_.at(each);
    const Duration takes = !is_open(each, now) ? kFrameDeadline : other.poor() ? 0us : kRepeatGap;
    return (!other.fresh && tried_at(peer, each) < std::min(peer.fell_at, way.attached)) ||
           now - other.attached < takes;
  };
  if (way.fresh && way.poor() &&
      (peer.best == kGood || std::ranges::any_of(peer.ranking | std::views::take(kSweptMax), untried)))
    return std::max((peer.best < kGood ? std::min(peer.fell_at, way.attached) : way.attached) + 2 * kRoundGap,
                    seat.tried + kRepeatGap);
  // A stranded receiver has waited long enough for a better one.
  if (way.fresh && way.unfit)
    return std::max(way.attached + (peer.stranded(now) ? 0us : kRepeatGap),
                    seat.tried + (peer.best == kNone ? 0us : 2 * kRoundGap));
  const Instant tried = is_open(site, now) ? seat.tried : way.attached;
  // Round trips from before an attach may be those of a hold that is over.
  const Duration gap = std::clamp(reply_wait(way), kRepeatGap, kFailoverMax / (is_open(site, now) ? 2 : 4));
  const auto repeat = [&](Instant since, Duration gap_max) {
    return repeat_at(tried, since, gap, std::max(gap, gap_max));
  };
  const bool kept = rank < peer.kept();
  const Grade grade = peer.echoes.grade(site);
  if (peer.missed() || peer.best < kGood) {
    // Trouble that is soon over was a spike. It needs no handshake, and one good relay is enough.
    const bool first = peer.best == kGood ? kept && (grade == kGood || peer.kept() == 1) : rank < 2;
    const bool polls = peer.news.blind && peer.best == kNone && is_open(site, now);  // for its own tries
    if (peer.stranded(now) && !is_preferred(site)) return tried + std::max(gap, sweep_gap(peer));
    const Instant due = repeat(peer.fell_at + (first      ? 0us
                                               : rank < 2 ? kRepeatGap / 2
                                                          : kRepeatGap),
                               polls ? kRepeatGap : (kept || peer.best == kNone ? 1 : 2) * kRoundGap);
    if (site == peer.next.site && due > peer.next.due - kRepeatGap) return kNever;
    if (peer.missed() || (peer.best != kSlow && grade != kSlow) || !peer.echoes.fails_repairs(site))
      return due;
    return std::max(due, tried + std::min(from_seconds(sweep_bytes(peer) / (kFailingShare * income_)),
                                          kFailingTryGapMax));
  }
  if (grade == kGood) return kept && tried < peer.fell_at - kAnswerWait ? peer.fell_at : kNever;
  // A lost repair is a new trouble, so the gaps that had grown at other relays begin again.
  const Instant lost_at = lost_repair_at(peer.route);
  const auto since = [&](SiteId each) {
    return std::max({peer.echoes.fell_at(each), moved_, site == peer.route ? kLongAgo : lost_at});
  };
  const Duration gap_max = lost_at != kLongAgo          ? 2 * kRoundGap
                           : kept || is_preferred(site) ? kKeptGapMax
                                                        : kSpareGapMax;
  if (grade == kShaken) return site == peer.route ? repeat(since(site) + kRepeatGap, kRoundGap) : kNever;
  if (is_preferred(site)) return kept && grade == kDoubtful ? kNever : repeat(since(site), gap_max);
  const SiteId second = peer.ranking[peer.kept() - 1];
  if (peer.echoes.grade(second) >= kDoubtful) return kNever;
  return repeat(since(second) + (kept ? 0us : kRoundGap), gap_max);
}

bool SenderPath::has_untried(const Peer& peer, const Way& way, Instant now) const {
  return std::ranges::any_of(peer.ranking | std::views::take(kSweptMax), [&](SiteId each) {
    const Way& other = ways_.at(each);
    const Duration takes = !is_open(each, now) ? kFrameDeadline : other.poor() ? 0us : kRepeatGap;
    return (!other.fresh && tried_at(peer, each) < std::min(peer.fell_at, way.attached)) ||
           now - other.attached < takes || (KNOB(ONE, 1) && &other != &way && replies(other, now) && (peer.seats.at(each).due != kNever && peer.seats.at(each).due != peer.next.due));
  });
}

SenderPath::Standing SenderPath::standing(const Peer& peer, size_t rank, Instant now) const {
  using enum RelayState;
  const SiteId site = peer.ranking[rank];
  const Seat& seat = peer.seats.at(site);
  const Way& way = ways_.at(site);
  if (!peer.sought() || seat.owed || (seat.due != kNever && seat.due != peer.next.due)) return {};
  if (way.fresh && way.poor() && (peer.best == kGood || has_untried(peer, way, now)))
    return {kStandby, peer.best < kGood ? std::min(peer.fell_at, way.attached) : way.attached};
  if (way.fresh && way.unfit && !peer.stranded(now)) return {kUnfit, way.attached};
  return peer.missed() || peer.best < kGood ? Standing{state_in_trouble(peer, rank, now), peer.fell_at}
                                            : standing_while_served(peer, rank);
}

RelayState SenderPath::state_in_trouble(const Peer& peer, size_t rank, Instant now) const {
  using enum RelayState;
  const SiteId site = peer.ranking[rank];
  const Grade grade = peer.echoes.grade(site);
  if (peer.stranded(now) && !is_preferred(site)) return kSwept;
  if (peer.news.blind && peer.best == kNone && is_open(site, now)) return kPolled;
  if (!peer.missed() && peer.best > kNone) {
    if (KNOB(SCOUT, 1) && is_open(site, now) && site != peer.next.site && (site != link_.home() || grade > kNone) && ways_.at(site).took >= kFrameDeadline) return kScouted;
    if ((peer.best == kSlow || grade == kSlow) && peer.echoes.fails_repairs(site)) return kFailing;
  }
  if (rank >= 2) return kReserve;
  return peer.best < kGood || grade == kGood || peer.kept() == 1 ? kFirstChoice : kSecondChoice;
}

SenderPath::Standing SenderPath::standing_while_served(const Peer& peer, size_t rank) const {
  using enum RelayState;
  const SiteId site = peer.ranking[rank];
  const Grade grade = peer.echoes.grade(site);
  const bool kept = rank < peer.kept();
  // A lost repair is a new trouble, so the gaps that had grown at other relays begin again.
  const auto since = [&](SiteId each) {
    return std::max({peer.echoes.fell_at(each), moved_, site == peer.route ? kLongAgo : lost_repair_at(peer.route)});
  };
  if (grade == kGood)
    return {kept && tried_at(peer, site) < peer.fell_at - kAnswerWait ? kUnconfirmed : kResting, peer.fell_at};
  if (grade == Grade::kShaken) return {site == peer.route ? RelayState::kShaken : kResting, since(site)};
  if (is_preferred(site)) return {kept && grade == kDoubtful ? kResting : kWanted, since(site)};
  const SiteId second = peer.ranking[peer.kept() - 1];
  return {peer.echoes.grade(second) >= kDoubtful ? kResting : kept ? kWanted : kSpare, since(second)};
}

bool SenderPath::betters(const Peer& peer, SiteId site, Instant now) const {
  return peer.best > kNone && !peer.missed() && !is_way_out(peer, site, now);
}

Instant SenderPath::ration_due(const Peer& peer) const {
  return ration_paid_ - (peer.best == kSlow ? 2 : 1) * kRationSaved;
}

// When the relay of that rank should next be tried for that receiver, if the budget can pay.
Instant SenderPath::try_due(const Peer& peer, size_t rank, Instant now) const {
  if (KNOB(OLD, 0)) return old_try_due(peer, rank, now);
  const auto [state, since] = standing(peer, rank, now);
  if (state == RelayState::kResting) return kNever;
  const SiteId site = peer.ranking[rank];
  const Way& way = ways_.at(site);
  const bool open = is_open(site, now);
  TryPace pace = kTryPaces[raw(state)];
  // Round trips from before an attach may be those of a hold that is over.
  pace.gap_min = std::max(pace.gap_min, std::min(reply_wait(way), kFailoverMax / (open ? 2 : 4)));
  if (state == RelayState::kSwept) pace.gap_min = pace.gap_max = std::max(pace.gap_min, sweep_gap(peer));
  if (state == RelayState::kFailing)
    pace.gap_min = std::clamp(from_seconds(sweep_bytes(peer) / (kFailingShare * income_)), pace.gap_min, pace.gap_max);
  if (state == RelayState::kFailing) pace.gap_max = 2 * kRoundGap;
  if (state == RelayState::kReserve && peer.best == kNone) pace.gap_max = kRoundGap;
  if (lost_repair_at(peer.route) != kLongAgo) pace.gap_max = std::min(pace.gap_max, 2 * kRoundGap);
  const Instant tried = !open ? way.attached : state == RelayState::kScouted ? way.called : peer.seats.at(site).tried;
  Instant due = repeat_at(tried, since + pace.first, pace.gap_min, std::max(pace.gap_min, pace.gap_max));
  // Jitter begins a new trouble every second, so a receiver that has a path hurries only within a ration.
  if (betters(peer, site, now) && now < ration_due(peer)) {
    if (!is_pressing(peer, now) && !(state == RelayState::kFailing && peer.best == kSlow && peer.asks(now))) return std::max(due, ration_due(peer));
    due = std::max(due, tried + pace.gap_max);
  }
  // Its round will do.
  return site == peer.next.site && due > peer.next.due - kRepeatGap ? kNever : due;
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
      bool betters = this->betters(peer, site, now);
      if (KNOB(OLD, 0)) {
      betters = betters && !is_pressing(peer, now) &&
                           !(peer.best == kSlow && peer.asks(now) && peer.echoes.fails_repairs(site));
      if (betters && !is_due(ration_due(peer), now)) continue;
      }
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
                                 rank, site, betters});
    }
  }
  const auto [ignored, poor, searches, due, rank, site, betters] = first;
  if (site == kNoSite) return;

  if (KNOB(TRY,0)) for (const Peer& peer : values(peers_)) { size_t r = std::ranges::find(peer.ranking, site) - peer.ranking.begin(); if (r < peer.ranking.size() && try_due(peer, r, now) <= now) { printf("T %.3f car%d site%d state%d best%d missed%d press%d betters%d open%d\n", to_seconds(now.time_since_epoch()), (int)raw(peer.news.car), (int)raw(site), (int)standing(peer, r, now).state, (int)peer.best, peer.missed(), is_pressing(peer, now), betters, is_open(site, now)); break; } } //DBG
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
  const auto bytes = static_cast<double>(try_bytes(context_.prices(budget_), 1));
  if (betters)
    ration_paid_ = std::min(std::max(ration_paid_, now) +
                   std::min(from_seconds(bytes / (KNOB(BETTER, kBetteringShare) * income_)), kRationSaved / 4), now + 2 * kRationSaved + kRoundGap);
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
    if (!KNOB(OLD, 0) && standing(peer, rank, now).state == RelayState::kScouted) {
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
