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
      bare[i].manifest = {weights[i], losses->end()};
      rows.push_back(ballot_row(shard, bare[i].statement, CloseStage::kDecided, bare[i]));
    }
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
    if (!states_what_is_due(row) && !states_what_is_unsettled(row)) rows.push_back(row);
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

// It may be the only copy of what came after the backup. Each row has a checksum of its own.
void salvage(const fs::path& damaged, LedgerFile& target) {
  std::optional<LedgerFile> file;
  if (!survives([&] { file.emplace(damaged, Database::Access::kRead); })) return;
  Transaction transaction(target.database());
  survives([&] { target.change_outbox({.kind = StoreJob::Kind::kKeep, .outbox = file->outbox()}); });
  survives([&] {
    file->read_log([&](uint64_t, std::span<const Row> logged) {
      std::vector<Row> rows(logged.begin(), logged.end());
      normalize(rows);
      target.merge(rows);
    });
  });
  for (size_t shard = 0; shard < kShards; ++shard) {
    Page cars;
    survives([&] { cars = file->list({shard_range(shard), Level::kCar, SIZE_MAX}); });
    for (const Summary& car : cars.summaries)
      survives([&] {
        target.merge(file->list({branch(car.key, Level::kCar), Level::kEntry, SIZE_MAX}).rows);
      });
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
    if (restored.set_aside) salvage(*restored.set_aside, target);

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
