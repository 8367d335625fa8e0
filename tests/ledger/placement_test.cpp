#include "ledger/homes/placement.h"

#include <gmock/gmock.h>

#include "ledger/homes/layout.h"
#include "ledger/seeds.h"

namespace sidelink::ledger {
namespace {

// With so many sites in each metro.
wire::City fleet_of(const std::vector<size_t>& metros) {
  wire::City city{.even_placement = true};
  for (size_t metro = 0; metro < metros.size(); ++metro) {
    for (size_t i = 0; i < metros[metro]; ++i)
      city.sites.push_back({.id = static_cast<SiteId>(city.sites.size()), .metro = std::to_string(metro)});
  }
  return city;
}

std::vector<int> loads(const wire::City& city, const std::set<SiteId>& dead = {}) {
  std::vector<int> shards(city.sites.size());
  for (const std::vector<SiteId>& homes : place_shards(city, dead)) {
    for (const SiteId home : homes) ++shards[raw(home)];
  }
  return shards;
}

size_t homes_moved(const Placement& from, const Placement& to) {
  std::vector<SiteId> added;
  for (size_t shard = 0; shard < kShards; ++shard)
    std::ranges::set_difference(to[shard], from[shard], std::back_inserter(added));
  return added.size();
}

size_t most_in_one(const wire::City& city, const Placement& placement, std::string wire::Site::*name) {
  size_t most = 0;
  for (const std::vector<SiteId>& homes : placement) {
    std::map<std::string, size_t> counts;
    for (const SiteId home : homes) most = std::max(most, ++counts[city.find(home)->*name]);
  }
  return most;
}

auto all_within(int low, int high) {
  return testing::Each(testing::AllOf(testing::Ge(low), testing::Le(high)));
}

TEST(Placement, SixHundredSitesHoldTwoOrThreeShardsEach) {
  EXPECT_THAT(loads(fleet_of(std::vector<size_t>(10, 60))), all_within(2, 3));
  EXPECT_THAT(loads(fleet_of(std::vector<size_t>(10, 6))), all_within(21, 22));
}

TEST(Placement, FollowsTheWeights) {
  wire::City city = fleet_of(std::vector<size_t>(10, 4));
  for (wire::Site& site : city.sites) site.weight = std::array{0.0, 0.5, 1.0, 2.5}[raw(site.id) % 4];
  const std::vector<int> shards = loads(city);
  for (const wire::Site& site : city.sites)
    EXPECT_NEAR(shards[raw(site.id)], 32 * site.weight, site.weight == 0 ? 0 : 2) << raw(site.id);
}

TEST(Placement, WhatALargeMetroMayNotHoldLiesEvenlyOnTheOthers) {
  const std::vector<int> shards = loads(fleet_of({100, 5, 5, 5, 5}));
  EXPECT_THAT(std::vector(shards.begin(), shards.begin() + 100), all_within(4, 6));
  EXPECT_THAT(std::vector(shards.begin() + 100, shards.end()), all_within(38, 42));
}

TEST(Placement, ACityThatAsksForNothingKeepsTheHomesOfEarlierReleases) {
  wire::City city{.sites = wire::grid_sites(60)};
  const Placement placement = place_shards(city);
  for (uint64_t shard = 0; shard < kShards; ++shard) {
    std::ranges::sort(city.sites, {},
                      [&](const wire::Site& site) { return mix(shard << 16 | raw(site.id)); });
    for (const wire::Site& site : std::span(city.sites).first(5))
      EXPECT_THAT(placement[shard], testing::Contains(site.id));
  }
}

TEST(Placement, OneSiteMoreOrFewerMovesFewHomes) {
  for (const size_t size : {6, 60}) {
    const wire::City city = fleet_of(std::vector<size_t>(10, size));
    const Placement before = place_shards(city);
    size_t moved = 0;
    for (size_t i = 0; i < 10; ++i) {
      wire::City fewer = city;
      fewer.sites.erase(fewer.sites.begin() + static_cast<ptrdiff_t>(i * size + i % size));
      moved += homes_moved(before, place_shards(fewer));
    }
    EXPECT_LE(moved / 10, 4 * (kShards * kHomesMax / city.sites.size() + 1)) << size;
  }
}

TEST(Placement, NoMetroOrDomainHasAMajorityWhateverTheWeightsAndTheDead) {
  for_each_seed(40, [](uint64_t seed) {
    SeededEntropy entropy(seed);
    std::vector<size_t> metros(3 + entropy.next() % 8);
    for (size_t& size : metros) size = 2 + entropy.next() % (entropy.next() % 3 == 0 ? 40 : 4);
    wire::City city = fleet_of(metros);
    std::set<SiteId> dead;
    for (wire::Site& site : city.sites) {
      site.weight = static_cast<double>(entropy.next() % 8);
      site.domain = std::to_string(raw(site.id) % 7);
      if (site.metro == "0" || entropy.next() % 10 == 0) dead.insert(site.id);
    }
    const Placement planned = place_shards(city);
    const Placement healed = place_shards(city, dead);
    const Layout layout(city);
    for (const auto name : {&wire::Site::metro, &wire::Site::domain})
      EXPECT_LE(std::max(most_in_one(city, planned, name), most_in_one(city, healed, name)), 2);
    for (size_t shard = 0; shard < kShards; ++shard) {
      ASSERT_THAT(planned[shard], testing::ElementsAreArray(layout.homes(shard)));
      ASSERT_EQ(std::set(healed[shard].begin(), healed[shard].end()).size(), kHomesMax);
      for (const SiteId home : planned[shard])
        ASSERT_TRUE(dead.contains(home) || std::ranges::count(healed[shard], home) == 1);
      for (const SiteId home : healed[shard])
        ASSERT_TRUE(!dead.contains(home) || std::ranges::count(planned[shard], home) == 1);
    }
  });
}

TEST(Placement, ADeadMetrosShardsSpreadOverTheOthers) {
  const wire::City city = fleet_of(std::vector<size_t>(10, 3));
  const std::vector<int> shards = loads(city, {SiteId{0}, SiteId{1}, SiteId{2}});
  EXPECT_THAT(std::vector(shards.begin(), shards.begin() + 3), testing::Each(0));
  EXPECT_THAT(std::vector(shards.begin() + 3, shards.end()), all_within(42, 43 + 128 / 8));
}

TEST(Placement, TwoMetrosShareEachShardAsBestTheyCanAndThatIsSaid) {
  const wire::City city = fleet_of({9, 2});
  EXPECT_EQ(most_in_one(city, place_shards(city), &wire::Site::metro), 3);
  EXPECT_EQ(crowded_domain(city), "0");
  EXPECT_TRUE(check_domains(city));
}

}  // namespace
}  // namespace sidelink::ledger
