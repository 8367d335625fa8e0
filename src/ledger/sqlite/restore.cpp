#include "ledger/sqlite/restore.h"

#include <absl/cleanup/cleanup.h>

#include <numeric>

#include "base/file.h"
#include "ledger/query/day_lines.h"
#include "ledger/query/losses.h"
#include "ledger/query/manifests.h"
#include "ledger/query/progress.h"
#include "ledger/query/read.h"
#include "ledger/query/sections.h"
#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr size_t kRowsAtOnce = 100'000;

// Earlier releases wrote no manifests, but a backup has each of its statements whole. Any of them may have
// been made after a loss that the backup records.
Result<std::vector<Row>> missing_manifests(const Backup& source, Shard shard) {
  const AskSite ask = ask_store(source);
  const Result<ClosedDays> days = read_closed_days(lone_layout(), shard, ask);
  const Result<Losses> losses = read_losses(lone_layout(), shard, ask);
  if (!days || !losses) return fail(days ? losses.error() : days.error());
  std::vector<Proposal> bare = days->standing({}, kNoDay);
  std::erase_if(bare, [](const Proposal& each) { return each.manifest.has_value(); });
  return weigh_statements(lone_layout(), shard, bare, ask).map([&](const std::vector<uint64_t>& weights) {
    std::vector<Row> rows;
    for (size_t i = 0; i < bare.size(); ++i) {
      std::ranges::move(losses->still_open({&bare[i].day, 1}, *days), std::back_inserter(rows));
      bare[i].manifest = {weights[i]};
      rows.push_back(ballot_row(shard, bare[i].statement, CloseStage::kDecided, bare[i]));
    }
    normalize(rows);
    return rows;
  });
}

Result<> restore_files(const Backup& source, Shard shard, LedgerFile& target, Restored& restored) {
  const Result<std::vector<DayLabel>> labels = source.day_files(shard, {}, kNoDay);
  if (!labels) return fail(labels.error());
  for (const DayLabel& label : *labels) {
    const auto take = [&](Bytes bytes) {
      mark_day_file(bytes, target.fleet());
      return DayFile::of(std::move(bytes)).and_then([&](const DayFile& file) {
        return file.check().map([&] { target.adopt(file); });
      });
    };
    const Result<> taken = source.day_file(shard, label.statement)
                               .and_then([](const DayFile& file) { return file.read(); })
                               .and_then(take);
    if (!taken)
      return fail("{}: {}", source.file().files().folder().path_of(label).string(), taken.error().message);
    ++restored.files;
  }
  return {};
}

// Says whether `work` met no damage.
bool survives(const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const DatabaseError& error) {
    if (!error.damaged()) throw;
    return false;
  }
}

Result<std::vector<Row>> rows_of(const Backup& backup, const DayLabel& label) {
  std::vector<Row> rows;
  const auto keep = [&](const Row& row) {
    if (to_entry_key(row.key).stream == label.statement) rows.push_back(row);
  };
  return backup.scan(packed_ranges(label.shard, label.day()), keep).map([&] { return std::move(rows); });
}

// The relay's bad files, of which the backup has the rows. Any others wait for another backup, or another
// relay.
Result<> mend_files(const Backup& source, Shard shard, LedgerFile& target) {
  for (const DayLabel& label : target.files().labels(shard)) {
    if (source.day_file(shard, label.statement) || survives([&] { target.files().check(label); })) continue;
    const Result<std::vector<Row>> rows = rows_of(source, label);
    if (!rows) return fail(rows.error());
    if (rows->empty()) continue;
    Bytes file = pack_day(shard, label.statement, *rows);
    mark_day_file(file, target.fleet());
    target.adopt(DayFile::of(std::move(file)).value());
  }
  return {};
}

// In one transaction, so that no day is ever closed here without its statement.
Result<> restore_shard(const Backup& source, Shard shard, const fs::path& path, LedgerFile& target,
                       bool foreign, bool may_be_foreign, Restored& restored) {
  const Result<std::vector<Row>> manifests = missing_manifests(source, shard);
  if (!manifests) return fail(manifests.error());
  Transaction transaction(target.database());
  target.merge(*manifests);
  if (Result<> mended = mend_files(source, shard, target); !mended) return mended;
  if (Result<> copied = restore_files(source, shard, target, restored); !copied) return copied;
  const absl::Cleanup show_files = [&] { source.file().files().hidden = false; };
  source.file().files().hidden = true;
  std::vector<Row> rows;
  Result<> written;
  const auto flush = [&] {
    // Caught here, so that the scan does not blame the backup for it.
    if (written)
      written = on_file(path, [&] {
        target.merge(rows);
        return Result<>{};
      });
    restored.rows += std::exchange(rows, {}).size();
    return written;
  };
  const Result<> scanned = source.scan(std::array{shard_range(shard)}, [&](const Row& row) {
    // Another fleet's closers found none of our stamps. Our next backup gives their statements those.
    if (foreign && row.key.section() == Section::kLosses && is_plausible(row.key.day())) return;
    // Its cars' keys may have the serials of ours, and would hide when those expire.
    if (may_be_foreign && row.key.section() == Section::kStandings) return;
    // A relay's file has stamps, and a copy of it lacks what came after it as any backup does.
    if (!states_what_is_due(row) && !states_what_is_unsettled(row) && !is_stamp(row.key)) rows.push_back(row);
    if (rows.size() == kRowsAtOnce) flush();
  });
  return scanned.and_then(flush).map([&] { transaction.commit(); });
}

bool is_sound(const fs::path& path) {
  return survives([&] {
    LedgerFile file(path, Database::Access::kWrite);
    file.membership();
    file.outbox();
    file.read_log([](uint64_t, std::span<const Row>) {});
    scrub_all(file, {.left_out = ~ShardSet()});  // a bad day's file is no fault of the ledger's
    // SQLite would otherwise look at a page's free space only when it writes there.
    if (file.database().value_of("SELECT count(*) FROM pragma_quick_check WHERE quick_check != 'ok'") > 0)
      throw_damaged("its pages do not add up");
  });
}

// A block that fails its checksum has other cars' entries too.
std::vector<Row> sound_rows_of(LedgerFile& file, const Summary& car) {
  std::vector<Row> rows;
  const auto read = [&](bool damaged_too) {
    file.entries().runs().read_damaged_blocks(damaged_too);
    return survives([&] { rows = file.list({branch(car.key, Level::kCar), Level::kEntry, SIZE_MAX}).rows; });
  };
  if (!read(false) && (!read(true) || digest_of(rows) != car.digest)) rows.clear();
  return rows;
}

// Gives what cannot be read of a shard to `lost`, and its other rows to `take`. Says whether that was all.
bool read_remains(LedgerFile& file, Shard shard, const std::function<void(const std::vector<Row>&)>& take,
                  const std::function<void(const Summary&)>& lost) {
  uint64_t unaccounted = 0;
  Page cars;
  const bool listed = survives([&] {
    cars = file.list({shard_range(shard), Level::kCar, SIZE_MAX});
    for (const Summary& day : file.list({shard_range(shard), Level::kDay, SIZE_MAX}).summaries)
      unaccounted ^= day.digest;
  });
  for (const Summary& car : cars.summaries) {
    unaccounted ^= car.digest;
    const std::vector<Row> rows = sound_rows_of(file, car);
    if (digest_of(rows) != car.digest) lost(car);
    if (!rows.empty()) take(rows);
  }
  return listed && unaccounted == 0;
}

// Says whether the backup had just that.
bool refill(const Backup& backup, const Summary& car, LedgerFile& target) {
  std::vector<Row> rows;
  if (!backup.scan(std::array{branch(car.key, Level::kCar)}, [&](const Row& row) { rows.push_back(row); }) ||
      digest_of(rows) != car.digest)
    return false;
  target.merge(rows);
  return true;
}

// Says whether each of the shard's files is sound, or the backup has just what was in it.
bool take_over_files(LedgerFile& file, Shard shard, const Backup& backup, LedgerFile& target) {
  std::vector<DayLabel> labels;
  bool whole = survives([&] { labels = file.files().labels(shard); });
  for (const DayLabel& label : labels) {
    if (survives([&] { file.files().check(label); })) {
      target.adopt(file.files().open(label));
      continue;
    }
    const Result<std::vector<Row>> rows = rows_of(backup, label);
    whole &= rows && digest_of(*rows) ==
                         std::reduce(label.digests.begin(), label.digests.end(), uint64_t{0}, std::bit_xor());
    if (rows) target.merge(*rows);
  }
  return whole;
}

// It may be the only copy of what came after the backup. A shard keeps
// its stamps only if the digests prove that the backup has just what cannot be read.
void salvage(const fs::path& damaged, const Backup& backup, LedgerFile& target) {
  std::optional<LedgerFile> file;
  if (!survives([&] { file.emplace(damaged, Database::Access::kRead); })) return;
  file->files().hidden = true;
  Transaction transaction(target.database());
  survives([&] { target.change_outbox({.kind = StoreJob::Kind::kKeep, .outbox = file->outbox()}); });
  LiveRows logged;
  const bool log_is_whole =
      survives([&] { file->read_log([&](uint64_t, std::span<const Row> rows) { logged.add(rows); }); });
  target.merge(logged.unfolded(all_keys()));
  for (size_t shard = 0; shard < kShards; ++shard) {
    std::vector<Row> stamps;
    bool whole = take_over_files(*file, shard, backup, target) && log_is_whole;
    const auto take = [&](const std::vector<Row>& rows) {
      if (!is_stamp(rows.front().key)) return target.merge(rows);
      stamps.insert(stamps.end(), rows.begin(), rows.end());
    };
    const auto lost = [&](const Summary& car) { whole = whole && refill(backup, car, target); };
    if (read_remains(*file, shard, take, lost) && whole) target.merge(stamps);
  }
  transaction.commit();
}

// A damaged file keeps its name until all that can be read of it is in another, so a run that is cut short
// loses nothing. Gives its new name.
Result<std::optional<fs::path>> replace_if_damaged(const Folder& folder, const Backup& backup) {
  const fs::path salvaged = folder.file().string() + ".salvaged";
  std::optional<fs::path> aside;
  std::error_code error;
  if (!fs::exists(folder.file(), error) && !error) {
    if (!fs::exists(salvaged, error)) return aside;
  } else {
    for (const char* suffix : {"", "-wal", "-shm", "-journal"}) fs::remove(salvaged.string() + suffix, error);
    if (is_sound(folder.file())) return aside;
    {
      LedgerFile target(salvaged, Database::Access::kWrite);
      target.database().execute("PRAGMA journal_mode = DELETE");  // so that it is one file
      salvage(folder.file(), backup, target);
    }
    const Result<fs::path> renamed = folder.set_file_aside();
    if (!renamed) return fail(renamed.error());
    aside = *renamed;
  }
  if (!rename_unless_taken(salvaged, folder.file())) return fail("{}: {}", salvaged.string(), last_error());
  return sync_folder(folder_of(salvaged)).map([&] { return aside; });
}

ShardSet shards_by_its_own_files(const fs::path& folder, const Membership& membership, SiteId site) {
  ShardSet shards = membership.record.owed | membership.record.filled;
  if (const std::optional<wire::City> kept = city_kept_in(folder)) shards |= layout_of(*kept).shards_of(site);
  if (membership.epochs.empty() && !membership.sites.empty())
    shards |= Layout(membership.sites, membership.homes).shards_of(site);
  for (size_t shard = 0; shard < membership.epochs.size(); ++shard) {
    if (membership.epochs[shard].has(site)) shards.set(shard);
  }
  return shards;
}

// No command takes rows out again, so a disk that they cannot fit on is not filled with them.
Result<> check_room(const fs::path& backup, const Backup& source, const fs::path& folder) {
  const auto size_of = [](const fs::path& file) {
    std::error_code error;
    const uintmax_t size = fs::file_size(file, error);
    return error ? 0 : size;
  };
  std::error_code error;
  const uintmax_t free = fs::space(folder, error).available;
  uintmax_t needed = size_of(backup);
  const DayFolder there(Folder::file_in(folder));
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const DayLabel& label : source.day_files(shard, {}, kNoDay).value_or(std::vector<DayLabel>()))
      needed += size_of(there.path_of(label)) == label.bytes ? 0 : label.bytes;
  }
  if (error || needed <= free + size_of(Folder::file_in(folder))) return {};
  return fail("{}: it has {} MB free, and {} has {} MB; make room, or give --own-shards", folder.string(),
              free / 1'000'000, backup.string(), needed / 1'000'000);
}

// Without a mark, this is the only sign of another fleet. A day that was closed twice shows it too.
std::optional<Day> day_stated_otherwise(LedgerFile& source, LedgerFile& target) {
  for (size_t shard = 0; shard < kShards; ++shard) {
    const auto days_in = [&](LedgerFile& file) {
      std::vector<Row> ballots;
      file.scan(std::array{ballots_of(shard)}, [&](const Row& row) { ballots.push_back(row); });
      return ClosedDays(ballots);
    };
    const ClosedDays theirs = days_in(source);
    const ClosedDays ours = days_in(target);
    for (const Proposal& each : theirs.standing({}, kNoDay)) {
      const auto knows = [&](const ClosedDays& days, StreamId id) {
        return std::ranges::count(days.decided(each.day, each.day), id, &Proposal::id) > 0;
      };
      if (ours.closed(each.day) && !knows(ours, each.id()) && !knows(theirs, ours.statement(each.day)))
        return each.day;
    }
  }
  return std::nullopt;
}

}  // namespace

Result<Restored> restore_backup(const fs::path& backup, const fs::path& folder, const RestoreOrder& order) {
  const SiteId site = order.site;
  const auto source =
      Backup::open(backup, {.left_out = ~ShardSet()});  // each file is checked as it is copied
  if (!source) return fail(source.error());
  Restored restored;
  const Result<FleetMark> mark = on_file(backup, [&] {
    restored.doubt = (*source)->file().doubt();
    return Result<FleetMark>((*source)->file().fleet());
  });
  if (!mark) return fail(mark.error());
  const bool foreign = are_of_two_fleets(*mark, order.fleet);
  if (foreign && !order.of_this_fleet)
    return fail(
        "{}: it is another fleet's, and nothing was restored. If this fleet was made anew in place of that "
        "one, give --of-this-fleet",
        backup.string());
  const Result<Folder> claimed = Folder::claim(folder);
  if (!claimed) return fail(claimed.error());
  if (const Result<> ours = check_fleet_of(folder, order.fleet); !ours) return fail(ours.error());
  if (const Result<> room = order.only ? Result<>() : check_room(backup, **source, folder); !room)
    return fail(room.error());
  return on_file(claimed->file(), [&]() -> Result<Restored> {
    const Result<std::optional<fs::path>> aside = replace_if_damaged(*claimed, **source);
    if (!aside) return fail(aside.error());
    restored.set_aside = *aside;
    LedgerFile target(claimed->file(), Database::Access::kWrite, {}, order.fleet);
    Membership membership = target.membership();
    if (membership.record.site.value_or(site) != site)
      return fail("{}: it is the folder of site {}, and not of site {}", folder.string(),
                  raw(*membership.record.site), raw(site));
    membership.record.site = site;
    Transaction transaction(target.database());
    target.set_membership(membership);
    transaction.commit();
    const bool unsure_of_it = foreign || (order.fleet && !*mark && !order.of_this_fleet);
    if (const auto day = unsure_of_it ? day_stated_otherwise((*source)->file(), target) : std::nullopt)
      return fail(
          "{}: it {}, and has another statement of {} than this relay. Nothing was restored{}",
          backup.string(), foreign ? "names another fleet" : "is too old to name its fleet", to_string(*day),
          foreign ? "" : ". If it is this fleet's, and that day was closed twice, give --of-this-fleet");

    const ShardSet shards =
        order.only ? *order.only | shards_by_its_own_files(folder, membership, site) : ~ShardSet();
    restored.shards = shards.count();
    Progress progress("restoring", shards);
    for (size_t shard = 0; shard < kShards; ++shard) {
      if (!shards[shard]) continue;
      const Result<> done = restore_shard(**source, shard, claimed->file(), target, foreign,
                                          foreign || (order.of_this_fleet && !*mark), restored);
      if (!done) return fail(done.error());
      progress.note_shard_done();
    }
    return restored;
  });
}

}  // namespace sidelink::ledger
