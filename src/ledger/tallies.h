// What is kept for ever of a day's entries: one row for each of their tallies, without streams.
//
// Such a row has the sums of the entries that were closed, and the highest tally that any of them carried. So
// it tells how much of a writer's day has been billed, and an entry that comes years later tells by its own
// tally whether there was more.
#pragma once

#include <map>

#include "ledger/query.h"

namespace sidelink::ledger {

// Releases before 0.3.0 wrote none.
inline bool has_tally(const Row& entry) { return entry.tally.name != kNoTally; }

// The key of the row that an entry is summed into. A car's copy of a relay's entry has none.
std::optional<RowKey> tally_key(const Row& entry);

// The rows for these entries, in key order. No entry may be given twice.
std::vector<Row> tally_up(std::span<const Row> entries);

// The same for all the entries of a car's day, with a floor for each run whose relays counted more uplinks of
// the streams that it sent than it did itself, as after a power cut. No other run can have sent those bytes.
std::vector<Row> tally_up_with_floors(std::span<const Row> entries);

// What the rows of one car's day show, as one line without a site. The billed bytes are the least that can
// have been sent.
BillLine line_of_tallies(std::span<const Row> tallies);
std::map<SiteId, Traffic> relays_counts(std::span<const Row> tallies);

// Whether such a row has every byte that the tally stands for.
inline bool reaches(const Row& sums, const Tally& tally) {
  return sums.up >= tally.up && sums.down >= tally.down;
}

}  // namespace sidelink::ledger
