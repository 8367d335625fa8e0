// How long a continent's ledger takes to mend.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"

namespace sidelink::ledger {
namespace {

// Thirty sites, three to a metro and six to a region. Regions are 20 to 80 ms apart.
void begin_continent(ModelCity& city) {
  constexpr int kSites = 30;
  wire::City file;
  for (int from = 0; from < kSites; ++from) {
    file.sites.push_back(
        {.id = site(from), .domain = fmt::format("r{}", from / 6), .metro = fmt::format("m{}", from / 3)});
    for (int to = 0; to < kSites; ++to)
      city.links[{site(from), site(to)}].delay = 10ms * std::abs(from / 6 - to / 6);
  }
  for (const SiteId id : first_sites(kSites)) {
    city.nodes[id].file.emplace(file);
    ASSERT_TRUE(city.start(id));
  }
  ASSERT_TRUE(comes_up(city, 10s) && saves(city, site(0), many_entries(1500)));
}

// A move then outlasts the turns of the homes that come after its mover.
TEST(Healing, EachShardOfALostMetroMovesOnceThoughEveryDiskIsSlow) {
  ModelCity city(0, 1);
  city.heal_after = 45s;
  begin_continent(city);
  for (auto& [id, node] : city.nodes) node.store->set_sync_extra(600ms);
  city.run_for(3s);
  for (const size_t lost : {27, 28, 29}) city.stop(site(lost));
  city.run_for(city.heal_after + 3s);
  EXPECT_TRUE(settles(city, 25s));
  for (size_t shard = 0; shard < kShards; ++shard) {
    EXPECT_LE(city.newest_epoch(shard).number, kFirstEpoch + 1) << shard;
    EXPECT_LT(city.newest_epoch(shard).homes.back(), site(27)) << shard;
  }
  city.check_everything();
  EXPECT_THAT(city.violations, testing::IsEmpty());
}

}  // namespace
}  // namespace sidelink::ledger
