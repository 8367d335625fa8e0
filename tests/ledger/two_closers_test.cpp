// A close that another overtakes in one shard. Such a rival may need long, as it does behind many bills.
#include "ledger/closing/waiting.h"
#include "ledger/closing_city.h"
#include "ledger/sqlite/close.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

class OvertakenClose : public testing::Test {
 protected:
  // The rival prepares just after this close has, or before it begins. It decides once the shard has had that
  // many more questions.
  void close_with_rival(int questions, bool first = false) {
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
    overtaken_ = first;
    if (first) write_rivals(CloseStage::kPrepared, 0);
    std::mutex mutex;
    AskSite ask = [&](SiteId home, const Question& question) {
      const std::scoped_lock lock(mutex);
      Result<Answer> answer = city_.ask()(home, question);
      if (question.shard != kShard) return answer;
      if (question.want == Question::Want::kWrite && !std::exchange(overtaken_, true)) {
        write_rivals(CloseStage::kPrepared, 0);
      } else if (overtaken_ && --questions == 0) {
        write_rivals(CloseStage::kDecided, kRival);
      }
      return answer;
    };
    ASSERT_TRUE(close_and_archive(layout_, day(0), day(0), folder_ / "day.db", [&] { return ask; }));
  }
  ClosedDays::State state() const { return read_closed_days(layout_, kShard, city_.ask())->state(day(0)); }

  static constexpr Ballot kRival = kFirstKeepingBallot + (Ballot{9} << 32);

 private:
  void write_rivals(CloseStage stage, Ballot statement) {
    EXPECT_TRUE(write_rows(layout_, kShard,
                           std::array{ballot_row(kShard, kRival, stage, {day(0), statement})}, city_.ask()));
  }

  ModelCity city_{1, 1};
  const Layout layout_{first_sites(1)};
  const ScratchFolder folder_;
  bool overtaken_ = false;
};

TEST_F(OvertakenClose, LetsItsRivalFinish) {
  close_with_rival(8);
  EXPECT_EQ(state().highest, kRival);
}

TEST_F(OvertakenClose, TakesOverFromARivalThatHasStopped) {
  close_with_rival(1000);
  EXPECT_GT(state().statement, kRival);
}

TEST_F(OvertakenClose, DoesNotOutbidARivalThatBeganFirst) {
  close_with_rival(8, true);
  EXPECT_EQ(state().highest, kRival);
}

class FencedClose : public Closing {
 protected:
  void save_cars() {
    for (uint32_t car = 0; cars_.size() < 40; ++car) {
      if (shard_of(CarId{car}) == kShard) cars_.push_back(count(0, Side::kCar, 10, 0, 1, CarId{car}));
    }
    save(cars_);
    city_.run_for(1s);
  }
  Result<> bill() {
    return read_bill(layout_, all_, kBySite, city_.ask()).map([&](const std::vector<BillLine>& lines) {
      billed_ = sum_of(lines);
    });
  }
  void stop_a_close_at_its_fence() {
    const AskSite stopping = [&](SiteId home, const Question& question) {
      return question.want == Question::Want::kPut ? fail("stopped") : city_.ask()(home, question);
    };
    ASSERT_FALSE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, stopping));
  }

  const Filter all_{.day_first = day(0), .day_last = day(0), .left_out = ~ShardSet().set(kShard)};
  std::vector<LedgerEntry> cars_;
  BillLine billed_;
};

TEST_F(FencedClose, ReadsBehindItsFenceOnlyTheCarsThatChangedSinceItsDraft) {
  save_cars();
  bool fenced = false;
  std::set<RowKey> read_behind;
  const AskSite ask = [&](SiteId home, const Question& question) {
    if (question.writes() && !std::exchange(fenced, true)) {
      cars_[3].up += 5;
      save({cars_[3], count(0, Side::kCar, 100, 0, 2, cars_[4].key.car)});
      EXPECT_TRUE(bill());
    }
    for (const RowKey& key : question.car_days) {
      if (fenced && key.section() == Section::kEntries) read_behind.insert(key);
    }
    return city_.ask()(home, question);
  };
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, ask).value());
  EXPECT_EQ(billed_.open, 505);
  EXPECT_EQ(read_behind.size(), 2);
  ASSERT_TRUE(bill());
  EXPECT_EQ(std::pair(billed_.billed.up, billed_.open), (std::pair<uint64_t, uint64_t>(505, 0)));
}

TEST_F(FencedClose, HasWhatTheHomeOfItsDraftLacks) {
  save_cars();
  const SiteId behind = layout_.homes(kShard)[kShard % 5];
  city_.nodes[behind].disk.totals.at(to_row(cars_[3]).key).up = 1;
  ASSERT_TRUE(close_days(layout_, kShard, std::array{day(0)}, city_.entropy, city_.ask()).value());
  ASSERT_TRUE(bill());
  EXPECT_EQ(billed_.billed.up, 400);
}

TEST_F(FencedClose, IsWaitedForByABill) {
  save_cars();
  stop_a_close_at_its_fence();
  int questions = 0;
  const AskSite ask = [&](SiteId home, const Question& question) {
    if (++questions == 5) close(0, 0);
    return city_.ask()(home, question);
  };
  ASSERT_TRUE(wait_out_closes(
      layout_, all_, ask, [&] { return bill(); }, 1h));
  EXPECT_EQ(billed_.billed.up, 400);
}

TEST_F(FencedClose, ThatHasStoppedIsNamedByABill) {
  save_cars();
  stop_a_close_at_its_fence();
  const Result<> read = wait_out_closes(
      layout_, all_, city_.ask(), [&] { return bill(); }, 10ms);
  EXPECT_EQ(read.error().message, being_closed(day(0)).message);
}

}  // namespace
}  // namespace sidelink::ledger
