// A sync proves only what it wrote. What a failed one left can be read until the power goes.
#include <gmock/gmock.h>

#include "lab/disk/faulty_disk.h"
#include "ledger/open_store.h"
#include "ledger/sqlite/store_file.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

class FailedSync : public testing::Test {
 protected:
  void start() { ASSERT_TRUE(file_.emplace(folder_ / "live", disk_.vfs(), 1h, FleetMark()).open()); }

  bool save(std::vector<Row> rows) {
    bool saved = false;
    const std::array jobs{StoreJob{StoreJob::Kind::kCopy, std::move(rows)}};
    file_->write([&](Writer& writer) { saved = writer.perform(jobs).front().ok; });
    return saved;
  }

  void checkpoint() { file_->write(&Writer::restart_log); }

  std::vector<Row> rows_after_a_power_cut() {
    fs::remove_all(folder_ / "cut");
    fs::copy(folder_ / "live", folder_ / "cut");
    EXPECT_TRUE(lab::cut_power(folder_ / "cut"));
    return rows_in(*OpenStore(folder_ / "cut"));
  }

  ScratchFolder folder_;
  lab::FaultyDisk disk_;
  std::optional<StoreFile> file_;
};

TEST_F(FailedSync, WhatIsSavedAfterARestartSurvivesAPowerCut) {
  start();
  ASSERT_TRUE(save(some_rows(300, 1)));
  disk_.set_syncs_failing(true, true);
  ASSERT_FALSE(save(some_rows(300, 2)));
  file_.reset();
  disk_.set_syncs_failing(false, false);
  start();
  ASSERT_TRUE(save(some_rows(300, 3)));
  EXPECT_TRUE(rows_after_a_power_cut() == some_rows(300, 3));
}

TEST_F(FailedSync, AFileThatWasCopiedAndNeverSyncedIsSyncedBeforeAnythingRestsOnIt) {
  disk_.set_syncs_ignored(true);
  start();
  ASSERT_TRUE(save(some_rows(300, 1)));
  file_.reset();
  disk_.set_syncs_ignored(false);
  start();
  ASSERT_TRUE(save(some_rows(301, 1)));
  EXPECT_TRUE(rows_after_a_power_cut() == some_rows(301, 1));
}

TEST_F(FailedSync, AStartDoesNotWaitForThatSync) {
  start();
  ASSERT_TRUE(save(some_rows(1, 1)));
  file_.reset();
  disk_.set_syncs_failing(false, true);
  start();
  EXPECT_TRUE(file_->read([](LedgerFile&, bool) {}));
  EXPECT_FALSE(save(some_rows(1, 2)));
}

TEST_F(FailedSync, NoQueryIsGivenWhatItLeft) {
  const auto expect_only_saved_rows = [&] {
    (void)file_->read([](LedgerFile& reader, bool) {
      reader.scan(kEverything, [](const Row& row) { EXPECT_EQ(row.up, 1); });
    });
  };
  start();
  ASSERT_TRUE(save(some_rows(1, 1)));
  disk_.set_syncs_failing(true, true);
  ASSERT_FALSE(save(some_rows(1, 2)));
  expect_only_saved_rows();
  file_.reset();
  start();
  expect_only_saved_rows();
}

TEST_F(FailedSync, PagesOfACheckpointThatAReaderHeldBackAreWrittenAgain) {
  start();
  std::vector<Row> rows = some_rows(3000, 1);
  ASSERT_TRUE(save(rows));
  ++rows[0].up;
  ASSERT_TRUE(file_->read([&](LedgerFile& reader, bool) {
    const Transaction snapshot(reader.database());
    reader.commits();
    ASSERT_TRUE(save({rows[0]}));
    checkpoint();
  }));
  disk_.set_syncs_failing(false, true);
  checkpoint();
  disk_.set_syncs_failing(false, false);
  checkpoint();
  EXPECT_TRUE(rows_after_a_power_cut() == rows);
}

TEST_F(FailedSync, NoOrderOfFailuresRestartsAndCheckpointsLosesWhatWasSaved) {
  SeededEntropy entropy(1);
  start();
  ASSERT_TRUE(save(some_rows(300, 1)));
  for (uint64_t up = 2, saved = 1; up < 150; ++up) {
    const bool log_fails = entropy.next() % 3 == 0;
    const bool file_fails = entropy.next() % 3 == 0;
    disk_.set_syncs_failing(log_fails, file_fails);
    const bool opens = !file_ || saved + 1 != up;  // as after any failed sync
    if (!file_) start();
    const bool checkpoints = entropy.next() % 4 == 0;
    if (checkpoints) checkpoint();
    if (save(some_rows(300, up))) saved = up;
    ASSERT_EQ(saved == up, !log_fails && !(file_fails && (opens || checkpoints))) << up;
    ASSERT_EQ(file_->generation(), 0) << "a failed sync is no lost disk";
    if (entropy.next() % 3 == 0) file_.reset();
    const std::vector<Row> rows = rows_after_a_power_cut();
    ASSERT_EQ(rows.size(), 300) << up;
    ASSERT_GE(std::ranges::min(rows, {}, &Row::up).up, saved);
  }
}

// A store to a mapped file is SIGBUS if a disk that copies on write is full.
TEST(StoreFiles, NoneIsMapped) {
  const ScratchFolder folder;
  OpenStore store(folder.path());
  ASSERT_TRUE(store.run({.rows = some_rows(10)}).ok);
  EXPECT_EQ(rows_in(*store), some_rows(10));
  EXPECT_THAT(read_file("/proc/self/maps").value(), testing::Not(testing::HasSubstr(folder.path().string())));
}

using PutBackLog = FailedSync;

TEST_F(PutBackLog, NothingIsSavedBehindIt) {
  start();
  ASSERT_TRUE(save(some_rows(10, 1)));
  const uintmax_t earlier = fs::file_size(folder_ / "live/ledger.db-wal");
  ASSERT_TRUE(save(some_rows(10, 2)));
  fs::resize_file(folder_ / "live/ledger.db-wal", earlier);
  EXPECT_FALSE(save(some_rows(10, 3)));
  EXPECT_GT(file_->generation(), 0);
}

}  // namespace
}  // namespace sidelink::ledger
