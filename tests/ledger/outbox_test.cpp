// A relay's own totals, on their way to a ledger that may not be able to take them.
#include "ledger/relay/outbox.h"

#include <gmock/gmock.h>

#include "ledger/memory/memory_store.h"
#include "ledger/model_city.h"
#include "ledger/open_store.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One of two relays, so nothing is saved while the other is away.
struct Relay {
  void start(SiteId site, Entropy& entropy) {
    outbox.reset();
    replica.reset();
    store.emplace(disk);
    replica = Replica::start(site, Plan({SiteId{0}, SiteId{1}}), *store, entropy).value();
    outbox.emplace(*replica, store->take_outbox());
  }

  MemoryDisk disk;
  std::optional<MemoryStore> store;
  std::unique_ptr<Replica> replica;
  std::optional<Outbox> outbox;
};

struct OutboxTest : testing::Test {
  void SetUp() override {
    for (const uint16_t site : {0, 1}) relays.at(site).start(SiteId{site}, entropy);
    run(5s);
  }

  void run(Duration span) {
    for (const Instant end = now + span; now < end; now += 5ms) {
      for (const uint16_t site : {0, 1}) {
        Relay& relay = relays.at(site);
        for (int turn = 0; turn < turns; ++turn) {
          relay.outbox->tick(now);
          relay.replica->tick(now);
        }
        std::ranges::copy(relay.outbox->take_saved(), std::back_inserter(reports_saved));
        for (const auto& [to, bytes] : relay.replica->take_messages()) {
          bytes_sent += bytes.size();
          if (!cut) relays.at(raw(to)).replica->receive(SiteId{site}, bytes, now);
        }
      }
    }
  }

  void submit(const LedgerEntry& entry, Ticket ticket = 0) {
    relays[0].outbox->submit({ticket, {entry}}, now);
  }

  SeededEntropy entropy{1};
  std::array<Relay, 2> relays;
  Instant now{1h};
  bool cut = false;
  int turns = 1;  // in each step
  size_t bytes_sent = 0;
  std::vector<Ticket> reports_saved;
};

TEST_F(OutboxTest, ADiskThatHangsIsGivenABoundedNumberOfRowsAndTheNewestTotalsAfterwards) {
  cut = true;
  relays[0].store->set_sync_extra(10s);
  for (uint64_t total = 1; total <= 20; ++total) {
    for (uint32_t car = 1; car <= 2000; ++car) submit(entry_of(car, total, total));
    run(400ms);
  }
  EXPECT_LE(relays[0].store->outbox_rows_unwritten(), 25'000);
  relays[0].store->set_sync_extra({}, now);
  run(4s);
  ASSERT_EQ(relays[0].disk.outbox.size(), 2000);
  for (const auto& [key, row] : relays[0].disk.outbox) ASSERT_EQ(to_entry(row).down, 20);
}

using KnownBugOfSlowDisks = OutboxTest;

// Each entry that is under way takes room in the outbox, the acceptor and the stores' queues.
TEST_F(KnownBugOfSlowDisks, SeveralTotalsOfEachCarAreUnderWayAtOnce) {
  constexpr uint32_t kCars = 2000;
  for (Relay& relay : relays) relay.store->set_sync_extra(1s);
  size_t most = 0;
  for (uint64_t total = 1; total <= 6; ++total) {
    for (uint32_t car = 1; car <= kCars; ++car) submit(entry_of(car, total, total));
    run(1s);
    most = std::max(most, relays[0].replica->status().entries_waiting);
  }
  known_bug([&] { EXPECT_LE(most, kCars); });
}

// That is why they are: the relay may die with its disk, and only its last second may go unbilled.
TEST_F(OutboxTest, ANewerTotalLeavesWithinASecondThoughSlowDisksHaveNotAnsweredTheOlder) {
  constexpr uint32_t kCars = 20'000;
  turns = 4;
  for (Relay& relay : relays) relay.store->set_sync_extra(1s);
  for (uint64_t total = 1; total <= 3; ++total) {
    for (uint32_t car = 1; car <= kCars; ++car) submit(entry_of(car, total, total));
    run(1s);
  }
  cut = true;
  run(10s);
  const auto is_newest = [](const auto& row) { return row.second.up == 3; };
  EXPECT_EQ(std::ranges::count_if(relays[1].disk.totals, is_newest), kCars);
}

TEST_F(OutboxTest, RowsThatWereMeantForALostFileHoldUpNoLaterOnes) {
  cut = true;
  relays[0].store->set_sync_extra(2s);
  for (uint32_t car = 1; car <= 20'000; ++car) submit(entry_of(car, 1, 1));
  run(1s);
  relays[0].store->reopen();
  relays[0].store->set_sync_extra({}, now);
  run(2s);
  submit(entry_of(20'001, 1, 1));
  run(1s);
  EXPECT_TRUE(relays[0].disk.outbox.contains(to_row(entry_of(20'001, 1, 1)).key));
}

TEST_F(OutboxTest, AnEntryBeyondAMillionIsCountedAndIsSavedWithoutARestart) {
  constexpr uint32_t kEntries = 1'000'001;
  turns = 8;
  for (uint32_t car = 1; car <= kEntries; ++car) submit(entry_of(car, 1, 1));
  EXPECT_EQ(relays[0].outbox->entries_waiting(), kEntries);
  for (int second = 0; second < 120 && relays[0].outbox->entries_waiting() > 0; ++second) run(1s);
  run(1s);
  EXPECT_THAT(relays[0].disk.outbox, IsEmpty());
}

// One car has so many streams that its shard cannot hold them all in memory.
struct ShelvedEntries : OutboxTest {
  static constexpr uint32_t kEntries = 3 * kOutboxShardRows;

  static LedgerEntry entry(uint32_t stream, uint64_t total) { return entry_of(1, total, total, stream); }

  void fill() {
    cut = true;
    for (uint32_t stream = 0; stream < kEntries; ++stream) submit(entry(stream, 100));
    run(35s);
  }
  void expect_all_saved() {
    cut = false;
    run(10s);
    EXPECT_EQ(relays[0].outbox->entries_waiting(), 0);
    EXPECT_EQ(relays[0].disk.outbox.size(), 0);
    for (uint32_t stream = 0; stream < kEntries; ++stream)
      ASSERT_EQ(relays[1].disk.totals[to_row(entry(stream, 100)).key].down, 100) << stream;
  }
};

TEST_F(ShelvedEntries, LeaveMemoryAreCountedAndAreSavedWithoutARestart) {
  fill();
  EXPECT_EQ(relays[0].outbox->entries_in_memory(), kOutboxShardRows);
  EXPECT_EQ(relays[0].outbox->entries_waiting(), kEntries);
  expect_all_saved();
}

TEST_F(ShelvedEntries, AreSavedAfterARestartThatReadsOnlySome) {
  fill();
  relays[0].disk.totals.clear();
  relays[0].start(SiteId{0}, entropy);
  EXPECT_EQ(relays[0].outbox->entries_in_memory(), kOutboxShardRows);
  expect_all_saved();
}

TEST_F(ShelvedEntries, AreNotLoweredByOlderTotalsThatComeLate) {
  fill();
  for (uint32_t stream = 0; stream < kEntries; ++stream) submit(entry(stream, 50));
  run(1s);
  relays[0].disk.totals.clear();
  expect_all_saved();
}

TEST_F(ShelvedEntries, StayInMemoryWhileTheDiskIsFull) {
  relays[0].store->set_full(true);
  fill();
  EXPECT_EQ(relays[0].outbox->entries_in_memory(), kEntries);
  relays[0].store->set_full(false);
  expect_all_saved();
}

TEST_F(OutboxTest, EntriesInAFileThatIsOpenedLateAreSavedWithoutARestart) {
  const Row row = to_row(entry_of(1, 10, 20));
  relays[0].disk.outbox[row.key] = row;
  relays[0].outbox->recall_all();
  run(30s);
  EXPECT_EQ(relays[1].disk.totals[row.key], row);
  EXPECT_THAT(relays[0].disk.outbox, IsEmpty());
}

TEST_F(OutboxTest, WhatIsSavedAtOnceNeverTouchesTheDisksOutbox) {
  for (uint64_t total = 1; total <= 200; ++total) {
    submit(entry_of(1, total, total));
    run(20ms);
    ASSERT_THAT(relays[0].disk.outbox, IsEmpty());
  }
  submit(entry_of(2, 5, 5), 77);
  run(300ms);
  EXPECT_THAT(reports_saved, ElementsAre(77));
  EXPECT_EQ(relays[0].outbox->entries_waiting(), 0);
}

TEST_F(OutboxTest, ATotalWithoutAMajoritySurvivesAPowerCutAndIsSavedLater) {
  cut = true;
  const Row row = to_row(entry_of(1, 10, 20));
  submit(entry_of(1, 10, 5));
  run(3s);
  EXPECT_EQ(relays[0].outbox->shards_stalled(), 1);
  submit(to_entry(row));
  run(400ms);
  relays[0].disk.totals.clear();  // as if it were no home of that shard
  relays[0].start(SiteId{0}, entropy);
  cut = false;
  run(4s);
  EXPECT_EQ(relays[1].disk.totals.at(row.key), row);
  EXPECT_THAT(relays[0].disk.outbox, IsEmpty());
}

TEST_F(OutboxTest, AReportWithoutAMajorityIsSavedLaterThoughItsCarNeverRepeatsIt) {
  cut = true;
  submit(entry_of(1, 10, 20), 77);
  run(3s);
  submit(entry_of(1, 30, 40, 2), 78);  // its shard has stalled by now
  run(400ms);
  relays[0].disk.totals.clear();
  relays[0].start(SiteId{0}, entropy);
  cut = false;
  run(4s);
  for (const Row& row : {to_row(entry_of(1, 10, 20)), to_row(entry_of(1, 30, 40, 2))})
    EXPECT_EQ(relays[1].disk.totals[row.key], row);
  EXPECT_THAT(relays[0].disk.outbox, IsEmpty());
}

TEST_F(OutboxTest, AFullDiskGetsTheTotalOnceItHasRoom) {
  cut = true;
  relays[0].store->set_full(true);
  submit(entry_of(1, 10, 20));
  run(2s);
  relays[0].store->set_full(false);
  run(500ms);
  EXPECT_EQ(relays[0].disk.outbox.size(), 1);
}

TEST_F(OutboxTest, ALongOutageCostsNoMoreAsItGoesOnAndLosesNothing) {
  uint32_t count = 0;
  const auto bytes_for = [&](int seconds) {
    bytes_sent = 0;
    for (int i = 0; i < seconds * 200; ++i, ++count) {
      submit(entry_of(count % 700, 100, 100, count));
      run(5ms);
    }
    return bytes_sent;
  };
  const size_t usual = bytes_for(10);
  cut = true;
  bytes_for(100);
  EXPECT_LT(bytes_for(10), 3 * usual);
  cut = false;
  run(20s);
  EXPECT_EQ(relays[1].disk.totals.size(), count + kShards);  // each has a row for its beginning
  EXPECT_THAT(relays[0].disk.outbox, IsEmpty());
}

// Its loop turns often enough for 200,000 entries a second.
struct MetrosOutbox : OutboxTest {
  static constexpr uint32_t kCars = 60'000;

  MetrosOutbox() { turns = 8; }

  void submit_all(uint64_t total) {
    for (uint32_t car = 1; car <= kCars; ++car) submit(entry_of(car, total, total));
  }
  size_t saved_with(uint64_t total) const {
    return std::ranges::count_if(relays[1].disk.totals, [&](const auto& each) {
      return each.first.section() == Section::kEntries && to_entry(each.second).down == total;
    });
  }
};

TEST_F(MetrosOutbox, IsEmptyWithinSecondsOfAnOutage) {
  cut = true;
  submit_all(7);
  run(3s);
  cut = false;
  run(5s);
  EXPECT_EQ(relays[0].outbox->entries_waiting(), 0);
  EXPECT_EQ(saved_with(7), kCars);
}

TEST_F(MetrosOutbox, GivesSlowDisksOnlyTheNewestTotalsAndStillHasReportsAcknowledged) {
  for (Relay& relay : relays) relay.store->set_sync_extra(150ms);
  for (uint64_t total = 1; total <= 10; ++total) {
    submit_all(total);
    submit(entry_of(kCars + total, 99, 99), total);
    run(100ms);
    ASSERT_LE(relays[0].replica->status().entries_waiting, 20'000);
  }
  run(400ms);
  EXPECT_EQ(reports_saved.size(), 10);
  run(3s);
  EXPECT_EQ(saved_with(10), kCars);
}

TEST_F(MetrosOutbox, SavesAStormOfReportsThoughItAcknowledgesOnlySome) {
  for (uint64_t total = 1; total <= 5; ++total) {
    for (uint32_t car = 1; car <= kCars; ++car) submit(entry_of(car, total, total), total * kCars + car);
    run(50ms);
    ASSERT_LE(relays[0].replica->status().entries_waiting, 40'000);
  }
  run(2s);
  EXPECT_GT(reports_saved.size(), kCars / 2);
  EXPECT_EQ(saved_with(5), kCars);
}

TEST(SqliteOutbox, GivesTheNextRunWhatWasKeptAndNotForgottenAndIsNoPartOfTheLedger) {
  const ScratchFolder folder;
  const Row newer = to_row(entry_of(1, 30, 40));
  const Row forgotten = to_row(entry_of(2, 1, 1));
  {
    OpenStore store(folder.path());
    ASSERT_TRUE(
        store.run({.kind = StoreJob::Kind::kKeep, .outbox = {to_row(entry_of(1, 3, 4)), forgotten}}).ok);
    ASSERT_TRUE(store.run({.kind = StoreJob::Kind::kKeep, .outbox = {newer}}).ok);
    ASSERT_TRUE(store.run({.kind = StoreJob::Kind::kForget, .outbox = {forgotten}}).ok);
  }
  OpenStore store(folder.path());
  EXPECT_THAT(store->take_outbox(), ElementsAre(newer));
  EXPECT_THAT(rows_in(*store), IsEmpty());
}

TEST(SqliteOutbox, NeverLowersATotalAndIsReadInPages) {
  const ScratchFolder folder;
  std::vector<Row> rows(kOutboxShardRows + 2);
  for (uint32_t stream = 0; stream < rows.size(); ++stream)
    rows[stream] = to_row(entry_of(1, 30, 40, stream));
  normalize(rows);
  Row older = rows.back();
  older.down = 4;
  {
    OpenStore store(folder.path());
    ASSERT_TRUE(store.run({.kind = StoreJob::Kind::kKeep, .outbox = rows}).ok);
    ASSERT_TRUE(store.run({.kind = StoreJob::Kind::kKeep, .outbox = {older}}).ok);
    ASSERT_TRUE(store.run({.kind = StoreJob::Kind::kForget, .outbox = {older}}).ok);
  }
  OpenStore store(folder.path());
  EXPECT_EQ(store->take_outbox(), std::vector(rows.begin(), rows.end() - 2));
  const auto recall = [&](const Row& first, size_t limit) {
    const Listing listing{{first.key, all_keys().last}, Level::kEntry, limit};
    return store.run({.kind = StoreJob::Kind::kRecall, .listing = listing}).page.rows;
  };
  EXPECT_THAT(recall(rows[1], 2), ElementsAre(rows[1], rows[2]));
  EXPECT_THAT(recall(rows.back(), 2), ElementsAre(rows.back()));
}

}  // namespace
}  // namespace sidelink::ledger
