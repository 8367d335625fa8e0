// What closing has kept of one car's entries, and what an entry that comes afterwards adds to it.
//
// An entry is compared with its own closed copy, and the adjustment has its stream and site. Once a day is
// rolled up, the copies of its finished legs may be gone (tallies.h). Its adjustment is then a single line,
// which brings the day up to the least that the lasting copies and the tallies prove.
#pragma once

#include "ledger/closed_days.h"
#include "ledger/packing.h"

namespace sidelink::ledger {

struct LateEntries {
  std::vector<Row> entries;  // the late entries that add to what has been billed, in key order
  // The adjustments, and what the statement that bills them must keep so that they are never due again.
  Unpacked due;
};

class ClosedEntries {
 public:
  // `packed` has the car's decided rows of every day that may have taken in the entries to be judged. It must
  // outlive this.
  ClosedEntries(const ClosedDays& days, std::span<const Row> packed);

  // What is due for these entries, which are of one day and in key order.
  LateEntries judge(std::span<const Row> entries) const;
  // Those of them on which no answer depends, now or after their day is rolled up.
  std::vector<Row> needless(std::span<const Row> entries) const;

  // Whether release 0.2.0 has dropped the details of that day, so that an entry without a tally may be a
  // repeat.
  bool details_lost(Day day) const;

 private:
  std::optional<Row> unbilled_tally(const Row& entry) const;
  std::vector<BillLine> lines_stated(Day day) const;
  std::vector<BillLine> growth_of_lasting(Day day, std::span<const Row> details) const;
  BillLine top_up(Day day, std::span<const Row> details, std::span<const Row> tallies) const;

  const ClosedDays& days_;
  std::span<const Row> packed_;
  std::vector<Day> details_whole_;  // the days of the statements whose details are all here
  std::vector<Row> details_;
  std::vector<Row> tallies_;
};

}  // namespace sidelink::ledger
