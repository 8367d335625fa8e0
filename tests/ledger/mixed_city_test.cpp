// Lost disks in a city that is being upgraded. A relay of 0.4.0 is played by one whose hellos are cut down to
// that release's.
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

struct MixedCity {
  MixedCity(size_t count, std::set<SiteId> old_sites)
      : city(count, 1), sites(first_sites(count)), old(std::move(old_sites)) {
    city.rewrite_hello = [this](SiteId from, SiteId to, Hello& hello) {
      hello.takes_more &= !old.contains(from) && !old.contains(to);
      if (old.contains(from) && replaced.contains(from))
        hello.disk_lost = hello.caught_up != Layout(sites).shards_of(from);
      if (unfilled.contains(from)) hello.filled = !hello.disk_lost;
      if (old.contains(to) && hello.disk_lost) said_lost.insert(from);
    };
    EXPECT_TRUE(comes_up(city, 5s));
    city.run_for(2s);
    said_lost.clear();
  }

  void replace_disk(SiteId id) {
    replaced.insert(id);
    restart_empty(city, id);
  }
  void retire(SiteId id) {
    city.stop(id);
    std::erase(sites, id);
    give_file(city, sites);
  }
  void replace_with_slow_clock(SiteId id) {
    old.erase(id);
    restart_empty(city, id);
    city.nodes[id].replica->set_clock([](Instant) { return WallTime{day(-3)}; });
  }
  bool ends_with_doubt_of(Day on) {
    EXPECT_TRUE(comes_up(city, 10s));
    city.run_for(30s);
    return !read_doubts(Layout(sites), {on, on, kCar}, city.ask()).value().losses.empty();
  }
  bool ends_in_doubt() {
    EXPECT_TRUE(comes_up(city, 10s));
    city.run_for(2s);
    return !read_doubts(Layout(sites), {}, city.ask()).value().losses.empty();
  }

  ModelCity city;
  std::vector<SiteId> sites;
  std::set<SiteId> old;
  std::set<SiteId> replaced;  // until it restarts, 0.4.0 calls such a disk lost whenever it is behind
  std::set<SiteId> unfilled;  // and if it restarts while it is behind, it forgets that the disk had caught up
  std::set<SiteId> said_lost;  // to a relay of 0.4.0
};

TEST(MixedCities, TooManyEmptyDisksAreALossThoughTheSurvivorsKeepNoRecord) {
  for (const size_t lost : {2, 3}) {
    MixedCity mixed(5, {site(3), site(4)});
    for (const SiteId id : first_sites(lost)) mixed.replace_disk(id);
    EXPECT_EQ(mixed.ends_in_doubt(), lost == 3);
  }
}

TEST(MixedCities, TooManyEmptyDisksAreALossThoughTheSurvivorHasJustBeenUpgraded) {
  for (const size_t lost : {1, 2}) {
    MixedCity mixed(3, {});
    for (const SiteId id : first_sites(lost)) mixed.replace_disk(id);
    for (size_t i = lost; i < 3; ++i) restart_on_a_file_of_format_4(mixed.city, site(i));
    EXPECT_EQ(mixed.ends_in_doubt(), lost == 2);
  }
}

TEST(MixedCities, SlowClocksHideNoLossOfDisksThatRanTheOldRelease) {
  MixedCity mixed(3, {site(0), site(1)});
  cut_off(mixed.city, site(2), true);
  mixed.city.wall = day(1);
  ASSERT_TRUE(saves(mixed.city, site(0), {count(1, Side::kCar, 100, 0)}));
  for (const SiteId id : first_sites(2)) mixed.replace_with_slow_clock(id);
  mixed.city.links.clear();
  EXPECT_TRUE(mixed.ends_with_doubt_of(day(1)));
}

TEST(KnownBugOfMixedCities, SlowClocksDateALossWhoseSurvivorsAllRunTheOldRelease) {
  MixedCity mixed(3, {site(2)});
  for (const SiteId id : first_sites(2)) mixed.replace_with_slow_clock(id);
  const bool in_doubt = mixed.ends_with_doubt_of(day(0));
  known_bug([&] { EXPECT_TRUE(in_doubt); });
}

// Release 0.4.0 goes on saying that its file has caught up, if it set that aside for a damaged outbox.
TEST(KnownBugOfMixedCities, AnOldRelayThatSetsAFileAsideForItsOutboxPassesForSound) {
  MixedCity mixed(3, {site(1)});
  mixed.city.rewrite_hello = [as_old = mixed.city.rewrite_hello](SiteId from, SiteId to, Hello& hello) {
    as_old(from, to, hello);
    hello.filled |= from == site(1);
    // So it looks for no loss itself.
    if (to == site(1)) hello.disk_lost = hello.knew_earlier_life = false;
  };
  for (const SiteId id : first_sites(2)) mixed.replace_disk(id);
  const bool in_doubt = mixed.ends_in_doubt();
  known_bug([&] { EXPECT_TRUE(in_doubt); });
}

TEST(MixedCities, ANewSiteIsNoThirdLostDisk) {
  MixedCity mixed(5, {site(2), site(3), site(4)});
  mixed.sites.push_back(site(5));
  give_file(mixed.city, mixed.sites);
  for (const SiteId id : first_sites(2)) mixed.replace_disk(id);
  EXPECT_FALSE(mixed.ends_in_doubt());
}

TEST(MixedCities, AnOldRelaysDiskThatHasCaughtUpIsNotLostAgainInAChangeOfSites) {
  MixedCity mixed(3, {site(0), site(1)});
  mixed.replace_disk(site(1));
  ASSERT_FALSE(mixed.ends_in_doubt());
  mixed.retire(site(0));
  EXPECT_FALSE(mixed.ends_in_doubt());
}

TEST(MixedCities, ANewSiteIsToldThatSuchDisksHaveCaughtUp) {
  MixedCity mixed(3, {site(0), site(1)});
  for (const SiteId id : first_sites(2)) {
    mixed.replace_disk(id);
    ASSERT_FALSE(mixed.ends_in_doubt());
  }
  mixed.sites.push_back(site(3));
  give_file(mixed.city, mixed.sites);
  EXPECT_FALSE(mixed.ends_in_doubt());
}

TEST(MixedCities, ANewSiteThatRestartsDoesNotTakeOldRelaysInTheirFirstRunForLost) {
  MixedCity mixed(5, {site(0), site(1), site(2), site(3), site(4)});
  mixed.replaced = mixed.old;
  // As in 0.4.0, they pass on no sightings and say whose earlier life they knew.
  mixed.city.rewrite_hello = [as_old = mixed.city.rewrite_hello](SiteId from, SiteId to, Hello& hello) {
    as_old(from, to, hello);
    hello.knew_earlier_life = to == site(5);
  };
  mixed.sites.push_back(site(5));
  give_file(mixed.city, mixed.sites);
  EXPECT_FALSE(mixed.ends_in_doubt());
}

TEST(MixedCities, ASiteThatNeverRanIsNoLostDiskWhenItsAdditionIsUndone) {
  MixedCity mixed(5, {});
  for (const SiteId id : mixed.sites) restart_on_a_file_of_format_4(mixed.city, id);
  ASSERT_FALSE(mixed.ends_in_doubt());
  give_file(mixed.city, first_sites(6));
  mixed.city.stop(site(5));
  mixed.city.run_for(1s);
  give_file(mixed.city, mixed.sites);
  for (const SiteId id : first_sites(2)) mixed.replace_disk(id);
  EXPECT_FALSE(mixed.ends_in_doubt());
}

// The new site is not running yet, so the change cannot finish before the power cut.
TEST(KnownBugOfMixedCities, OldRelaysInTheirFirstRunAreTakenForLostAfterAPowerCutInAChange) {
  MixedCity mixed(3, {site(0), site(1)});
  mixed.replaced = mixed.old;
  mixed.sites.push_back(site(3));
  give_file(mixed.city, mixed.sites);
  mixed.city.stop(site(3));
  mixed.city.run_for(1s);
  mixed.unfilled = mixed.old;
  for (const SiteId id : mixed.sites) ASSERT_TRUE(mixed.city.start(id));
  const bool in_doubt = mixed.ends_in_doubt();
  known_bug([&] { EXPECT_FALSE(in_doubt); });
}

TEST(MixedCities, OnlyADiskThatWasLostSaysSoToAnOldRelay) {
  MixedCity mixed(6, {site(4)});
  mixed.replace_disk(site(1));
  mixed.retire(site(0));
  EXPECT_FALSE(mixed.ends_in_doubt());
  EXPECT_THAT(mixed.said_lost, testing::ElementsAre(site(1)));
}

}  // namespace
}  // namespace sidelink::ledger
