#include "ledger/sqlite/writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kFoldRowsUsual = 1000;  // in one batch, so that no acknowledgement waits long behind folding

constexpr int kCheckpointPages = 4000;
constexpr int kLogPagesMax = 4 * kCheckpointPages;
constexpr Duration kSweepTime = 10ms;  // an acknowledgement may wait this much longer
// Each bulk copy makes the sweeper start its shard again, so it waits for a pause in them.
constexpr Duration kSweepAfterCopy = 100ms;

// 10 million entries are read in about 17 minutes.
constexpr size_t kScrubRows = 1000;
constexpr Duration kScrubInterval = 100ms;
constexpr Duration kScrubRest = 10min;

Instant time_now() {
  return Instant{std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch())};
}

// What a batch of jobs writes.
struct Batch {
  explicit Batch(std::span<const StoreJob> jobs);

  ShardSet listed;
  size_t rows_logged = 0;
  std::vector<Row> merged;
  const Membership* membership = nullptr;
  bool copies = false;
  bool changes_outbox = false;
  std::vector<const DayFile*> days;
};

Batch::Batch(std::span<const StoreJob> jobs) {
  for (const StoreJob& job : jobs) {
    for (const Row& row : job.rows) {
      const bool is_logged = job.kind == StoreJob::Kind::kSave && row.key.section() == Section::kEntries;
      is_logged ? void(++rows_logged) : merged.push_back(row);
    }
    copies |= job.kind == StoreJob::Kind::kCopy;
    if (job.day) days.push_back(&*job.day);
    changes_outbox |= !job.outbox.empty();
    if (job.kind == StoreJob::Kind::kRemember) membership = &job.membership;
    if (job.kind == StoreJob::Kind::kList && job.listing.level <= Level::kCar)
      listed.set(job.listing.range.first.shard());
  }
}

}  // namespace

Writer::Writer(const std::filesystem::path& path, const std::string& vfs, const FleetMark& fleet,
               Duration fold_age)
    : file_(path, Database::Access::kWrite, vfs, fleet), fold_age_(fold_age), commits_(file_.commits()) {
  live_.set_time(time_now());
  file_.read_log([&](uint64_t id, std::span<const Row> rows) {
    note_logged(id, rows);
    log_next_ = id + 1;
  });
  file_.database().execute("PRAGMA journal_mode = WAL; PRAGMA journal_size_limit = 67108864");
  // This replaces SQLite's own checkpoint, which would come between a commit and its outcomes.
  const auto note_commit = [](void* writer, sqlite3*, const char*, int pages) {
    static_cast<Writer*>(writer)->wal_pages_ = pages;
    static_cast<Writer*>(writer)->committed_ = true;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(file_.database().handle(), note_commit, this);
}

// SQLite's index of its log is in our memory, so it would add to an older log that was copied over ours.
void Writer::on_own_log(const std::function<void()>& work) {
  const auto last_frame = [&](const Bytes& expected) {
    Bytes found = file_.database().log_frame(wal_pages_);
    if (found.empty() || (!expected.empty() && found != expected))
      throw FileChanged("its log lacks the last commit");
    return found;
  };
  Bytes before = std::exchange(last_frame_, {});  // work that fails may have begun the log anew
  if (!before.empty()) last_frame(before);
  committed_ = false;
  work();
  last_frame_ = committed_ ? last_frame({}) : std::move(before);
}

void Writer::note_logged(uint64_t id, std::span<const Row> rows) {
  live_.add(rows);
  for (const Row& row : rows) {
    std::optional<Unfolded>& shard = unfolded_[row.key.shard()];
    if (!shard && row.key.section() == Section::kEntries) shard = {id, Clock::now()};
  }
}

uint64_t Writer::first_logged_outside(const ShardSet& shards) const {
  uint64_t first = log_next_;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::optional<Unfolded>& unfolded = unfolded_[shard];
    if (unfolded && !shards[shard]) first = std::min(first, unfolded->log_first);
  }
  return first;
}

ShardSet Writer::due_folds(size_t rows_max) const {
  ShardSet folds;
  const Clock::time_point now = Clock::now();
  std::vector<std::pair<uint64_t, Shard>> due;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::optional<Unfolded>& unfolded = unfolded_[shard];
    // Shards that were folded in step would also merge their runs all at once.
    const Duration age = fold_age_ - fold_age_ * static_cast<int>(shard % 16) / 40;
    if (unfolded && unfolded->since + age < now) due.emplace_back(unfolded->log_first, shard);
  }
  std::ranges::sort(due);
  for (size_t i = 0, rows = 0; i < due.size() && rows < rows_max;
       rows += live_.count_unfolded(due[i++].second))
    folds.set(due[i].second);
  return folds;
}

std::vector<StoreOutcome> Writer::perform(std::span<const StoreJob> jobs) {
  live_.set_time(time_now());
  on_own_log([&] { write(jobs); });
  std::vector<StoreOutcome> outcomes;
  const Transaction snapshot(file_.database());
  file_.expect_commits(commits_);
  for (const StoreJob& job : jobs) {
    StoreOutcome& outcome = outcomes.emplace_back(StoreOutcome{true});
    if (job.kind == StoreJob::Kind::kRecall)
      outcome.page.rows = file_.outbox(job.listing.range, job.listing.limit);
    if (job.kind == StoreJob::Kind::kList) outcome.page = list(job.listing);
  }
  return outcomes;
}

Page Writer::list(const Listing& listing) {
  const KeyRange& range = listing.range;
  LiveRows::Growth unfolded;
  if (listing.level <= Level::kCar) {
    const KeyRange whole{branch(range.first, listing.level).first, branch(range.last, listing.level).last};
    unfolded = live_.growth(whole, find_, false);
  } else {
    unfolded.rows = live_.unfolded(range);
  }
  Page page = file_.list(listing, unfolded);
  live_.add_to(page, listing, find_);
  sweeper_.describe(range.first.shard(), page);
  return page;
}

// The sweeper sees only the tables, and must have its turn before another home takes a repeat for a late
// entry.
bool Writer::has_late_unfolded(Shard shard) const {
  Page page;
  sweeper_.describe(shard, page);
  return page.closed && page.closed->closed_count() > 0 &&
         std::ranges::any_of(live_.unfolded_days(shard_range(shard)), [&](const RowKey& key) {
           return !is_plausible(key.day()) || page.closed->closed(key.day());
         });
}

void Writer::write(std::span<const StoreJob> jobs) {
  Batch batch(jobs);
  if (batch.copies) sweep_due_ = Clock::now() + kSweepAfterCopy;
  ShardSet folds = due_folds(std::max(kFoldRowsUsual, batch.rows_logged));
  for (size_t shard = 0; shard < kShards && (folds | batch.listed).any(); ++shard) {
    if (batch.listed[shard] && has_late_unfolded(shard)) folds.set(shard);
    if (folds[shard]) live_.forget_names(shard);
  }
  // The first batch always commits, so that no job succeeds on a disk that cannot be written.
  if (synced_ && !batch.changes_outbox && batch.rows_logged == 0 && folds.none() && batch.merged.empty() &&
      batch.days.empty() && batch.membership == nullptr)
    return;
  normalize(batch.merged);
  absl::Cleanup unless_committed = [&] {
    for (size_t shard = 0; shard < kShards; ++shard) live_.forget_names(shard);
    live_.doubt_tables();
  };
  const Bytes log = batch_for_log(jobs, live_);

  Transaction transaction(file_.database());
  file_.expect_commits(commits_);
  file_.set_commits(commits_ + 1);
  if (!log.empty()) file_.append_log(log_next_, log);
  if (batch.membership != nullptr) file_.set_membership(*batch.membership);
  for (const StoreJob& job : jobs) file_.change_outbox(job);
  std::vector<RowKey> folded_cars;
  for (size_t shard = 0; shard < kShards && folds.any(); ++shard) {
    if (!folds[shard]) continue;
    const LiveRows::Growth growth = live_.growth(shard_range(shard), find_, true);
    file_.entries().fold(growth);
    std::ranges::transform(growth.cars, std::back_inserter(folded_cars), &Summary::key);
  }
  file_.merge(batch.merged);
  for (const DayFile* day : batch.days) file_.adopt(*day, true);
  if (folds.any()) file_.drop_log_before(first_logged_outside(folds));
  transaction.commit();
  std::move(unless_committed).Cancel();

  synced_ = true;
  ++commits_;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (folds[shard] && std::exchange(unfolded_[shard], std::nullopt)) live_.note_folded(shard);
  }
  live_.note_changed_in_tables(batch.merged);
  for (const RowKey& car : folded_cars) sweeper_.note_written(car);
  for (const Row& row : batch.merged) sweeper_.note_written(row.key);
  for (const DayFile* day : batch.days)
    sweeper_.note_written(car_day_key(day->label().shard, Section::kLegs, day->label().day()));
  for (const StoreJob& job : jobs) {
    if (job.kind == StoreJob::Kind::kSave) note_logged(log_next_, job.rows);
  }
  ++log_next_;
}

// It rests for as long as it has worked.
void Writer::sweep() {
  const Clock::time_point began = Clock::now();
  Transaction transaction(file_.database());
  while (sweeper_.has_work() && Clock::now() < began + kSweepTime) {
    const std::vector<Row> rows = sweeper_.step();
    live_.note_changed_in_tables(rows);
    file_.erase(rows);
  }
  transaction.commit();
  const Clock::time_point ended = Clock::now();
  sweep_due_ = ended + (ended - began);
}

// Likewise.
void Writer::merge_runs() {
  const Clock::time_point began = Clock::now();
  Transaction transaction(file_.database());
  file_.merge_some_runs();
  transaction.commit();
  const Clock::time_point ended = Clock::now();
  merge_due_ = ended + (ended - began);
}

bool Writer::log_too_long() const { return wal_pages_ > kLogPagesMax; }

void Writer::restart_log() {
  on_own_log([&] {
    wal_pages_ = 0;
    file_.database().execute("PRAGMA wal_checkpoint(PASSIVE)");
    synced_ = false;  // the next commit begins the log anew, and must come before the next reader
    write({});
  });
}

void Writer::maintain() {
  on_own_log([&] { tidy(); });
}

void Writer::tidy() {
  file_.files().delete_removed();
  if (wal_pages_ < wal_pages_checkpointed_) wal_pages_checkpointed_ = 0;  // the log has started over
  if (wal_pages_ >= wal_pages_checkpointed_ + kCheckpointPages) {
    wal_pages_checkpointed_ = wal_pages_;
    file_.database().execute("PRAGMA wal_checkpoint(PASSIVE)");
  } else if (file_.entries().runs().may_merge() && Clock::now() >= merge_due_) {
    merge_runs();
  } else if (sweeper_.has_work() && Clock::now() >= sweep_due_) {
    sweep();
  } else if (Clock::now() >= scrub_due_) {
    const std::optional<RowKey> next = file_.scrub(scrub_next_, kScrubRows);
    scrub_next_ = next.value_or(RowKey{});
    scrub_due_ = Clock::now() + (next ? kScrubInterval : kScrubRest);
  }
}

}  // namespace sidelink::ledger
