// Judges the entries that are found under a day that is closed. What they add to all that has been closed is
// an adjustment in the first open day after it. Closing that day keeps those entries among its details, so
// they add nothing a second time.
//
// Details are not kept for ever. A car reports its oldest counts first, so once it has reported on later days
// it holds nothing more for this one: the day is *settled*, and whatever comes for it is a repeat.
#pragma once

#include "ledger/closed_days.h"
#include "ledger/query.h"

namespace sidelink::ledger {

// A day is settled for a car that has reported on this many later days, once a day this long after those has
// been closed, and took in what had come until then. The wait is for counts that a stopped relay has on its
// disk.
inline constexpr int kLaterReports = 2;
inline constexpr std::chrono::days kSettlingTime{7};

// It counts only the days that have reached `stage`.
bool is_settled(Day day, const ClosedDays& days, CloseStage stage,
                const std::function<bool(Day)>& car_reported_on);
bool car_reported_in(const Row& statement);

// The entries of these details rows, merged.
std::vector<Row> closed_entries(std::span<const Row> details);
// Merges in what was closed of this entry, and says whether the entry was more than that.
bool exceeds(std::span<const Row> closed, Row& entry);

struct LateEntries {
  std::vector<Row> entries;  // those that add something
  std::vector<BillLine> adjustments;
};

// What is due as adjustments in `open`, the day after a closed one, for one car or for all of the shard's.
Result<std::map<CarId, LateEntries>> read_late_entries(const Layout& layout, Shard shard,
                                                       const ClosedDays& days, Day open,
                                                       std::optional<CarId> car, const AskSite& ask,
                                                       std::launch launch = std::launch::deferred);

}  // namespace sidelink::ledger
