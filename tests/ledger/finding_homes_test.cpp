// A command finds the shards wherever they are, and does with what threads and uplink it has.
#include <gmock/gmock.h>
#include <pthread.h>

#include <thread>

#include "base/parallel.h"
#include "ledger/city_steps.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {
namespace {

TEST(FindingHomes, ThreeAreFoundAmongHundredsOfSitesThatHaveYetToStart) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city) && saves(city, site(0), many_entries(50)));
  for (const size_t listed : {60, 600}) EXPECT_EQ(count_entries(city, first_sites(listed)).value_or(0), 50);
}

TEST(FindingHomes, ThoseThatHaveYetToHearOfTheirEpochAreWaitedFor) {
  Layout layout(first_sites(3));
  Duration waited{};
  layout.patience = {60s, [&](Duration span) { waited += span; }};
  const Epoch& old = layout.epoch(0);
  const Epoch next{old.ledger, old.number + 1, 2, old.homes};
  const AskSite ask = [&](SiteId home, const Question& question) {
    const Epoch& known = home == site(0) || waited > 5s ? next : old;
    if (known.number == old.number && question.epoch == old.number)
      return Result<Answer>(fail("{}", kMoving));
    return Result<Answer>(question.epoch == known.number ? Answer{} : Answer{.referral = known});
  };
  EXPECT_TRUE(read_closed_days(layout, 0, ask));
  EXPECT_LT(waited, 6s);
}

TEST(FindingHomes, AMoveIsWaitedForOnlyWhileItAloneStandsInTheWayAndPatienceLasts) {
  Layout layout(first_sites(5));
  Duration waited{};
  layout.patience = {60s, [&](Duration span) { waited += span; }};
  size_t down = 3;
  const AskSite ask = [&](SiteId home, const Question&) -> Result<Answer> {
    return fail("{}", raw(home) < down ? "unreachable" : kMoving);
  };
  EXPECT_FALSE(read_closed_days(layout, 0, ask));
  EXPECT_EQ(waited, 0s);
  down = 2;
  EXPECT_THAT(read_closed_days(layout, 0, ask).error().message, testing::HasSubstr(kMoving));
  EXPECT_THAT(waited, testing::AllOf(testing::Ge(60s), testing::Lt(70s)));
}

// The relays are 300 ms apart, and the newcomer's disk is slow, so shards stay sealed for seconds.
TEST(FindingHomes, EveryBillWaitsForTheMovesAndIsWhole) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city) && saves(city, site(0), many_entries(500)));
  for (const SiteId from : first_sites(6)) {
    for (const SiteId to : first_sites(6)) city.links[{from, to}].delay = 150ms;
  }
  const std::vector<SiteId> sites{site(1), site(2), site(3), site(4), site(5)};
  give_file(city, sites);
  city.nodes[site(5)].store->set_sync_extra(500ms);
  Duration wait_max{};
  for (const Instant end = city.now + 5min; !city.settled() && city.now < end; city.run_for(200ms)) {
    for (uint32_t car = 0; car < 500; ++car) {
      Layout layout = *city.nodes[site(1)].file;
      layout.patience = {60s, [&](Duration span) { city.run_for(span); }};
      const Instant began = city.now;
      const auto bill = read_bill(layout, {.car = CarId{car}}, {}, city.ask());
      ASSERT_TRUE(bill) << bill.error().message;
      ASSERT_EQ(bill->at(0).billed.up, 100 + car);
      wait_max = std::max(wait_max, city.now - began);
    }
  }
  EXPECT_TRUE(city.settled());
  EXPECT_GT(wait_max, 3s);
}

TEST(FewThreads, AllWorkIsDoneThoughNoThreadCanBeStarted) {
  pthread_attr_t usual, huge;
  pthread_getattr_default_np(&usual);
  pthread_attr_init(&huge);
  pthread_attr_setstacksize(&huge, size_t{1} << 60);
  pthread_setattr_default_np(&huge);
  std::atomic<size_t> done = 0;
  Layout layout(first_sites(3));
  layout.asks_at_once = true;
  const auto work = [&](size_t) {
    return side_by_side(layout, {[] { return Result<>(); }, [&] { return Result<>().map([&] { ++done; }); }});
  };
  EXPECT_NO_THROW(std::ignore = for_each_index(100, 8, work));
  EXPECT_TRUE(for_each_shard({}, 8, work));
  pthread_setattr_default_np(&usual);
  for (pthread_attr_t* each : {&usual, &huge}) pthread_attr_destroy(each);
  EXPECT_EQ(done, 100 + kShards);
}

}  // namespace
}  // namespace sidelink::ledger
