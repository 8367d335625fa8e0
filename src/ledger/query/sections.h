// Copies the ledger's rows out of the relays, for a backup or an archive.
//
// A period's bill has adjustments whose entries are of earlier days. Its backup holds those entries, for a
// restore. It lacks the statements that they are judged against, so it also states what was due, as a
// statement of no ballot, and what was unsettled. So does an archive.
#pragma once

#include "ledger/query/late_entries.h"

namespace sidelink::ledger {

// Every row of the filter's days, from that section on, in batches, and then the losses. `take` is called by
// one thread at a time.
Result<> read_sections(const Layout& layout, const Filter& filter, const AskSite& ask, const RowSink& take,
                       size_t threads = 1);

inline bool has_period(const Filter& filter) {
  return filter.day_first != Filter{}.day_first || filter.day_last != Filter{}.day_last;
}

// Says that the file lacks the shard. It states what is unsettled, as the rows below do.
Row lacking_row(Shard shard);

// These rows are only for reading that file, and are not restored.
bool states_what_is_due(const Row& row);
bool states_what_is_unsettled(const Row& row);
// From a shard's rows of losses, as far as they concern the filter.
Unsettled stated_unsettled(std::span<const Row> rows, const Filter& filter);

}  // namespace sidelink::ledger
