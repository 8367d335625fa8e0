// A backup is one ledger file that holds the whole city's entries. Entries merge by taking the larger totals,
// so restoring one, however old and however often, never lowers or doubles anything.
#pragma once

#include <filesystem>

#include "ledger/query/query.h"
#include "ledger/sqlite/fleet_mark.h"

namespace sidelink::ledger {

struct Origin {
  FleetMark fleet{};
  std::function<std::string()> doubt{};  // for doubt_of_backup(). It is asked once all has been read
  std::function<std::vector<DayLabel>()> files{};  // likewise: those beside the backup that belong to it
};

// Writes what `read` gives its sink, and says how many rows that was. The file appears only once it is whole,
// and never takes the place of another. `filter` is the one that read_sections() is given.
Result<size_t> write_backup(const std::filesystem::path& path,
                            const std::function<Result<>(const RowSink&)>& read, const Filter& filter = {},
                            const Origin& origin = {});

// Checks the whole file and the filter's closed days, and gives what answers for it as the one site of
// lone_layout(), to one thread. A day that was still being closed when the file was made is open in it.
Result<AskSite> open_backup(const std::filesystem::path& backup, const Filter& filter = {});
// The filter with which to read it. An archive or a period's backup has a bill for that period alone, and a
// file from before format 5 for the days from its first to its last. It leaves out the shards that the file
// lacks.
Result<Filter> narrow_to_backup(const std::filesystem::path& backup, Filter filter);
// Why no bill from the file can be sure, or nothing if it is a backup that was vouched for.
Result<std::string> doubt_of_backup(const std::filesystem::path& backup);

// By shard, and with no check of the rest of the file. Given a car, the other shards have none.
Result<std::vector<ClosedDays>> closed_days_in(const std::filesystem::path& backup, std::optional<CarId> car);

}  // namespace sidelink::ledger
