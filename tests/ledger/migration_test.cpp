// Files of format 1, as the released program wrote them, open whole.
#include <absl/strings/str_split.h>
#include <sys/wait.h>

#include <thread>

#include "base/file.h"
#include "base/number.h"
#include "lab/disk/faulty_disk.h"
#include "ledger/billing/statement.h"
#include "ledger/model_city.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/schema.h"
#include "ledger/whole_reads.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

class Migration : public testing::Test {
 protected:
  void SetUp() override { fs::copy(VERSION_1_FILES, folder_.path(), fs::copy_options::recursive); }

  // What both ends counted is as the release printed it. So is the bill, where nothing was unbilled.
  void expect_released_bill(const fs::path& file) const {
    const std::vector<BillLine> lines = bill_from_backup(file, {}, {}).value();
    const std::vector<std::string> printed =
        absl::StrSplit(read_file(folder_ / "bill.csv").value(), '\n', absl::SkipEmpty());
    ASSERT_EQ(lines.size() + 1, printed.size());
    uint64_t no_longer_subtracted = 0;
    for (size_t i = 0; i < lines.size(); ++i) {
      const BillLine& line = lines[i];
      const std::vector<std::string> cells = absl::StrSplit(printed[i + 1], ',');
      const auto cell = [&](size_t column) { return parse_number<uint64_t>(cells.at(column)).value(); };
      EXPECT_EQ(std::tuple(raw(line.car), line.day, line.stream, raw(line.site), line.billed.up),
                std::tuple(cell(0), parse_period(cells[1])->first, parse_stream(cells[2]).value(), cell(3),
                           cell(4)));
      EXPECT_EQ(std::max(line.by_cars.down, line.by_relays.down - line.unbilled), cell(5));
      EXPECT_EQ(line.billed.down, std::max(line.by_cars.down, line.by_relays.down));
      EXPECT_EQ(std::pair(line.by_cars.total(), line.by_relays.total()), std::pair(cell(7), cell(8)));
      no_longer_subtracted += line.billed.down - cell(5);
    }
    EXPECT_GT(no_longer_subtracted, 0);
  }

  static int64_t version_of(const fs::path& file) {
    return Database(file, Database::Access::kWrite, {}).value_of("PRAGMA user_version");
  }

  const ScratchFolder folder_;
  const fs::path relay_ = folder_ / "killed-relay";
};

TEST_F(Migration, ABackupIsReadAndRestoredWithoutBeingChanged) {
  const std::string before = read_file(folder_ / "backup.db").value();
  expect_released_bill(folder_ / "backup.db");
  ASSERT_TRUE(restore_all(folder_ / "backup.db", folder_ / "new").has_value());
  expect_released_bill(folder_ / "new" / "ledger.db");
  EXPECT_EQ(read_file(folder_ / "backup.db").value(), before);
}

TEST_F(Migration, ARelaysFileKeepsItsEntriesLogSitesAndDigests) {
  expect_released_bill(relay_ / "ledger.db");
  {
    OpenStore store(relay_);
    EXPECT_EQ(store->membership().sites, first_sites(3));
    // A home that has fetched the same entries afresh must find nothing to differ.
    OpenStore fresh(folder_ / "fresh");
    const std::vector<Row> rows = rows_in(*store);
    fresh.run({.kind = StoreJob::Kind::kCopy, .rows = rows});
    for (const Row& row : rows) {
      const StoreJob days{.kind = StoreJob::Kind::kList,
                          .listing = {shard_range(row.key.shard()), Level::kDay, 9}};
      ASSERT_EQ(store.run(days).page.summaries, fresh.run(days).page.summaries);
    }
  }
  EXPECT_EQ(version_of(relay_ / "ledger.db"), kFileVersion);
  expect_released_bill(relay_ / "ledger.db");
}

TEST_F(Migration, ItCanBeKilledOrLoseItsPowerAtAnyMoment) {
  std::set<int64_t> versions_left;
  for (Duration wait{}; !versions_left.contains(kFileVersion); wait += 100us + wait / 8) {
    const ScratchFolder disk;
    fs::copy(relay_, disk / "kept");
    const pid_t child = fork();
    if (child == 0) {
      lab::FaultyDisk faulty;
      faulty.set_sync_extra(3ms);
      const OpenStore store(disk / "kept", faulty.vfs());
      pause();
    }
    if (wait > Duration{}) std::this_thread::sleep_for(wait);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    fs::copy(disk / "kept", disk / "cut");
    ASSERT_TRUE(lab::cut_power(disk / "cut").has_value());
    fs::copy(disk / "cut", disk / "probe");
    versions_left.insert(version_of(disk / "probe" / "ledger.db"));
    for (const char* name : {"kept", "cut"}) {
      EXPECT_EQ(OpenStore(disk / name)->membership().sites, first_sites(3));
      expect_released_bill(disk / name / "ledger.db");
    }
  }
}

}  // namespace
}  // namespace sidelink::ledger
