// Bills that are read while entries keep coming.
#include "ledger/query/live_legs.h"

#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/open_store.h"
#include "ledger/query/bill.h"
#include "ledger/seeds.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

// A home that calls whatever it likes live.
struct AnyHome : RowSource {
  Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const override {
    for (const Row& row : rows) {
      if (std::ranges::any_of(ranges, [&](const KeyRange& range) { return range.holds(row.key); }))
        visit(row);
    }
    return {};
  }
  Result<std::vector<RowKey>> days(const KeyRange&) const override { return {}; }
  std::vector<Row> changing(const KeyRange&) const override { return live; }

  std::vector<Row> rows;
  std::vector<Row> live;
};

std::vector<CarId> cars_of_shard_0(size_t count) {
  std::vector<CarId> cars;
  for (uint32_t car = 1; cars.size() < count; ++car) {
    if (shard_of(CarId{car}) == 0) cars.push_back(CarId{car});
  }
  return cars;
}

// Most rows are equal everywhere. Of the others a home has any version or none, listed as live or not.
std::array<AnyHome, 3> draw_homes(Entropy& dice) {
  std::array<AnyHome, 3> homes;
  for (const CarId car : cars_of_shard_0(12)) {
    for (uint64_t count = dice.next() % 9; count > 0; --count) {
      LedgerEntry entry = entry_of(raw(car), 1000, dice.next() % 2000, dice.next() % 3);
      entry.key.site = site(dice.next() % 2);
      entry.key.side = dice.next() % 2 == 0 ? Side::kCar : Side::kRelay;
      const bool differs = dice.next() % 3 == 0;
      for (AnyHome& home : homes) {
        if (differs && dice.next() % 3 == 0) continue;
        entry.up = 1000 + (differs ? dice.next() % 3 : 0);
        home.rows.push_back(to_row(entry));
        if (dice.next() % 8 < (differs ? 7U : 2U)) home.live.push_back(home.rows.back());
      }
    }
  }
  for (AnyHome& home : homes) {
    normalize(home.rows);
    normalize(home.live);
  }
  return homes;
}

TEST(LiveLegs, WhateverHomesCallLiveTheBillIsThatOfAllTheirRowsAndEachThenHoldsThem) {
  size_t read_whole = 0;
  constexpr size_t kSeeds = 2000;
  for_each_seed(kSeeds, [&](uint64_t seed) {
    SeededEntropy dice(seed);
    std::array<AnyHome, 3> homes = draw_homes(dice);
    std::vector<Row> all;
    for (const AnyHome& home : homes) all.insert(all.end(), home.rows.begin(), home.rows.end());
    normalize(all);
    const Layout layout(first_sites(5));
    const AskSite ask = [&](SiteId id, const Question& question) -> Result<Answer> {
      if (raw(id) >= homes.size()) return fail("down");
      AnyHome& home = homes[raw(id)];
      if (id == site(0)) read_whole += question.car_days.size();
      if (question.want != Question::Want::kWrite) return answer_from(home, question);
      home.rows.insert(home.rows.end(), question.rows.begin(), question.rows.end());
      normalize(home.rows);
      return Answer{};
    };
    ASSERT_EQ(read_shard(layout, {layout.fingerprint(), 0}, ask).value(), lines_of(all, {}));
    for (const AnyHome& home : homes) ASSERT_EQ(home.rows, all);
  });
  EXPECT_GT(read_whole, kSeeds);  // of 12 cars for each, so both ways were taken often
  EXPECT_LT(read_whole, 6 * kSeeds);
}

// The cars drive for that many seconds before each of the first questions. It gives the number of questions.
size_t read_bill_of_cars_that_all_stream(const std::vector<int>& seconds_before) {
  ModelCity city(5, 1);
  EXPECT_TRUE(comes_up(city));
  const std::vector<CarId> cars = cars_of_shard_0(60);
  uint64_t step = 0;
  uint64_t acknowledged = 0;
  // Each car begins a stream every 8 steps, at a time of its own.
  const auto drive = [&] {
    ++step;
    std::vector<LedgerEntry> entries;
    for (const CarId car : cars) {
      const uint64_t age = step + raw(car) % 8;
      entries.push_back(entry_of(raw(car), std::min(step, age % 8 + 1), 0, age / 8));
    }
    ASSERT_TRUE(saves(city, site(0), entries));
    acknowledged += cars.size();
    city.run_for(1s);
  };
  while (step < 30) drive();

  const uint64_t before = acknowledged;
  size_t questions = 0;
  const Layout layout(first_sites(5));
  const AskSite ask = [&](SiteId home, const Question& question) {
    EXPECT_NE(question.want, Question::Want::kRows);
    for (int left = questions < seconds_before.size() ? seconds_before[questions] : 0; left > 0; --left)
      drive();
    ++questions;
    return city.ask()(home, question);
  };
  const auto lines = read_shard(layout, {layout.fingerprint(), 0, {}, {false, false, false, false}}, ask);
  EXPECT_GE(lines.value().at(0).billed.up, before);
  EXPECT_LE(lines.value().at(0).billed.up, acknowledged);
  return questions;
}

TEST(LiveLegs, ABillOfCarsThatAllStreamReadsNoCarsDayWhole) {
  EXPECT_EQ(read_bill_of_cars_that_all_stream(std::vector(12, 1)), 6);  // a read and a write, at three homes
}

TEST(LiveLegs, NorIfAHomeAnswersLongAfterTheOthers) {
  EXPECT_EQ(read_bill_of_cars_that_all_stream({1, 1, 12, 1, 1, 1}), 9);
}

TEST(LiveLegs, AFileGivesTheSameDigestsWithoutReadingItsRowsWhereverThoseLie) {
  const ScratchFolder folder;
  std::optional<OpenStore> store(folder.path());
  SeededEntropy dice(1);
  const std::vector<CarId> cars = cars_of_shard_0(20);
  std::vector<Row> all;
  for (uint64_t step = 1; step < 80; ++step) {
    StoreJob job{.kind = step % 3 == 0 ? StoreJob::Kind::kCopy : StoreJob::Kind::kSave};
    for (uint64_t count = dice.next() % 50; count > 0; --count)
      job.rows.push_back(to_row(entry_of(raw(cars[dice.next() % cars.size()]), dice.next() % (100 * step), 1,
                                         dice.next() % step, 21'000 + static_cast<int>(dice.next() % 3))));
    all.insert(all.end(), job.rows.begin(), job.rows.end());
    normalize(all);
    ASSERT_TRUE(store->run(job).ok);
    if (step % 7 == 0)
      store->run({.kind = StoreJob::Kind::kList, .listing = {shard_range(0), Level::kDay, 9}});
    // A store that has just opened moves its clock on with its first job, which must not come between the
    // reads.
    if (step % 25 == 0) store.emplace(folder.path()).run({.kind = StoreJob::Kind::kSave});
    ASSERT_EQ(rows_in(**store), all);

    Question question{.filter = {.closed = {statement_id(Day{std::chrono::days(21'001)}, 1)}},
                      .live_apart = true};
    if (step % 2 == 0) question.filter.car = cars.front();
    const Answer read = answer_from(**store, question).value();
    question.want = Question::Want::kDigests;
    const Answer skimmed = answer_from(**store, question).value();
    ASSERT_EQ(skimmed.rows, read.rows);
    ASSERT_TRUE(std::ranges::equal(skimmed.car_days, read.car_days, {}, &Answer::CarDay::summary,
                                   &Answer::CarDay::summary));
  }
}

}  // namespace
}  // namespace sidelink::ledger
