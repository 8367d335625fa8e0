// The format of a relay's ledger file, which is also that of a backup and an archive.
//
//   runs, blocks, marks    entries, as runs.h describes. Each has a check, because SQLite keeps none
//   entries      those that releases up to 0.7.0 wrote, by key
//   recent       more of those, in a file that this release has not written to
//   car_digests  the digest of each car's day, and
//   day_digests  of each shard's day, so that comparing two homes does not read their entries
//   closed, closed_car_digests, closed_day_digests    the rows of closed days by key, and their digests
//   files        which files in days/ hold more of those rows, as day_table.h describes
//   log          batches of entries that are saved, and may not be in a run yet, as log.h describes
//   outbox       the relay's own entries, while no majority of their homes has them
//   membership   the shards' epochs, the disk's record, its count of commits, the fleet's mark, and a
//                backup's period and doubt
//
// Versions 2, 6 and 11 only added tables, and the others only new kinds of rows. So one short
// transaction migrates a file of any size, and rows of older versions stay as they are.
#pragma once

#include "ledger/rows/row.h"
#include "ledger/sqlite/database.h"

namespace sidelink::ledger {

// There are no versions 7, 9 and 10, which earlier releases would take for damage. They refuse this one.
inline constexpr int kFileVersion = 11;

// Brings the database to the present format, and gives the version that it had. A file that is only read
// stays as it is, and `database` becomes a converted copy if need be.
int open_schema(Database& database, Database::Access access);

// The log, the outbox and the membership have the columns (id, bytes, checksum).
uint64_t checksum(ByteView bytes);
ByteReader checked_blob(const Statement& result);
std::vector<Row> logged_batch(const Statement& result);

}  // namespace sidelink::ledger
