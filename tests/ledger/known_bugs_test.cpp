// Bugs of the ledger that are still open. The README's known issues name each.
#include <numeric>

#include "ledger/billing/bills_seen.h"
#include "ledger/billing/sliced_bill.h"
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

class KnownBug : public Closing {};

TEST_F(KnownBug, BytesSinceTheLastBackupAreMissedWithoutAWordWhenEveryDiskIsLost) {
  save({count(0, Side::kCar, 50, 0)});
  city_.run_for(1s);
  const auto backup = city_.nodes[site(0)].disk.totals;
  save({count(0, Side::kCar, 100, 0)});
  for (const SiteId id : first_sites(5)) city_.stop(id);
  city_.run_for(1s);
  for (auto& [id, node] : city_.nodes) node.disk = {.totals = backup};
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city_.start(id));
  ASSERT_TRUE(comes_up(city_, 5s));
  const std::string warning = read_doubts(layout_, {.car = kCar}, city_.ask()).value().warning();
  known_bug([&] { EXPECT_TRUE(total(0, 0).billed.up == 100 || !warning.empty()); });
}

// What a machine notes of a city that has only these streams of one car.
BillsSeen seen_of(std::span<const uint64_t> streams, Day today, const BillsSeen& earlier) {
  ModelCity city(1, 1);
  EXPECT_TRUE(comes_up(city, 1s));
  std::vector<LedgerEntry> entries;
  for (const uint64_t stream : streams)
    entries.push_back(
        {{CarId{7}, make_stream_id(today, mix(stream)), site(0), Side::kCar, WriterId{1}}, 100, 0});
  const Ticket ticket = city.submit(site(0), entries);
  EXPECT_TRUE(city.run_until([&] { return city.saved(ticket); }, 1s));
  const Layout layout(first_sites(1));
  BillsSeen seen;
  EXPECT_TRUE(seen.read_totals(layout, {.car = CarId{7}}, city.ask(), 1));
  EXPECT_TRUE(seen.read_streams(earlier, today, layout, {.car = CarId{7}}, city.ask(), 1));
  return seen;
}

TEST_F(KnownBug, NewStreamsHideALostOneThatTheEarlierBillsDidNotSample) {
  std::vector<uint64_t> streams(BillsSeen::kStreamsKept + 4);
  std::iota(streams.begin(), streams.end(), 1);
  const BillsSeen earlier = seen_of(streams, day(0), {});
  size_t missed = 0;
  for (uint64_t& stream : streams) {
    const uint64_t lost = std::exchange(stream, 1000);
    missed += seen_of(streams, day(0), earlier).shortfall(earlier, {}, {}) ? 0 : 1;
    stream = lost;
  }
  ASSERT_LE(missed, 4);
  known_bug([&] { EXPECT_EQ(missed, 0); });
}

TEST_F(KnownBug, AdjustmentsThatCouldHaveMovedAreNotComparedWithEarlierBills) {
  BillsSeen earlier;
  earlier.add({.car = kCar, .day = day(1), .billed = {100, 0}, .adjustment = 100});
  ASSERT_TRUE(BillsSeen().shortfall(earlier, {}, {.adjustments_stay = {{day(1), shard_of(kCar)}}}));
  close(0, 0);
  close(2, 2);
  const Doubts doubts = read_doubts(layout_, {.car = kCar}, city_.ask()).value();
  known_bug([&] { EXPECT_TRUE(BillsSeen().shortfall(earlier, {}, doubts)); });
}

TEST_F(KnownBug, ALossIsDatedByAMajorityOfSlowClocks) {
  city_.run_for(1s);
  for (const size_t i : {0, 1, 2}) {
    restart_empty(city_, site(i));
    city_.nodes[site(i)].replica->set_clock([](Instant) { return WallTime{day(-3)}; });
  }
  city_.run_for(45s);
  const Doubts doubts = read_doubts(layout_, {day(0), day(0), kCar}, city_.ask()).value();
  known_bug([&] { EXPECT_FALSE(doubts.losses.empty()); });
}

TEST_F(KnownBug, BytesThatAreDatedYearsAheadAreInNoBillUntilThen) {
  save({count(9000, Side::kCar, 100, 0)});
  close(0, 1);
  known_bug([&] { EXPECT_EQ(total(0, 30).billed.up, 100); });
}

TEST_F(KnownBug, OneCarsBillIsReadInOnePieceHoweverLong) {
  std::vector<LedgerEntry> entries;
  entries.reserve(100);
  for (int on = 0; on < 100; ++on) entries.push_back(count(on, Side::kCar, 1, 0));
  save(entries);
  size_t largest = 0;
  const auto take = [&](const std::vector<BillLine>& lines) {
    largest = std::max(largest, lines.size());
    return Result<>{};
  };
  ASSERT_TRUE(read_bill_in_slices(layout_, {.car = kCar}, {}, city_.ask(), take, 1, 10));
  known_bug([&] { EXPECT_LE(largest, 20); });
}

TEST_F(KnownBug, RelaysThatAllRestartWithoutOneSiteWaitForAPerson) {
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city_.start(id));
  city_.stop(site(4));
  known_bug([&] { EXPECT_TRUE(comes_up(city_, 60s)); });
}

TEST_F(KnownBug, AnEmptyLedgersBillTakesThousandsOfQuestions) {
  size_t questions = 0;
  const AskSite counting = [&](SiteId home, const Question& question) {
    ++questions;
    return city_.ask()(home, question);
  };
  ASSERT_TRUE(read_bill(layout_, {}, kBySite, counting));
  known_bug([&] { EXPECT_LT(questions, 1000); });
}

}  // namespace
}  // namespace sidelink::ledger
