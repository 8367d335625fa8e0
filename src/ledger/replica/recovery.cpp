#include "ledger/replica/recovery.h"

#include <algorithm>
#include <bit>

#include "ledger/query/losses.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kPlanInterval = 200ms;
// A home that is only a moment late is waited for, even if it could be done without.
constexpr Duration kPatience = 2s;
constexpr Duration kSerialError = 2s;  // a key's serial and the wall clock are both in whole seconds
constexpr size_t kScouts = 3;          // so many sites greet all the others, when a ledger is to begin

std::vector<SiteId> without(std::vector<SiteId> sites, const std::function<bool(SiteId)>& leave_out) {
  std::erase_if(sites, leave_out);
  return sites;
}

StoreJob list_losses(Shard shard) {
  return {
      .kind = StoreJob::Kind::kList,
      .listing = {branch(car_day_key(shard, Section::kLosses, {}), Level::kCar), Level::kEntry, SIZE_MAX}};
}

void note_first_catch_up(Context& context, Shard shard, const Losses& losses) {
  const auto [first, is_new] = context.first_catch_ups.try_emplace(shard, Context::FirstCatchUp{context.now});
  if (!is_new) return;
  for (const Loss& loss : losses.all()) first->second.losses.insert(loss.when);
}

// Both the rows and the clock must say so, since rows can come late from a backup, and a clock can be wrong.
bool served_before(const Context& context, Shard shard, const Loss& loss) {
  const auto first = context.first_catch_ups.find(shard);
  return first != context.first_catch_ups.end() && !first->second.losses.contains(loss.when) &&
         context.wall(context.now) - (context.now - first->second.at) <= loss.when;
}

}  // namespace

void disclaim_losses(Context& context, Shard shard, std::function<void(bool ok)> next) {
  context.submit(list_losses(shard), [&context, next = std::move(next)](StoreOutcome& outcome) {
    std::vector<Row> rows = Losses(std::move(outcome.page.rows)).disclaimers(context.self);
    if (!outcome.ok || rows.empty()) return next(outcome.ok);
    normalize(rows);
    context.submit({.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)},
                   [next](const StoreOutcome& written) { next(written.ok); });
  });
}

void review_losses(Context& context, Shard shard, std::optional<SiteIncarnation> copied,
                   std::function<void(const std::vector<SiteId>& to_copy)> next) {
  const SiteIncarnation life{context.self, context.incarnation};
  context.submit(list_losses(shard), [&context, shard, copied, life,
                                      next = std::move(next)](StoreOutcome& outcome) {
    const Losses losses(std::move(outcome.page.rows));
    if (outcome.ok && context.caught_up[shard]) note_first_catch_up(context, shard, losses);
    if (losses.rows().empty()) return next({});
    const auto outlived = [&](const Loss& loss) { return served_before(context, shard, loss); };
    std::vector<Row> rows = losses.verdicts(context.layout);
    if (context.record.held[shard])
      std::ranges::move(losses.returns(life, context.lives_witnessed(), outlived), std::back_inserter(rows));
    if (copied) std::ranges::move(losses.copies(context.self, *copied), std::back_inserter(rows));
    if (!rows.empty()) context.submit({.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)}, nullptr);
    next(losses.to_copy(context.self));
  });
}

void Recovery::restart() {
  written_off_.clear();
  loss_accepted_.reset();
  added_since_.clear();
  behind_since_ = kNever;
  restart(~ShardSet());
}

void Recovery::restart(const ShardSet& shards) {
  puller_.cancel(shards);
  pace_.restart(shards);
  loss_recorded_ &= ~shards;
  opening_ &= ~shards;
  voting_early_ &= ~shards;
  context_.held_back &= ~shards;
  shards_.clear();
  const ShardSet held = context_.claim().held;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (context_.at_home[shard]) shards_.push_back(shard);
    if (!shards[shard]) continue;
    for (const SiteIncarnation& founder : context_.layout.epoch(shard).founders)
      written_off_.erase(founder.site);
    const bool founds =
        held[shard] && context_.layout.epoch(shard).founder(context_.self) == context_.incarnation;
    progress_[shard] = {.attempt = ++attempts_, .turn = shard, .complete = founds};
  }
  next_plan_ = kLongAgo;
}

// A site whose keys were made while this life served can have had no shard that this life does not know of.
void Recovery::follow_plan(const Plan& before) {
  for (const wire::Site& site : context_.plan.city().sites) {
    if (before.has(site.id) || site.key_serial == 0 || unproven_at_ == kLongAgo) continue;
    const auto age = context_.wall(context_.now) - WallTime(std::chrono::seconds(site.key_serial));
    if (unproven_at_ <= context_.now - age + kSerialError) added_since_.insert(site.id);
  }
  if (unproven_at_ != kLongAgo && before.sites() != context_.plan.sites())
    context_.held_back = context_.record.unproven & context_.caught_up;
  hold_back();
  plan_again();
}

void Recovery::hold_back() {
  for (size_t shard = 0; shard < kShards && context_.held_back.any(); ++shard) {
    if (!context_.held_back[shard]) continue;
    const std::vector<SiteId> awaited =
        without(newcomers_awaited(shard), [&](SiteId site) { return added_since_.contains(site); });
    for (const SiteId site : awaited) roster_.watch(site);
    context_.held_back[shard] = !awaited.empty();
  }
}

// A stranded shard catches up again, to record the loss.
void Recovery::write_off(SiteId site, std::optional<WallTime> loss_accepted) {
  if (!is_written_off(site)) loss_recorded_.reset();
  loss_accepted_ = loss_accepted;
  written_off_[site] = roster_.incarnation_of(site);
  const ShardSet again =
      loss_accepted ? (stranded() | context_.held_back) & context_.caught_up & ~loss_recorded_ : ShardSet();
  context_.caught_up &= ~again;
  restart(again);
  for (const Shard shard : shards_) progress_[shard].complete &= !again[shard];
}

void Recovery::take_back_write_offs() {
  if (!loss_accepted_) written_off_.clear();
}

ShardSet Recovery::stranded() const {
  const auto is_left = [&](SiteId home) { return !is_written_off(home) || roster_.reachable(home); };
  ShardSet shards;
  for (size_t shard = 0; shard < kShards && !written_off_.empty(); ++shard)
    shards[shard] = std::cmp_less(std::ranges::count_if(context_.layout.homes(shard), is_left),
                                  context_.layout.majority(shard));
  return shards & ~context_.unknown;
}

uint8_t Recovery::survivors(Shard shard) const {
  if (!loss_recorded_[shard]) return 0;
  const std::span<const SiteId> homes = context_.layout.homes(shard);
  uint8_t left = 0;
  for (size_t i = 0; i < homes.size(); ++i) left |= is_given_up(homes[i]) ? 0 : 1 << i;
  return std::cmp_less(std::popcount(left), context_.layout.majority(shard)) ? left : 0;
}

Testimony Recovery::testimony(Shard shard) const {
  Testimony testimony;
  for (const SiteId site : context_.layout.homes(shard)) {
    const Sightings& seen = context_.sightings_of(site);
    for (const Sighting* sighting : {&seen.earlier, &seen.newest}) {
      if (sighting->shards[shard]) testimony.emplace_back(site, sighting->position);
    }
  }
  return testimony;
}

void Recovery::on_record_written() {
  for (const Shard shard : shards_) {
    if (progress_[shard].complete) advance(shard);
  }
  plan_again();
}

Instant Recovery::next_wakeup() const {
  return std::min({next_plan_, pace_.next_wakeup(), puller_.next_wakeup()});
}

void Recovery::tick() {
  for (const PullResult& result : puller_.take_results()) on_result(result);
  if (context_.now >= next_plan_) {
    behind_since_ = std::min(behind_since_, context_.now);
    std::erase_if(written_off_, [&](const auto& site) { return roster_.reachable(site.first); });
    disks_trusted_ &= !written_off_.empty();
    hold_back();
    for (const Shard shard : shards_) advance(shard);
    const auto begins = [&](Shard shard) {
      return !context_.caught_up[shard] && !progress_[shard].merged.empty() && !is_held(shard);
    };
    const bool seeking = !context_.all_met && (!context_.founded() || std::ranges::any_of(shards_, begins));
    if (seeking && seeks_every_site()) roster_.watch_all();
    if (seeking && out_of_patience()) roster_.watch_another();
    next_plan_ =
        context_.ready() && context_.held_back.none() && !seeking ? kNever : context_.now + kPlanInterval;
  }
  if (const ShardSet breaks = pace_.take_breaks(); breaks.any()) break_off(breaks);
  if (const std::optional<Shard> shard = pace_.take_turn(shards_)) repair(*shard);
  puller_.tick();
}

void Recovery::on_result(const PullResult& result) {
  Progress& progress = progress_[result.shard];
  progress.pulling = kNoSite;
  opening_.reset(result.shard);
  if (context_.caught_up[result.shard]) {
    pace_.note_compared(result);
    const bool whole = result.merged && !result.skipped;
    return review(result.shard,
                  whole ? std::optional(SiteIncarnation{result.source, result.life}) : std::nullopt);
  }
  // A retry is left to the next plan, so that a full disk does not make the relay spin.
  if (!result.merged) return void(++progress.turn);
  if (result.left_history) {
    const bool counts = result.source_caught_up && !result.forgetful;
    progress.opened[result.source] = counts ? std::optional(result.life) : std::nullopt;
    return advance(result.shard);
  }
  const bool again = progress.has_merged(result.source) && progress.forgetful.contains(result.source);
  progress.merged.insert(result.source);
  if (result.source_caught_up) progress.vouched.insert(result.source);
  progress.forgetful.erase(result.source);
  if (result.forgetful) progress.forgetful.insert(result.source);
  if (result.forgetful && again) return void(++progress.turn);
  // A source whose last hello is out of date would be asked over and over.
  if (result.source_caught_up || !roster_.caught_up(result.source, result.shard)) advance(result.shard);
}

// Should this process be replaced, or replace another, its site counts as one lost disk. A source that
// remembers it must outlast the other losses that are covered.
bool Recovery::is_remembered(Shard shard) const {
  const Progress& progress = progress_[shard];
  size_t merged = 0;
  size_t remembering = 0;
  for (const SiteId home : context_.layout.homes(shard)) {
    merged += progress.has_merged(home) ? 1 : 0;
    remembering += progress.has_merged(home) && !progress.forgetful.contains(home) ? 1 : 0;
  }
  return remembering + 1 >= std::min(merged, context_.layout.majority(shard));
}

bool Recovery::is_vouched_for(Shard shard) const {
  return progress_[shard].vouched.size() >= context_.layout.majority(shard);
}

std::vector<SiteId> Recovery::sources_of(Shard shard) const {
  std::vector<SiteId> sources = context_.layout.epoch(shard).homes;
  std::erase(sources, context_.self);
  return context_.in_turn(std::move(sources), progress_[shard].turn);
}

// Called only between a shard's pulls, so a pull during which a home restarted is forgotten too.
void Recovery::forget_outdated_merges(Shard shard, const std::vector<SiteId>& sources) {
  Progress& progress = progress_[shard];
  // In a new city, a home that was empty when it was merged may be one that has begun the shard since.
  if (roster_.begun(shard) && !std::exchange(progress.begun, true)) progress.merged.clear();
  std::map<SiteId, Incarnation> lives;
  for (const SiteId site : sources) {
    if (const auto incarnation = roster_.incarnation_of(site)) lives[site] = *incarnation;
  }
  if (lives != progress.lives) progress.merged.clear();
  std::erase_if(progress.vouched, [&](SiteId site) { return lives.at(site) != progress.lives.at(site); });
  progress.lives = std::move(lives);
}

bool Recovery::is_written_off(SiteId site) const {
  const auto found = written_off_.find(site);
  return found != written_off_.end() && found->second == roster_.incarnation_of(site);
}

bool Recovery::out_of_patience() const { return behind_since_ <= context_.now - kPatience; }

Incarnation Recovery::life_of(SiteId site) const {
  return site == context_.self ? context_.incarnation : roster_.incarnation_of(site).value_or(Incarnation{});
}

// A life that was only heard of may be on no disk, as when that was full. Nor could anyone tell its disk from
// an older copy.
Incarnation Recovery::last_life_with(SiteId site, Shard shard) const {
  const Sightings& seen = context_.sightings_of(site);
  return seen.shards().test(shard) ? std::max(seen.newest.position, seen.earlier.position).life
                                   : Incarnation{};
}

// A source is taken as it was when its pull began.
Claim Recovery::claim_of(SiteId site, Shard shard) const {
  return progress_[shard].has_merged(site) ? progress_[shard].claims.at(site) : roster_.claim_of(site);
}

// If a source has vouched, its rows hold any loss that it recorded.
Disk Recovery::disk_of(SiteId site, Shard shard) const {
  const Sightings& seen = context_.sightings_of(site);
  const Progress& progress = progress_[shard];
  const bool merged = progress.has_merged(site);
  if (merged ? progress.vouched.contains(site) : roster_.caught_up(site, shard)) return Disk::kSound;
  const Claim claim = claim_of(site, shard);
  if (seen.lost_by(life_of(site), claim)[shard]) return Disk::kLost;
  if (claim.held[shard]) return Disk::kSound;
  const Epoch& epoch = context_.layout.epoch(shard);
  const bool missed_the_move =
      claim.outdated[shard] && !epoch.founders.empty() && epoch.founder(site) == Incarnation{};
  const bool unbroken = !claim.copied && claim.at_start >= seen.before(life_of(site)).position;
  return missed_the_move && unbroken ? Disk::kOutdated : Disk::kEmpty;
}

// Any disk may have been put back to a moment after it was last heard. If that alone counted, one lost disk
// and a power cut would be past the cover.
bool Recovery::is_suspect(SiteId site, Shard shard, Suspects suspects) const {
  const Claim claim = claim_of(site, shard);
  if (suspects == Suspects::kNone || disks_trusted_ || claim.regained[shard] ||
      progress_[shard].vouched.contains(site))
    return false;
  const auto was_split = [&](SiteId home) { return roster_.knows_of_a_split(home); };
  return claim.copied ||
         (suspects == Suspects::kAll && std::ranges::any_of(context_.layout.homes(shard), was_split));
}

LostDisks Recovery::lost_disks(Shard shard, const std::vector<SiteId>& absent, Suspects suspects) const {
  const Epoch& epoch = context_.layout.epoch(shard);
  std::vector<HomeDisk> disks;
  disks.reserve(epoch.homes.size());
  for (const SiteId site : epoch.homes) {
    const Disk disk = std::ranges::count(absent, site) > 0 ? Disk::kAbsent : disk_of(site, shard);
    disks.push_back(
        {site, disk == Disk::kSound && is_suspect(site, shard, suspects) ? Disk::kSuspect : disk});
  }
  return count_lost_disks(disks, epoch.number > kFirstEpoch || (roster_.begun(shard) && !is_held(shard)));
}

bool Recovery::others_hold_everything() const {
  return context_.unknown.none() && std::ranges::none_of(shards_, [&](Shard shard) {
           std::vector<SiteId> absent =
               without(sources_of(shard), [&](SiteId site) { return roster_.reachable(site, shard); });
           absent.push_back(context_.self);
           return lost_disks(shard, absent, Suspects::kNone).majority;
         });
}

bool Recovery::can_do_without(Shard shard, const std::vector<SiteId>& sites) const {
  if (sites.empty()) return true;
  if (std::ranges::any_of(sites, [&](SiteId site) { return roster_.reachable(site); })) return false;
  if (std::ranges::all_of(sites, [&](SiteId site) { return is_written_off(site); }) &&
      (loss_accepted_ || lost_disks(shard, sites, Suspects::kAll).beyond_cover == 0))
    return true;
  const size_t covered = context_.layout.homes(shard).size() - context_.layout.majority(shard);
  return covered > 0 && sites.size() + covered < context_.layout.majority(shard) && out_of_patience() &&
         !lost_disks(shard, sites, Suspects::kCopies).majority;
}

bool Recovery::is_held(Shard shard) const {
  const auto holds = [&](SiteId site) { return roster_.claim_of(site).held.test(shard); };
  return std::ranges::any_of(context_.layout.homes(shard), holds);
}

// The sites that have yet to agree to this layout, if no disk at hand holds the shard.
std::vector<SiteId> Recovery::wanted_to_begin(Shard shard) const {
  if (is_held(shard) || context_.layout.epoch(shard).number > kFirstEpoch) return {};
  if (context_.all_met) return roster_.yet_to_agree(roster_.fellow_homes());
  std::vector<SiteId> wanted = roster_.yet_to_agree(context_.plan.sites());
  std::ranges::copy(roster_.yet_to_agree(context_.plan.retired()), std::back_inserter(wanted));
  return wanted;
}

bool Recovery::has_heard_all(Shard shard) const {
  if (context_.caught_up[shard]) return heard_all_[shard];
  const auto has_merged = [&](SiteId site) { return progress_[shard].has_merged(site); };
  return !context_.record.promises.contains(shard) && std::ranges::all_of(sources_of(shard), has_merged);
}

std::vector<SiteId> Recovery::newcomers_unheard(Shard shard) const {
  std::vector<SiteId> sites;
  const auto heard = has_heard_all(shard) ? Layout::Heard::kAll : Layout::Heard::kSome;
  std::ranges::transform(context_.plan.newcomers(shard, context_.layout.homes(shard), heard),
                         std::back_inserter(sites), &wire::Site::id);
  return roster_.yet_to_agree(sites, ShardSet().set(shard));
}

// If the shard has moved to them, their disks are lost like any other home's.
bool Recovery::covers(Shard shard, const std::vector<SiteId>& newcomers) const {
  return disks_trusted_ || newcomers.size() < context_.plan.majority(shard);
}

std::vector<SiteId> Recovery::newcomers_awaited(Shard shard) const {
  const std::vector<SiteId> unheard = newcomers_unheard(shard);
  const bool may_go_on = loss_accepted_ || covers(shard, unheard);
  return without(unheard, [&](SiteId site) { return may_go_on && is_written_off(site); });
}

bool Recovery::seeks_every_site() const {
  const std::vector<SiteId>& sites = context_.plan.sites();
  return !written_off_.empty() || context_.self <= sites[std::min(kScouts, sites.size()) - 1];
}

bool Recovery::has_merged_enough(Shard shard, const std::vector<SiteId>& sources) {
  const Progress& progress = progress_[shard];
  if (!is_remembered(shard)) return false;
  if (is_vouched_for(shard)) return true;
  if ((context_.now < listen_until_ && is_held(shard)) ||
      !std::ranges::all_of(roster_.ahead_in(shard), [&](SiteId site) { return is_given_up(site); }))
    return false;
  if (!can_do_without(shard, without(sources, [&](SiteId site) { return progress.has_merged(site); })))
    return false;
  const std::vector<SiteId> unheard = newcomers_awaited(shard);
  for (const SiteId site : unheard) roster_.watch(site);
  return unheard.empty() &&
         std::ranges::all_of(wanted_to_begin(shard), [&](SiteId site) { return is_given_up(site); });
}

std::vector<Row> Recovery::loss_rows(Shard shard, const std::vector<SiteId>& sources) const {
  std::vector<SiteId> absent =
      without(sources, [&](SiteId site) { return progress_[shard].has_merged(site); });
  const LostDisks lost =
      lost_disks(shard, absent, loss_accepted_ && !absent.empty() ? Suspects::kAll : Suspects::kCopies);
  size_t wanted_back = lost.beyond_cover;
  std::vector<SiteId> unreached = wanted_to_begin(shard);
  if (unreached.empty()) unreached = roster_.ahead_in(shard);
  if (unreached.empty() && !covers(shard, newcomers_unheard(shard))) unreached = newcomers_unheard(shard);
  if (!unreached.empty()) {
    absent = unreached;
    wanted_back = std::max(wanted_back, unreached.size());
  }
  std::vector<Row> rows;
  for (const SiteId site : absent) {
    if (!is_given_up(site) || wanted_back == 0) continue;
    const Row accepted = accepted_row(shard, site, *loss_accepted_, last_life_with(site, shard), wanted_back);
    rows.push_back(accepted);
    for (const SiteId home : lost.emptied) rows.push_back(lost_beside_row(accepted, home));
  }
  if (rows.empty() && lost.majority) {
    const uint64_t random = context_.entropy.next();
    for (const SiteId site : lost.emptied) rows.push_back(emptied_row(shard, site, random));
  }
  return rows;
}

// Homes that begin a shard together write the same row, and any later one has copied it.
RowKey Recovery::beginning(Shard shard) const {
  uint64_t id = 0;
  for (const SiteId home : context_.layout.homes(shard)) id += mix(raw(life_of(home)));
  return beginning_key(shard, id);
}

// Gives true once the shard may go on: it is within the cover, or the loss is on this disk.
bool Recovery::record_loss(Shard shard, const std::vector<SiteId>& sources) {
  Progress& progress = progress_[shard];
  if (progress.loss_recorded || is_vouched_for(shard)) return true;
  if (progress.recording_loss) return false;
  StoreJob job{.kind = StoreJob::Kind::kCopy, .rows = loss_rows(shard, sources)};
  if (job.rows.empty()) {
    const auto holds = [&](SiteId site) { return disk_of(site, shard) == Disk::kSound; };
    progress.begins = !holds(context_.self) && std::ranges::none_of(sources, holds);
    // With every other home's word, there is none left that could bring a stamp back.
    // Nor is a row needed if every majority has one of the homes that vouched: that one has the stamp, or
    // the row of an earlier start that lacked it.
    const size_t meet_every_majority = sources.size() + 2 - context_.layout.majority(shard);
    const bool cold =
        progress.begins || progress.vouched.size() < std::min(sources.size(), meet_every_majority);
    if (cold && !context_.start_rows.contains(beginning(shard)))
      progress.start_rows = Progress::StartRows::kDue;
    return true;
  }
  normalize(job.rows);
  progress.recording_loss = true;
  context_.submit(std::move(job), [&progress, attempt = progress.attempt](const StoreOutcome& outcome) {
    if (progress.attempt == attempt)
      progress.loss_recorded = std::exchange(progress.recording_loss, false) && outcome.ok;
  });
  return false;
}

Recovery::Missing Recovery::missing() const {
  bool past_cover = false;
  std::set<SiteId> sites;
  const auto add_newcomers = [&](Shard shard) {
    const std::vector<SiteId> awaited = newcomers_awaited(shard);
    sites.insert(awaited.begin(), awaited.end());
    past_cover |= !covers(shard, awaited);
  };
  for (const Shard shard : shards_) {
    const Progress& progress = progress_[shard];
    if (context_.held_back[shard]) add_newcomers(shard);
    if (context_.caught_up[shard] || progress.complete || !out_of_patience()) continue;
    const std::vector<SiteId> sources = sources_of(shard);
    const size_t able = std::ranges::count_if(sources, [&](SiteId site) {
      return progress.vouched.contains(site) || roster_.caught_up(site, shard);
    });
    const std::vector<SiteId> absent =
        without(sources, [&](SiteId site) { return progress.has_merged(site) || roster_.reachable(site); });
    if (able >= context_.layout.majority(shard)) continue;
    if (!can_do_without(shard, absent)) {
      sites.insert(absent.begin(), absent.end());
      past_cover |= lost_disks(shard, absent, Suspects::kAll).beyond_cover > 0;
      continue;
    }
    add_newcomers(shard);
    for (const SiteId site : roster_.ahead_in(shard)) {
      if (roster_.reachable(site) || is_given_up(site)) continue;
      sites.insert(site);
      past_cover = true;
    }
    for (const SiteId site : wanted_to_begin(shard)) {
      const bool sought = seeks_every_site() || std::ranges::binary_search(roster_.fellow_homes(), site);
      if (!sought || is_given_up(site)) continue;
      sites.insert(site);
      past_cover = true;
    }
  }
  return {{sites.begin(), sites.end()}, past_cover};
}

// Such merges would start over when the next home is met.
bool Recovery::worth_merging_in_any_state(Shard shard, const std::vector<SiteId>& sources) const {
  const auto expected = [&](SiteId site) {
    return roster_.reachable(site) || (roster_.met(site) && !is_written_off(site));
  };
  return can_do_without(shard, without(sources, expected));
}

// Only once, since on slow links every source seems mute.
void Recovery::pass_over_mute_source(Shard shard) {
  Progress& progress = progress_[shard];
  const auto is_better = [&](SiteId site) {
    return !puller_.is_mute(site) && !progress.vouched.contains(site) && roster_.caught_up(site, shard);
  };
  if (progress.passed_over || !puller_.is_mute(progress.pulling) ||
      std::ranges::none_of(sources_of(shard), is_better))
    return;
  break_off(ShardSet().set(shard));
  progress.passed_over = true;
}

void Recovery::break_off(const ShardSet& shards) {
  puller_.cancel(shards);
  opening_ &= ~shards;
  for (const Shard shard : shards_) {
    if (shards[shard]) progress_[shard].pulling = kNoSite;
  }
}

void Recovery::pull(Shard shard, SiteId source) {
  progress_[shard].pulling = source;
  Puller::Options options{context_.caught_up[shard] ? std::nullopt : std::optional(beginning(shard))};
  if (context_.caught_up[shard] || !progress_[shard].vouched.empty() || !progress_[shard].opened.empty())
    options.behind = 0s;
  if (opening_[shard]) options.history = Puller::Options::History::kLeftOut;
  puller_.start(shard, source, options);
}

// Says whether closed days must wait. They do for other shards' open days too, which share the link. If there
// are no closed days, the first of these pulls is an ordinary one.
bool Recovery::open_first(Shard shard, const std::vector<SiteId>& sources) {
  Progress& progress = progress_[shard];
  if (context_.record.held[shard] || !progress.merged.empty() || !progress.vouched.empty()) return false;
  const size_t opened = std::ranges::count_if(progress.opened, [&](const auto& source) {
    return source.second && roster_.is_newest({source.first, *source.second});
  });
  if (opened >= context_.layout.majority(shard) || voting_early_[shard]) {
    if (!std::ranges::all_of(sources, [&](SiteId site) { return roster_.on_disk(site); })) return true;
    // The others count a disk as lost only if it was seen with the shard.
    voting_early_[shard] = context_.sightings_of(context_.self).shards()[shard];
    return opening_.any();
  }
  const auto source = std::ranges::find_if(sources, [&](SiteId site) {
    return !progress.opened.contains(site) && roster_.caught_up(site, shard);
  });
  if (source == sources.end()) return false;
  progress.claims[*source] = roster_.claim_of(*source);
  opening_.set(shard);
  pull(shard, *source);
  return true;
}

// One source at a time: an empty disk then fetches the rows once, and only compares digests with the others.
void Recovery::advance(Shard shard) {
  Progress& progress = progress_[shard];
  if (context_.caught_up[shard]) return;
  pass_over_mute_source(shard);
  if (progress.pulling != kNoSite) return;
  if (progress.complete) return finish(shard);
  std::vector<SiteId> sources = sources_of(shard);
  std::ranges::stable_partition(sources, [&](SiteId site) { return !puller_.is_mute(site); });
  forget_outdated_merges(shard, sources);

  if (has_merged_enough(shard, sources)) {
    // What the sources knew of each other must be as safe here as their entries.
    if (!std::ranges::all_of(sources, [&](SiteId site) { return roster_.on_disk(site); })) return;
    if (!record_loss(shard, sources)) return;
    if (!is_vouched_for(shard)) context_.note_counted(shard);
    // A disk can have been put back only under a relay that has started again.
    const auto restarted = [&](SiteId home) { return count_of(life_of(home)) != 1; };
    if (!is_vouched_for(shard) && !progress.begins &&
        std::ranges::any_of(context_.layout.homes(shard), restarted)) {
      context_.record.unproven.set(shard);
      context_.record_news = true;
      unproven_at_ = context_.now;
    }
    progress.complete = true;
    return finish(shard);
  }
  if (open_first(shard, sources)) return;
  auto source = std::ranges::find_if(sources, [&](SiteId site) {
    return !progress.vouched.contains(site) && roster_.caught_up(site, shard);
  });
  if (source == sources.end() && worth_merging_in_any_state(shard, sources)) {
    source = std::ranges::find_if(
        sources, [&](SiteId site) { return !progress.has_merged(site) && roster_.reachable(site, shard); });
  }
  if (source == sources.end() && !is_remembered(shard)) {  // it may have room by now
    source = std::ranges::find_if(sources, [&](SiteId site) {
      return progress.forgetful.contains(site) && roster_.reachable(site, shard);
    });
  }
  if (source == sources.end()) return;
  if (!progress.has_merged(*source)) progress.claims[*source] = roster_.claim_of(*source);
  pull(shard, *source);
}

// Gives true once a cold start knows which stamps it has found.
bool Recovery::note_start(Shard shard) {
  using enum Progress::StartRows;
  if (progress_[shard].start_rows == kNotDue) return true;
  if (std::exchange(progress_[shard].start_rows, kListing) == kListing) return false;
  const RowKey key = beginning(shard);
  const Listing stamps{branch(key, Level::kDay), Level::kEntry, SIZE_MAX};
  context_.submit(
      {.kind = StoreJob::Kind::kList, .listing = stamps},
      [this, key, attempt = progress_[shard].attempt](const StoreOutcome& found) {
        if (attempt != progress_[key.shard()].attempt) return;
        progress_[key.shard()].start_rows = found.ok ? kNotDue : kDue;
        if (!found.ok) return;
        for (const Row& row : start_rows(key, context_.self, found.page.rows, progress_[key.shard()].begins))
          context_.start_rows[row.key] = row;
        advance(key.shard());
      });
  return false;
}

// Gives true once this disk has said that it makes up for no accepted loss that its catch-up has brought.
bool Recovery::has_disclaimed(Shard shard) {
  Progress& progress = progress_[shard];
  if (progress.disclaimed || std::exchange(progress.disclaiming, true)) return progress.disclaimed;
  disclaim_losses(context_, shard, [this, shard, &progress, attempt = progress.attempt](bool ok) {
    if (progress.attempt != attempt) return;
    progress.disclaimed = std::exchange(progress.disclaiming, false) && ok;
    if (ok) advance(shard);
  });
  return false;
}

// The others take the first vote as proof that this disk holds the shard, so the disk must know that first.
void Recovery::finish(Shard shard) {
  const bool noted = note_start(shard);  // both read the disk at once
  if ((!context_.record.held[shard] && !has_disclaimed(shard)) || !noted) return;
  if (!context_.hold(shard)) return;
  heard_all_[shard] = has_heard_all(shard);
  context_.caught_up.set(shard);
  voting_early_.reset(shard);
  loss_recorded_[shard] = progress_[shard].loss_recorded;
  progress_[shard] = {.turn = progress_[shard].turn};
  if (context_.layout.epoch(shard).founder(context_.self) != context_.incarnation)
    roster_.greet_fellow_homes_soon();
  review(shard);
}

// A disk that is back need not wait for its turn, but gets no more than one pull besides each of the usual.
void Recovery::copy_from_returned(Shard shard, const std::vector<SiteId>& written_off) {
  Progress& progress = progress_[shard];
  const std::vector<SiteId> back =
      without(written_off, [&](SiteId site) { return !roster_.caught_up(site, shard); });
  if (!back.empty() && progress.pulling == kNoSite && context_.caught_up[shard] &&
      std::exchange(progress.may_pull_again, false))
    pull(shard, back[progress.turn % back.size()]);
}

void Recovery::review(Shard shard, std::optional<SiteIncarnation> copied) {
  review_losses(context_, shard, copied,
                [this, shard](const std::vector<SiteId>& to_copy) { copy_from_returned(shard, to_copy); });
}

void Recovery::repair(Shard shard) {
  Progress& progress = progress_[shard];
  if (!context_.caught_up[shard] || progress.pulling != kNoSite) return;
  progress.may_pull_again = true;
  if (!pace_.is_due(shard)) return review(shard);
  ++progress.turn;
  const std::vector<SiteId> sources = sources_of(shard);
  const auto source =
      std::ranges::find_if(sources, [&](SiteId site) { return roster_.reachable(site, shard); });
  if (source == sources.end()) return review(shard);
  pull(shard, *source);
}

}  // namespace sidelink::ledger
