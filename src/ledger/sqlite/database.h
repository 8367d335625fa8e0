// An SQLite connection and its statements. Failures are thrown, and caught at the edge of this folder.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <memory>
#include <stdexcept>

#include "base/bytes.h"

namespace sidelink::ledger {

class DatabaseError : public std::runtime_error {
 public:
  DatabaseError(int code, const std::string& what, bool misread = false)
      : std::runtime_error(what), code_(code), misread_(misread) {}

  bool damaged() const;                      // what was read cannot be right
  bool misread() const { return misread_; }  // the disk failed a read, which says nothing of what is on it
  bool unsynced() const { return code_ == SQLITE_IOERR_FSYNC; }
  // The file is not this process's to use, and no waiting will change that.
  bool forbidden() const {
    return kind() == SQLITE_PERM || kind() == SQLITE_READONLY || kind() == SQLITE_MISMATCH;
  }

 private:
  int kind() const { return code_ & 0xff; }

  int code_;
  bool misread_;
};

[[noreturn]] void throw_damaged(const std::string& what);

class Database {
 public:
  enum class Access : uint8_t {
    kRead,
    // These two shut other processes out, and so map no file to share with them. A store to a mapped file is
    // SIGBUS if its disk copies on write and is full.
    kReadAlone,
    kWrite,
  };

  Database();  // an empty one, which is in memory while it is small and goes with this connection
  Database(const std::filesystem::path& path, Access access, const std::string& vfs);

  Database temporary_copy() const;
  void execute(const char* sql);
  int64_t value_of(const char* sql);                                  // the first column of the first row
  void forget_pages() const { sqlite3_db_release_memory(handle()); }  // so that they are read again
  Bytes header() const;         // the first 100 bytes of its file, or none if that is shorter
  Bytes log_frame(int number);  // the header of that frame of SQLite's log, or none if the log is shorter
  void sync();                  // the file itself, which commits do not
  bool has_moved() const;       // its name now leads to another file, or to none
  sqlite3* handle() const { return handle_.get(); }

 private:
  std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)> handle_{nullptr, sqlite3_close_v2};
};

// A sync proves only what it wrote. What a failed one left in SQLite's log can be read until the power goes,
// and every later frame would go with it. So this writes all of the log again. Nothing may have the file
// open.
void rewrite_log(const std::filesystem::path& database, const std::string& vfs);

// It is prepared when it is first run.
class Statement {
 public:
  Statement(const Database& database, std::string sql) : database_(database.handle()), sql_(std::move(sql)) {}

  // Calls `row` for each result, until it returns false. Numbers are stored as their 64 bits.
  template <typename Visitor, typename... Values>
  void each(Visitor row, const Values&... values) {
    const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> running(prepared(), sqlite3_reset);
    [[maybe_unused]] int index = 0;
    (bind(++index, values), ...);
    while (step() && row(*this)) {
    }
  }

  // Says whether it changed anything.
  template <typename... Values>
  bool run(const Values&... values) {
    each([](const Statement&) { return true; }, values...);
    return sqlite3_changes(database_) > 0;
  }

  uint64_t number(int column) const { return sqlite3_column_int64(handle_.get(), column); }
  ByteView blob(int column) const;

 private:
  sqlite3_stmt* prepared();
  void bind(int index, uint64_t number);
  void bind(int index, ByteView blob);
  bool step();

  sqlite3* database_;
  std::string sql_;
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> handle_{nullptr, sqlite3_finalize};
};

// Rolls back unless it was committed.
class Transaction {
 public:
  explicit Transaction(Database& database) : database_(database) { database.execute("BEGIN"); }
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  void commit() { database_.execute("COMMIT"); }

 private:
  Database& database_;
};

}  // namespace sidelink::ledger
