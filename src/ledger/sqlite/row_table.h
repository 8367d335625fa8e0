// One table of rows, and the two that hold the digests of its cars' days and of its days.
//
// Late in a day each car's entries fill pages of their own, so a change to one rewrites a page. Entries that
// will change again are therefore kept close together, in the table `recent`. The digests cover both tables.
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

  void merge(std::span<const Row> rows);
  void merge_recent(std::span<const Row> rows);  // only entries
  // Moves that many of the recent entries in the range to the main table, and gives their keys.
  std::vector<RowKey> settle(const KeyRange& range, size_t rows_max = SIZE_MAX);
  void erase(std::span<const Row> rows);  // those that have not grown since they were read

  // These stop once `visit` returns false, and then return false too.
  bool each_row(const KeyRange& range, const Visitor& visit);
  bool each_digest(const KeyRange& range, Level level, const std::function<bool(const Summary&)>& visit);

 private:
  struct Digests {
    Digests(const Database& database, const std::string& table);
    Statement add, drop_empty, select;
  };

  ByteView stored_key(const RowKey& key, Level level, RowKey& buffer) const;
  RowKey key_in(const Statement& result, Level level) const;
  Row row_in(const Statement& result) const;
  void settle_cars_of(std::span<const Row> rows);
  bool write(Statement& statement, const Row& row);
  uint64_t merge_first(std::span<const Row> rows, size_t& held);
  void change_each(std::span<const Row> rows, bool may_empty,
                   const std::function<uint64_t(const Row&)>& change);

  size_t skipped_;  // entries are stored without their section
  std::string name_;
  Statement insert_, update_, delete_, select_;
  Statement update_recent_, delete_recent_, select_recent_;
  Digests cars_, days_;
};

}  // namespace sidelink::ledger
