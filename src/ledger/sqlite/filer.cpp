#include "ledger/sqlite/filer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/background.h"
#include "base/quota.h"
#include "ledger/query/day_lines.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr int kNiceness = 10;
constexpr Duration kRoundInterval = 250ms;
constexpr Duration kAfterWrite = 1s;  // more rows of the statement are likely to follow
constexpr Duration kAfterFailure = 30s;

// 100 GB are read in 12 days.
constexpr uint64_t kScrubBytesPerSecond = 100'000;
constexpr Duration kScrubGapMin = 1s;

// The rows' pages stay in the ledger's file for a while, and open days must not run out of room meanwhile.
constexpr uint64_t kDiskSharesOfWhichOneStaysFree = 20;

}  // namespace

Filer::Filer(StoreFile& file, const fs::path& folder, const FleetMark& fleet, Adopt adopt)
    : file_(file), folder_(Folder::file_in(folder)), fleet_(fleet), adopt_(std::move(adopt)) {
  due_.fill(Clock::now());
  thread_ = std::thread([this] { run(); });
}

void Filer::stop() {
  if (!thread_.joinable()) return;
  std::unique_lock lock(mutex_);
  stopping_ = true;
  lock.unlock();
  wake_.notify_one();
  thread_.join();
}

void Filer::note_written(const ShardSet& shards) {
  const Clock::time_point due = Clock::now() + kAfterWrite;
  const std::scoped_lock lock(mutex_);
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (shards[shard]) due_[shard] = due;
  }
}

void Filer::check_soon(Shard shard, StreamId statement) {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::count(doubted_, std::pair(shard, statement)) == 0) doubted_.emplace_back(shard, statement);
}

Result<> Filer::save(Bytes file) {
  const Result<DayFile> given = DayFile::view(file);
  if (!given) return fail(given.error());
  if (are_of_two_fleets(given->fleet(), fleet_)) return fail("it is another fleet's");
  if (Result<> sound = given->check(); !sound) return sound;
  mark_day_file(file, fleet_);
  return DayFile::of(std::move(file)).and_then([&](const DayFile& marked) {
    std::unique_lock lock(writing_[marked.label().shard]);
    const Result<> written = folder_.write(marked);
    lock.unlock();
    return written.and_then([&] { return adopt_(marked); });
  });
}

void Filer::run() {
  run_in_background("ledger-days", kNiceness);
  let_this_thread_wait_for_quota();
  Clock::time_point scrub_due = Clock::now() + kScrubGapMin;
  std::unique_lock lock(mutex_);
  for (; !stopping_; wake_.wait_for(lock, kRoundInterval, [&] { return stopping_.load(); })) {
    const auto doubted = std::exchange(doubted_, {});
    lock.unlock();
    if (std::exchange(generation_, file_.generation()) != generation_) {
      stock_due_.set();
      note_written(~ShardSet());
    }
    for (const auto& [shard, statement] : doubted) check(shard, statement);
    for (size_t shard = 0; shard < kShards && !stopping_; ++shard) look_after(shard);
    if (Clock::now() >= scrub_due) scrub_due = Clock::now() + scrub_one();
    lock.lock();
  }
}

void Filer::look_after(Shard shard) {
  std::unique_lock lock(mutex_);
  if (std::optional<Clock::time_point>& due = due_[shard]; !due || Clock::now() < *due) return;
  due_[shard].reset();
  lock.unlock();
  const Result<> done =
      (stock_due_[shard] ? take_stock(shard) : Result<>()).and_then([&] { return convert(shard); });
  if (done || stopping_) return;
  if (!file_.damaged() && std::exchange(failure_, done.error().message) != failure_)
    spdlog::warn("closed days are not being packed into files: {}", failure_);
  lock.lock();
  due_[shard] = due_[shard].value_or(Clock::now() + kAfterFailure);
}

Result<> Filer::take_stock(Shard shard) {
  std::unique_lock lock(writing_[shard]);
  std::vector<DayLabel> labels;
  if (Result<> read = file_.read([&](LedgerFile& file, bool) { labels = file.files().labels(shard); }); !read)
    return read;
  folder_.remove_drafts(shard);
  const std::vector<fs::path> found = folder_.list(shard);
  lock.unlock();
  std::set<fs::path> unnamed(found.begin(), found.end());
  for (const DayLabel& label : labels) {
    if (unnamed.erase(folder_.path_of(label)) == 0) check(shard, label.statement);
  }
  for (const fs::path& path : unnamed) {
    if (stopping_) return {};
    lock.lock();
    const Result<DayFile> file = open_day_file(path);
    const Result<> sound = file.and_then([](const DayFile& opened) { return opened.check(); });
    if (!sound && is_want_of_means(sound.error()))
      return fail("{}: {}", path.string(), sound.error().message);
    if (!sound) DayFolder::set_aside(path);
    lock.unlock();
    if (!sound || are_of_two_fleets(file->fleet(), fleet_) || folder_.path_of(file->label()) != path)
      continue;
    // A crash may have come before its name was synced.
    if (Result<> taken = folder_.sync(file->label()).and_then([&] { return adopt_(*file); }); !taken)
      return taken;
  }
  stock_due_.reset(shard);
  return {};
}

Result<> Filer::convert(Shard shard) {
  std::vector<Proposal> unfiled;
  Result<> done = file_.read([&](LedgerFile& file, bool) { unfiled = file.unfiled_statements(shard); });
  for (auto each = unfiled.rbegin(); each != unfiled.rend() && done && !stopping_; ++each)
    done = convert(shard, *each);
  return done;
}

Result<> Filer::convert(Shard shard, const Proposal& statement) {
  std::vector<Row> rows;
  const auto read = [&](LedgerFile& file, bool) {
    rows.clear();
    file.scan(packed_ranges(shard, statement.day), [&](const Row& row) {
      if (to_entry_key(row.key).stream == statement.id()) rows.push_back(row);
    });
  };
  if (Result<> all = file_.read(read); !all || !is_whole(statement, rows)) return all;
  Bytes file = pack_day(shard, statement.id(), std::exchange(rows, {}));
  if (!has_room_for(file.size())) return fail("the disk is nearly full");
  return save(std::move(file));
}

bool Filer::has_room_for(uint64_t bytes) const {
  std::error_code error;
  const fs::space_info space = fs::space(folder_.path().parent_path(), error);
  constexpr uint64_t kFreeBytesEnough = 1'000'000'000;
  return error || space.available >=
                      bytes + std::min(kFreeBytesEnough, space.capacity / kDiskSharesOfWhichOneStaysFree);
}

// The store hears of what a read throws. The long part is tried outside one first, where it holds nobody up.
void Filer::check(Shard shard, StreamId statement) {
  std::optional<DayLabel> label;
  const auto find = [&](LedgerFile& file, bool) { label = file.files().find(shard, statement); };
  if (!file_.read(find) || !label ||
      folder_.open(*label).and_then([](const DayFile& file) { return file.check(); }))
    return;
  const Result<> read = file_.read([&](LedgerFile& file, bool again) {
    find(file, again);
    if (label) file.files().check(*label);
  });
  if (read) return;
  if (std::exchange(failure_, read.error().message) != failure_) spdlog::error("{}", failure_);
  check_soon(shard, statement);
}

// Gives how long to rest.
Duration Filer::scrub_one() {
  std::vector<DayLabel> labels;
  const auto find = [&](LedgerFile& file, bool) {
    labels = file.files().labels(scrub_shard_, day_of(scrubbed_));
  };
  for (size_t tries = 0; tries < kShards && file_.read(find); ++tries, ++scrub_shard_, scrubbed_ = {}) {
    const auto next = std::ranges::upper_bound(labels, scrubbed_, {}, &DayLabel::statement);
    if (next == labels.end()) continue;
    check(scrub_shard_, scrubbed_ = next->statement);
    return std::max<Duration>(kScrubGapMin, std::chrono::seconds(next->bytes / kScrubBytesPerSecond));
  }
  return kAfterFailure;
}

}  // namespace sidelink::ledger
