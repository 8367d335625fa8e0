// Entries in sorted runs of packed blocks. A car's new entries belong among its earlier ones, so in a table
// of rows each would rewrite a page. Here a batch is written beside all that is there, and runs of like size
// are merged later, so an entry is written three or four times in its day.
//
// A run is of one shard and day, and its blocks do not overlap. Any number of runs may have a copy of an
// entry, and the larger totals stand. So the runs have no order, and a merge may be given up after any step.
#pragma once

#include <functional>
#include <set>

#include "ledger/rows/row.h"
#include "ledger/sqlite/database.h"

namespace sidelink::ledger {

// Every call may throw DatabaseError, and belongs inside a transaction. Rows and keys are given in key order.
class Runs {
 public:
  class Reader;

  explicit Runs(const Database& database);

  // These three are about one shard's day.
  void add(std::span<const Row> rows);
  void erase(std::span<const Row> rows);  // every copy, whatever its totals
  // Every copy of the entries of those cars' streams, each named by its first key.
  void read_streams(std::span<const RowKey> streams, std::vector<Row>& rows);

  // It knows only of the days that this object has added to.
  bool may_merge() const { return !due_.empty(); }
  void merge_some();
  // For salvage, where a car's digest shows whether its part of a block that fails its checksum is sound.
  void read_damaged_blocks(bool reads) { reads_damaged_ = reads; }
  size_t count(const RowKey& day) { return runs_of(day).size(); }

 private:
  using Run = uint32_t;
  // A block's line in the index.
  struct Head {
    Run run = 0;
    RowKey first, last;
    uint64_t block = 0;
    uint64_t bytes = 0;
  };

  static Head head_in(const Statement& result);
  std::optional<Head> first_from(Run run, const RowKey& key);  // in the whole index
  std::optional<Head> find(Run run, const RowKey& from);  // the run's first block that does not end before
  std::vector<Run> runs_of(const RowKey& day);
  bool may_have(const Head& head, std::span<const RowKey> streams);
  Bytes bytes_of(const Head& head);
  std::vector<Row> rows_of(const Head& head);
  void drop(const Head& head);
  void write(Run run, std::span<const Row> rows);
  std::set<Run> worth_merging(const RowKey& day);

  const Database& database_;
  Statement heads_, add_head_, drop_head_, block_, add_block_, drop_block_;
  Statement marks_, add_marks_, drop_marks_;
  std::set<RowKey> due_;  // days that have gained a run
  bool reads_damaged_ = false;
  RowKey merged_day_;
  std::set<Run> merged_;  // of that day, until they are empty
};

// The entries in a range of one shard, in key order and with their copies merged.
class Runs::Reader {
 public:
  Reader(Runs& runs, const KeyRange& range);

  Row* row() { return row_ ? &*row_ : nullptr; }  // none at the end
  void advance();

 private:
  struct Cursor {
    Head head;
    Bytes bytes{};
    size_t offset = 0;
    Row row{};
  };

  void open_next_day();
  bool step(Cursor& cursor);

  Runs& runs_;
  const KeyRange range_;
  std::optional<RowKey> unopened_;  // where the next day may begin
  std::vector<Cursor> cursors_;
  std::vector<Cursor*> order_;  // those that have a row, with the least key last
  std::optional<Row> row_;
};

}  // namespace sidelink::ledger
