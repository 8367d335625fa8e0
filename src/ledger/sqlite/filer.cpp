#include "ledger/sqlite/filer.h"

#include <spdlog/spdlog.h>

#include <set>

#include "base/background.h"
#include "base/quota.h"
#include "base/random.h"
#include "ledger/query/day_lines.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr int kNiceness = 10;
constexpr Duration kRoundInterval = 250ms;
constexpr Duration kAfterWrite = 1s;  // more rows of the statement are likely to follow
constexpr Duration kAfterFailure = 30s;
constexpr Duration kLackingCheckedEvery =
    5s;  // the disk may read again, or somebody may have put a copy there

// 100 GB are read in 12 days.
constexpr uint64_t kScrubBytesPerSecond = 100'000;
constexpr Duration kScrubGapMin = 1s;

// The rows' pages stay in the ledger's file for a while, and open days must not run out of room meanwhile.
constexpr uint64_t kDiskSharesOfWhichOneStaysFree = 20;

}  // namespace

Filer::Filer(StoreFile& file, const fs::path& folder, const FleetMark& fleet, Write write)
    : file_(file), folder_(Folder::file_in(folder)), fleet_(fleet), write_(std::move(write)) {
  due_.fill(Clock::now());
  scrub_shard_ = static_cast<Shard>(SystemEntropy().next());  // a round takes longer than some relays run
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

std::vector<DayLabel> Filer::lacking() const {
  const std::scoped_lock lock(mutex_);
  std::vector<DayLabel> labels;
  labels.reserve(lacking_.size());
  for (const auto& [key, label] : lacking_) labels.push_back(label);
  return labels;
}

bool Filer::lacks(const DayLabel& label) const {
  const std::scoped_lock lock(mutex_);
  const auto found = lacking_.find({label.shard, label.statement});
  return found != lacking_.end() && found->second == label;
}

Result<> Filer::adopt(const DayFile& file) {
  return write_({.kind = StoreJob::Kind::kCopy, .day = file}).map([&] {
    const std::scoped_lock lock(mutex_);
    lacking_.erase({file.label().shard, file.label().statement});
  });
}

Result<> Filer::save(Bytes file) {
  const Result<DayFile> given = DayFile::view(file);
  if (!given) return fail(given.error());
  if (are_of_two_fleets(given->fleet(), fleet_)) return fail("it is another fleet's");
  if (Result<> sound = given->check(); !sound) return sound;
  mark_day_file(file, fleet_);
  return DayFile::of(std::move(file)).and_then([&](const DayFile& marked) {
    std::unique_lock lock(writing_[marked.label().shard]);
    if (lacks(marked.label())) DayFolder::set_aside(folder_.path_of(marked.label()));
    const Result<> written = folder_.write(marked);
    lock.unlock();
    return written.and_then([&] { return adopt(marked); });
  });
}

void Filer::run() {
  run_in_background("ledger-days", kNiceness);
  let_this_thread_wait_for_quota();
  Clock::time_point scrub_due = Clock::now() + kScrubGapMin;
  Clock::time_point lacking_due = Clock::now();
  std::unique_lock lock(mutex_);
  for (; !stopping_; wake_.wait_for(lock, kRoundInterval, [&] { return stopping_.load(); })) {
    lock.unlock();
    if (std::exchange(generation_, file_.generation()) != generation_) take_stock_soon();
    const bool was_whole = lacking().empty();
    for (const auto& [shard, statement] : file_.take_doubted()) check(shard, statement);
    if (Clock::now() >= scrub_due) scrub_due = Clock::now() + scrub_one();
    if (was_whole && !lacking().empty()) take_stock_soon();  // files seldom go alone
    if (Clock::now() >= lacking_due) {
      check_lacking();
      lacking_due = Clock::now() + kLackingCheckedEvery;
    }
    for (size_t shard = 0; shard < kShards && !stopping_; ++shard) look_after(shard);
    lock.lock();
  }
}

void Filer::take_stock_soon() {
  stock_due_.set();
  note_written(~ShardSet());
}

void Filer::check_lacking() {
  for (const DayLabel& label : lacking()) {
    if (!stopping_) check(label.shard, label.statement);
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
    std::error_code missing;
    unnamed.erase(folder_.path_of(label));
    if (fs::file_size(folder_.path_of(label), missing) != label.bytes) check(shard, label.statement);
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
    if (Result<> taken = folder_.sync(file->label()).and_then([&] { return adopt(*file); }); !taken)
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

// The file is read outside the store's own reads, where it holds nobody up.
void Filer::check(Shard shard, StreamId statement) {
  std::optional<DayLabel> label;
  if (!file_.read([&](LedgerFile& file, bool) { label = file.files().find(shard, statement); })) return;
  const Result<> sound =
      label ? folder_.open(*label).and_then([](const DayFile& file) { return file.check(); }) : Result<>();
  if (sound) {
    const std::scoped_lock lock(mutex_);
    lacking_.erase({shard, statement});
    return;
  }
  if (is_want_of_means(sound.error()) || lacks(*label)) return;
  bool named = false;
  bool decided = false;
  const auto look_again = [&](LedgerFile& file, bool) {
    named = file.files().find(shard, statement) == label;
    decided = file.is_decided(*label);
  };
  if (!file_.read(look_again) || !named) return;
  spdlog::error(
      "{}: {}; {}", folder_.path_of(*label).string(), sound.error().message,
      decided ? "it is being fetched from the other relays" : "it was only a draft, and is dropped");
  if (!decided) {
    // It may have been decided meanwhile.
    if (write_({.kind = StoreJob::Kind::kCopy, .bad_draft = label})) file_.doubt(shard, statement);
    return;
  }
  const std::scoped_lock lock(mutex_);
  lacking_[{shard, statement}] = *label;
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
