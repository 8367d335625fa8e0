#include "ledger/sqlite/restore.h"

#include "ledger/query/losses.h"
#include "ledger/query/manifests.h"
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

// In one transaction, so that no day is ever closed here without its statement.
Result<size_t> restore_shard(const Backup& source, Shard shard, const fs::path& path, LedgerFile& target) {
  const Result<std::vector<Row>> manifests = missing_manifests(source, shard);
  if (!manifests) return fail(manifests.error());
  Transaction transaction(target.database());
  target.merge(*manifests);
  size_t count = 0;
  std::vector<Row> rows;
  Result<> written;
  const auto flush = [&] {
    // Caught here, so that the scan does not blame the backup for it.
    if (written)
      written = on_file(path, [&] {
        target.merge(rows);
        return Result<>{};
      });
    count += std::exchange(rows, {}).size();
    return written;
  };
  const Result<> scanned = source.scan(std::array{shard_range(shard)}, [&](const Row& row) {
    // A relay's file has stamps, and a copy of it lacks what came after it as any backup does.
    if (!states_what_is_due(row) && !states_what_is_unsettled(row) && !is_stamp(row.key)) rows.push_back(row);
    if (rows.size() == kRowsAtOnce) flush();
  });
  return scanned.and_then(flush).map([&] {
    transaction.commit();
    return count;
  });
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

bool is_sound(const fs::path& path) {
  return survives([&] {
    LedgerFile file(path, Database::Access::kWrite);
    file.membership();
    file.outbox();
    file.read_log([](uint64_t, std::span<const Row>) {});
    scrub_all(file);
  });
}

uint64_t digest_of(std::span<const Row> rows) {
  uint64_t all = 0;
  for (const Row& row : rows) all ^= digest(row);
  return all;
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
    std::vector<Row> rows;
    survives([&] { rows = file.list({branch(car.key, Level::kCar), Level::kEntry, SIZE_MAX}).rows; });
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

// It may be the only copy of what came after the backup. Each row has a checksum of its own. A shard keeps
// its stamps only if the digests prove that the backup has just what cannot be read.
void salvage(const fs::path& damaged, const Backup& backup, LedgerFile& target) {
  std::optional<LedgerFile> file;
  if (!survives([&] { file.emplace(damaged, Database::Access::kRead); })) return;
  Transaction transaction(target.database());
  survives([&] { target.change_outbox({.kind = StoreJob::Kind::kKeep, .outbox = file->outbox()}); });
  const bool log_is_whole = survives([&] {
    file->read_log([&](uint64_t, std::span<const Row> logged) {
      std::vector<Row> rows(logged.begin(), logged.end());
      normalize(rows);
      target.merge(rows);
    });
  });
  for (size_t shard = 0; shard < kShards; ++shard) {
    std::vector<Row> stamps;
    bool whole = log_is_whole;
    const auto take = [&](const std::vector<Row>& rows) {
      if (!is_stamp(rows.front().key)) return target.merge(rows);
      stamps.insert(stamps.end(), rows.begin(), rows.end());
    };
    const auto lost = [&](const Summary& car) { whole = whole && refill(backup, car, target); };
    if (read_remains(*file, shard, take, lost) && whole) target.merge(stamps);
  }
  transaction.commit();
}

}  // namespace

Result<Restored> restore_backup(const fs::path& backup, const Layout& layout, SiteId site,
                                const fs::path& folder) {
  const auto source = Backup::open(backup);
  if (!source) return fail(source.error());
  const Result<Folder> claimed = Folder::claim(folder);
  if (!claimed) return fail(claimed.error());
  return on_file(claimed->file(), [&]() -> Result<Restored> {
    Restored restored;
    if (!is_sound(claimed->file())) {
      const Result<fs::path> aside = claimed->set_file_aside();
      if (!aside) return fail(aside.error());
      restored.set_aside = *aside;
    }
    LedgerFile target(claimed->file(), Database::Access::kWrite);
    Membership membership = target.membership();
    if (membership.record.site.value_or(site) != site)
      return fail("{}: it is the folder of site {}, and not of site {}", folder.string(),
                  raw(*membership.record.site), raw(site));
    membership.record.site = site;
    Transaction transaction(target.database());
    target.set_membership(membership);
    transaction.commit();
    if (restored.set_aside) salvage(*restored.set_aside, **source, target);

    for (size_t shard = 0; shard < kShards; ++shard) {
      if (!layout.is_home(site, shard)) continue;
      const Result<size_t> rows = restore_shard(**source, shard, claimed->file(), target);
      if (!rows) return fail(rows.error());
      restored.rows += *rows;
    }
    return restored;
  });
}

}  // namespace sidelink::ledger
