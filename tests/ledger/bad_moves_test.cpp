// Moves past bad disks, late sites and absent homes.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

void begin(ModelCity& city, Duration heal_after = kHealAfter) {
  city.heal_after = heal_after;
  for (auto& [id, node] : city.nodes) node.replica->set_heal_after(heal_after);
  ASSERT_TRUE(comes_up(city) && saves(city, site(0), many_entries(1000)));
  city.run_for(2s);
}

size_t shards_at(const ModelCity& city, SiteId id) {
  return city.nodes.at(site(0)).replica->layout().shards_of(id).count();
}

// Afterwards, a move that a relay has missed could be that of an epoch which it had revived.
void cut_power(ModelCity& city) {
  for (const auto& [id, node] : city.nodes) city.stop(id);
  for (const auto& [id, node] : city.nodes) ASSERT_TRUE(city.start(id));
  ASSERT_TRUE(settles(city));
  city.run_for(2s);
}

TEST(BadMoves, ANewcomerWhoseDiskHangsKeepsNoShardSealed) {
  ModelCity city(5, 1);
  begin(city);
  give_file(city, first_sites(6));
  while (city.nodes[site(0)].disk.membership.record.promises.empty()) city.run_for(500us);
  city.nodes[site(5)].store->set_sync_extra(1h);
  city.run_for(10s);
  EXPECT_TRUE(count_entries(city, first_sites(5)));
}

// Relay 5 is down while its shards heal.
struct AMissedHealing : testing::Test {
  void SetUp() override {
    begin(city, 5s);
    cut_power(city);
    city.stop(site(5));
    ASSERT_TRUE(city.run_until([&] { return shards_at(city, site(5)) == 0; }, 60s));
    city.run_for(5s);
  }

  void return_with_a_hung_disk() {
    cut_off(city, site(5), true);
    ASSERT_TRUE(city.start(site(5)));
    city.run_for(2s);
    ASSERT_EQ(billed(), 1000);
    city.nodes[site(5)].store->set_sync_extra(1h);
    cut_off(city, site(5), false);
    city.run_for(30s);
  }

  size_t billed() const { return count_entries(city, first_sites(6)).value_or(0); }

  ModelCity city{6, 1};
};

TEST_F(AMissedHealing, ARelayThatReturnsWithAHungDiskStopsNoBill) {
  return_with_a_hung_disk();
  EXPECT_EQ(billed(), 1000);
}

TEST_F(AMissedHealing, NorIfTheOthersHaveRestartedSince) {
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city.start(id) && comes_up(city, 5s));
  return_with_a_hung_disk();
  EXPECT_EQ(billed(), 1000);
}

// Relay 0 is cut off while all three are retired.
struct AMissedRetirement : testing::Test {
  void SetUp() override {
    begin(city);
    cut_power(city);
    cut_off(city, site(0), true);
    for (const SiteId id : later) city.links[{site(0), id}].cut = city.links[{id, site(0)}].cut = true;
    for (const auto& [id, node] : city.nodes) before.emplace(id, node.disk);
    give_file(city, later);
    city.run_for(20s);
    ASSERT_EQ(count_entries(city, later), 1000);
  }

  void return_with_a_hung_disk() {
    city.nodes[site(0)].store->set_sync_extra(1h);
    city.links.clear();
    city.run_for(20s);
  }

  ModelCity city{3, 1};
  const std::vector<SiteId> later{site(3), site(4), site(5)};
  std::map<SiteId, MemoryDisk> before;
};

TEST_F(AMissedRetirement, ARelayThatReturnsWithAHungDiskAfterAllItsFellowsHaveLeftStopsNoBill) {
  return_with_a_hung_disk();
  EXPECT_TRUE(count_entries(city, later));
}

TEST_F(AMissedRetirement, NorIfItsFellowsHaveStopped) {
  for (const size_t i : {1, 2}) city.stop(site(i));
  return_with_a_hung_disk();
  EXPECT_EQ(count_entries(city, later), 1000);
}

TEST_F(AMissedRetirement, NorIfTheirDisksWereReplaced) {
  for (const size_t i : {1, 2}) restart_empty(city, site(i));
  return_with_a_hung_disk();
  EXPECT_EQ(count_entries(city, later), 1000);
}

TEST_F(AMissedRetirement, NorIfTheShardsHaveMovedAgain) {
  const std::vector<SiteId> last{site(3), site(4), site(6)};
  city.links[{site(0), site(6)}].cut = city.links[{site(6), site(0)}].cut = true;
  give_file(city, last);
  city.run_for(20s);
  ASSERT_EQ(city.newest_epoch(0).homes, last);
  for (const size_t i : {1, 2}) city.stop(site(i));
  return_with_a_hung_disk();
  EXPECT_EQ(count_entries(city, last), 1000);
}

// It never stopped serving, but its fellows go back, begin the ended epoch again with it, and acknowledge.
TEST_F(AMissedRetirement, BillsWaitForOneThatHasServedBesideFellowsWhoWentBack) {
  city.links.clear();
  for (const SiteId old : first_sites(3)) {
    for (const SiteId id : later) city.links[{old, id}].cut = city.links[{id, old}].cut = true;
  }
  for (const size_t i : {1, 2}) {
    city.stop(site(i));
    city.nodes[site(i)].disk = before.at(site(i));
    city.nodes[site(i)].file = Plan(first_sites(3));
  }
  for (const size_t i : {1, 2}) ASSERT_TRUE(city.start(site(i)));
  city.run_for(10s);
  ASSERT_TRUE(saves(city, site(0), many_entries(1100)));
  for (const size_t i : {1, 2}) city.stop(site(i));
  return_with_a_hung_disk();
  EXPECT_FALSE(count_entries(city, later));
}

TEST(BadMoves, HealingPassesOverAStandInWhoseDiskIsFull) {
  ModelCity city(7, 1);
  begin(city, 5s);
  city.nodes[site(2)].store->set_full(true);
  city.stop(site(1));
  city.run_for(60s);
  EXPECT_EQ(shards_at(city, site(1)), 0);
}

TEST(BadMoves, ALateSiteGetsItsShardsHoweverSlowHealingIs) {
  ModelCity city(6, 1);
  begin(city, 7 * 24h);
  give_file(city, {site(0), site(1), site(2), site(3), site(4), site(6)});
  city.stop(site(6));
  ASSERT_TRUE(city.run_until([&] { return shards_at(city, site(5)) == 0; }, 60s));
  ASSERT_TRUE(city.start(site(6)));
  EXPECT_TRUE(settles(city, 90s));
}

TEST(BadMoves, HomesThatOnlyMissedAMoveAreNoLostDisks) {
  ModelCity city(5, 1);
  begin(city);
  give_file(city, {site(0), site(1), site(2), site(3), site(5)});
  for (const size_t i : {2, 3}) city.stop(site(i));
  ASSERT_TRUE(city.run_until([&] { return shards_at(city, site(4)) == 0; }, 60s));
  city.run_for(2s);
  city.stop(site(1));
  for (const size_t i : {2, 3}) ASSERT_TRUE(city.start(site(i)));
  city.run_for(6s);
  const LedgerStatus status = city.nodes[site(2)].replica->status();
  ASSERT_THAT(status.missing, testing::ElementsAre(site(1)));
  EXPECT_FALSE(status.past_cover);
}

Incarnation life_on_disk(const ModelCity& city) {
  return city.nodes.at(site(0)).disk.membership.incarnations.at(0).incarnation;
}

// A life on an empty disk is numbered at random, and so sorts before or after the site's first.
void accept_a_loss_at_an_empty_relay(ModelCity& city, std::optional<bool> sorts_later = {}) {
  const Incarnation first = life_on_disk(city);
  for (bool drawn = false; !drawn;) {
    restart_empty(city, site(0));
    if (sorts_later) city.run_for(50ms);
    drawn = !sorts_later || (life_on_disk(city) > first) == *sorts_later;
  }
  for (int round = 0; round < 16; ++round, city.run_for(500ms))
    ASSERT_TRUE(
        city.nodes[site(0)].replica->write_off(std::array{site(1), site(2), site(3), site(4)}, city.wall));
}

std::string doubt_after_a_lone_relay_has_accepted_a_loss(bool sorts_later) {
  ModelCity city(5, 1);
  begin(city);
  cut_off(city, site(0), true);
  city.run_for(1s);
  accept_a_loss_at_an_empty_relay(city, sorts_later);
  city.links.clear();
  city.run_for(60s);
  return read_doubts(Layout(first_sites(5)), {}, city.ask()).value().warning();
}

TEST(AcceptedLosses, OneThatALoneEmptyRelayAcceptedEndsOnceTheOthersAreBack) {
  EXPECT_EQ(doubt_after_a_lone_relay_has_accepted_a_loss(true), "");
}

TEST(KnownBugOfAcceptedLosses, ThatOfALoneRelayEndsThoughItsNewLifeSortsBeforeItsFirst) {
  const std::string doubt = doubt_after_a_lone_relay_has_accepted_a_loss(false);
  known_bug([&] { EXPECT_EQ(doubt, ""); });
}

TEST(AcceptedLosses, DisksThatNobodyKnowsAndThatStartAfterwardsEndNoDoubt) {
  ModelCity city(5, 1);
  begin(city);
  for (const SiteId id : first_sites(5)) city.stop(id);
  city.run_for(1s);
  accept_a_loss_at_an_empty_relay(city);
  for (const size_t i : {1, 2, 3, 4}) ASSERT_TRUE(city.start(site(i)));
  city.run_for(60s);
  EXPECT_NE(read_doubts(Layout(first_sites(5)), {}, city.ask()).value().warning(), "");
}

TEST(BadMoves, ANewcomerWhoseDiskIsMendedGetsItsShards) {
  ModelCity city(5, 1);
  begin(city);
  give_file(city, first_sites(6));
  city.nodes[site(5)].store->set_full(true);
  city.run_for(20s);
  EXPECT_EQ(count_entries(city, first_sites(5)), 1000);
  city.nodes[site(5)].store->set_full(false);
  EXPECT_TRUE(settles(city, 30s)) << city.describe();
}

}  // namespace
}  // namespace sidelink::ledger
