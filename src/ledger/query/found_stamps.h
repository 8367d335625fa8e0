// The stamps that a closer found before it read a day's entries. They are kept, backed up and restored with
// its statement. So after the loss of every disk, a machine can tell which statements were made while the
// ledger still had all that it had seen; see billing/stamps_seen.h.
#pragma once

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

using StampCounts = std::map<uint32_t, uint64_t>;  // by name

Result<StampCounts> read_every_stamp(const Layout& layout, Shard shard, const AskSite& ask);
std::vector<Row> rows_of_found(Shard shard, const Proposal& statement, const StampCounts& found);
// By statement. Those that a release before 0.7.0 made have none.
Result<std::map<StreamId, StampCounts>> read_found_stamps(const Layout& layout, Shard shard,
                                                          const AskSite& ask);

}  // namespace sidelink::ledger
