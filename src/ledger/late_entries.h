// Finds the entries that no open day of their own can bill, and works out the adjustments that are due.
//
// Those of a closed day are due in the first open day after it. Those whose day is not plausible are due in
// the day after the last closed one, or in their car's first day if none is closed. Closing that day keeps
// them, so they add nothing a second time.
#pragma once

#include "ledger/closed_entries.h"

namespace sidelink::ledger {

using LateEntriesByCar = std::map<CarId, Unpacked>;

// These add to `late`. The question names the shard, and its filter the cars and the days in which
// adjustments may fall.
Result<> read_late_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                           const AskSite& ask, LateEntriesByCar& late);
Result<> read_undated_entries(const Layout& layout, const Question& question, const ClosedDays& days,
                              const AskSite& ask, LateEntriesByCar& late);

}  // namespace sidelink::ledger
