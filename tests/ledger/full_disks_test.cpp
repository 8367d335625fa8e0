// Catching up beside homes whose disks are full.
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"

namespace sidelink::ledger {
namespace {

class FullDisks : public Closing {};

TEST_F(FullDisks, TwoThatRestartDoNotKeepAThirdFromCatchingUp) {
  for (const size_t i : {0, 1}) {
    ASSERT_TRUE(city_.start(site(i)));
    city_.nodes[site(i)].store->set_full(true);
  }
  restart_empty(city_, site(2));
  city_.run_for(30s);
  EXPECT_TRUE(lines(0, 0).has_value());
  city_.nodes[site(0)].store->set_full(false);
  city_.run_for(5s);
  EXPECT_TRUE(lines(0, 0).has_value());
}

TEST_F(FullDisks, AnEmptyOneCatchesUpOnceItHasRoom) {
  restart_empty(city_, site(2));
  city_.nodes[site(2)].store->set_full(true);
  EXPECT_FALSE(comes_up(city_, 3s));
  city_.nodes[site(2)].store->set_full(false);
  EXPECT_TRUE(comes_up(city_, 2s));
}

// Site 1 goes on greeting and answers no pull, as a relay does that has started on a full disk.
TEST_F(FullDisks, AHomeThatCannotReadItsFileDoesNotSlowAnothersRestart) {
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
  EXPECT_TRUE(soon);
  EXPECT_TRUE(comes_up(city_, 30s));
}

TEST(UnusableFiles, TwoRelaysThatHaveThemDoNotAnswerEachOtherForEver) {
  ModelCity city(3, 1);
  for (const size_t i : {0, 1}) city.nodes[site(i)].store->set_full(true);
  city.run_for(5s);
  size_t hellos = 0;
  city.rewrite_hello = [&](SiteId, SiteId, Hello&) { ++hellos; };
  city.run_for(5s);
  EXPECT_LT(hellos, 100);
  for (const size_t i : {0, 1}) city.nodes[site(i)].store->set_full(false);
  EXPECT_TRUE(comes_up(city, 3s));
}

}  // namespace
}  // namespace sidelink::ledger
