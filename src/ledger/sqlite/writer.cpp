#include "ledger/sqlite/writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <future>

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

constexpr size_t kFoldRowsUsual = 1000;  // in one batch, so that no acknowledgement waits long behind folding

constexpr size_t kThreads = 3;  // that read the log, or list
constexpr size_t kRowsWorthThreads = 5000;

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
  std::vector<DayLabel> bad_drafts;
};

bool writes_in_day_of(const StoreJob& job, const DayLabel& file) {
  const auto is_in_it = [&](Shard shard, Day day) { return shard == file.shard && day == file.day(); };
  return (job.day && is_in_it(job.day->label().shard, job.day->label().day())) ||
         std::ranges::any_of(job.rows, [&](const Row& row) {
           return is_packed(row.key.section()) && is_in_it(row.key.shard(), row.key.day());
         });
}

Batch::Batch(std::span<const StoreJob> jobs) {
  for (const StoreJob& job : jobs) {
    for (const Row& row : job.rows) {
      const bool is_logged = job.kind == StoreJob::Kind::kSave && row.key.section() == Section::kEntries;
      is_logged ? void(++rows_logged) : merged.push_back(row);
    }
    copies |= job.kind == StoreJob::Kind::kCopy;
    if (job.day) days.push_back(&*job.day);
    if (job.bad_draft) bad_drafts.push_back(*job.bad_draft);
    changes_outbox |= !job.outbox.empty();
    if (job.kind == StoreJob::Kind::kRemember) membership = &job.membership;
    if (job.kind == StoreJob::Kind::kList && job.listing.level <= Level::kCar)
      listed.set(job.listing.range.first.shard());
  }
}

}  // namespace

Writer::Writer(const std::filesystem::path& path, const std::string& vfs, const FleetMark& fleet,
               Duration fold_age)
    : file_(path, Database::Access::kWrite, vfs, fleet),
      open_reader_(
          [=] { return std::make_unique<LedgerFile>(path, Database::Access::kReadAlone, vfs, fleet); }),
      fold_age_(fold_age),
      commits_(file_.commits()) {
  live_.set_time(time_now() - kChangingFor);
  read_log(
      file_.database(), [&](uint64_t id, std::span<const Row> rows) { note_logged(id, rows); }, kThreads);
  log_next_ = file_.database().value_of("SELECT max(id) FROM log") + 1;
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

void Writer::note_logged(uint64_t id, std::span<const Row> rows, Cut after) {
  live_.add(rows, false, after);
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
    const Duration age =
        fold_age_ * (live_.is_being_read(shard) ? 2 : 1) - fold_age_ * static_cast<int>(shard % 16) / 40;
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
  std::vector<StoreOutcome> outcomes(jobs.size(), {.ok = true});
  write_what_can_be(jobs, outcomes);
  const Transaction snapshot(file_.database());
  file_.expect_commits(commits_);
  for (size_t i = 0; i < jobs.size(); ++i) {
    if (jobs[i].kind == StoreJob::Kind::kRecall)
      outcomes[i].page.rows = file_.outbox(jobs[i].listing.range, jobs[i].listing.limit);
  }
  list_all(jobs, outcomes);
  return outcomes;
}

void Writer::write_what_can_be(std::span<const StoreJob> jobs, std::span<StoreOutcome> outcomes) {
  for (std::vector<StoreJob> rest;; jobs = rest) {
    try {
      return on_own_log([&] { write(jobs); });
    } catch (const DayFileDamaged& error) {
      on_bad_file(error.label);
      const auto needs_it = [&](const StoreJob& job) { return writes_in_day_of(job, error.label); };
      if (std::ranges::none_of(jobs, needs_it)) throw;
      if (rest.empty()) rest.assign(jobs.begin(), jobs.end());
      for (size_t i = 0; i < rest.size(); ++i) {
        if (!needs_it(rest[i])) continue;
        rest[i] = {};
        outcomes[i] = {.lacks_file = true};
      }
    }
  }
}

// Catching up is mostly listings of live rows, and those of different shards have nothing in common.
void Writer::list_all(std::span<const StoreJob> jobs, std::span<StoreOutcome> outcomes) {
  std::map<Shard, std::vector<size_t>> by_shard;
  for (size_t i = 0; i < jobs.size(); ++i) {
    if (jobs[i].kind == StoreJob::Kind::kList) by_shard[jobs[i].listing.range.first.shard()].push_back(i);
  }
  std::vector<std::span<const size_t>> shares;
  size_t rows = 0;
  for (const auto& [shard, indices] : by_shard) {
    shares.emplace_back(indices);
    rows += live_.count_unfolded(shard);
  }
  std::atomic<size_t> next = 0;
  const auto work = [&](LedgerFile& file) {
    for (size_t share = next++; share < shares.size(); share = next++) {
      for (const size_t i : shares[share]) {
        try {
          outcomes[i].page = list(file, jobs[i].listing);
        } catch (const DayFileDamaged& error) {
          on_bad_file(error.label);
          outcomes[i] = {.lacks_file = true};
        }
      }
    }
  };
  const size_t threads = rows < kRowsWorthThreads ? 1 : std::min(shares.size(), kThreads);
  while (readers_.size() + 1 < threads) readers_.push_back(open_reader_());
  std::vector<std::future<void>> helpers;
  for (size_t i = 0; i + 1 < threads; ++i) {
    helpers.push_back(std::async(std::launch::async | std::launch::deferred, [&, &file = *readers_[i]] {
      const Transaction snapshot(file.database());
      file.expect_commits(commits_);
      work(file);
    }));
  }
  work(file_);
  for (std::future<void>& helper : helpers) helper.get();
}

void Writer::fold_all(Duration time_max) {
  fold_age_ = 0s;
  for (const auto end = Clock::now() + time_max; due_folds(1).any() && Clock::now() < end;) perform({});
}

Page Writer::list(LedgerFile& file, const Listing& listing) {
  const LiveRows::Find find = [&](std::span<const RowKey> keys) { return file.entries().of_streams(keys); };
  const KeyRange& range = listing.range;
  // A pull copies nothing that a later write has brought already, so that write must now stand for it.
  if (listing.compared) live_.end_cut(range.first.shard());
  LiveRows::Growth unfolded;
  if (listing.level <= Level::kCar) {
    const KeyRange whole{branch(range.first, listing.level).first, branch(range.last, listing.level).last};
    unfolded = live_.growth(whole, find, false);
  } else {
    unfolded.rows = live_.unfolded(range);
  }
  Page page = file.list(listing, unfolded);
  live_.add_to(page, listing, find);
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
      batch.days.empty() && batch.bad_drafts.empty() && batch.membership == nullptr)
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
  for (const DayLabel& draft : batch.bad_drafts) {
    if (!file_.is_decided(draft)) file_.files().remove(draft.shard, draft.statement);
  }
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
    if (job.kind == StoreJob::Kind::kSave) note_logged(log_next_, job.rows, job.after);
  }
  ++log_next_;
}

// It rests for as long as it has worked.
void Writer::sweep() {
  const Clock::time_point began = Clock::now();
  Transaction transaction(file_.database());
  while (sweeper_.has_work() && Clock::now() < began + kSweepTime) {
    try {
      const std::vector<Row> rows = sweeper_.step();
      live_.note_changed_in_tables(rows);
      file_.erase(rows);
    } catch (const DayFileDamaged& error) {
      on_bad_file(error.label);  // the shard is swept again once the file is back
    }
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

// A file is mostly free once its closed days have gone into files. Open days alone never leave it so. It is
// written anew only at a start, so that the homes of a shard do not all stand still at once.
void Writer::give_room_back() {
  constexpr int64_t kFreeBytesMin = 4 << 20;
  constexpr int64_t kUsedBytesMax = int64_t{4} << 30;  // which are written twice while nothing else is
  Database& database = file_.database();
  const auto bytes_of = [&](const char* pages) {
    return database.value_of(pages) * database.value_of("PRAGMA page_size");
  };
  const int64_t free = bytes_of("PRAGMA freelist_count");
  const int64_t used = bytes_of("PRAGMA page_count") - free;
  if (!std::exchange(tidied_, true) && used <= kUsedBytesMax && free >= std::max(kFreeBytesMin, 4 * used))
    database.execute("VACUUM");
  // It is cut short by a checkpoint that no reader holds up.
  std::error_code error;
  const uintmax_t size = std::filesystem::file_size(sqlite3_db_filename(database.handle(), "main"), error);
  shrunk_ = error || std::cmp_less_equal(size, bytes_of("PRAGMA page_count"));
  if (!shrunk_) database.execute("PRAGMA wal_checkpoint(PASSIVE)");
}

void Writer::tidy() {
  file_.files().delete_removed();
  if (!shrunk_) give_room_back();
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
