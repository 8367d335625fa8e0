// What can be wrong with a bill although a majority of every shard's homes has answered.
#pragma once

#include "ledger/query/late_entries.h"
#include "ledger/query/losses.h"

namespace sidelink::ledger {

inline constexpr std::string_view kNameTheLastDay =
    "First bring back any disk that you can, and restore the last backup and every later archive: `sidelink "
    "ledger restore`. Every open day is in doubt until you then name the last one on which the lost disks "
    "can "
    "have been in use, which leaves the days up to it in doubt for good: `sidelink ledger doubt --until DAY`";

struct Doubts {
  std::set<Loss> losses;  // that may have touched the bill
  bool endless = false;   // one of them has no last day yet
  std::set<SiteId> lost_together;
  Unsettled unsettled;
  // Days with a second statement that gives other bytes, and how many more those are.
  std::map<Day, int64_t> closed_twice;
  std::optional<Day> half_closed;  // the first of its days that is closed in only some shards

  std::string warning() const;  // empty if the figures are exact
};

// Calls `read_bill`, which is to read that filter's bill, and gives the doubts about what it read.
Result<Doubts> read_with_doubts(const Layout& layout, const Filter& filter, const AskSite& ask,
                                size_t threads, const std::function<Result<>()>& read_bill);

// Nothing tells a day that a close has yet to reach in some shards from one that they have forgotten. So a
// bill waits for the close to end, and is then read again. This gives false if no more of the filter's shards
// have had the day closed for that long.
Result<bool> await_close(const Layout& layout, Filter filter, Day day, const AskSite& ask, size_t threads,
                         Duration patience);

}  // namespace sidelink::ledger
