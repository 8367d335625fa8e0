// Finds the rows of one store that closing has made needless:
//
//   an entry of a closed day  once this store has packed all that it counts
//   a statement that nobody   once another is decided, with the entries packed for it
//   accepted
//
// No answer depends on those rows, so each home drops them in its own time, and again if they come back.
#pragma once

#include <memory>
#include <utility>

#include "ledger/rows/closed_days.h"
#include "ledger/rows/store.h"

namespace sidelink::ledger {

class Sweeper {
 public:
  using List = std::function<Page(const Listing&)>;

  explicit Sweeper(List list) : list_(std::move(list)) {}

  void note_written(const RowKey& key);
  bool has_work() const { return !car_days_.empty() || due_.any(); }
  // Looks at one car's day, or begins on a shard. Gives the rows to drop, in key order.
  std::vector<Row> step();

  // Adds what a page of that shard says about closed days.
  void describe(Shard shard, Page& page) const;

 private:
  const ClosedDays& closed_days(Shard shard);
  void begin(Shard shard);
  std::vector<Row> rows_in(const KeyRange& range) const;

  List list_;
  ShardSet due_ = ~ShardSet();
  std::array<std::shared_ptr<const ClosedDays>, kShards> closed_;  // none until the ballots are read
  ShardSet ballots_changed_;
  Shard shard_ = 0;
  std::vector<RowKey> car_days_;  // of that shard, still to look at
};

}  // namespace sidelink::ledger
