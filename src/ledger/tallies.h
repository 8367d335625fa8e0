// What is kept for ever in place of the entries of a car's day that are finished.
//
// Late bytes can be billed exactly only against both ends' counts of their own leg. So a leg's entries may go
// only if neither end can have more to say of it. It is finished if, when its day is closed,
//
//   - every run of the car with an entry in its stream has sealed that day (base/seal.h),
//   - the car has counted at least the uplinks that arrived, and
//   - the downlinks billed at its site are just those that the relay's own tallies show.
//
// The rest are few: the last drive of a car that is parked, the leg on which one lost power, and the legs at
// a relay that crashed. The rows are of three kinds:
//
//   a stream's finished legs  a bit for each of 64 sites, in place of a writer
//   a seal                    as the car wrote it
//   a writer's sums           how much of its tally has been billed. This catches what still comes for a
//                             finished leg, such as a relay's count of downlinks that the car never heard of
#pragma once

#include "ledger/query.h"

namespace sidelink::ledger {

// Releases before 0.3.0 wrote none.
inline bool has_tally(const Row& entry) { return entry.tally.name != kNoTally; }

// Every list of rows here is of one car's day, and in key order.

// The rows for a day that is being closed. There are none if no leg is finished, or an entry has no tally.
std::vector<Row> tallies_at_close(std::span<const Row> entries);

bool is_finished(std::span<const Row> tallies, CarId car, StreamId stream, SiteId site);
// Whether the entry is on a finished leg, and not of a run that the close did not know.
bool stands_for(std::span<const Row> tallies, const Row& entry);

// The entries' sums for each writer. No entry may be given twice.
std::vector<Row> sums_by_writer(std::span<const Row> entries);
// The entry's tally, as a row of such sums. A car's copy of a relay's entry has none.
std::optional<Row> tally_of(const Row& entry);

// What the sums show to have been counted: a line for each site's relay, and one without a site for the car.
std::vector<BillLine> counts_in(std::span<const Row> tallies);

}  // namespace sidelink::ledger
