#include "ledger/sqlite/store_file.h"

#include <spdlog/spdlog.h>

#include "base/quota.h"

namespace sidelink::ledger {
namespace {

constexpr int kScanStepsBetweenPauses = 10'000;  // about a thousand rows
constexpr size_t kIdleReadersMax = 6;

// Damage is proven only if it shows again when the same pages are read a second time.
template <typename Work>
void try_twice(const Work& work) {
  try {
    work(false);
  } catch (const DatabaseError& error) {
    if (!error.damaged() && !error.misread()) throw;
    work(true);
  }
}

}  // namespace

StoreFile::StoreFile(const std::filesystem::path& folder, std::string vfs, Duration read_patience,
                     const FleetMark& fleet)
    : path_(made_absolute(folder)),
      file_(Folder::file_in(path_)),
      vfs_(std::move(vfs)),
      read_patience_(read_patience),
      fleet_(fleet) {}

StoreFile::Trouble StoreFile::trouble_of(const DatabaseError& error) {
  if (dynamic_cast<const FileChanged*>(&error) != nullptr) return Trouble::kChange;
  if (const auto* day = dynamic_cast<const DayFileDamaged*>(&error)) {
    doubt(day->label.shard, day->label.statement);
    return Trouble::kNone;
  }
  if (error.damaged()) return Trouble::kDamage;
  return error.misread() ? Trouble::kMisread : Trouble::kNone;
}

void StoreFile::doubt(Shard shard, StreamId statement) {
  const std::scoped_lock lock(mutex_);
  doubted_.emplace(shard, statement);
}

std::set<std::pair<Shard, StreamId>> StoreFile::take_doubted() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(doubted_, {});
}

// With a damaged file or a full disk the relay still starts, for its repairs.
Result<> StoreFile::open() {
  bool disk_fault = false;
  Result<Folder> claimed = Folder::claim(path_, &disk_fault);
  if (!claimed) {
    std::error_code error;
    unseen_ = std::filesystem::exists(file_, error) || error;
    return disk_fault ? Result<>{} : fail(claimed.error());
  }
  folder_ = std::move(*claimed);
  if (Result<> ours = check_fleet_of(path_, fleet_); !ours) return ours;
  try {
    try_twice([&](bool) {
      close();
      open_writer();
      outbox_ = writer_->outbox();
      adopt(writer_->membership(), writer_->commits());
    });
  } catch (const DatabaseError& error) {
    close();
    if (error.forbidden()) return fail("{}: {}", file_.string(), error.what());
    error.damaged() ? handle(Trouble::kDamage, error.what()) : read_without_room();
    if (error.unsynced()) readable_ = false;
  }
  return {};
}

// The replica may use the file only once it was told which sites the file was written under.
void StoreFile::read_without_room() {
  constexpr auto kAlone = Database::Access::kReadAlone;
  try {
    if (std::error_code error; !std::filesystem::exists(file_, error) && !error) return;
    if (Database(file_, kAlone, vfs_).value_of("SELECT count(*) FROM sqlite_schema") == 0) return;
    LedgerFile file(file_, kAlone, vfs_, fleet_);
    outbox_ = file.outbox_at_start();
    adopt(file.membership(), file.commits());
  } catch (const DatabaseError&) {
    unseen_ = true;
  }
}

void StoreFile::adopt(Membership membership, uint64_t commits) {
  if (std::exchange(changed_, false)) membership.record.held.reset();
  const std::scoped_lock lock(mutex_);
  membership_ = std::move(membership);
  commits_ = commits;
  readable_ = true;
}

Membership StoreFile::membership() const {
  const std::scoped_lock lock(mutex_);
  return membership_;
}

void StoreFile::open_writer() {
  const std::scoped_lock lock(file_mutex_);
  idle_readers_.clear();
  if (!folder_) {
    Result<Folder> claimed = Folder::claim(path_);
    if (!claimed) throw DatabaseError(SQLITE_CANTOPEN, claimed.error().message);
    folder_ = std::move(*claimed);
  }
  try {
    rewrite_log(file_, vfs_);
    synced_ = false;
    writer_.emplace(file_, vfs_, fleet_);
    writer_->on_bad_file = [this](const DayLabel& label) { doubt(label.shard, label.statement); };
    if (!unseen_ && writer_->commits() < commits_) throw FileChanged("it has had fewer commits");
    if (unseen_) adopt(writer_->membership(), writer_->commits());
  } catch (const DatabaseError&) {
    writer_.reset();
    throw;
  }
  readable_ = true;
  if (std::exchange(unseen_, false)) ++generation_;
}

// The folder may just have been copied. A start does not wait for this, since repairs need no disk.
void StoreFile::sync_all() {
  writer_->sync_file();
  if (const Result<> synced = folder_->sync(); !synced)
    throw DatabaseError(SQLITE_IOERR_FSYNC, synced.error().message);
  synced_ = true;
}

void StoreFile::write(const std::function<void(Writer&)>& work) {
  if (damaged_) return;
  try {
    try_twice([&](bool again) {
      if (!writer_) open_writer();
      if (!synced_) sync_all();
      if (again) writer_->forget_pages();
      work(*writer_);
      commits_ = writer_->commits();
    });
  } catch (const DatabaseError& error) {
    if (error.unsynced()) close();
    handle(trouble_of(error), error.what());
  }
}

void StoreFile::look_after(bool may_replace) {
  if (const Trouble found = found_by_reader_.exchange(Trouble::kNone); found != Trouble::kNone && !damaged_)
    handle(found,
           found == Trouble::kChange ? "a query found another file there" : "a query could not read it");
  if (damaged_ && may_replace) set_aside();
  if (damaged_ && retry_at_ && Clock::now() >= *retry_at_) {
    try {
      open_writer();
      damaged_ = false;
      log_once(fmt::format("{} can be read again, and is back in use", file_.string()));
    } catch (const DatabaseError&) {
      retry_at_ = Clock::now() + read_patience_ / 2;
    }
  }
  keep_log_short();
}

void StoreFile::keep_log_short() {
  if (!writer_ || !writer_->log_too_long()) return let_readers_in();
  if (!gate_closed_) gate_closed_ = std::unique_lock(gate_);
  if (!std::unique_lock(file_mutex_, std::try_to_lock)) return;
  write([](Writer& writer) { writer.restart_log(); });
  let_readers_in();
}

void StoreFile::handle(Trouble trouble, const std::string& cause) {
  bool unreadable = false;
  if (trouble == Trouble::kMisread) {
    const Clock::time_point now = Clock::now();
    if (now - std::exchange(misread_last_, now) > read_patience_ / 2) misread_first_ = now;
    unreadable = now - misread_first_ >= read_patience_;
  }
  if (trouble == Trouble::kChange) {
    give_up();
    folder_.reset();
    changed_ = true;
    spdlog::error("{} has changed under its running relay ({}), which now catches up again", file_.string(),
                  cause);
  } else if (trouble == Trouble::kDamage || unreadable) {
    damaged_ = true;
    give_up();
    retry_at_ = unreadable ? std::optional(Clock::now() + read_patience_ / 2) : std::nullopt;
    spdlog::error(
        "{} is damaged ({}); it stays in place until enough other relays have sound files to rebuild it from",
        file_.string(), cause);
  } else {
    log_once(fmt::format("{}: {}; nothing is saved here until that ends", file_.string(), cause));
  }
}

void StoreFile::give_up() {
  std::unique_lock lock(mutex_);
  membership_ = {};
  lock.unlock();
  readable_ = false;
  unseen_ = true;
  ++generation_;
  close();
  found_by_reader_ = Trouble::kNone;
}

// A new reader would find the commit whose sync has failed, so none may come until the log is written again.
void StoreFile::close() {
  readable_ = false;
  const std::scoped_lock alone(file_mutex_);
  idle_readers_.clear();
  writer_.reset();
}

// The replica has known since the damage was found that this disk holds nothing.
void StoreFile::set_aside() {
  const std::scoped_lock lock(file_mutex_);
  const Result<std::filesystem::path> aside = folder_->set_file_aside();
  if (!aside) return log_once(aside.error().message);
  log_once(fmt::format("{} is now {}, and is being rebuilt from the other relays", file_.string(),
                       aside->string()));
  commits_ = 0;
  unseen_ = changed_ = damaged_ = false;
}

void StoreFile::log_once(const std::string& news) {
  if (std::exchange(failure_, news) != news) spdlog::error("{}", news);
}

std::unique_ptr<LedgerFile> StoreFile::take_reader() {
  if (const std::scoped_lock lock(mutex_); !idle_readers_.empty()) {
    std::unique_ptr<LedgerFile> file = std::move(idle_readers_.back());
    idle_readers_.pop_back();
    return file;
  }
  auto file = std::make_unique<LedgerFile>(file_, Database::Access::kReadAlone, vfs_, fleet_);
  const auto pause = [](void*) {
    give_way();
    return 0;
  };
  sqlite3_progress_handler(file->database().handle(), kScanStepsBetweenPauses, pause, nullptr);
  return file;
}

Result<> StoreFile::read(const std::function<void(LedgerFile&, bool again)>& work) {
  std::unique_lock gate(gate_);
  const std::shared_lock lock(file_mutex_);
  gate.unlock();
  if (damaged_) return fail("its file is damaged");
  if (!readable_) return fail("its file cannot be opened");
  try {
    const uint64_t commits = commits_;
    std::unique_ptr<LedgerFile> file;
    bool misread = false;
    try_twice([&](bool again) {
      if (!file) file = take_reader();
      if (again) file->database().forget_pages();
      misread = again;
      work(*file, again);
      file->expect_commits(commits);
    });
    if (misread) return fail("its disk failed a read");
    const std::scoped_lock readers_lock(mutex_);
    if (idle_readers_.size() < kIdleReadersMax) idle_readers_.push_back(std::move(file));
    return {};
  } catch (const DatabaseError& error) {
    if (const Trouble trouble = trouble_of(error); trouble > found_by_reader_) found_by_reader_ = trouble;
    return fail("its file cannot be read: {}", error.what());
  }
}

}  // namespace sidelink::ledger
