#include "lab/disk/faulty_disk.h"

#include <sqlite3.h>

#include <thread>

#include "lab/disk/undo_log.h"

namespace sidelink::lab {

struct FaultyDisk::State {
  sqlite3_vfs vfs{};
  sqlite3_vfs* real = sqlite3_vfs_find("unix-excl");  // as a relay's store has
  std::string name;
  std::atomic<Duration> sync_extra{};
  std::atomic<bool> full = false;
  std::atomic<bool> syncs_ignored = false;
  std::atomic<int> failing_syncs = 0;
};

namespace {

// SQLite allocates it, with the real file system's own file directly behind it.
struct File {
  sqlite3_file base;
  FaultyDisk::State* disk;
  const char* name;  // none for a temporary file
  int kind;          // SQLite's flags of its opening
  UndoLog* undo;     // opened at the first write or sync
};

File& ours(sqlite3_file* file) { return *reinterpret_cast<File*>(file); }
sqlite3_file* real(sqlite3_file* file) { return reinterpret_cast<sqlite3_file*>(&ours(file) + 1); }

UndoLog& undo_of(sqlite3_file* file) {
  if (ours(file).undo == nullptr) ours(file).undo = new UndoLog(ours(file).name);
  return *ours(file).undo;
}

// Passes a call on unchanged.
template <auto Method, typename... Args>
auto pass(sqlite3_file* file, Args... args) {
  return (real(file)->pMethods->*Method)(real(file), args...);
}

using Methods = sqlite3_io_methods;

bool note_replaced(sqlite3_file* file, sqlite3_int64 offset, sqlite3_int64 count) {
  if (ours(file).name == nullptr) return true;
  sqlite3_int64 size = 0;
  if (pass<&Methods::xFileSize>(file, &size) != SQLITE_OK) return false;
  Bytes old(std::clamp<sqlite3_int64>(size - offset, 0, count));
  if (!old.empty() &&
      pass<&Methods::xRead>(file, old.data(), static_cast<int>(old.size()), offset) != SQLITE_OK)
    return false;
  return undo_of(file).note(
      {static_cast<uint64_t>(size), static_cast<uint64_t>(offset), static_cast<uint64_t>(count), old});
}

int write_file(sqlite3_file* file, const void* bytes, int count, sqlite3_int64 offset) {
  if (ours(file).disk->full) return SQLITE_FULL;
  if (!note_replaced(file, offset, count)) return SQLITE_IOERR_WRITE;
  return pass<&Methods::xWrite>(file, bytes, count, offset);
}

int truncate_file(sqlite3_file* file, sqlite3_int64 size) {
  return note_replaced(file, size, INT32_MAX) ? pass<&Methods::xTruncate>(file, size) : SQLITE_IOERR_TRUNCATE;
}

int sync_file(sqlite3_file* file, int flags) {
  const FaultyDisk::State& disk = *ours(file).disk;
  if (disk.syncs_ignored) return SQLITE_OK;
  std::this_thread::sleep_for(disk.sync_extra.load());
  if ((disk.failing_syncs & ours(file).kind) != 0) {
    undo_of(file).note_failed_sync();
    return SQLITE_IOERR_FSYNC;
  }
  const int code = pass<&Methods::xSync>(file, flags);
  if (code != SQLITE_OK || ours(file).name == nullptr) return code;
  sqlite3_int64 size = 0;
  const bool noted = pass<&Methods::xFileSize>(file, &size) == SQLITE_OK && undo_of(file).note_sync(size);
  return noted ? SQLITE_OK : SQLITE_IOERR_FSYNC;
}

int close_file(sqlite3_file* file) {
  delete ours(file).undo;
  return pass<&Methods::xClose>(file);
}

constexpr Methods kMethods{
    .iVersion = 2,  // without memory mapping, which would go around the notes
    .xClose = close_file,
    .xRead = pass<&Methods::xRead>,
    .xWrite = write_file,
    .xTruncate = truncate_file,
    .xSync = sync_file,
    .xFileSize = pass<&Methods::xFileSize>,
    .xLock = pass<&Methods::xLock>,
    .xUnlock = pass<&Methods::xUnlock>,
    .xCheckReservedLock = pass<&Methods::xCheckReservedLock>,
    .xFileControl = pass<&Methods::xFileControl>,
    .xSectorSize = pass<&Methods::xSectorSize>,
    .xDeviceCharacteristics = pass<&Methods::xDeviceCharacteristics>,
    .xShmMap = pass<&Methods::xShmMap>,
    .xShmLock = pass<&Methods::xShmLock>,
    .xShmBarrier = pass<&Methods::xShmBarrier>,
    .xShmUnmap = pass<&Methods::xShmUnmap>,
};

int open_file(sqlite3_vfs* vfs, const char* name, sqlite3_file* file, int flags, int* flags_out) {
  auto* disk = reinterpret_cast<FaultyDisk::State*>(vfs);
  const int code = disk->real->xOpen(disk->real, name, real(file), flags, flags_out);
  ours(file) = {{code == SQLITE_OK ? &kMethods : nullptr}, disk, name, flags, nullptr};
  return code;
}

int delete_file(sqlite3_vfs* vfs, const char* name, int sync_folder) {
  sqlite3_vfs* system = reinterpret_cast<FaultyDisk::State*>(vfs)->real;
  const int code = system->xDelete(system, name, sync_folder);
  std::error_code ignored;
  std::filesystem::remove(std::string(name) + kUndoSuffix, ignored);
  return code;
}

}  // namespace

FaultyDisk::FaultyDisk() : state_(std::make_unique<State>()) {
  state_->name = fmt::format("faulty-{}", reinterpret_cast<uintptr_t>(state_.get()));
  sqlite3_vfs& vfs = state_->vfs = *state_->real;
  vfs.zName = state_->name.c_str();
  vfs.szOsFile += sizeof(File);
  vfs.xOpen = open_file;
  vfs.xDelete = delete_file;
  SIDELINK_ASSERT(sqlite3_vfs_register(&vfs, 0) == SQLITE_OK);
}

FaultyDisk::~FaultyDisk() { sqlite3_vfs_unregister(&state_->vfs); }

const std::string& FaultyDisk::vfs() const { return state_->name; }
void FaultyDisk::set_sync_extra(Duration extra) { state_->sync_extra = extra; }
void FaultyDisk::set_full(bool full) { state_->full = full; }
void FaultyDisk::set_syncs_failing(bool of_log, bool of_database) {
  state_->failing_syncs = (of_log ? SQLITE_OPEN_WAL : 0) | (of_database ? SQLITE_OPEN_MAIN_DB : 0);
}
void FaultyDisk::set_syncs_ignored(bool ignored) { state_->syncs_ignored = ignored; }

Result<> cut_power(const std::filesystem::path& folder) {
  std::error_code error;
  const std::vector<std::filesystem::path> files(std::filesystem::directory_iterator(folder, error), {});
  if (error) return fail("{}: {}", folder.string(), error.message());
  for (const std::filesystem::path& file : files) {
    if (file.string().ends_with("-shm")) std::filesystem::remove(file, error);  // shared memory, never synced
    if (file.extension() != kUndoSuffix) continue;
    if (Result<> undone = UndoLog::take_back(file); !undone) return undone;
  }
  return {};
}

}  // namespace sidelink::lab
