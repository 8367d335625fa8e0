// What closing has kept of one car's entries, and what an entry that comes afterwards adds to it.
//
// While a day's details last, an entry is compared with its own closed copy, and the adjustment has its
// stream and site. Once the day is rolled up, the entry's tally is compared with the closed one, and the
// adjustment brings the day up to the least that the tallies prove. Entries without a tally,
// and those of days that are never rolled up, keep their details for good.
#pragma once

#include "ledger/closed_days.h"
#include "ledger/query.h"

namespace sidelink::ledger {

struct LateEntries {
  std::vector<Row> entries;  // the late entries that add to what has been billed, in key order
  std::vector<BillLine> adjustments;
  // What the statement that bills those adjustments must keep, so that they are never due again.
  std::vector<Row> details;
  std::vector<Row> tallies;
};

class ClosedEntries {
 public:
  // `packed` has the car's decided rows of every day that may have taken in the entries to be judged.
  ClosedEntries(const ClosedDays& days, std::span<const Row> packed);

  // What is due for these entries, which are of one day and in key order.
  LateEntries judge(std::span<const Row> entries) const;
  // Those of them on which no answer depends, now or after their day is rolled up.
  std::vector<Row> needless(std::span<const Row> entries) const;

  // Whether release 0.2.0 has dropped the details of that day, so that an entry without a tally may be a
  // repeat.
  bool details_lost(Day day) const;

 private:
  void judge_by_details(std::span<const Row> entries, LateEntries& late) const;
  void judge_by_tallies(std::span<const Row> entries, LateEntries& late) const;
  BillLine due_by_tallies(Day day, std::span<const Row> tallies) const;

  const ClosedDays& days_;
  std::vector<Row> statements_;     // still packed
  std::vector<Day> details_whole_;  // the days of the statements whose details are all here
  std::vector<Row> details_;
  std::vector<Row> tallies_;
};

}  // namespace sidelink::ledger
