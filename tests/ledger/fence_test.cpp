// What a close reads behind its fence, and what a bill does that meets one.
#include "ledger/closing_city.h"
#include "ledger/rows/legs.h"
#include "ledger/whole_reads.h"

namespace sidelink::ledger {
namespace {

class Fence : public Closing {
 protected:
  void SetUp() override {
    Closing::SetUp();
    for (uint32_t car = 0; cars_.size() < 40; ++car) {
      if (shard_of(CarId{car}) == kShard) cars_.push_back(count(0, Side::kCar, 10, 0, 1, CarId{car}));
    }
    save(cars_);
    city_.run_for(30s);
  }
  BillLine bill() { return sum_of(read_bill(layout_, all_, kBySite, city_.ask()).value()); }
  Result<bool> close_through(const AskSite& ask) {
    return close_days(layout_, kShard, std::array{day(0)}, city_.entropy, ask);
  }

  const Filter all_{.day_first = day(0), .day_last = day(0), .left_out = ~ShardSet().set(kShard)};
  std::vector<LedgerEntry> cars_;
};

TEST_F(Fence, HidesOnlyTheReadingOfCarsThatChangedSinceTheDraft) {
  bool fenced = false;
  std::set<RowKey> read_behind;
  const AskSite ask = [&](SiteId home, const Question& question) {
    if (question.writes() && !std::exchange(fenced, true)) {
      cars_[3].up += 5;
      save({cars_[3], count(0, Side::kCar, 100, 0, 2, cars_[4].key.car)});
      EXPECT_EQ(bill().open, 505);
    }
    for (const RowKey& key : question.car_days) {
      if (fenced && key.section() == Section::kEntries) read_behind.insert(key);
    }
    return city_.ask()(home, question);
  };
  ASSERT_TRUE(close_through(ask).value());
  EXPECT_EQ(read_behind.size(), 2);
  EXPECT_EQ(bill().billed.up, 505);
  EXPECT_EQ(bill().open, 0);
}

TEST_F(Fence, AStatementHasWhatAnyOneHomeLacks) {
  const std::vector<MemoryDisk> before = [&] {
    std::vector<MemoryDisk> disks;
    disks.reserve(city_.nodes.size());
    for (const auto& [id, node] : city_.nodes) disks.push_back(node.disk);
    return disks;
  }();
  for (size_t behind = 0; behind < before.size(); ++behind) {
    for (size_t i = 0; i < before.size(); ++i) city_.nodes.at(site(i)).disk.totals = before[i].totals;
    city_.nodes.at(site(behind)).disk.totals.at(to_row(cars_[3]).key).up = 1;
    ASSERT_TRUE(close_through(city_.ask()).value());
    EXPECT_EQ(bill().billed.up, 400);
  }
}

TEST_F(Fence, PackedEntriesThatTheirDigestDoesNotProveAreReadAgain) {
  const AskSite ask = [&](SiteId home, const Question& question) {
    Result<Answer> answer = city_.ask()(home, question);
    if (answer && question.want == Question::Want::kLegs)
      answer->contents.front() = pack_legs(to_rows({{count(0, Side::kCar, 1, 0)}}));
    return answer;
  };
  ASSERT_TRUE(close_through(ask).value());
  EXPECT_EQ(bill().billed.up, 400);
}

TEST_F(Fence, ADayThatSomeShardsLackIsWaitedForOnlyWhileMoreOfThemCloseIt) {
  const auto close_shard = [&](Shard shard) {
    ASSERT_TRUE(close_days(layout_, shard, std::array{day(0)}, city_.entropy, city_.ask()).value());
  };
  const Filter four{.left_out = ~ShardSet(0b1111)};
  close_shard(0);
  EXPECT_EQ(read_doubts(layout_, four, city_.ask()).value().half_closed, day(0));
  EXPECT_FALSE(await_close(layout_, four, day(0), city_.ask(), 1, 0s).value());

  // With no patience, the first look that finds nothing new is the last.
  Shard next = 3;
  const AskSite while_closing = [&](SiteId home, const Question& question) {
    if (question.shard == next) close_shard(next--);
    return city_.ask()(home, question);
  };
  EXPECT_TRUE(await_close(layout_, four, day(0), while_closing, 1, 0s).value());
  EXPECT_EQ(read_doubts(layout_, four, city_.ask()).value().half_closed, std::nullopt);
}

TEST_F(Fence, IsWaitedOutByABillOverTheNetwork) {
  ASSERT_FALSE(close_through([&](SiteId home, const Question& question) {
    return question.want == Question::Want::kPut ? fail("stopped") : city_.ask()(home, question);
  }));
  EXPECT_EQ(read_bill(layout_, all_, kBySite, city_.ask()).error().message, being_closed(day(0)).message);
  Layout far = layout_;
  far.asks_at_once = true;
  std::mutex mutex;
  int questions = 0;
  const AskSite ask = [&](SiteId home, const Question& question) {
    const std::scoped_lock lock(mutex);
    if (++questions == 10) close(0, 0);
    return city_.ask()(home, question);
  };
  EXPECT_EQ(sum_of(read_bill(far, all_, kBySite, ask).value()).billed.up, 400);
}

}  // namespace
}  // namespace sidelink::ledger
