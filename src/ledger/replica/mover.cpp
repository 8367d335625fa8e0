#include "ledger/replica/mover.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kMovesMax = 8;
// Moves that only replace a home, unasked, are spread out: a relay begins so many in `heal_after`, or in
// its default if that is shorter.
constexpr int kHealingsMax = 600;
constexpr size_t kPlacementsKept = 64;
constexpr Duration kRepeatAfter = 200ms;
constexpr Duration kPatience = 1s;  // in which relays that return together are all heard
constexpr Duration kTurn = 3s;      // for which each home leaves a move to those before it
constexpr Duration kNewcomerAwaitedFor = 30s;
constexpr Duration kFillTimeMax = 30s;
constexpr Duration kOwnStepMax = 10s;  // after that, another home may do better

}  // namespace

void Mover::restart(const ShardSet& shards) {
  std::erase_if(due_, [&](const auto& due) { return shards[due.first]; });
  has_room_ |= std::erase_if(moves_, [&](const auto& move) { return shards[move.first]; }) > 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (!shards[shard]) continue;
    const Epoch& epoch = context_.layout.epoch(shard);
    unsettled_[shard] = context_.at_home[shard] && epoch.homes != context_.plan.epoch(shard).homes;
    for (const SiteIncarnation& founder : epoch.founders) absent_since_.erase(founder.site);
  }
}

void Mover::follow_plan() {
  placements_.clear();
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (context_.layout.epoch(shard).homes != context_.plan.epoch(shard).homes)
      unsettled_[shard] = context_.at_home[shard];
  }
}

Duration Mover::absent_for(SiteId site) {
  const auto [absence, is_new] = absences_.try_emplace(site);
  if (!is_new) return absence->second;
  roster_.watch(site);
  if (in_reach(site)) {
    absent_since_.erase(site);
    return {};
  }
  return absence->second = context_.now - absent_since_.try_emplace(site, context_.now).first->second;
}

std::span<const SiteId> Mover::planned(Shard shard, const std::set<SiteId>& dead) {
  if (dead.empty()) return context_.plan.homes(shard);
  if (placements_.size() > kPlacementsKept) placements_.clear();
  Placement& placement = placements_[dead];
  if (placement.empty()) placement = place_shards(context_.plan.city(), dead);
  return placement[shard];
}

// Homes on the way must survive every loss that both the present ones and those aimed at do.
bool Mover::keeps_cover(const Epoch& epoch, std::span<const SiteId> homes,
                        std::span<const SiteId> aim) const {
  if (homes.size() == aim.size()) return true;
  const wire::City& city = context_.plan.city();
  Places allowed = vital_places(city, epoch.homes);
  allowed.merge(vital_places(city, aim));
  return homes.size() >= epoch.homes.size() && std::ranges::includes(allowed, vital_places(city, homes));
}

// A dead home stays if no site can take its place, but no site that is dead or has a failing disk becomes
// one.
std::vector<SiteId> Mover::wanted(Shard shard, bool forced) {
  const Epoch& epoch = context_.layout.epoch(shard);
  if (context_.plan.city().version < epoch.city_version && !forced) return epoch.homes;
  std::set<SiteId> dead;
  for (;;) {
    const std::span<const SiteId> sites = planned(shard, dead);
    const size_t dead_before = dead.size();
    for (const SiteId site : sites) {
      const Duration awaited_for = epoch.has(site) ? heal_after_ : std::min(heal_after_, kNewcomerAwaitedFor);
      if (absent_for(site) >= awaited_for || (forced && recovery_.is_given_up(site)) ||
          (!epoch.has(site) && roster_.has_failing_disk(site)))
        dead.insert(site);
    }
    if (dead.size() > dead_before) continue;
    std::vector<SiteId> homes(sites.begin(), sites.end());
    std::erase_if(homes, [&](SiteId site) { return dead.contains(site) && (forced || !epoch.has(site)); });
    return forced || keeps_cover(epoch, homes, sites) ? homes : epoch.homes;
  }
}

std::vector<SiteId> Mover::deciders(const Order& order) const {
  return deciders_of(context_.layout.epoch(order.shard), order);
}

size_t Mover::count_caught_up(Shard shard, std::span<const SiteId> sites) const {
  return std::ranges::count_if(
      sites, [&](SiteId site) { return site == context_.self || roster_.caught_up(site, shard); });
}

MissedEnd Mover::missed_end(const Move& move) const {
  const Epoch& epoch = context_.layout.epoch(move.order.shard);
  const MissedEnd end{epoch.number, context_.lives_seen_with(move.order.shard)};
  const auto is_away = [&](const SiteIncarnation& life) {
    return life.incarnation != Incarnation{} && !move.sealed.contains(life.site);
  };
  return std::ranges::any_of(end.lives, is_away) ? end : epoch.missed;
}

bool Mover::can_be_filled(Shard shard, std::span<const SiteId> homes) const {
  const auto will_do = [&](SiteId site) {
    return context_.layout.is_home(site, shard) || (in_reach(site) && !roster_.has_failing_disk(site));
  };
  const size_t present = std::ranges::count_if(homes, [&](SiteId site) { return in_reach(site); });
  return std::ranges::all_of(homes, will_do) && 2 * present > homes.size();
}

Duration Mover::patience(Shard shard) const {
  const std::vector<SiteId> homes = context_.in_turn(context_.layout.epoch(shard).homes, shard);
  const size_t before = count_caught_up(shard, {homes.begin(), std::ranges::find(homes, context_.self)});
  return kPatience + kTurn * static_cast<int>(before);
}

void Mover::review() {
  has_room_ = false;
  absences_.clear();
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (context_.at_home[shard]) review(shard);
  }
  take_in_orphans();
  std::erase_if(absent_since_, [&](const auto& site) { return !absences_.contains(site.first); });
}

void Mover::review(Shard shard) {
  const Epoch& epoch = context_.layout.epoch(shard);
  const Order order{.shard = shard, .survivors = recovery_.survivors(shard)};
  const bool sealed = context_.record.promises.contains(shard);
  std::vector<SiteId> homes = wanted(shard, order.survivors != 0);
  asked_for_[shard] = epoch.homes != context_.plan.epoch(shard).homes &&
                      (asked_for_[shard] || epoch.city_version < context_.plan.city().version);
  const auto is_retired = [&](SiteId home) {
    return !std::ranges::binary_search(context_.plan.sites(), home);
  };
  unsettled_[shard] = sealed || homes != epoch.homes || std::ranges::any_of(homes, is_retired);
  if (sealed && !can_be_filled(shard, homes)) homes = deciders(order);
  const bool possible = (sealed || (homes != epoch.homes && epoch.number < kEpochMax / 2)) &&
                        context_.caught_up[shard] && !context_.held_back[shard] &&
                        can_be_filled(shard, homes) &&
                        count_caught_up(shard, deciders(order)) >= quorum_of(epoch, order);
  if (const auto move = moves_.find(shard); move != moves_.end()) {
    const Move& begun = move->second;
    const bool on_course = begun.order.step == Step::kCopy
                               ? begun.homes == homes && begun.takes_over == sealed
                               : can_be_filled(shard, begun.homes);
    if (begun.order.step == Step::kCopy && begun.takes_over != sealed) give_way(shard);
    if (possible && on_course && begun.order.survivors == order.survivors) return;
    moves_.erase(move);
  }
  if (!possible) return void(due_.erase(shard));
  if (!due_.contains(shard)) due_[shard] = context_.now + patience(shard);
  if (context_.now < due_[shard] || (!sealed && moves_.size() >= kMovesMax)) return;
  if (!sealed && !asked_for_[shard] && order.survivors == 0 && homes.size() <= epoch.homes.size()) {
    if (context_.now < next_healing_) return;
    next_healing_ = std::max(next_healing_, context_.now - kRepeatAfter) +
                    std::min<Duration>(heal_after_, kHealAfter) / kHealingsMax;
  }
  begin(moves_[shard] = {order, std::move(homes), sealed}, Step::kCopy);
}

// With no home left, a shard begins again on empty disks, which record that as a loss.
void Mover::take_in_orphans() {
  const ShardSet stranded = recovery_.stranded();
  for (size_t shard = 0; shard < kShards && stranded.any(); ++shard) {
    const Epoch& epoch = context_.layout.epoch(shard);
    if (!stranded[shard] ||
        !std::ranges::all_of(epoch.homes, [&](SiteId home) { return recovery_.is_given_up(home); }))
      continue;
    const Epoch next{epoch.ledger, epoch.number + kForcedStep, epoch.city_version, wanted(shard, true)};
    if (!next.homes.empty() && next.homes.front() == context_.self && can_be_filled(shard, next.homes))
      context_.send(context_.self, News{{{shard, next}}});
  }
}

void Mover::give_way(Shard shard) { due_[shard] = context_.now + patience(shard); }

void Mover::begin(Move& move, Step step) const {
  move.order.step = step;
  move.done.clear();
  move.began = move.repeat_at = context_.now;
}

void Mover::on_report(const SiteIncarnation& from, const Order& report) {
  const auto found = moves_.find(report.shard);
  if (found == moves_.end()) return;
  Move& move = found->second;
  if (report.step == Step::kSeal) move.sealed.insert(from.site);
  if (report.step != move.order.step || report.survivors != move.order.survivors) return;
  if (report.step == Step::kSeal || report.step == Step::kAccept) {
    const Promise& ours = move.order.promise;
    if (report.promise.ballot > ours.ballot) {
      context_.promise(report.shard, report.promise);
      moves_.erase(found);
      return give_way(report.shard);
    }
    if (report.promise.ballot < ours.ballot || report.promise.accepted_in < ours.accepted_in) return;
    move.found.merge(report.promise);
  }
  move.done[from.site] = from.incarnation;
}

// A home that stays and is slow can catch up later. Newcomers that fail are done without.
bool Mover::is_filled(Move& move) const {
  const Duration waited = context_.now - move.began;
  const auto is_awaited = [&](SiteId site) {
    return !move.done.contains(site) &&
           (!context_.layout.is_home(site, move.order.shard) || (in_reach(site) && waited < kPatience));
  };
  if (2 * move.done.size() > move.homes.size() && std::ranges::none_of(move.homes, is_awaited)) return true;
  if (waited >= kFillTimeMax) {
    move.homes = deciders(move.order);
    begin(move, Step::kFill);
  }
  return false;
}

// Says whether the next epoch has been decided.
bool Mover::advance(Move& move) {
  Order& order = move.order;
  const Epoch& epoch = context_.layout.epoch(order.shard);
  const bool of_new_homes = order.step == Step::kCopy || order.step == Step::kFill;
  std::erase_if(move.done, [&](const auto& life) {
    return !roster_.is_newest({life.first, life.second}) ||
           (of_new_homes && std::ranges::count(move.homes, life.first) == 0);
  });
  const bool has_quorum = move.done.size() >= quorum_of(epoch, order);
  const auto propose = [&](Epoch next) {
    order.promise = {order.promise.ballot, order.promise.ballot, std::move(next)};
    begin(move, Step::kAccept);
  };
  if (order.step == Step::kCopy) {
    const auto own = context_.record.promises.find(order.shard);
    const bool sealed = own != context_.record.promises.end();
    if (sealed != move.takes_over)
      return false;  // another mover was first, so the next review ends this move
    if (sealed && context_.now - move.began >= kTurn) move.homes = deciders(order);
    if (!std::ranges::all_of(move.homes,
                             [&](SiteId site) { return epoch.has(site) || move.done.contains(site); }))
      return false;
    order.promise.ballot =
        ((sealed ? own->second.ballot >> 32 : 0) + 1) << 32 | context_.entropy.next() >> 32;
    begin(move, Step::kSeal);
  } else if (order.step == Step::kSeal && has_quorum) {
    move.found.accepted_in > 0 ? propose(move.found.accepted) : begin(move, Step::kFill);
  } else if (order.step == Step::kFill && is_filled(move)) {
    Epoch next{epoch.ledger, epoch.number + (order.survivors != 0 ? kForcedStep : 1),
               std::max(epoch.city_version, context_.plan.city().version), move.homes};
    for (const auto& [site, life] : move.done) next.founders.push_back({site, life});
    next.missed = missed_end(move);
    propose(std::move(next));
  } else {
    return order.step == Step::kAccept && has_quorum;
  }
  return false;
}

void Mover::repeat(const Move& move) {
  const Order& order = move.order;
  const bool of_new_homes = order.step == Step::kCopy || order.step == Step::kFill;
  std::vector<SiteId> idle = deciders(order);
  for (const SiteId site : of_new_homes ? move.homes : deciders(order)) {
    // A copy is kept fresh for as long as it is asked for.
    if (order.step == Step::kCopy ? context_.layout.is_home(site, order.shard) : move.done.contains(site))
      continue;
    context_.send(site, order.shard, order);
    std::erase(idle, site);
  }
  // Homes that have nothing to do get the seal again, or they would take this mover for dead.
  if (order.step == Step::kCopy || context_.now - move.began >= kOwnStepMax) return;
  Order seal = order;
  seal.step = Step::kSeal;
  for (const SiteId site : idle) context_.send(site, order.shard, seal);
}

void Mover::tick() {
  if (has_room_) review();
  for (auto& [shard, move] : moves_) {
    if (advance(move)) {
      const Epoch& next = move.order.promise.accepted;
      std::set<SiteId> concerned(next.homes.begin(), next.homes.end());
      concerned.insert(context_.layout.homes(shard).begin(), context_.layout.homes(shard).end());
      for (const SiteId site : concerned) context_.send(site, News{{{shard, next}}});
      ++context_.counters.shards_moved;
    } else if (context_.now >= move.repeat_at) {
      repeat(move);
      move.repeat_at = context_.now + kRepeatAfter;
    }
  }
}

Instant Mover::next_wakeup() const {
  Instant next = has_room_ ? kLongAgo : kNever;
  for (const auto& [shard, move] : moves_) next = std::min(next, move.repeat_at);
  return next;
}

}  // namespace sidelink::ledger
