// Reads the table `log`, which has the last seconds' entries of all shards in the order that they came. A
// metro's has half a million, and whatever reads every shard would go through them all for each. So this
// remembers which days and shards each batch has, and its rows in the shards that were last asked for.
#pragma once

#include <map>
#include <set>

#include "ledger/rows/row.h"
#include "ledger/sqlite/database.h"

namespace sidelink::ledger {

// Every call may throw DatabaseError, and belongs inside a transaction.
class LogReader {
 public:
  explicit LogReader(Database& database) : database_(database) {}

  std::vector<Row> rows(const KeyRange& range);  // in key order, with copies merged
  std::set<RowKey> days(const KeyRange& range);  // the first key of each that has rows and meets the range

  size_t batches_read() const { return batches_read_; }

 private:
  struct Batch {
    ShardsByDay contents;
    std::optional<std::vector<Row>> rows;  // those in `wanted_`
  };

  void catch_up(const KeyRange& range);
  void read(const Statement& result);

  Database& database_;
  KeyRange wanted_ = shard_range(0);
  std::map<uint64_t, Batch> batches_;
  size_t batches_read_ = 0;
};

}  // namespace sidelink::ledger
