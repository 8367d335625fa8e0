// Reading what closing has made. read.cpp also has read_bill() of query.h, which joins a shard's open days,
// its closed days, and the adjustments that are due.
#pragma once

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

class WholeStatements;

Result<ClosedDays> read_closed_days(const Layout& layout, Shard shard, const AskSite& ask);

inline constexpr Duration kFenceLasts = 10s;  // if a day is fenced for longer, its closer has likely stopped

Error being_closed(Day day);
Error closed_in_part(Day day, const std::string& loss);  // in its place, after that loss

// Asked through this, a day that is being closed reads as open. Its figures may still grow or move.
AskSite ignoring_undecided(AskSite ask);

// On a thread of its own if the system allows one more, and otherwise when its result is wanted.
inline constexpr std::launch kAsideIfPossible = std::launch::async | std::launch::deferred;

// The bill of the one shard that the question names, as read_bill() would give it.
Result<std::vector<BillLine>> read_shard_bill(const Layout& layout, const Question& question,
                                              const AskSite& ask, WholeStatements* whole = nullptr);

// The first day, in any of these shards of one store, that has entries and is not closed and archived.
Result<std::optional<Day>> oldest_open_day(const RowSource& store, const ShardSet& shards);

}  // namespace sidelink::ledger
