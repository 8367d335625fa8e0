// Bugs of the ledger that are still open. docs/known-issues.md names each.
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

TEST_F(KnownBug, BytesThatAreDatedYearsAheadAreInNoBillUntilThen) {
  save({count(9000, Side::kCar, 100, 0)});
  close(0, 1);
  known_bug([&] { EXPECT_EQ(total(0, 30).billed.up, 100); });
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
