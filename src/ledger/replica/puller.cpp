#include "ledger/replica/puller.h"

#include <algorithm>

#include "ledger/query/losses.h"

namespace sidelink::ledger {
namespace {

// The windows bound the burst of replies that repairs could queue behind, and the work that waits for the
// disk.
constexpr size_t kRequestsMax = 256;
constexpr size_t kRequestsPerSourceMax = 96;
constexpr size_t kRowsUnstoredMax = 16'384;
constexpr size_t kJobWeight = 16;  // in rows
constexpr size_t kSendsPerTickMax = 32;

// Many ranges are fetched side by side. If they were stored reply by reply, each would rewrite pages of its
// own at every sync.
constexpr size_t kRowsGathered = 256;

constexpr Duration kRetryFirst = 100ms;  // doubles with each try
constexpr int kTriesMax = 5;
constexpr Duration kMuteAfter = 500ms;
constexpr Duration kBurst = 10ms;  // of paced requests
constexpr size_t kOwnSummariesMax = 1024;

// Background repair must not bring back what closing has dropped. But once the other home has swept the same
// days, the entries that it still has in them may be late ones that no other home holds.
bool dropped_here(const RowKey& day, const Page& ours, const Page& theirs) {
  return ours.closed && day.section() == Section::kEntries && ours.closed->closed(day.day()) &&
         theirs.days_swept != ours.closed->closed_count();
}

}  // namespace

void Puller::start(Shard shard, SiteId source, const Options& options) {
  const uint64_t id = id_next_++;
  pulls_[id] = {{shard, source, roster_.incarnation_of(source).value_or(Incarnation{})}, 1, options};
  pulls_[id].result.partial = options.only.has_value();
  sources_[source].steps.push_front(
      {id, options.only.value_or(shard_range(shard)), options.only ? Level::kEntry : Level::kDay});
}

void Puller::cancel(const ShardSet& shards) {
  for (auto next = pulls_.begin(); next != pulls_.end();) {
    if (const auto pull = next++; shards[pull->second.result.shard]) forget(pull->first);
  }
  std::erase_if(results_, [&](const PullResult& result) { return shards[result.shard]; });
  if (pulls_.empty()) rows_unstored_ = 0;  // a lost file's jobs never end
}

bool Puller::is_mute(SiteId source) const {
  const auto since = unanswered_since_.find(source);
  return since != unanswered_since_.end() && context_.now - since->second >= kMuteAfter;
}

void Puller::add_step(Step step) {
  Pull& pull = pulls_.at(step.pull);
  ++pull.unfinished;
  sources_[pull.result.source].steps.push_back(std::move(step));
}

void Puller::tick() {
  if (context_.now >= next_check_) check_requests();
  send_requests();
}

void Puller::send_requests() {
  size_t sent = 0;
  for (auto it = sources_.begin(); it != sources_.end();) {
    auto& [site, source] = *it;
    while (!source.steps.empty() && source.requests < kRequestsPerSourceMax &&
           requests_.size() < kRequestsMax && rows_unstored_ < kRowsUnstoredMax) {
      if (sent++ == kSendsPerTickMax || next_send_ > context_.now + kBurst) {
        next_check_ = std::min(next_check_, std::max(context_.now, next_send_));
        return;
      }
      next_send_ = std::max(next_send_, context_.now) + gap_;
      const uint64_t id = id_next_++;
      send(id, requests_[id] = {std::move(source.steps.back()), site});
      source.steps.pop_back();
      ++source.requests;
    }
    it = source.steps.empty() && source.requests == 0 ? sources_.erase(it) : std::next(it);
  }
}

void Puller::send(uint64_t id, Request& request) {
  unanswered_since_.try_emplace(request.source, context_.now);
  context_.send(request.source, request.step.range.first.shard(),
                ListRequest{id, request.step.range, request.step.level});
  request.due = context_.now + kRetryFirst * (1 << request.tries++);
  next_check_ = std::min(next_check_, request.due);
}

void Puller::check_requests() {
  next_check_ = kNever;
  std::vector<uint64_t> hopeless;
  for (auto& [id, request] : requests_) {
    if (context_.now < request.due) {
      next_check_ = std::min(next_check_, request.due);
    } else if (request.tries < kTriesMax && roster_.reachable(request.source)) {
      send(id, request);
    } else {
      hopeless.push_back(request.step.pull);
    }
  }
  for (const uint64_t pull : hopeless) abandon(pull);
}

bool Puller::on_reply(SiteId from, Incarnation incarnation, ListReply& reply) {
  unanswered_since_.erase(from);
  const auto found = requests_.find(reply.id);
  if (found == requests_.end() || found->second.source != from || found->second.step.level != reply.level)
    return false;
  Step step = std::move(found->second.step);
  requests_.erase(found);
  --sources_.at(from).requests;
  Pull& pull = pulls_.at(step.pull);
  // What it said before its restart may be gone, and its digests then stood for rows that would never come.
  if (incarnation != pull.result.life) {
    abandon(step.pull);
    return true;
  }
  pull.result.source_caught_up &= reply.caught_up;
  pull.result.forgetful |= reply.forgetful;
  pull.result.sealed &= step.level != Level::kDay || reply.promise.has_value();
  if (reply.promise && context_.at_home[pull.result.shard])
    context_.promise(pull.result.shard, *reply.promise);
  for (const auto& [site, stamp] : std::move(reply.testimony).value_or(Testimony{}))
    context_.sight(site, {stamp, ShardSet().set(pull.result.shard)});

  Page& page = reply.page;
  context_.counters.rows_copied += page.rows.size();
  std::vector<Row> rows = std::exchange(step.rows, {});
  std::ranges::move(page.rows, std::back_inserter(rows));
  if (!page.rows.empty() || !page.summaries.empty()) {
    const RowKey last = page.rows.empty() ? page.summaries.back().key : rows.back().key;
    const std::optional<RowKey> rest = key_after(last, step.level);
    if (page.more && rest && rest->shard() == pull.result.shard) {
      Step next{step.pull, {*rest, step.range.last}, step.level};
      if (rows.size() < kRowsGathered) next.rows.swap(rows);
      add_step(std::move(next));
    }
    if (step.level != Level::kEntry) {
      const Listing own{{step.range.first, branch(last, step.level).last}, step.level, kOwnSummariesMax};
      run_job(step.pull, {.kind = StoreJob::Kind::kList, .listing = own},
              [this, step, theirs = std::move(page)](const Page& ours) { descend(step, theirs, ours); });
    }
  }
  store(step.pull, std::move(rows));
  finish_one(step.pull);
  return true;
}

void Puller::store(uint64_t pull, std::vector<Row> rows) {
  const auto waits = [](const Row& row) { return is_stamp(row.key) && !is_beginning(row.key); };
  if (Pull& state = pulls_.at(pull); !state.second_walk)
    std::ranges::copy_if(rows, std::back_inserter(state.stamps), waits);
  std::erase_if(rows, waits);
  // Homes that start together must not wait for a sync of each other's starts.
  std::erase_if(rows, [&](const Row& row) {
    const Shard shard = row.key.shard();
    const bool rides = is_beginning(row.key) && context_.record.held[shard] && !context_.caught_up[shard];
    if (rides) context_.start_rows[row.key] = row;
    return rides;
  });
  if (!rows.empty()) run_job(pull, {.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)}, nullptr);
}

void Puller::run_job(uint64_t pull, StoreJob job, std::function<void(const Page&)> next) {
  ++pulls_.at(pull).unfinished;
  const size_t weight = kJobWeight + job.rows.size();
  rows_unstored_ += weight;
  context_.submit(std::move(job), [this, pull, weight, next = std::move(next)](const StoreOutcome& outcome) {
    rows_unstored_ -= std::min(weight, rows_unstored_);
    if (!pulls_.contains(pull)) return;
    if (!outcome.ok) return abandon(pull);
    if (next) next(outcome.page);
    finish_one(pull);
  });
}

void Puller::descend(const Step& step, const Page& theirs, const Page& ours) {
  std::vector<Step> steps;
  bool fetching = false;  // the last step fetches rows, up to the branch before this one
  auto own = ours.summaries.begin();
  for (const Summary& summary : theirs.summaries) {
    while (own != ours.summaries.end() && own->key < summary.key) ++own;
    const bool present = own != ours.summaries.end() && own->key == summary.key;
    const bool follows = std::exchange(fetching, false);
    if (present && own->digest == summary.digest) continue;
    if (is_stamp(summary.key) && pulls_.at(step.pull).second_walk) continue;
    if (const std::optional<RowKey>& known = pulls_.at(step.pull).options.beginning;
        known && summary.digest == digest({*known, 1}) && !context_.record.held[known->shard()] &&
        !context_.record_on_disk.held[known->shard()]) {
      context_.start_rows[*known] = {*known, 1};
      continue;
    }
    if (step.level == Level::kDay && context_.caught_up[summary.key.shard()] &&
        !pulls_.at(step.pull).options.whole && dropped_here(summary.key, ours, theirs)) {
      pulls_.at(step.pull).result.skipped = true;
      continue;
    }
    const KeyRange range = branch(summary.key, step.level);
    const bool few_rows = is_stamp(summary.key) && !context_.caught_up[summary.key.shard()];
    const Level level = present && !few_rows ? below(step.level) : Level::kEntry;
    // Neighbours share a fetch, to fill its replies. Days do not, so that they come side by side.
    fetching = level == Level::kEntry && step.level != Level::kDay;
    if (fetching && follows) {
      steps.back().range.last = range.last;
    } else {
      steps.push_back({step.pull, range, level});
    }
  }
  for (const Step& next : steps) add_step(next);
}

void Puller::finish_one(uint64_t pull) {
  const auto found = pulls_.find(pull);
  Pull& state = found->second;
  if (--state.unfinished > 0) return;
  if (!state.stamps.empty() && !state.result.skipped) {
    if (!std::exchange(state.second_walk, true)) return add_step({pull, shard_range(state.result.shard)});
    normalize(state.stamps);
    return run_job(pull, {.kind = StoreJob::Kind::kCopy, .rows = std::exchange(state.stamps, {})}, nullptr);
  }
  state.result.merged = true;
  results_.push_back(state.result);
  pulls_.erase(found);
}

void Puller::abandon(uint64_t pull) {
  const auto found = pulls_.find(pull);
  if (found == pulls_.end()) return;
  results_.push_back(found->second.result);
  ++context_.counters.pulls_abandoned;
  forget(pull);
}

void Puller::forget(uint64_t pull) {
  const auto found = pulls_.find(pull);
  Source& source = sources_[found->second.result.source];
  std::erase_if(source.steps, [&](const Step& step) { return step.pull == pull; });
  source.requests -=
      std::erase_if(requests_, [&](const auto& request) { return request.second.step.pull == pull; });
  pulls_.erase(found);
}

}  // namespace sidelink::ledger
