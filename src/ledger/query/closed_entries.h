// What closing has kept of one car's entries, and what an entry that comes afterwards adds to it.
//
// A late entry is merged with the closed ones, and its adjustment is what its leg then gains. Releases before
// 0.4.0 dropped closed entries. One that may be a repeat of those waits until their archive is restored.
#pragma once

#include <set>

#include "ledger/query/packing.h"

namespace sidelink::ledger {

// A key in each of the packed branches that are needed to judge a car's entries of one day, ascending.
std::vector<RowKey> packed_keys_for(const RowKey& car_day, const ClosedDays& days, bool rivalled = false);

// The entry merged with its copy among the closed ones, unless that has all of it already.
std::optional<Row> beyond(std::span<const Row> closed, const Row& entry);

struct Judgement {
  Adjustments due;
  std::set<Day> archives;    // that the entries which are left out wait for
  std::set<Day> overbilled;  // their adjustments repeat bytes that another statement bills too
  // Less is due because release 0.3.0 billed a sum for that day. Nothing says whether the sum was for these
  // bytes.
  bool credited = false;
};

// `entries` are of one car's day, and `packed` has those branches' rows. Both are in key order. Where a day
// has a rival statement, adjustments may have been worked out from either, so each leg is compared with what
// the standing statements bill for it, and not with the entries that they keep.
Judgement judge_late_entries(std::span<const Row> entries, std::span<const Row> packed,
                             bool rivalled = false);

}  // namespace sidelink::ledger
