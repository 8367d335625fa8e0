// The SQLite store: against the store in memory, and under power loss, a full disk and damage.
#include <gmock/gmock.h>
#include <sys/wait.h>

#include "lab/disk/faulty_disk.h"
#include "ledger/model_city.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/database.h"
#include "ledger/sqlite/folder.h"
#include "ledger/sqlite/sqlite_store.h"
#include "ledger/whole_reads.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;
using Kind = StoreJob::Kind;
using testing::HasSubstr;

TEST(MemoryStore, ASyncIsAsSlowAsTheDiskIsWhenItBegins) {
  for (const auto& [before, after] : {std::pair(3s, 0s), std::pair(1s, 3s)}) {
    MemoryDisk disk;
    MemoryStore store(disk, 10ms);
    store.set_sync_extra(before, Instant{});
    store.submit({}, Instant{});
    store.submit({}, Instant{1ms});
    store.set_sync_extra(after, Instant{2ms});
    EXPECT_EQ(store.next_wakeup(), Instant{before + 10ms});
    ASSERT_TRUE(store.poll(store.next_wakeup()));
    EXPECT_EQ(store.next_wakeup(), Instant{before + after + 20ms});
  }
}

TEST(SqliteStore, BehavesAsTheStoreInMemoryDoesAcrossRestarts) {
  const ScratchFolder folder;
  SeededEntropy entropy(1);
  MemoryDisk disk;
  MemoryStore memory(disk);
  std::optional<OpenStore> sqlite;
  const auto random_row = [&] {
    Row row = to_row(entry_of(entropy.next() % 600, entropy.next() % 1000, entropy.next() % 1000,
                              entropy.next() % 3, 21'000 + static_cast<int>(entropy.next() % 3)));
    if (entropy.next() % 4 == 0) {
      row.key = to_key(to_entry_key(row.key), Section::kDetails);
      row.payload.assign(1 + row.key.bytes[3], row.key.shard());
    } else if (entropy.next() % 2 == 0) {
      row.video = Video{entropy.next() % 900, entropy.next() % 900, 0, entropy.next() % 90'000};
    }
    return row;
  };
  const auto both = [&](const StoreJob& job) {
    memory.submit(job, {});
    const Page expected = memory.poll(kNever)->page;
    const Page page = sqlite->run(job).page;
    EXPECT_EQ(std::tie(page.rows, page.summaries, page.more),
              std::tie(expected.rows, expected.summaries, expected.more));
  };
  for (int round = 0; round < 60; ++round) {
    if (round % 13 == 0) sqlite.emplace(folder.path());
    std::vector<Row> rows(200);
    std::ranges::generate(rows, random_row);
    both({.kind = round % 3 == 0 ? Kind::kCopy : Kind::kSave, .rows = rows});
    for (const Level level : {Level::kDay, Level::kCar, Level::kStream, Level::kEntry})
      both({.kind = Kind::kList,
            .listing = {shard_range(rows[0].key.shard()), level, 1 + entropy.next() % 20}});
    normalize(rows);
    const std::array ranges = {branch(rows[3].key, Level::kCar), branch(rows[150].key, Level::kDay)};
    ASSERT_EQ(rows_in(**sqlite, ranges), rows_in(memory, ranges));
    ASSERT_EQ(rows_in(**sqlite), rows_in(memory));
    const Question question{
        .shard = rows[7].key.shard(),
        .filter = {.car = to_entry_key(rows[7].key).car, .section = rows[7].key.section()},
        .want = Question::Want::kRows};
    ASSERT_THAT(answer_from(**sqlite, question).value().rows,
                testing::AllOf(answer_from(memory, question).value().rows, testing::Not(testing::IsEmpty())));
  }
  const Membership membership{first_sites(3), first_sites(2)};
  both({.kind = Kind::kRemember, .membership = membership});
  EXPECT_EQ(sqlite.emplace(folder.path())->membership(), membership);
}

// A child process saves one entry after another and reports each, until it is killed at some moment.
// Gives how many it reported.
uint64_t save_until_killed(const fs::path& folder, bool syncs_ignored, uint64_t count_min) {
  std::array<int, 2> ends{};
  SIDELINK_ASSERT(pipe(ends.data()) == 0);
  const pid_t child = fork();
  if (child == 0) {
    close(ends[0]);
    lab::FaultyDisk disk;
    OpenStore store(folder, disk.vfs());
    disk.set_syncs_ignored(syncs_ignored);
    for (uint64_t i = 1;; ++i) {
      const StoreJob job{.kind = i % 2 == 0 ? Kind::kSave : Kind::kCopy, .rows = some_rows(300, i)};
      if (!store.run(job).ok || write(ends[1], &i, sizeof i) != sizeof i) _exit(1);
    }
  }
  close(ends[1]);
  uint64_t reported = 0;
  while (read(ends[0], &reported, sizeof reported) == sizeof reported) {
    if (reported == count_min) kill(child, SIGKILL);
  }
  close(ends[0]);
  waitpid(child, nullptr, 0);
  EXPECT_GE(reported, count_min);
  return reported;
}

uint64_t saves_on(const fs::path& folder) {
  const std::vector<Row> rows = rows_in(*OpenStore(folder));
  return rows.empty() ? 0 : std::ranges::min(rows, {}, &Row::up).up;
}

TEST(SqliteStore, WhatItReportedSurvivesPowerLoss) {
  for (const uint64_t count : {1, 2, 17, 150, 301}) {
    const ScratchFolder folder;
    const uint64_t reported = save_until_killed(folder.path(), false, count);
    ASSERT_TRUE(lab::cut_power(folder.path()).has_value());
    EXPECT_GE(saves_on(folder.path()), reported);
  }
}

TEST(SqliteStore, WithoutItsSyncsItWouldSurviveAKillButNotPowerLoss) {
  const ScratchFolder folder;
  const uint64_t reported = save_until_killed(folder / "cut", true, 10);
  fs::copy(folder / "cut", folder / "kept");
  ASSERT_TRUE(lab::cut_power(folder / "cut").has_value());
  EXPECT_GE(saves_on(folder / "kept"), reported);
  EXPECT_EQ(saves_on(folder / "cut"), 0);
}

TEST(SqliteStore, SyncsWhatAKilledProcessLeftBeforeItVouchesForIt) {
  const ScratchFolder folder;
  const uint64_t reported = save_until_killed(folder / "live", true, 10);
  lab::FaultyDisk disk;
  OpenStore store(folder / "live", disk.vfs());
  ASSERT_TRUE(store.run({.kind = Kind::kList, .listing = {kEverything[0], Level::kEntry, 1}}).ok);
  fs::copy(folder / "live", folder / "cut");
  ASSERT_TRUE(lab::cut_power(folder / "cut").has_value());
  EXPECT_GE(saves_on(folder / "cut"), reported);
}

TEST(SqliteStore, AFullDiskFailsWritesUntilThereIsRoomEvenFromTheStart) {
  const ScratchFolder folder;
  lab::FaultyDisk disk;
  disk.set_full(true);
  OpenStore store(folder.path(), disk.vfs());
  for (const uint64_t up : {1, 2}) {
    disk.set_full(true);
    EXPECT_FALSE(store.run({.rows = some_rows(100, 9)}).ok);
    disk.set_full(false);
    EXPECT_TRUE(store.run({.rows = some_rows(100, up)}).ok);
    EXPECT_EQ(rows_in(*store), some_rows(100, up));
  }
  EXPECT_EQ(store->generation(), 0);
}

TEST(SqliteStore, RefusesAFolderInUseAndAFileFromANewerRelease) {
  const ScratchFolder folder;
  {
    const OpenStore store(folder.path());
    EXPECT_THAT(open_sqlite_store({folder.path()}).error().message, HasSubstr("a running relay is using"));
  }
  Database(folder / "ledger.db", Database::Access::kWrite, {}).execute("PRAGMA user_version = 13");
  EXPECT_THAT(open_sqlite_store({folder.path()}).error().message,
              HasSubstr("ledger.db: its format is version 13"));
  EXPECT_FALSE(fs::exists(folder / "damaged-1.db"));
}

TEST(Backup, RestoringNeverLowersOrDoublesAnything) {
  const ScratchFolder folder;
  ASSERT_EQ(
      write_backup(folder / "b.db", [](const RowSink& take) { return take(some_rows(500, 5)); }).value(),
      500);
  OpenStore(folder / "relay").run({.rows = some_rows(100, 9)});
  for (int i = 0; i < 2; ++i) ASSERT_EQ(restore_all(folder / "b.db", folder / "relay").value().rows, 500);

  std::vector<Row> expected = some_rows(500, 5);
  std::ranges::copy(some_rows(100, 9), std::back_inserter(expected));
  normalize(expected);
  OpenStore store(folder / "relay");
  EXPECT_EQ(rows_in(*store), expected);
  EXPECT_THAT(restore_all(folder / "b.db", folder / "relay").error().message, HasSubstr("running relay"));
  EXPECT_EQ(bill_from_backup(folder / "b.db", {}, {false, false, false, false}).value().at(0).billed.up,
            2500);
}

TEST(Backup, OneThatFailsLeavesNoFileAndADamagedOneIsRefused) {
  const ScratchFolder folder;
  const auto unsure = [](const RowSink& take) {
    return take(some_rows(5)).and_then([]() -> Result<> { return fail("down"); });
  };
  EXPECT_FALSE(write_backup(folder / "b.db", unsure).has_value());
  EXPECT_TRUE(fs::is_empty(folder.path()));

  std::ofstream(folder / "b.db.partial-1") << "left by a run that was killed";
  ASSERT_TRUE(
      write_backup(folder / "b.db", [](const RowSink& take) { return take(some_rows(500)); }).has_value());
  EXPECT_FALSE(fs::exists(folder / "b.db.partial-1"));
  EXPECT_THAT(write_backup(folder / "b.db", unsure).error().message, HasSubstr("exists already"));
  flip_a_total(folder / "b.db");
  EXPECT_THAT(restore_all(folder / "b.db", folder / "relay").error().message,
              HasSubstr("b.db: an entry fails its checksum"));
}

TEST(SyncFolder, SaysWhenItCannot) {
  const ScratchFolder folder;
  EXPECT_TRUE(sync_folder(folder.path()));
  EXPECT_FALSE(sync_folder(folder / "missing"));
}

}  // namespace
}  // namespace sidelink::ledger
