#include "ledger/replica/recovery.h"

#include <algorithm>

#include "ledger/query/losses.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kPlanInterval = 200ms;
constexpr Duration kRepairPeriod = 10s;  // each shard is compared with one other home this often
// A home that is only a moment late is waited for, even if it could be done without.
constexpr Duration kPatience = 2s;

std::vector<SiteId> without(std::vector<SiteId> sites, const std::function<bool(SiteId)>& leave_out) {
  std::erase_if(sites, leave_out);
  return sites;
}

StoreJob list_losses(Shard shard) {
  return {
      .kind = StoreJob::Kind::kList,
      .listing = {branch(car_day_key(shard, Section::kLosses, {}), Level::kCar), Level::kEntry, SIZE_MAX}};
}

}  // namespace

void Recovery::restart(std::optional<Layout> previous) {
  previous_ = std::move(previous);
  ++restarts_;
  puller_.cancel_all();
  shards_.clear();
  written_off_.clear();
  loss_accepted_.reset();
  behind_since_ = kNever;
  for (size_t shard = 0; shard < kShards; ++shard) {
    progress_[shard] = {.turn = shard, .moving = previous_.has_value()};
    if (previous_)
      progress_[shard].previous_homes.assign(previous_->homes(shard).begin(), previous_->homes(shard).end());
    if (context_.layout.is_home(context_.self, shard)) shards_.push_back(shard);
    if (const SiteId former = former_home(shard); former != kNoSite) progress_[shard].formers.insert(former);
  }
  next_plan_ = kLongAgo;
}

void Recovery::write_off(SiteId site, std::optional<WallTime> loss_accepted) {
  loss_accepted_ = loss_accepted;
  written_off_[site] = roster_.incarnation_of(site);
  plan_again();
}

SiteId Recovery::former_home(Shard shard) const {
  if (!previous_) return kNoSite;
  for (const SiteId site : previous_->homes(shard)) {
    if (context_.layout.has(site) && !context_.layout.is_home(site, shard)) return site;
  }
  return kNoSite;
}

Testimony Recovery::testimony(Shard shard) const {
  Testimony testimony;
  if (previous_)
    testimony.previous_homes.assign(previous_->homes(shard).begin(), previous_->homes(shard).end());
  std::set<SiteId> sites(testimony.previous_homes.begin(), testimony.previous_homes.end());
  sites.insert(context_.layout.homes(shard).begin(), context_.layout.homes(shard).end());
  for (const SiteId site : sites) {
    const Sightings& seen = context_.sightings_of(site);
    for (const Sighting* sighting : {&seen.earlier, &seen.newest}) {
      if (sighting->shards[shard]) testimony.sightings.emplace_back(site, sighting->stamp);
    }
  }
  return testimony;
}

void Recovery::on_reply(SiteId from, Incarnation incarnation, ListReply reply) {
  puller_.on_reply(from, incarnation, std::move(reply));
}

Instant Recovery::next_wakeup() const { return std::min({next_plan_, next_repair_, puller_.next_wakeup()}); }

void Recovery::tick() {
  for (const PullResult& result : puller_.take_results()) on_result(result);
  if (context_.now >= next_plan_) {
    behind_since_ = std::min(behind_since_, context_.now);
    std::erase_if(written_off_, [&](const auto& site) { return roster_.reachable(site.first); });
    for (const Shard shard : shards_) advance(shard);
    next_plan_ = context_.caught_up.count() == shards_.size() ? kNever : context_.now + kPlanInterval;
  }
  if (context_.now >= next_repair_) repair_next();
  puller_.tick();
}

void Recovery::on_result(const PullResult& result) {
  Progress& progress = progress_[result.shard];
  progress.pulling = false;
  if (context_.caught_up[result.shard]) {
    if (result.merged && !context_.layout.is_home(result.source, result.shard))
      progress.copied[result.source] = result.life;
    const bool whole = result.merged && !result.skipped;
    return review_losses(result.shard,
                         whole ? std::optional(SiteIncarnation{result.source, result.life}) : std::nullopt);
  }
  // Even a pull that fails tells these, so a home with a damaged file learns them too.
  if (!result.previous_homes.empty()) progress.previous_homes = result.previous_homes;
  if (context_.layout.has(result.former)) progress.formers.insert(result.former);
  // A retry is left to the next plan, so that a full disk does not make the relay spin.
  if (!result.merged) return void(++progress.turn);
  progress.merged.insert(result.source);
  if (result.source_caught_up) progress.vouched.insert(result.source);
  progress.moving |= result.moving;
  heard_of_change_ |= std::ranges::count(result.previous_homes, context_.self) > 0;
  // Should this process be replaced, or replace another, its site counts as one lost disk. With all but one
  // of the sources remembering it, one that does survives the other losses that are covered. So only the last
  // forgetful one counts, and the one before it is tried again, as it may have room by now.
  if (result.forgetful) {
    const SiteId before = std::exchange(progress.forgetful, result.source);
    if (before != kNoSite && before != result.source) {
      progress.merged.erase(before);
      progress.vouched.erase(before);
      return void(++progress.turn);
    }
  } else if (progress.forgetful == result.source) {
    progress.forgetful = kNoSite;
  }
  // A source whose last hello is out of date would be asked over and over.
  if (result.source_caught_up || !roster_.caught_up(result.source, result.shard)) advance(result.shard);
}

std::vector<SiteId> Recovery::sources_of(Shard shard) const {
  const Progress& progress = progress_[shard];
  const std::span<const SiteId> homes = context_.layout.homes(shard);
  std::vector<SiteId> sources(homes.begin(), homes.end());
  if (!context_.caught_up[shard])
    sources.insert(sources.end(), progress.formers.begin(), progress.formers.end());
  std::erase(sources, context_.self);
  if (!sources.empty())
    std::ranges::rotate(sources, sources.begin() + static_cast<ptrdiff_t>(progress.turn % sources.size()));
  return sources;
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
  return seen.shards().test(shard) ? std::max(seen.newest.stamp, seen.earlier.stamp).life : Incarnation{};
}

// A source is taken as it was when its pull began.
Claim Recovery::claim_of(SiteId site, Shard shard) const {
  return progress_[shard].has_merged(site) ? progress_[shard].claims.at(site) : roster_.claim_of(site);
}

// If a source has vouched, its rows hold any loss that it recorded.
Disk Recovery::disk_of(SiteId site, Shard shard) const {
  const Sightings& seen = context_.sightings_of(site);
  if (!context_.layout.has(site)) return seen.shards().test(shard) ? Disk::kLost : Disk::kEmpty;
  const Progress& progress = progress_[shard];
  const bool merged = progress.has_merged(site);
  if (merged ? progress.vouched.contains(site) : roster_.caught_up(site, shard)) return Disk::kSound;
  const Claim claim = claim_of(site, shard);
  if (seen.lost_by(life_of(site), claim)[shard]) return Disk::kLost;
  return claim.held[shard] ? Disk::kSound : Disk::kEmpty;
}

LostDisks Recovery::lost_disks(Shard shard, const std::vector<SiteId>& absent) const {
  const Progress& progress = progress_[shard];
  const auto add = [&](std::vector<HomeDisk>& disks, const auto& sites) {
    for (const SiteId site : sites)
      disks.push_back({site, std::ranges::count(absent, site) > 0 ? Disk::kAbsent : disk_of(site, shard)});
  };
  std::vector<HomeDisk> now;
  std::vector<HomeDisk> before;
  add(now, context_.layout.homes(shard));
  // A home that has caught up since the change has all that the earlier homes had. A newcomer's disk may be
  // from an earlier time that its site was added.
  const bool moved = std::ranges::any_of(now, [&](const HomeDisk& home) {
    const Claim claim = claim_of(home.site, shard);
    return home.disk == Disk::kSound && claim.moved[shard] &&
           (claim.regained[shard] || std::ranges::count(progress.previous_homes, home.site) > 0);
  });
  // From then on a newcomer's vote may have counted, so its empty disk counts like any other.
  if (!moved) add(before, progress.previous_homes);
  return count_lost_disks(now, before, roster_.begun(shard) && !is_held(shard));
}

bool Recovery::others_hold_everything() const {
  return std::ranges::none_of(shards_, [&](Shard shard) {
    std::vector<SiteId> absent =
        without(sources_of(shard), [&](SiteId site) { return roster_.reachable(site); });
    absent.push_back(context_.self);
    return lost_disks(shard, absent).majority;
  });
}

bool Recovery::can_do_without(Shard shard, const std::vector<SiteId>& sites) const {
  if (sites.empty()) return true;
  if (std::ranges::any_of(sites, [&](SiteId site) { return roster_.reachable(site); })) return false;
  if (std::ranges::all_of(sites, [&](SiteId site) { return is_written_off(site); }) &&
      (loss_accepted_ || lost_disks(shard, sites).beyond_cover == 0))
    return true;
  const size_t covered = context_.layout.losses_covered();
  return covered > 0 && sites.size() + covered < context_.layout.majority() && !progress_[shard].moving &&
         out_of_patience() && !lost_disks(shard, sites).majority;
}

bool Recovery::is_held(Shard shard) const {
  const auto holds = [&](SiteId site) { return roster_.claim_of(site).held.test(shard); };
  return std::ranges::any_of(context_.layout.homes(shard), holds) ||
         std::ranges::any_of(progress_[shard].formers, holds);
}

// The sites that have yet to agree to this layout, if no disk at hand holds the shard.
std::vector<SiteId> Recovery::wanted_to_begin(Shard shard) const {
  return is_held(shard) ? std::vector<SiteId>{} : roster_.never_reached();
}

bool Recovery::has_merged_enough(Shard shard, const std::vector<SiteId>& sources) {
  const Progress& progress = progress_[shard];
  if (progress.vouched.size() >= context_.layout.majority()) return true;
  if (!can_do_without(shard, without(sources, [&](SiteId site) { return progress.has_merged(site); })))
    return false;
  const std::vector<SiteId> wanted = wanted_to_begin(shard);
  if (std::ranges::all_of(wanted, [&](SiteId site) { return loss_accepted_ && is_written_off(site); }))
    return true;
  roster_.watch_all();
  return false;
}

std::vector<Row> Recovery::loss_rows(Shard shard, const std::vector<SiteId>& sources) const {
  std::vector<SiteId> absent =
      without(sources, [&](SiteId site) { return progress_[shard].has_merged(site); });
  const LostDisks lost = lost_disks(shard, absent);
  auto [present, earlier] = lost.wanted_back;
  if (const std::vector<SiteId> unreached = wanted_to_begin(shard); !unreached.empty()) {
    absent = unreached;
    present = {std::max(present.count, unreached.size()), unreached};
  }
  std::vector<Row> rows;
  for (const SiteId site : absent) {
    if (!loss_accepted_ || !is_written_off(site) || present.count + earlier.count == 0) continue;
    const auto among = [&](const WantedBack& wanted) {
      return DisksWanted{wanted.count, wanted.count > 0 && std::ranges::count(wanted.of, site) == 0};
    };
    std::ranges::move(accepted_rows(shard, site, *loss_accepted_, last_life_with(site, shard), among(present),
                                    among(earlier)),
                      std::back_inserter(rows));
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
  if (progress.loss_recorded || progress.vouched.size() >= context_.layout.majority()) return true;
  if (progress.recording_loss) return false;
  StoreJob job{.kind = StoreJob::Kind::kCopy, .rows = loss_rows(shard, sources)};
  if (job.rows.empty()) {
    const auto holds = [&](SiteId site) { return disk_of(site, shard) == Disk::kSound; };
    if (!holds(context_.self) && std::ranges::none_of(sources, holds))
      context_.start_rows[beginning(shard)] = {beginning(shard), 1};
    if (!context_.start_rows.contains(beginning(shard))) progress.start_rows = Progress::StartRows::kDue;
    return true;
  }
  normalize(job.rows);
  progress.recording_loss = true;
  context_.submit(std::move(job), [&progress](const StoreOutcome& outcome) {
    progress.loss_recorded = std::exchange(progress.recording_loss, false) && outcome.ok;
  });
  return false;
}

Recovery::Missing Recovery::missing() const {
  bool past_cover = false;
  std::set<SiteId> sites;
  for (const Shard shard : shards_) {
    const Progress& progress = progress_[shard];
    if (context_.caught_up[shard] || progress.complete || !out_of_patience()) continue;
    const std::vector<SiteId> sources = sources_of(shard);
    const size_t able = std::ranges::count_if(sources, [&](SiteId site) {
      return progress.vouched.contains(site) || roster_.caught_up(site, shard);
    });
    const std::vector<SiteId> absent =
        without(sources, [&](SiteId site) { return progress.has_merged(site) || roster_.reachable(site); });
    if (able >= context_.layout.majority()) continue;
    if (!can_do_without(shard, absent)) {
      sites.insert(absent.begin(), absent.end());
      past_cover |= lost_disks(shard, absent).beyond_cover > 0;
      continue;
    }
    for (const SiteId site : wanted_to_begin(shard)) {
      if (loss_accepted_ && is_written_off(site)) continue;
      sites.insert(site);
      past_cover = true;
    }
  }
  return {{sites.begin(), sites.end()}, past_cover};
}

// Such merges would start over when the next home is met. But only a pull tells an empty disk of a change,
// and who is new in it.
bool Recovery::worth_merging_in_any_state(Shard shard, const std::vector<SiteId>& sources) const {
  const auto expected = [&](SiteId site) {
    return roster_.reachable(site) || (roster_.met(site) && !is_written_off(site));
  };
  if (can_do_without(shard, without(sources, expected))) return true;
  const std::vector<SiteId> absent = without(sources, [&](SiteId site) { return roster_.reachable(site); });
  return !context_.record.held[shard] && progress_[shard].previous_homes.empty() && out_of_patience() &&
         lost_disks(shard, absent).beyond_cover > 0;
}

// One source at a time: an empty disk then fetches the rows once, and only compares digests with the others.
void Recovery::advance(Shard shard) {
  Progress& progress = progress_[shard];
  if (context_.caught_up[shard] || progress.pulling) return;
  if (progress.complete) return finish(shard);
  const std::vector<SiteId> sources = sources_of(shard);
  forget_outdated_merges(shard, sources);
  for (const SiteId site : progress.formers) roster_.watch(site);

  if (has_merged_enough(shard, sources)) {
    // What the sources knew of each other must be as safe here as their entries.
    if (!std::ranges::all_of(sources, [&](SiteId site) { return roster_.on_disk(site); })) return;
    if (!record_loss(shard, sources)) return;
    if (progress.vouched.size() < context_.layout.majority()) context_.note_counted(shard);
    progress.complete = true;
    return finish(shard);
  }
  auto source = std::ranges::find_if(sources, [&](SiteId site) {
    return !progress.vouched.contains(site) && roster_.caught_up(site, shard);
  });
  if (source == sources.end() && worth_merging_in_any_state(shard, sources)) {
    source = std::ranges::find_if(
        sources, [&](SiteId site) { return !progress.has_merged(site) && roster_.reachable(site); });
  }
  if (source == sources.end()) return;
  progress.claims[*source] = roster_.claim_of(*source);
  progress.pulling = true;
  puller_.start(shard, *source, beginning(shard));
}

// Gives true once a cold start knows which stamps it has found.
bool Recovery::note_start(Shard shard) {
  using enum Progress::StartRows;
  if (progress_[shard].start_rows == kNotDue) return true;
  if (std::exchange(progress_[shard].start_rows, kListing) == kListing) return false;
  const RowKey key = beginning(shard);
  const Listing stamps{branch(key, Level::kDay), Level::kEntry, SIZE_MAX};
  context_.submit({.kind = StoreJob::Kind::kList, .listing = stamps},
                  [this, key, restarts = restarts_](const StoreOutcome& found) {
                    if (restarts != restarts_) return;
                    progress_[key.shard()].start_rows = found.ok ? kNotDue : kDue;
                    if (!found.ok) return;
                    for (const Row& row : start_rows(key, context_.self, found.page.rows))
                      context_.start_rows[row.key] = row;
                    advance(key.shard());
                  });
  return false;
}

// Gives true once this disk has said that it makes up for no accepted loss that its catch-up has brought.
bool Recovery::disclaim_losses(Shard shard) {
  Progress& progress = progress_[shard];
  if (progress.disclaimed || std::exchange(progress.disclaiming, true)) return progress.disclaimed;
  const auto end = [this, shard](const StoreOutcome& outcome) {
    progress_[shard].disclaimed = std::exchange(progress_[shard].disclaiming, false) && outcome.ok;
    if (outcome.ok) advance(shard);
  };
  context_.submit(list_losses(shard), [this, end, restarts = restarts_](StoreOutcome& outcome) {
    if (restarts != restarts_) return;
    std::vector<Row> rows = Losses(std::move(outcome.page.rows)).disclaimers(context_.self);
    if (!outcome.ok || rows.empty()) return end(outcome);
    normalize(rows);
    context_.submit({.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)},
                    [this, end, restarts](const StoreOutcome& written) {
                      if (restarts == restarts_) end(written);
                    });
  });
  return false;
}

// The others take the first vote as proof that this disk holds the shard, so the disk must know that first.
void Recovery::finish(Shard shard) {
  if (!note_start(shard)) return;
  if (!context_.record.held[shard] && !disclaim_losses(shard)) return;
  if (!context_.hold(shard, !progress_[shard].previous_homes.empty())) return;
  context_.caught_up.set(shard);
  progress_[shard] = {.turn = progress_[shard].turn};
  roster_.greet_fellow_homes_soon();
  review_losses(shard);
}

// A disk that is back need not wait for its turn, but gets no more than one pull besides each of the usual.
// One that is no longer a home has no turn, and is copied once in each of its lives.
void Recovery::copy_from_returned(Shard shard, const std::vector<SiteId>& written_off) {
  Progress& progress = progress_[shard];
  const std::vector<SiteId> back = without(written_off, [&](SiteId site) {
    if (context_.layout.is_home(site, shard)) return !roster_.caught_up(site, shard);
    return !roster_.reachable(site) || progress.copied[site] == life_of(site);
  });
  if (back.empty() || progress.pulling || !context_.caught_up[shard] ||
      !std::exchange(progress.may_pull_again, false))
    return;
  progress.pulling = true;
  puller_.start(shard, back[progress.turn % back.size()]);
}

// `copied` is a home from which all has just been merged.
void Recovery::review_losses(Shard shard, std::optional<SiteIncarnation> copied) {
  const SiteIncarnation life{context_.self, context_.incarnation};
  context_.submit(list_losses(shard), [this, shard, copied, life](StoreOutcome& outcome) {
    if (outcome.page.rows.empty()) return;
    const Losses losses(std::move(outcome.page.rows));
    std::vector<Row> rows = losses.verdicts(context_.layout);
    std::ranges::move(losses.returns(life, context_.record.lives), std::back_inserter(rows));
    if (copied) std::ranges::move(losses.copies(context_.self, *copied), std::back_inserter(rows));
    if (!rows.empty()) context_.submit({.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)}, nullptr);
    copy_from_returned(shard, losses.to_copy(context_.self));
  });
}

void Recovery::repair_next() {
  next_repair_ = context_.now + kRepairPeriod / static_cast<int>(std::max<size_t>(shards_.size(), 1));
  if (shards_.empty()) return;
  const Shard shard = shards_[repair_turn_++ % shards_.size()];
  Progress& progress = progress_[shard];
  if (!context_.caught_up[shard] || progress.pulling) return;
  ++progress.turn;
  progress.may_pull_again = true;
  const std::vector<SiteId> sources = sources_of(shard);
  const auto source = std::ranges::find_if(sources, [&](SiteId site) { return roster_.reachable(site); });
  if (source == sources.end()) return review_losses(shard);
  progress.pulling = true;
  puller_.start(shard, *source);
}

}  // namespace sidelink::ledger
