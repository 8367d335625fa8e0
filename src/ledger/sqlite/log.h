// The table `log`, which has the last seconds' entries of all shards in the order that they came.
//
// A live entry comes about once a second, and its key is most of it. So the log gives a key once, with a
// short name for later batches. A shard's names begin anew as it is folded, and the log is dropped only
// from its start. A name whose key is gone is therefore of an entry that the tables have.
#pragma once

#include <set>

#include "ledger/rows/live_rows.h"
#include "ledger/sqlite/database.h"

namespace sidelink::ledger {

// A batch for the log, or nothing if the jobs save no entry. Unless it is committed, `live` must forget its
// names.
Bytes batch_for_log(std::span<const StoreJob> jobs, LiveRows& live);

// It may throw DatabaseError. With several threads, each visits its own shards' part of every batch.
void read_log(Database& database, const std::function<void(uint64_t id, std::span<const Row>)>& visit,
              size_t threads = 1);

// For a file whose writer is not at hand. Its calls belong inside a transaction.
class LogReader {
 public:
  explicit LogReader(Database& database) : database_(database) {}

  const LiveRows& entries();
  std::vector<Row> rows(const KeyRange& range) { return entries().unfolded(range); }
  std::set<RowKey> days(const KeyRange& range) { return entries().unfolded_days(range); }

  size_t batches_read() const { return batches_read_; }

 private:
  Database& database_;
  std::pair<int64_t, int64_t> ends_;  // the ids of the first and the last batch that were read
  std::unique_ptr<LiveRows> entries_;
  size_t batches_read_ = 0;
};

}  // namespace sidelink::ledger
