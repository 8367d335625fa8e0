// Entries lie in many runs, and no reader can tell.
#include <gtest/gtest.h>

#include "ledger/model_city.h"
#include "ledger/sqlite/writer.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

std::vector<uint32_t> cars_of_two_shards(size_t count) {
  std::vector<uint32_t> cars;
  for (uint32_t car = 0; cars.size() < count; ++car) {
    if (shard_of(CarId{car}) < 2) cars.push_back(car);
  }
  return cars;
}

class Model {
 public:
  void merge(std::span<const Row> rows) {
    for (const Row& row : rows) ledger::merge(rows_.try_emplace(row.key, row).first->second, row);
  }
  void erase(std::span<const Row> rows) {
    for (const Row& row : rows) {
      if (rows_.contains(row.key) && rows_.at(row.key) == row) rows_.erase(row.key);
    }
  }
  Page list(const Listing& listing) const {
    PageBuilder page(listing);
    const KeyRange whole = listing.level > Level::kCar
                               ? listing.range
                               : KeyRange{branch(listing.range.first, listing.level).first,
                                          branch(listing.range.last, listing.level).last};
    for (auto next = rows_.lower_bound(whole.first); next != rows_.end() && whole.holds(next->first);
         ++next) {
      if (!page.add(next->second)) break;
    }
    return page.take();
  }

 private:
  std::map<RowKey, Row> rows_;
};

class SortedRuns : public testing::TestWithParam<uint64_t> {
 protected:
  uint64_t below(uint64_t end) { return entropy_.next() % end; }

  // Some are of neighbours, which may fit a gap in a run, and some fill several blocks.
  std::vector<Row> draw_rows() {
    std::vector<Row> rows(below(10) == 0 ? 3000 : 1 + below(40));
    const size_t span = below(3) == 0 ? 1 : cars_.size();
    const size_t first = below(cars_.size() - span + 1);
    for (Row& row : rows) {
      LedgerEntry entry = entry_of(cars_[first + below(span)], below(1 << 20), below(1 << 20));
      entry.key.stream = StreamId{(21'000 + below(2)) << 48 | below(60)};
      entry.key.writer = WriterId{mix(below(4))};
      entry.video.due = below(4) == 0 ? below(100) : 0;
      row = to_row(entry);
    }
    normalize(rows);
    return rows;
  }

  SeededEntropy entropy_{GetParam()};
  const std::vector<uint32_t> cars_ = cars_of_two_shards(40);
  const ScratchFolder folder_;
};

TEST_P(SortedRuns, ReadAsOneTableWhateverIsAddedMergedErasedOrRolledBack) {
  LedgerFile file(folder_ / "file.db", Database::Access::kWrite);
  file.database().execute("PRAGMA synchronous = OFF");
  Model model;
  const std::vector<Row> of_an_earlier_release = draw_rows();
  RowTable(file.database(), RowTable::Holds::kEntries).merge(of_an_earlier_release);
  model.merge(of_an_earlier_release);
  for (uint64_t round = 1; round <= 200; ++round) {
    const std::vector<Row> rows = draw_rows();
    {
      const bool commits = below(8) > 0;
      Transaction transaction(file.database());
      file.merge(rows);
      if (below(2) == 0) file.merge_some_runs();
      if (commits) model.merge(rows);
      if (commits) transaction.commit();
    }
    const KeyRange range{rows[0].key, below(2) == 0 ? rows[rows.size() / 2].key : all_keys().last};
    const size_t limit = 1 + below(below(4) == 0 ? 2000 : 40);
    for (const Level level : {Level::kDay, Level::kCar, Level::kStream, Level::kEntry}) {
      const Page page = file.list({range, level, limit}), expected = model.list({range, level, limit});
      ASSERT_EQ(std::tie(page.rows, page.summaries, page.more),
                std::tie(expected.rows, expected.summaries, expected.more));
      if (round % 10 != 0) continue;
      file.erase(round % 20 == 0 ? page.rows : rows);
      model.erase(round % 20 == 0 ? page.rows : rows);
    }
  }
  const Listing all{all_keys(), Level::kEntry, SIZE_MAX};
  EXPECT_TRUE(file.list(all).rows == model.list(all).rows);
  for (std::optional<RowKey> next = RowKey{}; next;) next = file.scrub(*next, 300);
}

TEST_P(SortedRuns, StayFew) {
  LedgerFile file(folder_ / "file.db", Database::Access::kWrite);
  const Transaction transaction(file.database());
  for (uint64_t round = 1; round <= 150; ++round) {
    const std::vector<Row> rows = draw_rows();
    file.merge(rows);
    while (file.entries().runs().may_merge()) file.merge_some_runs();
    ASSERT_LE(file.entries().runs().count(rows[0].key), 20);
  }
}

// Shards are folded at different times, so the log keeps batches whose names it has dropped or given again.
TEST_P(SortedRuns, AndTheLogHaveAllThatWasSavedOrCopiedAfterAnyRestart) {
  std::optional<Writer> writer;
  Model model;
  for (uint64_t round = 0; round < 60; ++round) {
    if (round == 0 || below(10) == 0)
      writer.emplace(folder_ / "ledger.db", "", FleetMark{}, below(3) == 0 ? 1h : 0h);
    std::vector<StoreJob> jobs{{.rows = draw_rows()}, {.rows = draw_rows()}};
    if (below(3) == 0) jobs[1].kind = StoreJob::Kind::kCopy;
    for (const StoreJob& job : jobs) model.merge(job.rows);
    const RowKey from = jobs[0].rows[0].key;
    for (const Level level : {Level::kDay, Level::kCar, Level::kStream, Level::kEntry})
      jobs.push_back({.kind = StoreJob::Kind::kList,
                      .listing = {{from, shard_range(from.shard()).last}, level, 1 + below(50)}});
    const std::vector<StoreOutcome> outcomes = writer->perform(jobs);
    for (size_t i = 2; i < jobs.size(); ++i) {
      const Page &page = outcomes[i].page, expected = model.list(jobs[i].listing);
      ASSERT_EQ(std::tie(page.summaries, page.more), std::tie(expected.summaries, expected.more)) << round;
      ASSERT_TRUE(jobs[i].listing.level == Level::kCar || page.rows == expected.rows) << round;
    }
    std::vector<Row> rows;
    LedgerFile(folder_ / "ledger.db", Database::Access::kReadAlone)
        .scan(std::array{all_keys()}, [&](const Row& row) { rows.push_back(row); });
    ASSERT_TRUE(rows == model.list({all_keys(), Level::kEntry, SIZE_MAX}).rows) << round;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SortedRuns, testing::Values(1, 2, 3));

// Of SQLite's log, while each of 5,000 cars saves one entry and every shard is then compared and folded.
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
  Writer writer(folder / "ledger.db", {}, {}, 0s);
  writer.perform(jobs);
  while (!writer.live().unfolded(all_keys()).empty()) writer.perform({});
  return std::filesystem::file_size(folder / "ledger.db-wal");
}

TEST(RecentEntries, ASaveLateInTheDayWritesAboutAsMuchAsTheFirst) {
  EXPECT_LT(bytes_written(40), 2 * bytes_written(0));
}

TEST(Listings, ManyAtOnceGiveWhatEachGivesAloneAndSoAfterARestart) {
  const ScratchFolder folder;
  std::optional<Writer> writer(std::in_place, folder / "ledger.db", "");
  for (const uint64_t up : {5, 9}) {
    std::vector<Row> rows;
    for (uint32_t i = 0; i < 20'000; ++i) rows.push_back(to_row(entry_of(i % 3000, up + i % 7, 1, i / up)));
    normalize(rows);
    writer->perform(
        std::array{StoreJob{.kind = up == 5 ? StoreJob::Kind::kCopy : StoreJob::Kind::kSave, .rows = rows}});
  }
  std::vector<StoreJob> jobs(kShards, {.kind = StoreJob::Kind::kList});
  for (size_t shard = 0; shard < kShards; ++shard)
    jobs[shard].listing = {shard_range(shard), Level::kCar, 999};
  const std::vector<StoreOutcome> together = writer->perform(jobs);
  writer.emplace(folder / "ledger.db", "");
  for (size_t shard = 0; shard < kShards; ++shard) {
    const Page alone = writer->perform(std::span(jobs).subspan(shard, 1)).at(0).page;
    ASSERT_FALSE(alone.rows.empty());
    ASSERT_EQ(together[shard].page.summaries, alone.summaries);
    ASSERT_TRUE(std::ranges::equal(together[shard].page.rows, alone.rows, {}, &Row::key, &Row::key));
  }
}

}  // namespace
}  // namespace sidelink::ledger
