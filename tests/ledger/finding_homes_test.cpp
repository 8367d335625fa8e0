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

TEST(FindingHomes, ThoseThatHaveYetToHearOfTheirEpochAreAskedAgainAsALastResort) {
  const Layout layout(first_sites(3));
  const Epoch& old = layout.epoch(0);
  const Epoch next{old.ledger, old.number + 1, 2, old.homes};
  const AskSite ask = [&](SiteId home, const Question& question) {
    const Epoch& known = home == site(0) || question.last_resort ? next : old;
    if (known.number == old.number && question.epoch == old.number)
      return Result<Answer>(fail("{}", kMoving));
    return Result<Answer>(question.epoch == known.number ? Answer{} : Answer{.referral = known});
  };
  EXPECT_TRUE(read_closed_days(layout, 0, ask));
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
