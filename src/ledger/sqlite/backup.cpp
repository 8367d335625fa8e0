#include "ledger/sqlite/backup.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>

#include "ledger/query/read.h"
#include "ledger/query/sections.h"
#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

Result<size_t> fill(const fs::path& path, const std::function<Result<>(const RowSink&)>& read,
                    const Filter& filter) {
  LedgerFile file(path, Database::Access::kWrite);
  file.database().execute("PRAGMA journal_mode = DELETE");  // one file, which a read-only folder can hold
  Transaction transaction(file.database());
  if (has_period(filter)) file.set_period(filter.day_first, filter.day_last);
  size_t count = 0;
  const RowSink take = [&](const std::vector<Row>& rows) {
    count += rows.size();
    // Caught here, as it may be on another thread.
    return on_file(path, [&] {
      file.merge(rows);
      return Result<>{};
    });
  };
  return read(take).map([&] {
    transaction.commit();
    return count;
  });
}

// Runs that were killed have left theirs. Once the file is there, any run that still works has lost the name.
void remove_partial_files(const fs::path& path, bool of_live_runs_too) {
  const std::string prefix = path.filename().string() + ".partial-";
  for (const fs::path& other : files_in(folder_of(path))) {
    const std::string name = other.filename().string();
    if (!name.starts_with(prefix)) continue;
    const std::string thread = name.substr(prefix.size(), name.find('-', prefix.size()) - prefix.size());
    if (std::error_code error; of_live_runs_too || !fs::exists("/proc/" + thread, error))
      fs::remove(other, error);
  }
}

}  // namespace

Result<size_t> write_backup(const fs::path& path, const std::function<Result<>(const RowSink&)>& read,
                            const Filter& filter) {
  std::error_code error;
  if (fs::exists(path, error)) return fail("{}: it exists already", path.string());
  const fs::path partial = fmt::format("{}.partial-{}", path.string(), gettid());
  remove_partial_files(path, false);
  fs::remove(partial, error);
  Result<size_t> count = on_file(path, [&] { return fill(partial, read, filter); });
  if (count && !rename_unless_taken(partial, path))
    count = fail("{}: {}", path.string(), std::strerror(errno));
  fs::remove(partial, error);
  fs::remove(partial.string() + "-journal", error);
  if (count) remove_partial_files(path, true);
  return count.and_then([&](size_t rows) { return sync_folder(folder_of(path)).map([&] { return rows; }); });
}

Result<AskSite> open_backup(const fs::path& backup) {
  Result<std::unique_ptr<Backup>> opened = Backup::open(backup);
  if (!opened) return fail(opened.error());
  const std::shared_ptr<const Backup> source = std::move(*opened);
  return ignoring_undecided(
      [source](SiteId, const Question& question) { return answer_from(*source, question); });
}

Result<Filter> narrow_to_backup(const fs::path& backup, Filter filter) {
  return on_file(backup, [&]() -> Result<Filter> {
    const std::optional<std::pair<Day, Day>> period = LedgerFile(backup, Database::Access::kRead).period();
    if (!period) return filter;
    if (filter.day_first == Filter().day_first) filter.day_first = period->first;
    if (filter.day_last == Filter().day_last) filter.day_last = period->second;
    filter.due_is_stated = true;
    if (std::ranges::is_sorted(std::array{period->first, filter.day_first, filter.day_last, period->second}))
      return filter;
    return fail("{}: it holds only the days from {} to {}", backup.string(), to_string(period->first),
                to_string(period->second));
  });
}

Result<std::string> doubt_of_backup(const fs::path& backup) {
  return on_file(backup, [&]() -> Result<std::string> {
    if (!LedgerFile(backup, Database::Access::kRead).is_a_relays()) return {};
    return fmt::format(
        "{} is one relay's own file, which lacks what only other relays hold; make a backup with `sidelink "
        "ledger backup`",
        backup.string());
  });
}

Result<std::vector<ClosedDays>> closed_days_in(const fs::path& backup, std::optional<CarId> car) {
  return on_file(backup, [&]() -> Result<std::vector<ClosedDays>> {
    LedgerFile file(backup, Database::Access::kRead);
    const Transaction snapshot(file.database());
    std::vector<ClosedDays> days(kShards);
    for (size_t shard = 0; shard < kShards; ++shard) {
      if (!car || shard_of(*car) == shard)
        days[shard] = ClosedDays(file.list({ballots_of(shard), Level::kEntry, SIZE_MAX}).rows);
    }
    return days;
  });
}

}  // namespace sidelink::ledger
