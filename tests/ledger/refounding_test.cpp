// Disks that return to a city which has begun again without them.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"

namespace sidelink::ledger {
namespace {

struct History {
  size_t founded_with = 0;  // sites
  size_t began_again_with = 0;
  size_t changed_to = 0;
  size_t returning = 0;  // disks
};

void check_return(const History& history, bool all_restart) {
  ModelCity city(history.founded_with, 1);
  ASSERT_TRUE(comes_up(city) && saves(city, site(0), many_entries(100)));
  city.run_for(2s);
  std::map<SiteId, MemoryDisk> mislaid;
  for (auto& [id, node] : city.nodes) {
    city.stop(id);
    mislaid[id] = std::exchange(node.disk, {});
  }
  city.acknowledged.clear();
  city.run_for(1s);
  give_file(city, first_sites(history.began_again_with));
  ASSERT_TRUE(settles(city) && saves(city, site(0), {entry_of(999, 10)}));
  const std::vector<SiteId> sites = first_sites(history.changed_to);
  give_file(city, sites);
  ASSERT_TRUE(settles(city));
  city.run_for(2s);

  for (const SiteId id : first_sites(history.returning)) {
    city.stop(id);
    city.nodes[id].disk = mislaid[id];
  }
  for (const auto& [id, node] : city.nodes) ASSERT_TRUE((node.replica && !all_restart) || city.start(id));
  ASSERT_TRUE(settles(city)) << city.describe();
  city.run_for(45s);
  EXPECT_EQ(count_entries(city, sites).value_or(0), 101) << city.describe();
  for (const SiteId id : sites)
    EXPECT_EQ(city.nodes[id].replica->status().peers_reachable, sites.size() - 1) << city.describe();
  if (2 * history.returning < std::min(sites.size(), kHomesMax)) {
    EXPECT_EQ(read_doubts(Layout(sites), {}, city.ask()).value().warning(), "");
  }
}

TEST(Refounding, OldDisksAreTakenInHoweverTheSitesHaveChangedSince) {
  for (const History& history : std::vector<History>{{1, 2, 2, 1},
                                                     {1, 2, 3, 1},
                                                     {1, 3, 2, 1},
                                                     {3, 4, 3, 1},
                                                     {3, 4, 5, 2},
                                                     {5, 6, 9, 2},
                                                     {5, 6, 5, 3}}) {
    for (const bool all_restart : {false, true}) {
      SCOPED_TRACE(fmt::format("{} sites, then {} and {}; all restart: {}", history.founded_with,
                               history.began_again_with, history.changed_to, all_restart));
      check_return(history, all_restart);
    }
  }
}

}  // namespace
}  // namespace sidelink::ledger
