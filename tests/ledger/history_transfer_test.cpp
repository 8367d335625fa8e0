// How closed days reach a home that lacks them, and what it may do meanwhile.
#include "ledger/closing_city.h"
#include "ledger/query/losses.h"
#include "ledger/query/transfer.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

class EmptiedHome : public Closing {
 protected:
  void SetUp() override {
    Closing::SetUp();
    std::vector<LedgerEntry> entries;
    for (int on = 0; on < 4; ++on) {
      for (uint64_t stream = 1; stream <= 200; ++stream)
        entries.push_back(count(on, Side::kCar, 1000 + stream, 7, stream));
    }
    save(entries);
    close(0, 2);
    closed_total_ = total(0, 2);
  }

  void empty(size_t number) {
    city_.stop(site(number));
    city_.nodes.at(site(number)).disk = {};
    ASSERT_TRUE(city_.start(site(number)));
  }
  LedgerStatus status(size_t number) { return city_.nodes.at(site(number)).replica->status(); }
  bool votes_early(size_t number) {
    return city_.run_until([&] { return status(number).shards_voting_early == 1; }, 3s);
  }
  std::vector<Row> packed_rows(size_t number) {
    std::vector<Row> rows;
    for (const auto& [key, row] : city_.nodes.at(site(number)).disk.totals) {
      if (is_packed(key.section())) rows.push_back(row);
    }
    return rows;
  }
  bool saves(const LedgerEntry& entry) {
    const Ticket ticket = city_.submit(site(0), {entry});
    return city_.run_until([&] { return city_.saved(ticket); }, 2s);
  }

  BillLine closed_total_;
};

TEST_F(EmptiedHome, FetchesClosedDaysAsFilesAndNotAsRows) {
  const std::vector<Row> before = packed_rows(4);
  empty(4);
  city_.bytes_fetched = 0;
  ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
  EXPECT_EQ(packed_rows(4), before);
  size_t file_bytes = 0;
  const std::vector<DayLabel> labels =
      city_.nodes.at(site(0)).store->day_files(kShard, day(0), day(2)).value();
  for (const DayLabel& label : labels) file_bytes += label.bytes;
  EXPECT_GT(file_bytes, 0);
  EXPECT_EQ(city_.bytes_fetched, file_bytes);
}

TEST_F(EmptiedHome, VotesOnceItHasTheOpenDaysButAnswersNothingAndIsNotReady) {
  city_.errand_time = 1min;
  empty(4);
  ASSERT_TRUE(votes_early(4));
  EXPECT_TRUE(packed_rows(4).empty());
  EXPECT_TRUE(city_.nodes.at(site(4)).disk.totals.contains(to_row(count(3, Side::kCar, 0, 0, 200)).key));
  city_.stop(site(2));
  city_.stop(site(3));
  EXPECT_TRUE(saves(count(3, Side::kCar, 5, 5, 999)));
  EXPECT_FALSE(status(4).ready());
  EXPECT_THAT(lines(0, 2).error().message, HasSubstr("site 4: still catching up"));
  ASSERT_TRUE(city_.start(site(2)) && city_.start(site(3)));
  ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 5min)) << city_.describe();
  EXPECT_EQ(total(0, 2), closed_total_);
  std::erase_if(city_.acknowledged, [](const auto& each) { return each.first.day() < day(3); });  // swept
  city_.check_everything();
  EXPECT_THAT(city_.violations, testing::IsEmpty());
}

TEST_F(EmptiedHome, FetchesALongOpenDayInBulk) {
  city_.entries_in_bulk = true;
  std::vector<LedgerEntry> entries;
  for (uint32_t car = 0; entries.size() < 30'000; ++car) {
    for (uint64_t stream = 1; stream <= 100 && shard_of(CarId{car}) == kShard; ++stream)
      entries.push_back(count(4, Side::kCar, car, stream, stream, CarId{car}));
  }
  for (auto& [id, node] : city_.nodes) ASSERT_TRUE(node.store->save_copied(to_rows(entries)));
  city_.run_for(30s);
  empty(4);
  ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
  EXPECT_LT(status(4).counters.rows_copied, 5000);
  const auto& disk = city_.nodes.at(site(4)).disk.totals;
  for (const Row& row : to_rows(entries)) ASSERT_TRUE(disk.contains(row.key) && disk.at(row.key) == row);
}

TEST_F(EmptiedHome, DoesNotVoteWithoutAMajorityOfTheOthers) {
  city_.errand_time = 1min;
  city_.stop(site(2));
  city_.stop(site(3));
  empty(4);
  EXPECT_FALSE(votes_early(4));
  EXPECT_FALSE(saves(count(3, Side::kCar, 5, 5, 999)));
}

// The entry is on 0, 1 and 4 alone. If 4 passed for sound, the loss of all three would go unrecorded.
TEST_F(EmptiedHome, CountsAsLostForAsLongAsItLacksClosedDays) {
  city_.errand_time = 1min;
  empty(4);
  ASSERT_TRUE(votes_early(4));
  city_.stop(site(2));
  city_.stop(site(3));
  ASSERT_TRUE(saves(count(3, Side::kCar, 5, 5, 999)));
  city_.errand_time = 20ms;
  for (const size_t number : {0, 1, 4}) empty(number);
  ASSERT_TRUE(city_.start(site(2)) && city_.start(site(3)));
  ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 30s)) << city_.describe();
  EXPECT_FALSE(read_losses(layout_, kShard, city_.ask()).value().all().empty());
  EXPECT_EQ(total(0, 2), closed_total_);
}

TEST_F(EmptiedHome, BeginsAgainAfterACrashAtAnyMomentAndNeverPassesForWhole) {
  const std::vector<Row> before = packed_rows(4);
  for (Duration lives_for = 5ms; lives_for < 400ms; lives_for += 15ms) {
    empty(4);
    city_.run_for(lives_for);
    ASSERT_TRUE(city_.start(site(4)));
    const Question question{.layout = layout_.fingerprint(), .shard = kShard};
    for (const Instant end = city_.now + 10s; city_.now < end && !city_.ask()(site(4), question);)
      city_.run_for(1ms);
    ASSERT_TRUE(city_.ask()(site(4), question));
    ASSERT_EQ(packed_rows(4), before);
  }
}

TEST_F(EmptiedHome, TakesRowsIfNoFileComes) {
  const std::vector<Row> before = packed_rows(4);
  empty(4);
  Replica& replica = *city_.nodes.at(site(4)).replica;
  std::vector<uint64_t> failed;
  replica.send_errands_to([&](const Errand& errand) { failed.push_back(errand.id); });
  ASSERT_TRUE(city_.run_until([&] { return !failed.empty(); }, 5s));
  replica.end_errand(failed.front());
  ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
  EXPECT_EQ(packed_rows(4), before);
}

TEST_F(EmptiedHome, AFileComesWholeInAnswersOfAnySize) {
  const Store& store = *city_.nodes.at(site(0)).store;
  std::map<StreamId, Bytes> expected;
  const std::vector<DayLabel> labels = store.day_files(kShard, day(0), day(2)).value();
  for (const DayLabel& label : labels)
    expected[label.statement] = store.day_file(kShard, label.statement).value().read().value();
  ASSERT_EQ(expected.size(), 3);
  const uint64_t size = expected.begin()->second.size();
  const StreamId unknown = statement_id(day(1), 5);
  for (const uint64_t at_once : {uint64_t{100}, size - 1, size, size + 1, 2 * size, 100 * size}) {
    std::vector<StreamId> wanted;
    wanted.reserve(expected.size() + 1);
    for (const auto& [statement, file] : expected) wanted.push_back(statement);
    wanted.insert(wanted.begin() + 1, unknown);
    std::map<StreamId, Bytes> taken;
    const FileSink take = [&](StreamId statement, Bytes file) {
      return taken.emplace(statement, std::move(file)).second;
    };
    ASSERT_TRUE(get_files(site(0), kShard, wanted, city_.ask(), take, at_once));
    EXPECT_EQ(taken, expected) << at_once;
    EXPECT_THAT(wanted, testing::ElementsAre(unknown));
  }
}

}  // namespace
}  // namespace sidelink::ledger
