#include "ledger/replica/puller.h"

#include <algorithm>

#include "ledger/query/losses.h"
#include "ledger/rows/live_rows.h"

namespace sidelink::ledger {
namespace {

// These bound the work that waits for the disk.
constexpr size_t kPiecesAwaitedMax = 4096;
constexpr size_t kRowsUnstoredMax = 49'152;
constexpr size_t kJobWeight = 16;  // in rows
constexpr size_t kSendsPerTickMax = 32;

// A request takes room in the window for all the pieces that it allows. So the first for a range allows few.
constexpr uint8_t kPiecesOfDays = 2;
constexpr uint8_t kPiecesOfCars = 8;
constexpr int kPiecesGrowth = 8;
constexpr size_t kRequestsInAWindow = 4;  // at least, since a reply comes as one burst
constexpr size_t kRunMax = 16;            // neighbours that are fetched as one range

constexpr int kTriesMax = 5;  // each waits twice as long as the last
constexpr Duration kMuteAfter = 500ms;
constexpr size_t kOwnSummariesMax = 8192;

// Even homes that have missed nothing differ in any entry that changes between their two listings.
Duration live_for(const Puller::Options& options) {
  return std::min<Duration>(std::chrono::ceil<std::chrono::seconds>(options.behind) + kChangingFor, kLiveFor);
}

std::span<const Row> rows_of_car(const Page& page, const RowKey& car) {
  const auto first = std::ranges::lower_bound(page.rows, car, std::less{}, &Row::key);
  return {first, std::ranges::upper_bound(first, page.rows.end(), branch(car, Level::kCar).last, std::less{},
                                          &Row::key)};
}

// Of up to three. A home that has just caught up lists many rows, of which only the newest are news to
// another.
bool is_made_of_a_few(uint64_t sum, std::vector<uint64_t> digests) {
  constexpr size_t kDigestsMax = 64;
  digests.resize(std::min(digests.size(), kDigestsMax));
  digests.push_back(0);
  std::ranges::sort(digests);
  for (size_t i = 0; i < digests.size(); ++i) {
    for (size_t j = 0; j <= i; ++j) {
      if (std::ranges::binary_search(digests, sum ^ digests[i] ^ digests[j])) return true;
    }
  }
  return false;
}

// Whether that difference of a car's digests comes from these rows alone. If so, any other row of theirs is
// one of ours, and `lacking` gets those of their live rows that add something. A row that only we list may
// be new to them, or one that they have and no longer list.
bool differ_only_in(uint64_t difference, std::span<const Row> theirs, std::span<const Row> ours,
                    std::vector<Row>& lacking) {
  const size_t lacking_before = lacking.size();
  std::vector<uint64_t> only_ours;
  for (const Row& row : theirs) {
    for (; !ours.empty() && ours.front().key < row.key; ours = ours.subspan(1))
      only_ours.push_back(digest(ours.front()));
    difference ^= digest(row);
    if (ours.empty() || ours.front().key != row.key) {
      lacking.push_back(row);
      continue;
    }
    difference ^= digest(ours.front());
    if (Row own = ours.front(); merge(own, row)) lacking.push_back(row);
    ours = ours.subspan(1);
  }
  for (const Row& row : ours) only_ours.push_back(digest(row));
  if (digests_making(difference, only_ours) || is_made_of_a_few(difference, only_ours)) return true;
  lacking.resize(lacking_before);
  return false;
}

// Background repair must not bring back what closing has dropped. But once the other home has swept the same
// days, the entries that it still has in them may be late ones that no other home holds.
bool dropped_here(const RowKey& day, const Page& ours, const Page& theirs) {
  return ours.closed && day.section() == Section::kEntries && ours.closed->closed(day.day()) &&
         theirs.days_swept != ours.closed->closed_count();
}

}  // namespace

void Puller::start(Shard shard, SiteId source, const Options& options) {
  const uint64_t id = id_next_ += 2;
  pulls_[id] = {{shard, source, roster_.incarnation_of(source).value_or(Incarnation{})}, 1, options};
  pulls_[id].result.partial = options.only.has_value();
  sources_[source].steps.push_front({id, options.only.value_or(shard_range(shard)),
                                     options.only ? Level::kEntry : Level::kDay, kPiecesOfDays});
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
  sources_[pull.result.source].steps.push_back(step);
}

void Puller::tick() {
  if (context_.now >= next_check_) check_requests();
  send_requests();
}

void Puller::send_requests() {
  size_t sent = 0;
  for (auto it = sources_.begin(); it != sources_.end();) {
    auto& [site, source] = *it;
    const size_t window = windows_[site].size();
    const auto next_pieces = [&steps = source.steps, window] {
      return std::min<size_t>(steps.back().pieces, window / kRequestsInAWindow);
    };
    while (!source.steps.empty() && source.pieces + next_pieces() <= window && pieces_ < kPiecesAwaitedMax &&
           rows_unstored_ < kRowsUnstoredMax) {
      if (sent++ == kSendsPerTickMax) {
        next_check_ = context_.now;
        return;
      }
      Step step = source.steps.back();
      step.pieces = next_pieces();
      source.steps.pop_back();
      source.pieces += step.pieces;
      pieces_ += step.pieces;
      const uint64_t id = id_next_ += 2;
      send(id, requests_.emplace(id, Request{step, site, context_.now, JoinedPieces(step.range.first)})
                   .first->second);
    }
    it = source.steps.empty() && source.pieces == 0 ? sources_.erase(it) : std::next(it);
  }
}

void Puller::send(uint64_t id, Request& request) {
  const Step& step = request.step;
  unanswered_since_.try_emplace(request.source, context_.now);
  context_.send(request.source, step.range.first.shard(),
                ListRequest{id + (request.tries > 0 ? 1 : 0), step.range, step.level, step.pieces,
                            live_for(pulls_.at(step.pull).options)});
  request.due = context_.now + windows_[request.source].patience() * (1 << request.tries++);
  next_check_ = std::min(next_check_, request.due);
}

void Puller::check_requests() {
  next_check_ = kNever;
  std::vector<uint64_t> cut_short;
  std::vector<uint64_t> hopeless;
  for (auto& [id, request] : requests_) {
    if (context_.now < request.due) {
      next_check_ = std::min(next_check_, request.due);
      continue;
    }
    windows_[request.source].note_loss();
    if (request.reply.begun()) {
      cut_short.push_back(id);
    } else if (request.tries < kTriesMax && roster_.reachable(request.source)) {
      send(id, request);
    } else {
      hopeless.push_back(request.step.pull);
    }
  }
  for (const uint64_t id : cut_short) end_request(id);
  for (const uint64_t pull : hopeless) abandon(pull);
}

bool Puller::on_reply(SiteId from, Incarnation incarnation, ListReply& reply) {
  unanswered_since_.erase(from);
  const auto found = requests_.find(reply.id & ~uint64_t{1});
  if (found == requests_.end() || found->second.source != from || found->second.step.level != reply.level)
    return false;
  Request& request = found->second;
  Pull& pull = pulls_.at(request.step.pull);
  // What it said before its restart may be gone, and its digests then stood for rows that would never come.
  if (incarnation != pull.result.life) {
    abandon(request.step.pull);
    return true;
  }
  pull.result.source_caught_up &= reply.caught_up;
  pull.result.forgetful |= reply.forgetful;
  pull.result.sealed &= reply.level != Level::kDay || reply.promise.has_value();
  if (reply.promise && context_.at_home[pull.result.shard])
    context_.promise(pull.result.shard, *reply.promise);
  for (const auto& [site, position] : std::exchange(reply.testimony, {}).value_or(Testimony{}))
    context_.sight(site, {position, ShardSet().set(pull.result.shard)});

  Window& window = windows_[from];
  if (reply.id == found->first && !std::exchange(request.answered, true))
    window.note_answer(context_.now - request.first_sent, reply.held, reply.last ? 1 : request.step.pieces,
                       sources_.at(from).pieces);
  request.due = context_.now + window.patience();
  next_check_ = std::min(next_check_, request.due);
  request.reply.add(std::move(reply));
  if (!request.reply.ended()) return true;
  // The replies to later requests may have been queuing behind this one.
  for (auto later = found; later != requests_.end(); ++later) {
    if (later->second.source == from) later->second.due = std::max(later->second.due, request.due);
  }
  end_request(found->first);
  return true;
}

void Puller::end_request(uint64_t id) {
  Request request = std::move(requests_.extract(id).mapped());
  const Step& step = request.step;
  sources_.at(request.source).pieces -= step.pieces;
  pieces_ -= step.pieces;
  Page page = request.reply.take();
  if (page.more) go_on_after(step, page);
  if (step.level == Level::kEntry) {
    context_.counters.rows_copied += page.rows.size();
    store(step.pull, std::move(page.rows));
  } else if (!page.summaries.empty()) {
    pulls_.at(step.pull).result.live_rows += page.rows.size();
    Listing own{
        {step.range.first, branch(page.summaries.back().key, step.level).last}, step.level, kOwnSummariesMax};
    own.live_for = kChangingFor;
    own.compared = true;
    std::ranges::transform(page.rows, std::back_inserter(own.also), &Row::key);
    run_job(step.pull, {.kind = StoreJob::Kind::kList, .listing = std::move(own)},
            [this, step, theirs = std::move(page)](const Page& ours) { descend(step, theirs, ours); });
  }
  finish_one(step.pull);
}

bool Puller::sends_errands(const Pull& pull) const {
  return context_.errand_driver && pull.options.history != Options::History::kAsRows;
}

void Puller::fetch_entries_first(const Step& step) {
  Pull& pull = pulls_.at(step.pull);
  ++pull.unfinished;
  const RowKey& key = step.range.first;
  context_.send_errand({0, key.shard(), pull.result.source, key.day(), key.day(), true}, [this, step] {
    if (!pulls_.contains(step.pull)) return;
    add_step(step);
    finish_one(step.pull);
  });
}

// One range comes a reply at a time. So the rest of a long day is listed by cars, which come side by side.
void Puller::go_on_after(const Step& step, const Page& page) {
  const std::optional<RowKey> rest = key_after(page, step.level);
  if (!rest || step.range.last < *rest) return;
  if (step.whole_day && rest->section() == Section::kEntries && sends_errands(pulls_.at(step.pull)))
    return fetch_entries_first(
        {step.pull, {branch(*rest, Level::kCar).first, step.range.last}, Level::kCar, kPiecesOfCars});
  const bool is_run = step.level == Level::kEntry && step.pieces > kPiecesOfCars &&
                      step.range.first.word_at(0) != step.range.last.word_at(0);
  const auto pieces =
      static_cast<uint8_t>(std::min<int>((is_run ? 1 : kPiecesGrowth) * step.pieces, kPiecesMax));
  const RowKey last = step.whole_day ? branch(*rest, Level::kCar).last : step.range.last;
  add_step({step.pull, {*rest, last}, step.level, step.whole_day ? step.pieces : pieces});
  if (last != step.range.last)
    add_step(
        {step.pull, {key_after(last, Level::kCar).value(), step.range.last}, Level::kCar, kPiecesOfCars});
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
  const size_t weight = kJobWeight + job.rows.size() + job.listing.also.size();
  rows_unstored_ += weight;
  context_.submit(std::move(job), [this, pull, weight, next = std::move(next)](const StoreOutcome& outcome) {
    rows_unstored_ -= std::min(weight, rows_unstored_);
    if (!pulls_.contains(pull)) return;
    if (!outcome.ok) return abandon(pull);
    if (next) next(outcome.page);
    finish_one(pull);
  });
}

// Of a branch that differs here.
bool Puller::is_wanted(const Step& step, const Summary& summary, const Page& theirs, const Page& ours) {
  Pull& pull = pulls_.at(step.pull);
  if (is_stamp(summary.key) && pull.second_walk) return false;
  if (const std::optional<RowKey>& known = pull.options.beginning;
      known && summary.digest == digest({*known, 1}) && !context_.record.held[known->shard()] &&
      !context_.record_on_disk.held[known->shard()]) {
    context_.start_rows[*known] = {*known, 1};
    return false;
  }
  const bool skips = step.level == Level::kDay && context_.caught_up[summary.key.shard()] &&
                     !pull.options.whole && dropped_here(summary.key, ours, theirs);
  pull.result.skipped |= skips;
  return !skips;
}

bool Puller::leaves_out(const Step& step, const RowKey& missing) {
  Pull& pull = pulls_.at(step.pull);
  if (step.level != Level::kDay || !is_packed(missing.section()) || pull.second_walk || !sends_errands(pull))
    return false;
  const Day day = missing.day();
  if (!pull.errand) pull.errand = {0, missing.shard(), pull.result.source, day, day};
  pull.errand->first = std::min(pull.errand->first, day);
  pull.errand->last = std::max(pull.errand->last, day);
  return true;
}

void Puller::descend(const Step& step, const Page& theirs, const Page& ours) {
  std::vector<Step> steps;
  std::vector<Row> lacking;
  size_t run = 0;  // the last step fetches the rows of so many branches, up to the one before this
  auto own = ours.summaries.begin();
  for (const Summary& summary : theirs.summaries) {
    while (own != ours.summaries.end() && own->key < summary.key) ++own;
    const bool present = own != ours.summaries.end() && own->key == summary.key;
    const size_t run_before = std::exchange(run, 0);
    if ((present && own->digest == summary.digest) || !is_wanted(step, summary, theirs, ours)) continue;
    if (!present && leaves_out(step, summary.key)) continue;
    if (present && step.level == Level::kCar &&
        differ_only_in(own->digest ^ summary.digest, rows_of_car(theirs, summary.key),
                       rows_of_car(ours, summary.key), lacking))
      continue;
    const KeyRange range = branch(summary.key, step.level);
    const bool few_rows = is_stamp(summary.key) && !context_.caught_up[summary.key.shard()];
    const Level level = present && !few_rows ? below(step.level) : Level::kEntry;
    // Neighbours share a fetch, to fill its replies. Days do not, so that they come side by side.
    if (level == Level::kEntry && step.level != Level::kDay) run = run_before % kRunMax + 1;
    if (run > 1) {
      steps.back().range.last = range.last;
      if (step.level == Level::kCar) steps.back().pieces = 2 * run;
    } else if (step.level == Level::kDay && !is_stamp(summary.key)) {
      steps.push_back({step.pull, range, level, kPiecesOfCars, level == Level::kEntry});
    } else {
      steps.push_back({step.pull, range, level});
    }
  }
  for (const Step& next : steps) add_step(next);
  context_.counters.rows_copied += lacking.size();
  if (!lacking.empty())
    run_job(step.pull, {.kind = StoreJob::Kind::kSave, .rows = std::move(lacking)}, nullptr);
}

void Puller::finish_one(uint64_t pull) {
  const auto found = pulls_.find(pull);
  Pull& state = found->second;
  if (--state.unfinished > 0) return;
  state.result.left_history = state.errand && state.options.history == Options::History::kLeftOut;
  if (state.errand && !state.result.left_history && !std::exchange(state.second_walk, true))
    return context_.send_errand(*state.errand, [this, pull, shard = state.result.shard] {
      if (pulls_.contains(pull)) add_step({pull, shard_range(shard)});
    });
  if (!state.stamps.empty() && !state.result.skipped && !state.result.left_history) {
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
  const size_t pieces_before = source.pieces;
  std::erase_if(requests_, [&](const auto& request) {
    const Step& step = request.second.step;
    source.pieces -= step.pull == pull ? step.pieces : 0;
    return step.pull == pull;
  });
  pieces_ -= pieces_before - source.pieces;
  pulls_.erase(found);
}

}  // namespace sidelink::ledger
