// Copies one shard's closed days as files, for a backup or an archive. Each comes from the first of these
// that has it:
//
//   the place itself      nothing travels
//   the earlier copy      it had the day's entries while that was open, so only the cars that differ travel
//   any one home
#pragma once

#include <set>

#include "ledger/query/sections.h"

namespace sidelink::ledger {

// Gives the days of which it has copied every decided statement, each proved by its ballot. Without a place,
// `take` gets the files' rows.
Result<std::set<Day>> copy_day_files(const Layout& layout, const Question& question, const ClosedDays& days,
                                     const AskSite& ask, const RowSink& take, BackupPlace* place);

}  // namespace sidelink::ledger
