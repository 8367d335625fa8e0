// A bill that is read in slices and spooled through a file is the bill that is read whole.
#include "ledger/billing/sliced_bill.h"

#include <gtest/gtest.h>

#include "ledger/billing/bill_spool.h"
#include "ledger/closing/closer.h"
#include "ledger/closing_city.h"
#include "ledger/query/manifests.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

class SlicedBill : public testing::TestWithParam<uint64_t> {
 protected:
  // Two days are closed, and then more entries come for them.
  void SetUp() override {
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 1s));
    save_entries();
    const std::array days{Day{std::chrono::days{21'000}}, Day{std::chrono::days{21'001}}};
    for (const Shard shard : {0, 1})
      ASSERT_TRUE(close_days(layout_, shard, days, city_.entropy, city_.ask()).value());
    save_entries();
  }

  // For cars of two shards, of which a few have most of the entries.
  void save_entries() {
    const auto draw = [&](uint64_t count) { return city_.entropy.next() % count; };
    std::vector<LedgerEntry> entries;
    for (uint32_t car = 0; car < 3000; ++car) {
      if (shard_of(CarId{car}) > 1) continue;
      for (uint64_t count = draw(5) == 0 ? 80 : draw(6); count > 0; --count)
        entries.push_back(
            entry_of(car, 1 + draw(999), draw(999), draw(30), 21'000 + static_cast<int>(draw(4))));
    }
    const Ticket ticket = city_.submit(site(0), entries);
    ASSERT_TRUE(city_.run_until([&] { return city_.saved(ticket); }, 1s));
  }

  ModelCity city_{3, GetParam()};
  const Layout layout_{first_sites(3)};
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlicedBill, testing::Range<uint64_t>(1, 4));

TEST_P(SlicedBill, EqualsTheWholeBillUnderEveryGrouping) {
  for (unsigned bits = 0; bits < 8; ++bits) {
    const Grouping by{.car = (bits & 1) != 0, .stream = (bits & 2) != 0, .day = (bits & 4) != 0};
    BillSpool spool(by, 7);
    size_t largest = 0;
    const auto keep = [&](const std::vector<BillLine>& lines) {
      largest = std::max(largest, lines.size());
      return spool.add(lines);
    };
    ASSERT_TRUE(read_bill_in_slices(layout_, {}, by, city_.ask(), keep, 1, 20));
    const std::vector<BillLine> whole = read_bill(layout_, {}, by, city_.ask()).value();
    EXPECT_EQ(spool.all().value(), whole);
    EXPECT_EQ(spool.all().value(), whole) << "a table reads it twice";
    EXPECT_LE(largest, 160) << "no slice is larger than the largest car";
  }
}

TEST_P(SlicedBill, WeighsEachStatementTwiceHoweverManySlicesThereAre) {
  size_t weighed = 0;  // cars' days
  const AskSite ask = [&](SiteId home, const Question& question) {
    return city_.ask()(home, question).map([&](Answer answer) {
      if (question.filter.section == Section::kStatements && question.want == Question::Want::kDigests &&
          !question.filter.sliced() && !question.filter.closed.empty())
        weighed += answer.car_days.size();
      return answer;
    });
  };
  const Grouping by_site{.car = false, .stream = false, .day = false};
  size_t slices = 0;
  const auto count_slices = [&](const std::vector<BillLine>& lines) {
    slices += lines.empty() ? 0 : 1;
    return Result<>();
  };
  ASSERT_TRUE(read_bill_in_slices(layout_, {}, by_site, ask, count_slices, 1, 20));
  ASSERT_GE(slices, 8);
  const size_t in_slices = std::exchange(weighed, 0);
  for (const Shard shard : {0, 1}) {
    const ClosedDays days = read_closed_days(layout_, shard, city_.ask()).value();
    ASSERT_TRUE(check_statements(layout_, shard, days.decided(), ask));
  }
  EXPECT_EQ(in_slices, 2 * weighed);
}

TEST_P(SlicedBill, IsUnsureIfAStatementIsLostAfterTheFirstSlice) {
  bool lost = false;
  const AskSite ask = [&](SiteId home, const Question& question) {
    return city_.ask()(home, question).map([&](Answer answer) {
      if (lost &&
          (question.filter.section == Section::kStatements || question.want == Question::Want::kStated))
        answer.car_days.clear();
      if (lost) answer.files.clear();
      return answer;
    });
  };
  const auto lose = [&](const std::vector<BillLine>&) {
    lost = true;
    return Result<>();
  };
  const Filter closed{.day_first = Day{std::chrono::days{21'000}},
                      .day_last = Day{std::chrono::days{21'001}},
                      .left_out = ~ShardSet(1)};
  const Result<> read = read_bill_in_slices(layout_, closed, {.stream = false}, ask, lose, 1, 20);
  ASSERT_FALSE(read);
  EXPECT_EQ(read.error().message, statement_missing(closed.day_first).message);
}

class OneLongBill : public Closing {
 protected:
  void SetUp() override {
    Closing::SetUp();
    std::vector<LedgerEntry> entries{count(-20'000, Side::kCar, 1000, 0)};
    for (int on = 0; on < 100; ++on) entries.push_back(count(on, Side::kCar, 1, 0));
    save(entries);
  }
};

TEST_F(OneLongBill, IsReadAFewDaysAtATimeAloneAndAmongTheFleets) {
  close(0, 1);
  save({count(1, Side::kCar, 5, 0)});
  for (const Filter& filter : {Filter{.car = kCar}, Filter{day(1), day(80)}}) {
    for (const Grouping& by : {Grouping{}, Grouping{.stream = false, .day = false, .month = true}}) {
      BillSpool spool(by);
      const auto take = [&](const std::vector<BillLine>& lines) {
        EXPECT_LE(lines.size(), 20);
        return spool.add(lines);
      };
      ASSERT_TRUE(read_bill_in_slices(layout_, filter, by, city_.ask(), take, 1, 10));
      EXPECT_EQ(spool.all().value(), read_bill(layout_, filter, by, city_.ask()).value());
    }
  }
}

TEST_F(OneLongBill, IsUnsureIfUndatedBytesMoveFromOneOfItsSlicesToAnother) {
  const auto take = [&](const std::vector<BillLine>&) {
    return close_days(layout_, kShard, std::array{day(200)}, city_.entropy, city_.ask()).map([](bool) {});
  };
  EXPECT_FALSE(read_bill_in_slices(layout_, {.car = kCar}, {}, city_.ask(), take, 1, 10));
}

// Until the relays have swept a closed day, a bill of the next must look at every one of its entries.
TEST(UnsweptEntries, AreJudgedAFewCarsAtATime) {
  constexpr size_t kCars = 40, kEntriesOfEach = 500;
  ModelCity city(1, 1);
  ASSERT_TRUE(city.run_until([&] { return city.all_ready(); }, 1s));
  const Layout layout(first_sites(1));
  std::vector<Row> rows;
  for (uint32_t car = 0; rows.size() < kCars * kEntriesOfEach; ++car) {
    for (uint64_t stream = 1; shard_of(CarId{car}) == kShard && stream <= kEntriesOfEach; ++stream)
      rows.push_back(to_row(count(0, Side::kCar, 1, 0, stream, CarId{car})));
  }
  normalize(rows);
  ASSERT_TRUE(write_rows(layout, kShard, rows, city.ask()));
  ASSERT_TRUE(close_days(layout, kShard, std::array{day(0)}, city.entropy, city.ask()).value());
  for (Row& row : rows) ++row.up;
  ASSERT_TRUE(write_rows(layout, kShard, rows, city.ask()));

  size_t unjudged = 0, most = 0;
  const AskSite ask = [&](SiteId home, const Question& question) {
    return city.ask()(home, question).map([&](Answer answer) {
      if (!answer.rows.empty())
        unjudged = answer.rows.front().key.section() == Section::kEntries ? unjudged + answer.rows.size() : 0;
      most = std::max(most, unjudged);
      return answer;
    });
  };
  const Question question{layout.fingerprint(), kShard, {day(1), day(1)}, {.stream = false}};
  EXPECT_EQ(sum_of(read_shard_bill(layout, question, ask).value()).adjustment, rows.size());
  EXPECT_LE(most, rows.size() / 4);
}

TEST_P(SlicedBill, IsUnsureIfAMajorityIsLostAfterTheFirstSlice) {
  const auto stop_two = [&](const std::vector<BillLine>&) {
    for (const size_t i : {0, 1}) {
      if (city_.nodes[site(i)].replica) city_.stop(site(i));
    }
    return Result<>();
  };
  EXPECT_FALSE(read_bill_in_slices(layout_, {}, {}, city_.ask(), stop_two, 1, 20));
}

}  // namespace
}  // namespace sidelink::ledger
