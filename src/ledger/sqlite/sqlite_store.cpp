#include "ledger/sqlite/sqlite_store.h"

#include <condition_variable>
#include <deque>
#include <future>
#include <thread>

#include "base/background.h"
#include "base/overdue.h"
#include "ledger/sqlite/filer.h"
#include "ledger/sqlite/store_view.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kIdleInterval = 100ms;

// Saves are this far apart, because a fast disk would otherwise sync for every datagram.
constexpr Duration kSaveSpacing = 5ms;
// Each sync also rewrites a few pages and brings each peer a vote, so a store that has had several at once
// waits for more.
constexpr Duration kSaveSpacingBusy = 20ms;

constexpr int kNiceness = 10;

// Where those jobs may have made a statement whole, or decided.
ShardSet shards_closed_by(std::span<const StoreJob> jobs) {
  ShardSet shards;
  for (const StoreJob& job : jobs) {
    if (job.day) shards.set(job.day->label().shard);
    for (const Row& row : job.rows) {
      const Section section = row.key.section();
      if (section != Section::kEntries && (section == Section::kBallots || is_packed(section)))
        shards.set(row.key.shard());
    }
  }
  return shards;
}

class SqliteStore final : public Store {
 public:
  explicit SqliteStore(SqliteOptions options)
      : options_(std::move(options)),
        file_(options_.folder, options_.vfs, options_.read_patience, options_.fleet),
        overdue_(options_.write_patience) {}
  ~SqliteStore() override;

  Result<> open() {
    return file_.open().map([&] {
      outbox_ = file_.take_outbox();
      filer_.emplace(file_, options_.folder, options_.fleet,
                     [this](StoreJob job) { return save(std::move(job)); });
      thread_ = std::thread([this] { run(); });
    });
  }

  void submit(StoreJob job, Instant now) override;
  std::optional<StoreOutcome> poll(Instant now) override;
  Instant next_wakeup() const override { return outcomes_waiting_ > 0 ? kLongAgo : kNever; }
  Result<> save(std::vector<Row> rows) override;
  Result<> save_copied(std::vector<Row> rows) override {
    return save({.kind = StoreJob::Kind::kCopy, .rows = std::move(rows)});
  }
  Result<> save_day(Bytes file) override {
    return timely().and_then([&] { return filer_.value().save(std::move(file)); });
  }
  Result<std::vector<DayLabel>> day_files(Shard shard, Day first, Day last) const override;
  Result<DayFile> day_file(Shard shard, StreamId statement) const override;
  void doubt_day_file(Shard shard, StreamId statement) const override { file_.doubt(shard, statement); }
  std::vector<DayLabel> lacking_files() const override { return filer_.value().lacking(); }
  Membership membership() const override { return file_.membership(); }
  std::vector<Row> take_outbox() override { return std::exchange(outbox_, {}); }
  uint64_t generation() const override { return file_.generation(); }
  uint64_t commits() const override { return file_.commits(); }
  bool damaged() const override { return file_.damaged(); }
  Result<> timely() const override { return overdue_.check(); }
  void replace_damaged_file() override { may_replace_ = true; }
  Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const override {
    return StoreView(file_).scan(ranges, visit);
  }
  Result<std::vector<Summary>> skim(std::span<const KeyRange> ranges, std::span<const Row> legs,
                                    const RowVisitor& visit) const override {
    return StoreView(file_).skim(ranges, legs, visit);
  }
  Result<std::vector<RowKey>> days(const KeyRange& range) const override {
    return StoreView(file_).days(range);
  }
  Result<std::vector<Summary>> cars(std::span<const KeyRange> ranges) const override {
    return StoreView(file_).cars(ranges);
  }
  std::vector<Row> changing(const KeyRange& range) const override { return StoreView(file_).changing(range); }
  std::unique_ptr<RowSource> before(Cut cut) const override {
    return std::make_unique<StoreView>(file_, cut);
  }

 private:
  Result<> save(StoreJob job);
  void run();
  void perform(std::vector<StoreJob> jobs, std::vector<std::promise<bool>> saves);

  const SqliteOptions options_;
  mutable StoreFile file_;
  mutable std::optional<Filer> filer_;
  Overdue overdue_;
  std::vector<Row> outbox_;
  std::atomic<bool> may_replace_ = false;

  std::mutex mutex_;  // never held across I/O
  std::condition_variable work_;
  std::vector<StoreJob> jobs_;
  std::vector<StoreJob> save_jobs_;
  std::vector<std::promise<bool>> saves_;  // one for each of those, with a query's thread waiting
  std::deque<StoreOutcome> outcomes_;
  std::atomic<size_t> outcomes_waiting_ = 0;
  bool stopping_ = false;
  std::thread thread_;
};

SqliteStore::~SqliteStore() {
  if (!thread_.joinable()) return;
  filer_.value().stop();  // it may be waiting for a job
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  work_.notify_one();
  thread_.join();
}

void SqliteStore::submit(StoreJob job, Instant /*now*/) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  const bool first = jobs_.size() == 1;
  lock.unlock();
  if (first) work_.notify_one();
}

Result<std::vector<DayLabel>> SqliteStore::day_files(Shard shard, Day first, Day last) const {
  std::vector<DayLabel> labels;
  return file_.read([&](LedgerFile& file, bool) { labels = file.files().labels(shard, first, last); })
      .map([&] {
        std::erase_if(labels, [&](const DayLabel& label) { return filer_.value().lacks(label); });
        return std::move(labels);
      });
}

Result<DayFile> SqliteStore::day_file(Shard shard, StreamId statement) const {
  std::optional<DayFile> found;
  const auto open = [&](LedgerFile& file, bool) {
    if (const std::optional<DayLabel> label = file.files().find(shard, statement))
      found = file.files().open_anew(*label);
  };
  return file_.read(open).and_then(
      [&] { return found ? std::move(*found) : RowSource::day_file(shard, statement); });
}

Result<> SqliteStore::save(std::vector<Row> rows) {
  const bool live = !rows.empty() && rows.back().key.section() == Section::kEntries;
  return save({.kind = live ? StoreJob::Kind::kSave : StoreJob::Kind::kCopy, .rows = std::move(rows)});
}

// The query has other homes to ask, so it does not wait for a disk that hangs.
Result<> SqliteStore::save(StoreJob job) {
  if (Result<> answering = timely(); !answering) return answering;
  std::unique_lock lock(mutex_);
  save_jobs_.push_back(std::move(job));
  std::future<bool> done = saves_.emplace_back().get_future();
  lock.unlock();
  work_.notify_one();
  while (done.wait_for(kIdleInterval) != std::future_status::ready) {
    if (Result<> answering = timely(); !answering) return answering;
  }
  if (!done.get()) return fail("its disk cannot be written");
  return {};
}

std::optional<StoreOutcome> SqliteStore::poll(Instant /*now*/) {
  if (outcomes_waiting_ == 0) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  StoreOutcome outcome = std::move(outcomes_.front());
  outcomes_.pop_front();
  outcomes_waiting_ = outcomes_.size();
  return outcome;
}

void SqliteStore::run() {
  run_in_background("ledger-store", kNiceness);
  for (bool last = false; !last;) {
    std::unique_lock lock(mutex_);
    work_.wait_for(lock, file_.busy() ? kSaveSpacing : kIdleInterval,
                   [&] { return stopping_ || !jobs_.empty() || !saves_.empty(); });
    std::vector<StoreJob> jobs = std::exchange(jobs_, {});
    std::ranges::move(std::exchange(save_jobs_, {}), std::back_inserter(jobs));
    std::vector<std::promise<bool>> saves = std::exchange(saves_, {});
    last = stopping_;
    lock.unlock();

    const auto began = std::chrono::steady_clock::now();
    const bool only_saves = !jobs.empty() && std::ranges::all_of(jobs, [](const StoreJob& job) {
      return job.kind == StoreJob::Kind::kSave;
    });
    const bool busy = jobs.size() > 1;
    perform(std::move(jobs), std::move(saves));
    if (last) break;
    const Overdue::Job job = overdue_.begin("tidying the ledger's file");
    file_.write([](Writer& writer) { writer.maintain(); });
    if (only_saves) std::this_thread::sleep_until(began + (busy ? kSaveSpacingBusy : kSaveSpacing));
  }
  if (options_.last_folds > 0s) file_.write([&](Writer& writer) { writer.fold_all(options_.last_folds); });
  file_.let_readers_in();
}

// The last of the jobs are those of the saves.
void SqliteStore::perform(std::vector<StoreJob> jobs, std::vector<std::promise<bool>> saves) {
  Overdue::Job under_way = overdue_.begin("writing the ledger to its disk");
  const uint64_t generation_before = generation();
  file_.look_after(may_replace_.exchange(false));
  std::vector<StoreOutcome> outcomes(jobs.size());
  file_.write([&](Writer& writer) {
    for (StoreJob& job : jobs) {
      if (job.kind == StoreJob::Kind::kRemember && job.generation.value_or(generation()) != generation())
        job = {};
    }
    outcomes = writer.perform(jobs);
  });
  under_way.reset();
  if (const ShardSet shards = shards_closed_by(jobs); shards.any()) filer_.value().note_written(shards);
  if (!outcomes.empty() && outcomes.front().ok) file_.note_success();
  for (; !saves.empty(); saves.pop_back(), outcomes.pop_back()) saves.back().set_value(outcomes.back().ok);
  if (outcomes.empty() && generation() == generation_before) return;

  std::unique_lock lock(mutex_);
  const bool stopping = stopping_;
  std::ranges::move(outcomes, std::back_inserter(outcomes_));
  outcomes_waiting_ = outcomes_.size();
  lock.unlock();
  if (options_.on_ready && !stopping) options_.on_ready();
}

}  // namespace

Result<std::unique_ptr<Store>> open_sqlite_store(SqliteOptions options) {
  auto store = std::make_unique<SqliteStore>(std::move(options));
  return store->open().map([&] { return std::unique_ptr<Store>(std::move(store)); });
}

}  // namespace sidelink::ledger
