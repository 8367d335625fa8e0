// Finds the rows of one store that closing has made needless:
//
//   an entry of a closed day            once this store's details cover it, or the day is settled for its car
//   details                             once their day is archived and settled
//   a statement that lost, and details  once another is decided
//
// No answer depends on those rows, so each home drops them in its own time, and again if they come back.
#pragma once

#include <memory>
#include <utility>

#include "ledger/closed_days.h"
#include "ledger/store.h"

namespace sidelink::ledger {

class Sweeper {
 public:
  using List = std::function<Page(const Listing&)>;

  explicit Sweeper(List list) : list_(std::move(list)) {}

  void note_written(const RowKey& key);
  bool has_work() const { return !car_days_.empty() || entries_due_.any() || details_due_.any(); }
  // Looks at one car's day, or begins on a shard. Gives the rows to drop, in key order.
  std::vector<Row> step();
  // Of those, the entries of settled days that no details cover. They are not billed, and nothing is left to
  // show whether they were repeats.
  std::vector<Row> take_too_late() { return std::exchange(too_late_, {}); }

  // As of its last look at the shard. None if nothing was closed.
  std::shared_ptr<const ClosedDays> closed_days(Shard shard) const { return closed_[shard]; }

 private:
  void begin(Shard shard);
  std::vector<Row> rows_in(const KeyRange& range) const;
  bool settled(const RowKey& car_day) const;
  KeyRange decided_rows(Section section, Day day, CarId car) const;
  std::vector<Row> needless_entries(const RowKey& car_day);
  std::vector<Row> needless_packed_rows(const RowKey& car_day) const;

  List list_;
  ShardSet entries_due_ = ~ShardSet();
  ShardSet details_due_ = ~ShardSet();
  std::array<std::shared_ptr<const ClosedDays>, kShards> closed_;
  Shard shard_ = 0;
  std::vector<RowKey> car_days_;  // of that shard, still to look at
  std::vector<Row> too_late_;
};

}  // namespace sidelink::ledger
