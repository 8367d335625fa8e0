// One table of rows, and the two that hold the digests of its cars' days and of its days.
#pragma once

#include "ledger/rows/store.h"
#include "ledger/sqlite/database.h"

namespace sidelink::ledger {

// Every call may throw DatabaseError. Rows are given in key order, and a range is within one shard.
class RowTable {
 public:
  enum class Holds : uint8_t { kEntries, kClosedDays };
  using Visitor = std::function<bool(Row&)>;

  RowTable(const Database& database, Holds holds);
  virtual ~RowTable() = default;

  virtual void merge(std::span<const Row> rows);
  virtual void erase(std::span<const Row> rows);  // those that have not grown since they were read

  // These stop once `visit` returns false, and then return false too.
  virtual bool each_row(const KeyRange& range, const Visitor& visit);
  bool each_digest(const KeyRange& range, Level level, const std::function<bool(const Summary&)>& visit);

 protected:
  // `change` gives the change to the digests above the row.
  void change_each(std::span<const Row> rows, bool may_empty,
                   const std::function<uint64_t(const Row&)>& change);
  void drop(const RowKey& key);  // it leaves the digests as they are

 private:
  struct Digests {
    Digests(const Database& database, const std::string& table);
    Statement add, drop_empty, select;
  };

  ByteView stored_key(const RowKey& key, Level level, RowKey& buffer) const;
  RowKey key_in(const Statement& result, Level level) const;
  Row row_in(const Statement& result) const;
  bool write(Statement& statement, const Row& row);
  uint64_t merge_first(std::span<const Row> rows, size_t& held);

  size_t skipped_;  // entries are stored without their section
  std::string name_;
  Statement insert_, update_, delete_, drop_, select_;
  Digests cars_, days_;
};

}  // namespace sidelink::ledger
