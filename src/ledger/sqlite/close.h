// Closes days in the whole city, and writes their archive. It may be repeated, stopped at any step, and run
// by several at once.
#pragma once

#include <filesystem>

#include "ledger/query/query.h"
#include "ledger/rows/closed_days.h"
#include "ledger/sqlite/fleet_mark.h"

namespace sidelink::ledger {

// Gives what asks the relays. It is called anew for each step, so that a relay that failed gets another try.
using Connect = std::function<AskSite()>;

// Closes them in every shard, and makes sure that the archive holds their statements and entries. If all that
// had been done before, it writes no archive, and gives false. It closes nothing while the archive's folder
// has a statement that the ledger lacks, since the ledger is then being restored. If shards are left
// out, it closes the others, and gives false: an archive is always whole. It is written only if `vouch`
// succeeds once all of it has been read.
Result<bool> close_and_archive(const Layout& layout, Day first, Day last,
                               const std::filesystem::path& archive, const Connect& connect,
                               WallTime now = {}, const ShardSet& left_out = {}, const FleetMark& fleet = {},
                               const std::function<Result<>()>& vouch = {});

// The days up to `last` that are still to close or archive.
struct DaysDue {
  // Those of the fleet's first month that come before its first bytes. They are closed as one period.
  std::vector<Day> unused;
  // Those with entries or adjustments, those that were begun, and any of the last month that follow one of
  // these or a closed day.
  std::vector<Day> days;
};
Result<DaysDue> days_to_close(const Layout& layout, Day last, const AskSite& ask,
                              const ShardSet& left_out = {});

}  // namespace sidelink::ledger
