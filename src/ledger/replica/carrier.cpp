#include "ledger/replica/carrier.h"

namespace sidelink::ledger {
namespace {

// A copy that took long has left much behind, so it is made again.
constexpr Duration kQuickCopy = 1s;
constexpr int kCopiesMax = 3;
constexpr Duration kCopyLasts = 10s;
constexpr Duration kWitnessesAwaitedFor = 2s;
constexpr size_t kHandInsMax = 32;

}  // namespace

Carrier::Carrier(Context& context, Roster& roster)
    : context_(context),
      roster_(roster),
      copier_(context, roster, mix(raw(context.incarnation))),
      filler_(context, roster, mix(~raw(context.incarnation))) {}

void Carrier::restart(const ShardSet& shards) {
  copier_.cancel(shards);
  filler_.cancel(shards);
  const auto concerned = [&](const auto& each) { return shards[each.first]; };
  std::erase_if(work_, concerned);
  std::erase_if(hand_ins_, concerned);
  std::erase_if(taking_in_, concerned);
}

void Carrier::on_reply(SiteId from, Incarnation incarnation, ListReply& reply) {
  if (!copier_.on_reply(from, incarnation, reply)) filler_.on_reply(from, incarnation, reply);
}

void Carrier::on_order(SiteId from, const Order& order) {
  const Shard shard = order.shard;
  if (order.step != Step::kCopy && order.step != Step::kFill && !context_.caught_up[shard]) return;
  if (order.step == Step::kTakeIn) {
    if (roster_.reachable(from) && taking_in_.emplace(shard, from).second)
      copier_.start(shard, from, {.whole = true});
    return;
  }
  if (order.step == Step::kSeal || order.step == Step::kAccept) {
    const auto own = context_.record.promises.find(shard);
    if (own == context_.record.promises.end() || own->second.ballot <= order.promise.ballot)
      context_.promise(shard, order.promise);
  }
  Work& work = work_[shard];
  work.unreported[order.step] = {from, order};
  work.asked = context_.now;
  work.tried.clear();
  if (work.disclaimed.use_count() == 1 && !*work.disclaimed) work.disclaimed.reset();  // the disk failed
}

// The other homes that have caught up.
std::vector<SiteId> Carrier::sources(const Order& order) {
  std::vector<SiteId> homes = deciders_of(context_.layout.epoch(order.shard), order);
  for (const SiteId home : homes) roster_.watch(home);
  std::erase_if(homes, [&](SiteId home) { return !roster_.caught_up(home, order.shard); });
  return homes;
}

bool Carrier::is_done(const Order& order, Work& work) {
  if (order.step == Step::kCopy) return copy(order, work);
  if (order.step == Step::kFill) return fill(order, work);
  const auto stored = context_.record_on_disk.promises.find(order.shard);
  return context_.caught_up[order.shard] && stored != context_.record_on_disk.promises.end() &&
         stored->second == context_.record.promises.at(order.shard);
}

// It has to reach enough homes to be filled, too.
bool Carrier::copy(const Order& order, Work& work) {
  std::vector<SiteId> homes = sources(order);
  const bool due = !work.copied || context_.now - work.copy_began >= kCopyLasts;
  if (due && !work.copying && !homes.empty() && work.tried.empty()) {
    work.copying = true;
    const Duration behind = context_.now - std::exchange(work.copy_began, context_.now);
    homes = context_.in_turn(std::move(homes), context_.entropy.next());
    copier_.start(order.shard, *work.tried.insert(homes.front()).first,
                  {.behind = std::min(behind, kLiveFor)});
  }
  return work.copied && homes.size() >= quorum_of(context_.layout.epoch(order.shard), order) &&
         !context_.record_failed;
}

bool Carrier::fill(const Order& order, Work& work) {
  const Shard shard = order.shard;
  const Epoch& epoch = context_.layout.epoch(shard);
  if (context_.caught_up[shard] && context_.record_on_disk.promises.contains(shard))
    work.merged[context_.self] = context_.incarnation;
  std::erase_if(work.merged, [&](const auto& life) { return !roster_.is_newest({life.first, life.second}); });
  const size_t merged = std::ranges::count_if(deciders_of(epoch, order),
                                              [&](SiteId home) { return work.merged.contains(home); });
  if (merged < quorum_of(epoch, order)) {
    const Duration behind =
        context_.caught_up[shard] ? 0s : std::min(context_.now - work.copy_began, kLiveFor);
    for (const SiteId home : sources(order)) {
      if (!work.merged.contains(home) && work.tried.insert(home).second && work.filling.insert(home).second)
        filler_.start(shard, home,
                      {.whole = true, .behind = behind, .history = Puller::Options::History::kAsRows});
    }
    return false;
  }
  if (!context_.record.held[shard]) {
    if (!work.disclaimed) {
      work.disclaimed = std::make_shared<bool>();
      disclaim_losses(context_, shard, [done = work.disclaimed](bool ok) { *done = ok; });
    }
    if (!*work.disclaimed) return false;
  }
  context_.record_news |= !context_.record.filled[shard];
  context_.record.filled.set(shard);
  return context_.hold(shard) && context_.record_on_disk.filled[shard] && context_.commits() > 0;
}

void Carrier::on_copied(const PullResult& result) {
  const Shard shard = result.shard;
  if (taking_in_.erase({shard, result.source}) > 0) {
    if (!result.merged) return;
    review_losses(context_, shard, SiteIncarnation{result.source, result.life}, [](const auto&) {});
    context_.send(result.source, shard, Report{{shard, Step::kTakeIn}});
  } else if (result.partial) {
    hand_ins_[shard].reading = false;
    hand_ins_[shard].has_read_losses = result.merged;
    review_losses(context_, shard, {}, [](const auto&) {});
  } else {
    Work& work = work_[shard];
    work.copying = false;
    work.copied =
        result.merged && (++work.copies >= kCopiesMax || context_.now - work.copy_began < kQuickCopy);
  }
}

void Carrier::tick() {
  for (const PullResult& result : copier_.take_results()) on_copied(result);
  for (const PullResult& result : filler_.take_results()) {
    Work& work = work_[result.shard];
    work.filling.erase(result.source);
    if (result.merged && result.source_caught_up && result.sealed) work.merged[result.source] = result.life;
  }
  for (auto& [shard, work] : work_) {
    for (auto next = work.unreported.begin(); next != work.unreported.end();) {
      const auto asked = next++;
      auto& [mover, order] = asked->second;
      if (!is_done(order, work)) continue;
      if (order.step == Step::kSeal || order.step == Step::kAccept)
        order.promise = context_.record.promises.at(shard);
      context_.send(mover, shard, Report{order, roster_.lives_of_homes(shard)});
      work.unreported.erase(asked);
    }
  }
  copier_.tick();
  filler_.tick();
}

void Carrier::review() {
  ShardSet forsaken;
  for (const auto& [shard, work] : work_) forsaken[shard] = context_.now - work.asked >= kCopyLasts;
  if (forsaken.any()) restart(forsaken);
  const ShardSet due = context_.revived | context_.record.owed;
  for (size_t shard = 0; shard < kShards && due.any(); ++shard) {
    if (due[shard]) hand_in(shard);
  }
}

size_t Carrier::takers_needed(Shard shard) const {
  return context_.layout.majority(shard) - (context_.at_home[shard] ? 1 : 0);
}

// Whether the shard's present homes have all that this disk took in the ended epoch. A disk that has been
// replaced since is no witness, whatever its site was.
bool Carrier::has_passed_on(SiteId home, Shard shard) {
  roster_.watch(home);
  if (roster_.has_revived(home, shard)) return false;
  const Epoch& epoch = context_.layout.epoch(shard);
  return epoch.founder(home) != Incarnation{} && roster_.caught_up(home, shard) &&
         (roster_.is_newest({home, epoch.founder(home)}) || roster_.has_handed_in(home, shard));
}

// It has no acknowledged entry that they lack if each majority of its epoch has such a witness.
bool Carrier::only_missed_the_move(Shard shard) {
  const auto ended = context_.revived_with.find(shard);
  if (!context_.revived[shard] || ended == context_.revived_with.end()) return false;
  const size_t witnesses =
      std::ranges::count_if(ended->second, [&](SiteId home) { return has_passed_on(home, shard); });
  return 2 * witnesses >= ended->second.size();
}

// It first reads the shard's losses, to say so if this is a disk that they wait for.
void Carrier::hand_in(Shard shard) {
  const Order order{shard, Step::kTakeIn};
  std::vector<SiteId> homes = sources(order);
  if (takers_needed(shard) == 0 || only_missed_the_move(shard)) return end_hand_in(shard);
  if (homes.size() < takers_needed(shard)) return void(hand_ins_.erase(shard));
  HandIn& state = hand_ins_.try_emplace(shard, HandIn{context_.now}).first->second;
  const bool at_once = context_.revived[shard];
  if (!at_once && (context_.now - state.homes_met < kWitnessesAwaitedFor || state.reading)) return;
  if (!at_once && !state.has_read_losses) {
    const size_t under_way = std::ranges::count_if(
        hand_ins_, [](const auto& each) { return each.second.reading || each.second.has_read_losses; });
    state.reading = under_way < kHandInsMax;
    if (state.reading)
      copier_.start(shard, homes[context_.entropy.next() % homes.size()],
                    {.only = branch(car_day_key(shard, Section::kLosses, {}), Level::kCar)});
    return;
  }
  std::erase_if(homes, [&](SiteId home) { return state.taken_by.contains(home); });
  for (const SiteId home : homes) context_.send(home, shard, order);
}

void Carrier::on_taken_in(SiteId home, Shard shard) {
  const auto found = hand_ins_.find(shard);
  if (found == hand_ins_.end()) return;
  found->second.taken_by.insert(home);
  if (found->second.taken_by.size() >= takers_needed(shard)) end_hand_in(shard);
}

void Carrier::end_hand_in(Shard shard) {
  hand_ins_.erase(shard);
  context_.record_news = true;
  if (!context_.revived[shard]) return void(context_.record.owed.reset(shard));
  context_.revived.reset(shard);
  context_.revived_with.erase(shard);
  context_.record.unproven.reset(shard);
  if (context_.revived.none()) roster_.greet_watched_soon();
}

}  // namespace sidelink::ledger
