#include "ledger/replica/recovery.h"

#include <algorithm>

#include "ledger/losses.h"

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

}  // namespace

void Recovery::restart(std::optional<Layout> previous) {
  previous_ = std::move(previous);
  puller_.cancel_all();
  shards_.clear();
  written_off_.clear();
  loss_accepted_.reset();
  behind_since_ = kNever;
  for (size_t shard = 0; shard < kShards; ++shard) {
    progress_[shard] = {.turn = shard, .moving = previous_.has_value()};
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
  if (context_.caught_up[result.shard]) return;
  // Should this process be replaced, or replace another, its site counts as one lost disk. With all but one
  // of the sources remembering it, one that does survives the other losses that are covered.
  if (result.merged && result.forgetful && progress.forgetful == kNoSite) progress.forgetful = result.source;
  if (!result.merged || (result.forgetful && progress.forgetful != result.source)) {
    // The retry is left to the next plan, so that a full disk does not make the relay spin.
    ++progress.turn;
    return;
  }
  progress.merged.insert(result.source);
  if (result.source_caught_up) progress.vouched.insert(result.source);
  progress.moving |= result.moving;
  if (context_.layout.has(result.former)) progress.formers.insert(result.former);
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
void Recovery::note_lives(Progress& progress, const std::vector<SiteId>& sources) const {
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

bool Recovery::within_cover(Shard shard, const std::vector<SiteId>& absent) const {
  const size_t others_lost = std::ranges::count_if(context_.layout.homes(shard), [&](SiteId home) {
    return std::ranges::count(absent, home) == 0 && roster_.lost_disk(home, shard);
  });
  return absent.size() + others_lost <= context_.layout.losses_covered();
}

bool Recovery::can_do_without(Shard shard, const std::vector<SiteId>& sites) const {
  if (sites.empty()) return true;
  if (std::ranges::any_of(sites, [&](SiteId site) { return roster_.reachable(site); })) return false;
  const size_t covered = context_.layout.losses_covered();
  if (std::ranges::all_of(sites, [&](SiteId site) { return is_written_off(site); }) &&
      (loss_accepted_ || within_cover(shard, sites)))
    return true;
  return covered > 0 && sites.size() + covered < context_.layout.majority() && !progress_[shard].moving &&
         out_of_patience();
}

bool Recovery::has_merged_enough(Shard shard, const std::vector<SiteId>& sources) {
  const Progress& progress = progress_[shard];
  if (progress.vouched.size() >= context_.layout.majority()) return true;
  if (!can_do_without(shard, without(sources, [&](SiteId site) { return progress.has_merged(site); })))
    return false;
  if (!progress.vouched.empty() || roster_.reaches_most_of_city()) return true;
  out_of_patience() ? roster_.watch_all() : roster_.watch_sample();
  return false;
}

// The homes with empty disks, this one among them, if some majority may have had no other copy of an entry.
// A source that has vouched since is left out, because its rows hold any loss that it recorded.
std::vector<SiteId> Recovery::emptied_past_cover(Shard shard, const std::vector<SiteId>& sources) const {
  if (context_.file_past != FilePast::kReplacement) return {};
  const Progress& progress = progress_[shard];
  std::vector<SiteId> emptied{context_.self};
  size_t absent = 0;
  for (const SiteId site : sources) {
    if (!progress.has_merged(site)) {
      ++absent;
    } else if (progress.unfilled.contains(site) && !progress.vouched.contains(site)) {
      emptied.push_back(site);
    }
  }
  // While the sites change, one of the empty disks may be a new site's, which has lost nothing.
  const size_t newcomers = progress.moving && emptied.size() > 1 ? 1 : 0;
  if (emptied.size() + absent < context_.layout.majority() + newcomers) return {};
  return emptied;
}

// Gives true once the shard may go on: it is within the cover, or the loss is on this disk.
bool Recovery::record_loss(Shard shard, const std::vector<SiteId>& sources) {
  Progress& progress = progress_[shard];
  if (progress.loss_recorded || progress.vouched.size() >= context_.layout.majority()) return true;
  if (progress.recording_loss) return false;
  StoreJob job{.kind = StoreJob::Kind::kCopy};
  for (const SiteId site : sources) {
    if (loss_accepted_ && !progress.has_merged(site) && is_written_off(site))
      job.rows.push_back(loss_row(shard, {*loss_accepted_, site}));
  }
  if (job.rows.empty()) {
    for (const SiteId site : emptied_past_cover(shard, sources))
      job.rows.push_back(loss_row(shard, {AcceptedLoss::kUnasked, site}));
  }
  if (job.rows.empty()) return true;
  normalize(job.rows);
  progress.recording_loss = true;
  context_.submit(std::move(job), [&progress](const StoreOutcome& outcome) {
    progress.recording_loss = false;
    progress.loss_recorded = outcome.ok;
  });
  return false;
}

Recovery::Missing Recovery::missing() const {
  bool past_cover = false;
  std::set<SiteId> sites;
  for (const Shard shard : shards_) {
    if (context_.caught_up[shard] || !out_of_patience()) continue;
    const Progress& progress = progress_[shard];
    const std::vector<SiteId> sources = sources_of(shard);
    const size_t able = std::ranges::count_if(sources, [&](SiteId site) {
      return progress.vouched.contains(site) || roster_.caught_up(site, shard);
    });
    const std::vector<SiteId> absent =
        without(sources, [&](SiteId site) { return progress.has_merged(site) || roster_.reachable(site); });
    if (able >= context_.layout.majority() || can_do_without(shard, absent)) continue;
    sites.insert(absent.begin(), absent.end());
    past_cover |= !within_cover(shard, absent);
  }
  return {{sites.begin(), sites.end()}, past_cover};
}

// One source at a time: an empty disk then fetches the rows once, and only compares digests with the others.
void Recovery::advance(Shard shard) {
  Progress& progress = progress_[shard];
  if (context_.caught_up[shard] || progress.pulling) return;
  const std::vector<SiteId> sources = sources_of(shard);
  note_lives(progress, sources);
  for (const SiteId site : progress.formers) roster_.watch(site);

  if (has_merged_enough(shard, sources)) {
    // What the sources knew of each other must be as safe here as their entries.
    if (!std::ranges::all_of(sources, [&](SiteId site) { return roster_.on_disk(site); })) return;
    if (!record_loss(shard, sources)) return;
    context_.caught_up.set(shard);
    progress = {.turn = progress.turn};
    return;
  }
  auto source = std::ranges::find_if(sources, [&](SiteId site) {
    return !progress.vouched.contains(site) && roster_.caught_up(site, shard);
  });
  // Merges in any state would start over when the next home is met.
  if (source == sources.end() && can_do_without(shard, without(sources, [&](SiteId site) {
                                                  return roster_.reachable(site) ||
                                                         (roster_.met(site) && !is_written_off(site));
                                                }))) {
    source = std::ranges::find_if(
        sources, [&](SiteId site) { return !progress.has_merged(site) && roster_.reachable(site); });
  }
  if (source == sources.end()) return;
  progress.unfilled.erase(*source);
  if (!roster_.filled(*source)) progress.unfilled.insert(*source);
  progress.pulling = true;
  puller_.start(shard, *source);
}

void Recovery::repair_next() {
  next_repair_ = context_.now + kRepairPeriod / static_cast<int>(std::max<size_t>(shards_.size(), 1));
  if (shards_.empty()) return;
  const Shard shard = shards_[repair_turn_++ % shards_.size()];
  Progress& progress = progress_[shard];
  if (!context_.caught_up[shard] || progress.pulling) return;
  ++progress.turn;
  const std::vector<SiteId> sources = sources_of(shard);
  const auto source = std::ranges::find_if(sources, [&](SiteId site) { return roster_.reachable(site); });
  if (source == sources.end()) return;
  progress.pulling = true;
  puller_.start(shard, *source);
}

}  // namespace sidelink::ledger
