// Reading what closing has made. read.cpp also has read_bill() of query.h, which joins a shard's open days,
// its closed days, and the adjustments that are due.
#pragma once

#include "ledger/closed_days.h"
#include "ledger/query.h"

namespace sidelink::ledger {

Result<ClosedDays> read_closed_days(const Layout& layout, Shard shard, const AskSite& ask,
                                    std::launch launch = std::launch::deferred);

// The bill of the one shard that the question names, as read_bill() would give it.
Result<std::vector<BillLine>> read_shard_bill(const Layout& layout, const Question& question,
                                              const AskSite& ask);

// Every row of the filter's days, from that section on, in batches, and then the accepted losses. `take` is
// called by one thread at a time.
Result<> read_sections(const Layout& layout, const Filter& filter, const AskSite& ask, const RowSink& take,
                       size_t threads = 1);

// The first day, in any of these shards of one store, that has entries and is not closed and archived.
Result<std::optional<Day>> oldest_open_day(const RowSource& store, const ShardSet& shards);

}  // namespace sidelink::ledger
