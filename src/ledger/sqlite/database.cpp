#include "ledger/sqlite/database.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

constexpr int kBusyTimeoutMs = 5000;

void skip_closing_checkpoint(sqlite3* database) {
  sqlite3_db_config(database, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
}

void check(sqlite3* database, int code) {
  if (code == SQLITE_OK) return;
  // SQLite reports a read that fails with EIO as a malformed file, and keeps no note of the errno.
  const bool misread = errno == EIO && ((code & 0xff) == SQLITE_CORRUPT || code == SQLITE_IOERR_CORRUPTFS ||
                                        code == SQLITE_IOERR_READ);
  if (misread) throw DatabaseError(SQLITE_IOERR_READ, "the disk failed a read", true);
  if (database == nullptr) throw DatabaseError(code, sqlite3_errstr(code));
  // That checkpoint would leave out the pages that it takes for written, and delete the log that has them.
  if (code == SQLITE_IOERR_FSYNC) skip_closing_checkpoint(database);
  throw DatabaseError(code, sqlite3_errmsg(database));
}

const char* vfs_name(const std::string& given, Database::Access access) {
  if (!given.empty()) return given.c_str();
  return access == Database::Access::kRead ? "unix" : "unix-excl";
}

// SQLite maps its index of the log after writing one byte to each 4 kB of it. With smaller blocks that leaves
// holes, and a store to a hole on a full disk is SIGBUS. Allocating them first makes it an ordinary error.
void* map_without_holes(void* at, size_t bytes, int access, int flags, int file, off_t offset) {
  if ((access & PROT_WRITE) != 0) {
    errno = posix_fallocate(file, offset, static_cast<off_t>(bytes));
    if (errno != 0) return MAP_FAILED;
  }
  return mmap(at, bytes, access, flags, file, offset);
}

int replace_mmap() {
  sqlite3_vfs* files = sqlite3_vfs_find("unix");
  return files->xSetSystemCall(files, "mmap", reinterpret_cast<sqlite3_syscall_ptr>(&map_without_holes));
}

}  // namespace

bool DatabaseError::damaged() const { return kind() == SQLITE_CORRUPT || kind() == SQLITE_NOTADB; }

void throw_damaged(const std::string& what) { throw DatabaseError(SQLITE_CORRUPT, what); }

Database::Database() {
  sqlite3* opened = nullptr;
  const int code = sqlite3_open("", &opened);
  handle_.reset(opened);
  check(opened, code);
}

Database::Database(const std::filesystem::path& path, Access access, const std::string& vfs) {
  static const int kReplaced = replace_mmap();
  if (kReplaced != SQLITE_OK) throw DatabaseError(kReplaced, "this SQLite cannot map files");
  const int mode = access == Access::kRead
                       ? SQLITE_OPEN_READONLY
                       : SQLITE_OPEN_READWRITE | (access == Access::kWrite ? SQLITE_OPEN_CREATE : 0);
  sqlite3* opened = nullptr;
  errno = 0;
  // Absolute, so that no name is taken for a URI or for ":memory:".
  const int code = sqlite3_open_v2(made_absolute(path).c_str(), &opened,
                                   mode | SQLITE_OPEN_NOMUTEX | SQLITE_OPEN_EXRESCODE, vfs_name(vfs, access));
  handle_.reset(opened);
  if (code != SQLITE_OK) {
    const int cause = sqlite3_system_errno(opened);
    const bool forbidden =
        (code & 0xff) == SQLITE_CANTOPEN && cause != ENOSPC && cause != EDQUOT && cause != EIO;
    check(opened, forbidden ? SQLITE_PERM : code);
  }
  sqlite3_busy_timeout(opened, kBusyTimeoutMs);
  if (access == Access::kReadAlone) skip_closing_checkpoint(opened);
  // SQLite opens for reading what it may not write, and that connection never writes afterwards.
  if (access == Access::kWrite && sqlite3_db_readonly(opened, "main") != 0) {
    if (eaccess(path.c_str(), W_OK) != 0 && errno == EROFS)
      throw DatabaseError(SQLITE_IOERR, "its disk is read-only");
    check(nullptr, SQLITE_READONLY);
  }
}

void rewrite_log(const std::filesystem::path& database, const std::string& vfs) {
  constexpr sqlite3_int64 kBytesAtOnce = 1 << 16;  // SQLite writes no more in one call
  std::error_code error;
  const std::string path = std::filesystem::canonical(database, error);  // as SQLite does
  const std::string log_path = path + "-wal";
  if (error || eaccess(log_path.c_str(), W_OK) != 0) return;  // then there is none that could be added to
  const std::unique_ptr<const char, decltype(&sqlite3_free_filename)> names(
      sqlite3_create_filename(path.c_str(), "", log_path.c_str(), 0, nullptr), sqlite3_free_filename);
  sqlite3_vfs* files = sqlite3_vfs_find(vfs_name(vfs, Database::Access::kWrite));
  Bytes room(files->szOsFile);
  auto* log = reinterpret_cast<sqlite3_file*>(room.data());
  errno = 0;
  check(nullptr, files->xOpen(files, sqlite3_filename_wal(names.get()), log,
                              SQLITE_OPEN_READWRITE | SQLITE_OPEN_WAL, nullptr));
  const absl::Cleanup closing = [&] { log->pMethods->xClose(log); };
  sqlite3_int64 size = 0;
  check(nullptr, log->pMethods->xFileSize(log, &size));
  Bytes bytes(kBytesAtOnce);
  for (sqlite3_int64 offset = 0; offset < size; offset += kBytesAtOnce) {
    const int count = static_cast<int>(std::min(kBytesAtOnce, size - offset));
    check(nullptr, log->pMethods->xRead(log, bytes.data(), count, offset));
    check(nullptr, log->pMethods->xWrite(log, bytes.data(), count, offset));
  }
  check(nullptr, log->pMethods->xSync(log, SQLITE_SYNC_FULL));
}

Database Database::temporary_copy() const {
  Database copy;
  sqlite3_backup* copying = sqlite3_backup_init(copy.handle(), "main", handle(), "main");
  if (copying == nullptr) check(copy.handle(), sqlite3_errcode(copy.handle()));
  const int code = sqlite3_backup_step(copying, -1);
  sqlite3_backup_finish(copying);
  if (code != SQLITE_DONE) check(copy.handle(), code);
  return copy;
}

void Database::execute(const char* sql) {
  errno = 0;
  check(handle(), sqlite3_exec(handle(), sql, nullptr, nullptr, nullptr));
}

// Through SQLite's own descriptor, since closing another would drop its locks.
Bytes Database::header() const {
  constexpr int kHeaderBytes = 100;
  sqlite3_file* file = nullptr;
  Bytes bytes(kHeaderBytes);
  if (sqlite3_file_control(handle(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)) !=
          SQLITE_OK ||
      file->pMethods == nullptr || file->pMethods->xRead(file, bytes.data(), kHeaderBytes, 0) != SQLITE_OK)
    bytes.clear();
  return bytes;
}

Bytes Database::log_frame(int number) {
  constexpr int kLogHeaderBytes = 32;
  constexpr int kFrameHeaderBytes = 24;
  const int64_t offset = kLogHeaderBytes + (number - 1) * (kFrameHeaderBytes + value_of("PRAGMA page_size"));
  sqlite3_file* log = nullptr;
  check(handle(),
        sqlite3_file_control(handle(), "main", SQLITE_FCNTL_JOURNAL_POINTER, static_cast<void*>(&log)));
  Bytes bytes(kFrameHeaderBytes);
  const int code = log->pMethods->xRead(log, bytes.data(), kFrameHeaderBytes, offset);
  if (code == SQLITE_IOERR_SHORT_READ) return {};
  check(nullptr, code);
  return bytes;
}

void Database::sync() {
  sqlite3_file* file = nullptr;
  errno = 0;
  check(handle(),
        sqlite3_file_control(handle(), "main", SQLITE_FCNTL_FILE_POINTER, static_cast<void*>(&file)));
  const int code = file->pMethods->xSync(file, SQLITE_SYNC_FULL);
  if (code != SQLITE_OK) skip_closing_checkpoint(handle());
  check(nullptr, code);
}

bool Database::has_moved() const {
  int moved = 0;
  return sqlite3_file_control(handle(), "main", SQLITE_FCNTL_HAS_MOVED, &moved) == SQLITE_OK && moved != 0;
}

int64_t Database::value_of(const char* sql) {
  int64_t value = 0;
  Statement(*this, sql).each([&](const Statement& row) {
    value = static_cast<int64_t>(row.number(0));
    return false;
  });
  return value;
}

sqlite3_stmt* Statement::prepared() {
  if (!handle_) {
    sqlite3_stmt* statement = nullptr;
    errno = 0;
    check(database_, sqlite3_prepare_v2(database_, sql_.c_str(), -1, &statement, nullptr));
    handle_.reset(statement);
  }
  return handle_.get();
}

ByteView Statement::blob(int column) const {
  const auto* data = static_cast<const uint8_t*>(sqlite3_column_blob(handle_.get(), column));
  return {data, static_cast<size_t>(sqlite3_column_bytes(handle_.get(), column))};
}

void Statement::bind(int index, uint64_t number) {
  check(database_, sqlite3_bind_int64(handle_.get(), index, static_cast<int64_t>(number)));
}

void Statement::bind(int index, ByteView blob) {
  check(database_, sqlite3_bind_blob64(handle_.get(), index, blob.data(), blob.size(), SQLITE_STATIC));
}

bool Statement::step() {
  errno = 0;
  const int code = sqlite3_step(handle_.get());
  if (code != SQLITE_ROW && code != SQLITE_DONE) check(database_, code);
  return code == SQLITE_ROW;
}

Transaction::~Transaction() {
  if (sqlite3_get_autocommit(database_.handle()) == 0)
    sqlite3_exec(database_.handle(), "ROLLBACK", nullptr, nullptr, nullptr);
}

}  // namespace sidelink::ledger
