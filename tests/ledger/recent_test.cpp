// Entries that change are kept apart from a day's earlier ones, and no reader can tell.
#include <gtest/gtest.h>

#include "ledger/model_city.h"
#include "ledger/sqlite/writer.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

TEST(RecentEntries, ReadAsOneTableWhateverIsMergedSettledOrErased) {
  const ScratchFolder folder;
  LedgerFile plain(folder / "plain.db", Database::Access::kWrite);
  LedgerFile file(folder / "file.db", Database::Access::kWrite);
  const Transaction of_plain(plain.database()), of_file(file.database());
  SeededEntropy entropy(1);
  for (uint64_t round = 1; round <= 400; ++round) {
    std::vector<Row> rows(12);
    for (Row& row : rows)
      row = to_row(
          entry_of(entropy.next() % 9, entropy.next() % round, entropy.next() % round, entropy.next() % 7));
    normalize(rows);
    plain.merge(rows);
    entropy.next() % 4 == 0 ? file.merge(rows) : file.merge_recent(rows);
    const KeyRange range{rows[0].key, rows[rows.size() / 2].key};
    if (round % 3 == 0)
      file.settle({range.first, branch(range.first, Level::kSection).last}, 1 + entropy.next() % 8);
    const size_t limit = 1 + entropy.next() % 40;
    for (const Level level : {Level::kDay, Level::kCar, Level::kStream, Level::kEntry}) {
      const Page page = file.list({range, level, limit}), expected = plain.list({range, level, limit});
      ASSERT_EQ(std::tie(page.rows, page.summaries, page.more),
                std::tie(expected.rows, expected.summaries, expected.more));
      if (round % 10 != 0) continue;
      for (LedgerFile* each : {&plain, &file}) each->erase(round % 20 == 0 ? page.rows : rows);
    }
    ASSERT_EQ(file.scrub({}, SIZE_MAX), std::nullopt);
  }
}

// Of SQLite's log, while each of 5,000 cars saves one entry and every shard is then compared.
uintmax_t bytes_written(uint64_t earlier_entries) {
  const ScratchFolder folder;
  std::vector<Row> earlier;
  std::vector<StoreJob> jobs(1);
  for (uint32_t car = 0; car < 5000; ++car) {
    for (uint64_t i = 0; i <= earlier_entries; ++i)
      (i == 0 ? jobs[0].rows : earlier).push_back(to_row(entry_of(car, 9000, 9000, i)));
  }
  for (size_t shard = 0; shard < kShards; ++shard)
    jobs.push_back({.kind = StoreJob::Kind::kList, .listing = {shard_range(shard), Level::kDay, 1}});
  Writer(folder / "ledger.db", {}).perform(std::array{StoreJob{StoreJob::Kind::kCopy, earlier}});
  Writer writer(folder / "ledger.db", {});
  writer.perform(jobs);
  return std::filesystem::file_size(folder / "ledger.db-wal");
}

TEST(RecentEntries, ASaveLateInTheDayWritesAboutAsMuchAsTheFirst) {
  EXPECT_LT(bytes_written(40), 2 * bytes_written(0));
}

}  // namespace
}  // namespace sidelink::ledger
