// What queries read of the entries that a store has only logged so far.
#include <gmock/gmock.h>

#include "ledger/open_store.h"
#include "ledger/sqlite/ledger_file.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct LogReaderTest : testing::Test {
  static constexpr uint32_t kCars = 2000;
  static constexpr uint64_t kBatches = 4;

  static Row row_of(uint32_t car, uint64_t total) { return to_row(entry_of(car, total, total)); }

  void append(uint64_t id, std::span<const Row> rows) {
    Bytes bytes;
    ByteWriter out(bytes);
    put_rows(out, rows);
    file.append_log(id, bytes);
  }

  void SetUp() override {
    for (uint64_t id = 1; id <= kBatches; ++id) {
      std::vector<Row> rows(kCars);
      for (uint32_t car = 0; car < kCars; ++car) rows[car] = row_of(car + 1, id);
      append(id, rows);
    }
  }

  ScratchFolder folder;
  LedgerFile file{folder.path() / "ledger.db", Database::Access::kWrite};
  LogReader log{file.database()};
};

TEST_F(LogReaderTest, AWatchOnEveryShardsDaysReadsEachBatchOnce) {
  const Day day = row_of(1, 1).key.day();
  for (uint32_t car = 1; car <= kCars; ++car) {
    const Shard shard = shard_of(CarId{car});
    const KeyRange today = branch(car_day_key(shard, Section::kEntries, day), Level::kDay);
    ASSERT_THAT(log.days(shard_range(shard)), ElementsAre(today.first));
    const KeyRange earlier{shard_range(shard).first,
                           branch(car_day_key(shard, Section::kEntries, day - kOneDay), Level::kDay).last};
    ASSERT_THAT(log.rows(earlier), IsEmpty());
    ASSERT_THAT(log.days(earlier), IsEmpty());
  }
  EXPECT_EQ(log.batches_read(), kBatches);
}

TEST_F(LogReaderTest, GivesAnyShardsNewestRowsAsBatchesComeAndGo) {
  const auto rows_of = [&](uint32_t car) { return log.rows(branch(row_of(car, 1).key, Level::kCar)); };
  for (uint32_t car = 1; car <= 20; ++car) ASSERT_THAT(rows_of(car), ElementsAre(row_of(car, kBatches)));
  append(kBatches + 1, std::vector{row_of(1, 50)});
  EXPECT_THAT(rows_of(2), ElementsAre(row_of(2, kBatches)));
  EXPECT_THAT(rows_of(1), ElementsAre(row_of(1, 50)));
  file.drop_log_before(kBatches + 1);
  EXPECT_THAT(rows_of(2), IsEmpty());
  EXPECT_THAT(rows_of(1), ElementsAre(row_of(1, 50)));
}

TEST(LastFolds, ARelaysStoreThatEndsLeavesNoEntryInItsLog) {
  const ScratchFolder folder;
  const std::vector<Row> rows = some_rows(5000);
  open_sqlite_store({.folder = folder.path(), .last_folds = 1h}).value()->submit({.rows = rows}, {});
  LedgerFile file(folder / "ledger.db", Database::Access::kReadAlone);
  EXPECT_THAT(LogReader(file.database()).rows(all_keys()), IsEmpty());
  EXPECT_EQ(file.list({all_keys(), Level::kEntry, SIZE_MAX}).rows, rows);
}

}  // namespace
}  // namespace sidelink::ledger
