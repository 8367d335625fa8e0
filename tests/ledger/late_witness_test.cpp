// Disks that were put back, and that catch up before the only relay that can tell is reached again.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

using testing::IsEmpty;
using testing::Not;

class LateWitness {
 public:
  LateWitness(size_t sites, SiteId witness) : city(sites, 1), layout(first_sites(sites)), witness_(witness) {}

  // They write while they are split from all but the witness, which is then cut off.
  void put_back(const std::vector<SiteId>& sites, const std::vector<Start>& waiting = {}) {
    ASSERT_TRUE(comes_up(city, 5s));
    ASSERT_TRUE(saves(city, sites[0], {count(0, Side::kCar, 100, 0)}));
    const auto inside = [&](SiteId id) { return id == witness_ || std::ranges::count(sites, id) > 0; };
    for (const SiteId from : layout.sites()) {
      for (const SiteId to : layout.sites()) city.links[{from, to}].cut = inside(from) != inside(to);
    }
    city.run_for(1s);
    std::map<SiteId, MemoryDisk> copies;
    for (const SiteId id : sites) copies[id] = city.nodes[id].disk;
    city.submit(sites[0], {count(0, Side::kCar, 200, 0)});
    city.run_for(2s);
    for (const SiteId id : sites) city.stop(id);
    city.run_for(100ms);
    city.links.clear();
    cut_off(city, witness_, true);
    for (const auto& [id, copy] : copies) {
      city.nodes[id].disk = copy;
      std::vector<Start>& starts = city.nodes[id].disk.membership.record.unwitnessed;
      starts.insert(starts.begin(), waiting.begin(), waiting.end());
      ASSERT_TRUE(city.start(id));
    }
  }
  // The operator wrongly vouches for the disks.
  void do_without_witness(SiteId at) {
    ASSERT_TRUE(city.nodes[at].replica->write_off(std::array{witness_, kNonePutBack}, std::nullopt));
  }
  void lose_two_disks_as_witness_returns(SiteId first, SiteId second) {
    for (const SiteId id : {first, second}) city.stop(id);
    witness_returns();
    for (const SiteId id : {first, second}) restart_empty(city, id);
    ASSERT_TRUE(comes_up(city, 5s));
  }
  void restart_all_but_witness() {
    for (const SiteId id : layout.sites()) ASSERT_TRUE(id == witness_ || city.start(id));
    catch_up_without_witness();
  }
  void catch_up_without_witness() {
    for (const SiteId id : layout.sites()) {
      if (id != witness_) do_without_witness(id);
    }
    ASSERT_TRUE(comes_up(city, 5s));
    city.run_for(2s);
  }
  // It learns of the later lives from that site, before it hears the others.
  void witness_reaches_first(SiteId id) {
    city.links[{id, witness_}].cut = city.links[{witness_, id}].cut = false;
    city.run_for(12s);
  }
  // The others hear it first, and it then hears them, but its answers are lost.
  void witness_returns_by_halves() {
    for (const bool hears : {false, true}) {
      for (const SiteId id : layout.sites()) {
        city.links[{witness_, id}].cut = hears;
        city.links[{id, witness_}].cut = !hears;
      }
      city.run_for(1200ms);
    }
    cut_off(city, witness_, true);
  }
  void restart_witness() { ASSERT_TRUE(city.start(witness_)); }
  void witness_returns() {
    city.links.clear();
    city.run_for(5s);
  }
  Result<Doubts> doubts() const { return read_doubts(layout, {.car = kCar}, city.ask()); }

  ModelCity city;
  const Layout layout;

 private:
  SiteId witness_;
};

LateWitness with_a_witness_that_is_no_home() {
  const Layout layout(first_sites(6));
  return {6, *std::ranges::find_if(layout.sites(), [&](SiteId id) { return !layout.is_home(id, kShard); })};
}

TEST(LateWitnesses, DoNotMakeADiskThatHasCaughtUpCountAsLostBesideTwoOthers) {
  LateWitness scene(5, site(4));
  scene.put_back({site(0)});
  ASSERT_TRUE(comes_up(scene.city, 5s));
  scene.lose_two_disks_as_witness_returns(site(1), site(2));
  EXPECT_THAT(scene.doubts().value().losses, IsEmpty());
}

TEST(LateWitnesses, DoNotStopBillsWhileTwoRelaysAreDown) {
  LateWitness scene(5, site(4));
  scene.put_back({site(0)});
  ASSERT_TRUE(comes_up(scene.city, 5s));
  for (const size_t i : {1, 2}) scene.city.stop(site(i));
  scene.witness_returns();
  EXPECT_TRUE(scene.city.all_ready());
  EXPECT_TRUE(scene.doubts().has_value());
}

TEST(LateWitnesses, LeaveAShardThatAMajorityVouchedForThoughOthersCaughtUpByCounting) {
  LateWitness scene = with_a_witness_that_is_no_home();
  const std::span<const SiteId> homes = scene.layout.homes(kShard);
  scene.put_back({homes[0]});
  ASSERT_TRUE(scene.city.start(homes[3]));
  for (const SiteId id : {homes[0], homes[3]}) scene.do_without_witness(id);
  ASSERT_TRUE(comes_up(scene.city, 5s));
  scene.lose_two_disks_as_witness_returns(homes[1], homes[2]);
  EXPECT_THAT(scene.doubts().value().losses, IsEmpty());
}

TEST(LateWitnesses, FindOutThreeDisksThoughTheThirdCaughtUpFromThoseThatHadCountedIt) {
  LateWitness scene = with_a_witness_that_is_no_home();
  const std::span<const SiteId> homes = scene.layout.homes(kShard);
  ModelCity& city = scene.city;
  scene.put_back({homes[0], homes[1], homes[2]});
  ASSERT_EQ(city.acknowledged.begin()->second, to_row(count(0, Side::kCar, 200, 0)));
  const auto cut_third_from_fifth = [&](bool cut) {
    city.links[{homes[2], homes[4]}].cut = city.links[{homes[4], homes[2]}].cut = cut;
  };
  cut_third_from_fifth(true);
  for (const SiteId id : {homes[0], homes[1]}) scene.do_without_witness(id);
  city.run_for(5s);
  cut_third_from_fifth(false);
  ASSERT_TRUE(comes_up(city, 5s));
  scene.witness_returns();
  ASSERT_TRUE(city.all_ready());
  EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty()));
}

TEST(LateWitnesses, FindOutThreeDisksThatHaveRestartedSinceTheyCaughtUp) {
  for (const bool hearsay_first : {false, true}) {
    LateWitness scene = with_a_witness_that_is_no_home();
    const std::span<const SiteId> homes = scene.layout.homes(kShard);
    scene.put_back({homes[0], homes[1], homes[2]});
    scene.catch_up_without_witness();
    for (int times = 0; times < 2; ++times) scene.restart_all_but_witness();
    ASSERT_THAT(scene.doubts().value().losses, IsEmpty());
    if (hearsay_first) scene.witness_reaches_first(homes[3]);
    scene.witness_returns();
    ASSERT_TRUE(scene.city.all_ready());
    EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty())) << hearsay_first;
  }
}

TEST(LateWitnesses, FindOutThreeDisksThoughEitherSideRestartsAsTheyMeetAgain) {
  for (const bool witness_restarts : {false, true}) {
    LateWitness scene = with_a_witness_that_is_no_home();
    const std::span<const SiteId> homes = scene.layout.homes(kShard);
    scene.put_back({homes[0], homes[1], homes[2]});
    scene.catch_up_without_witness();
    scene.restart_all_but_witness();
    scene.witness_returns_by_halves();
    witness_restarts ? scene.restart_witness() : scene.restart_all_but_witness();
    scene.witness_returns();
    ASSERT_TRUE(scene.city.all_ready());
    EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty())) << witness_restarts;
  }
}

TEST(LateWitnesses, FindOutThreeDisksHoweverManyEarlierStartsWaitForAnotherWitness) {
  std::vector<Start> waiting;
  for (uint64_t life = 1; life <= 100; ++life)
    waiting.push_back({{Incarnation{life}}, Incarnation{life + 1}, {}, ShardSet().set(kShard)});
  LateWitness scene = with_a_witness_that_is_no_home();
  const std::span<const SiteId> homes = scene.layout.homes(kShard);
  scene.put_back({homes[0], homes[1], homes[2]}, waiting);
  scene.catch_up_without_witness();
  scene.restart_all_but_witness();
  scene.witness_returns();
  ASSERT_TRUE(scene.city.all_ready());
  EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty()));
}

TEST(LateWitnesses, FindOutDisksThatWerePutBackSeveralLivesAndHaveRestartedInTurn) {
  LateWitness scene(5, site(4));
  ModelCity& city = scene.city;
  const auto restart_in_turn = [&](int times) {
    for (size_t i = 0; i < 4 * static_cast<size_t>(times); ++i) {
      ASSERT_TRUE(city.start(site(i % 4)));
      ASSERT_TRUE(comes_up(city, 5s));
      city.run_for(100ms);
    }
  };
  ASSERT_TRUE(comes_up(city, 5s));
  std::map<SiteId, MemoryDisk> copies;
  for (const SiteId id : first_sites(4)) copies[id] = city.nodes[id].disk;
  restart_in_turn(2);
  city.run_for(2s);
  cut_off(city, site(4), true);
  for (const auto& [id, copy] : copies) city.stop(id);
  city.run_for(100ms);
  for (const auto& [id, copy] : copies) city.nodes[id].disk = copy;
  scene.restart_all_but_witness();
  restart_in_turn(3);
  ASSERT_THAT(scene.doubts().value().losses, IsEmpty());
  scene.witness_returns();
  ASSERT_TRUE(city.all_ready());
  EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty()));
}

TEST(LateWitnesses, LeaveADiskThatAMajorityVouchedForThoughAllHaveRestartedSince) {
  LateWitness scene(5, site(4));
  scene.put_back({site(0)});
  scene.catch_up_without_witness();
  scene.restart_all_but_witness();
  scene.lose_two_disks_as_witness_returns(site(1), site(2));
  EXPECT_THAT(scene.doubts().value().losses, IsEmpty());
}

TEST(LateWitnesses, RaiseNoDoubtOverDisksThatOnlyRestartedAndEndTheirWait) {
  LateWitness scene(5, site(4));
  ASSERT_TRUE(comes_up(scene.city, 5s));
  ASSERT_TRUE(saves(scene.city, site(0), {count(0, Side::kCar, 100, 0)}));
  cut_off(scene.city, site(4), true);
  for (int times = 0; times < 2; ++times) scene.restart_all_but_witness();
  scene.lose_two_disks_as_witness_returns(site(1), site(2));
  EXPECT_THAT(scene.doubts().value().losses, IsEmpty());
  scene.city.run_for(2s);
  for (const auto& [id, node] : scene.city.nodes)
    EXPECT_THAT(node.disk.membership.record.unwitnessed, IsEmpty());
}

// The disk that is left has been through the same as in the last known bug below.
TEST(LateWitnesses, FindOutADiskThatCountedTwoOthersWhichWerePutBackWithItAndAreLostSince) {
  LateWitness scene(5, site(4));
  ModelCity& city = scene.city;
  scene.put_back({site(0), site(1), site(2)});
  ASSERT_EQ(city.acknowledged.begin()->second, to_row(count(0, Side::kCar, 200, 0)));
  city.nodes[site(4)].disk.totals = city.nodes[site(3)].disk.totals;  // as if that write had not reached it
  scene.restart_all_but_witness();
  scene.lose_two_disks_as_witness_returns(site(1), site(2));
  ASSERT_EQ(sum_of(read_bill(scene.layout, {.car = kCar}, kBySite, city.ask()).value()).billed.up, 100);
  EXPECT_THAT(scene.doubts().value().losses, Not(IsEmpty()));
}

TEST(KnownBugOfWitnesses, OneThatComesAfterACloseLeavesNoSureBillOfThatDayThatIsLow) {
  LateWitness scene = with_a_witness_that_is_no_home();
  const std::span<const SiteId> homes = scene.layout.homes(kShard);
  ModelCity& city = scene.city;
  scene.put_back({homes[0], homes[1], homes[2]});
  scene.catch_up_without_witness();
  ASSERT_TRUE(close_days(scene.layout, kShard, std::array{day(0)}, city.entropy, city.ask()).value());
  scene.witness_returns();
  ASSERT_THAT(scene.doubts().value().losses, Not(IsEmpty()));
  const Filter closed{day(0), day(0), kCar};
  ASSERT_EQ(sum_of(read_bill(scene.layout, closed, kBySite, city.ask()).value()).billed.up, 100);
  known_bug(
      [&] { EXPECT_THAT(read_doubts(scene.layout, closed, city.ask()).value().losses, Not(IsEmpty())); });
}

TEST(KnownBugOfWitnesses, ADiskThatCaughtUpByCountingIsLostAgainWhenItsWitnessReturns) {
  LateWitness scene(5, site(4));
  scene.put_back({site(0)});
  for (const size_t i : {1, 2, 3}) ASSERT_TRUE(scene.city.start(site(i)));
  for (const size_t i : {0, 1, 2, 3}) scene.do_without_witness(site(i));
  ASSERT_TRUE(comes_up(scene.city, 5s));
  scene.lose_two_disks_as_witness_returns(site(1), site(2));
  known_bug([&] { EXPECT_THAT(scene.doubts().value().losses, IsEmpty()); });
}

}  // namespace
}  // namespace sidelink::ledger
