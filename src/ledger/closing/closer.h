// Closes days of one shard. The homes only keep rows, as ever; whoever closes runs Disk Paxos (Gafni and
// Lamport, 2003) over them, once for each day:
//
//   draft    read the entries, while bills go on
//   prepare  write a ballot higher than any seen, and read the others
//   propose  take the statement accepted in the highest ballot; if there is none, make one, and put its file
//   accept   write which statement that is, and read the others
//   decide   unless either read showed a higher ballot, write that it is decided
//
// That needs only that a read sees each write that finished before it, which is the ledger's own promise. So
// a statement is as safe as an entry, and any number of closers may run, or stop at any step.
//
// From prepare to decide the day is fenced: a query for it waits, or it could give bytes that the statement
// then lacks. Behind the fence the closer reads only the cars whose digests differ from the draft's.
#pragma once

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::ledger {

// `days` ascend. Gives false if another closer overtook this one, or no home answered in one life from its
// beginning to its last entry: wait a little, and call it again. The statements are dated `now`.
Result<bool> close_days(const Layout& layout, Shard shard, std::span<const Day> days, Entropy& entropy,
                        const AskSite& ask, WallTime now = {},
                        const std::function<Result<>()>& before_fence = {});

// Records that these closed days have an archive.
Result<> mark_archived(const Layout& layout, Shard shard, std::span<const Day> days, const AskSite& ask);

}  // namespace sidelink::ledger
