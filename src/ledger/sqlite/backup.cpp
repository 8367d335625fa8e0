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
                    const Filter& filter, const Origin& origin) {
  LedgerFile file(path, Database::Access::kWrite, {}, origin.fleet);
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
    for (const DayLabel& label : origin.files ? origin.files() : std::vector<DayLabel>())
      file.adopt(DayFile(file.files().open(label)), true);
    if (origin.doubt) file.set_doubt(origin.doubt());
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

// Says whether each end that the filter gives is within those days.
Result<> check_within(const fs::path& backup, const Filter& filter, Day first, Day last) {
  const auto is_held = [&](Day Filter::*end) {
    return filter.*end == Filter().*end || (first <= filter.*end && filter.*end <= last);
  };
  if (is_held(&Filter::day_first) && is_held(&Filter::day_last)) return {};
  if (last < first) return fail("{}: it holds no day", backup.string());
  return fail("{}: it holds only the days from {} to {}", backup.string(), to_string(first), to_string(last));
}

Filter narrowed(Filter filter, Day first, Day last) {
  filter.day_first = std::max(filter.day_first, first);
  filter.day_last = std::min(filter.day_last, last);
  return filter;
}

// Such a file does not say which period it is of, or whether it is of any.
Result<Filter> narrow_to_old_backup(const fs::path& backup, LedgerFile& file, const Filter& filter) {
  Day first = kLastPlausibleDay;
  Day last = kFirstPlausibleDay;
  const auto note = [&](Day day) {
    if (is_plausible(day)) std::tie(first, last) = std::pair(std::min(first, day), std::max(last, day));
  };
  bool has_entries = false;
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const Row& ballot : file.list({ballots_of(shard), Level::kEntry, SIZE_MAX}).rows)
      note(day_of_ballot(ballot));
    for (const RowKey& key : file.days(branch(shard_range(shard).first, Level::kSection))) {
      has_entries = true;
      note(key.day());
    }
  }
  // Entries may be due as adjustments after the last day, so an end that is open must stay so.
  return check_within(backup, filter, first, last).map([&] {
    return has_entries || last < first ? filter : narrowed(filter, first, last);
  });
}

}  // namespace

Result<size_t> write_backup(const fs::path& path, const std::function<Result<>(const RowSink&)>& read,
                            const Filter& filter, const Origin& origin) {
  std::error_code error;
  if (fs::exists(path, error)) return fail("{}: it exists already", path.string());
  const fs::path partial = fmt::format("{}.partial-{}", path.string(), gettid());
  remove_partial_files(path, false);
  fs::remove(partial, error);
  Result<size_t> count = on_file(path, [&] { return fill(partial, read, filter, origin); });
  if (count && !rename_unless_taken(partial, path))
    count = fail("{}: {}", path.string(), std::strerror(errno));
  fs::remove(partial, error);
  fs::remove(partial.string() + "-journal", error);
  if (count) remove_partial_files(path, true);
  return count.and_then([&](size_t rows) { return sync_folder(folder_of(path)).map([&] { return rows; }); });
}

Result<AskSite> open_backup(const fs::path& backup, const Filter& filter) {
  Result<std::unique_ptr<Backup>> opened = Backup::open(backup, filter);
  if (!opened) return fail(opened.error());
  const std::shared_ptr<const Backup> source = std::move(*opened);
  return ignoring_undecided(
      [source](SiteId, const Question& question) { return answer_from(*source, question); });
}

Result<Filter> narrow_to_backup(const fs::path& backup, Filter filter) {
  return on_file(backup, [&]() -> Result<Filter> {
    constexpr int kFirstVersionWithPeriods = 5;
    LedgerFile file(backup, Database::Access::kRead);
    for (size_t shard = 0; shard < kShards; ++shard) {
      const RowKey key = lacking_row(shard).key;
      const Page losses = file.list({branch(key, Level::kCar), Level::kEntry, SIZE_MAX});
      filter.left_out[shard] = std::ranges::count(losses.rows, key, &Row::key) > 0;
    }
    const std::optional<std::pair<Day, Day>> period = file.period();
    if (!period) {
      const bool whole = file.version_found() >= kFirstVersionWithPeriods || file.is_a_relays();
      return whole ? filter : narrow_to_old_backup(backup, file, filter);
    }
    filter.due_is_stated = true;
    return check_within(backup, filter, period->first, period->second).map([&] {
      return narrowed(filter, period->first, period->second);
    });
  });
}

Result<std::string> doubt_of_backup(const fs::path& backup) {
  return on_file(backup, [&]() -> Result<std::string> {
    LedgerFile file(backup, Database::Access::kRead);
    if (const std::string doubt = file.doubt(); !doubt.empty())
      return fmt::format("when {} was made, {}", backup.string(), doubt);
    if (!file.is_a_relays()) return {};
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
