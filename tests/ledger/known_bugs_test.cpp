// Bugs of the ledger that are still open. The README's known issues name each.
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

TEST_F(KnownBug, TwoRelaysThatRestartOnFullDisksKeepAThirdFromCatchingUp) {
  for (const size_t i : {0, 1}) {
    ASSERT_TRUE(city_.start(site(i)));
    city_.nodes[site(i)].store->set_full(true);
  }
  restart_empty(city_, site(2));
  city_.run_for(30s);
  known_bug([&] { EXPECT_TRUE(lines(0, 0).has_value()); });
  city_.nodes[site(0)].store->set_full(false);
  city_.run_for(5s);
  EXPECT_TRUE(lines(0, 0).has_value());
}

// Site 1 goes on greeting and answers no pull, as a relay does that has started on a full disk.
TEST_F(KnownBug, AHomeThatCannotReadItsFileSlowsAnothersRestart) {
  Incarnation newest{};
  city_.links[{site(2), site(1)}].cut = true;
  city_.rewrite_hello = [&](SiteId from, SiteId to, Hello& hello) {
    if (to != site(2)) return;
    newest = std::max(newest, hello.known);
    if (from == site(1))
      hello = {.known = newest, .caught_up = hello.caught_up, .more = Hello::More{{~ShardSet()}}};
  };
  city_.run_for(5s);
  ASSERT_TRUE(city_.start(site(2)));
  // Its hello must be among the first that the restarted relay takes.
  for (const size_t i : {0, 3, 4}) city_.links[{site(i), site(2)}].cut = true;
  city_.run_for(2s);
  for (const size_t i : {0, 3, 4}) city_.links[{site(i), site(2)}].cut = false;
  const bool soon = comes_up(city_, 3s);
  known_bug([&] { EXPECT_TRUE(soon); });
  EXPECT_TRUE(comes_up(city_, 30s));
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
