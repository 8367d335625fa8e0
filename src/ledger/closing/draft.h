// The entries of days that are about to be closed, read from one home and packed while bills still go on.
//
// It proves nothing. Behind its fence the closer takes only the cars whose digests a whole majority repeats,
// and reads the others as ever.
#pragma once

#include <map>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// Each car's day that any home of a majority has, with its digest if they all have the same.
using CarDigests = std::map<RowKey, std::optional<uint64_t>>;
Result<CarDigests> read_car_digests(const Layout& layout, Shard shard, const Filter& period,
                                    const AskSite& ask);

class Draft {
 public:
  // Those that one home lists in these ascending days, or none if no home answers.
  static std::vector<RowKey> list(const Layout& layout, Shard shard, std::span<const Day> days,
                                  const AskSite& ask);
  // It has fewer if a home fails.
  Draft(const Layout& layout, Shard shard, std::span<const RowKey> car_days, const AskSite& ask);

  // Adds the car's rows to those of that statement, and says so, if its entries had that digest.
  bool take(const RowKey& car_day, uint64_t digest, StreamId statement, std::vector<Row>& packed);

 private:
  struct Car {
    uint64_t digest = 0;
    std::vector<Row> packed;
  };

  std::map<RowKey, Car> cars_;
};

}  // namespace sidelink::ledger
