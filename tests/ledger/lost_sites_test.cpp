// Recovery when sites stay away or come back with empty disks, and the record of a loss past the cover.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

using testing::IsEmpty;

void restart_all_but(ModelCity& city, SiteId missing) {
  for (const auto& [id, node] : city.nodes) ASSERT_TRUE(city.start(id).has_value());
  city.stop(missing);
}

TEST(MissingSite, ACityOfFourRecoversAloneEvenWithALostDisk) {
  ModelCity city(4, 1);
  ASSERT_TRUE(comes_up(city));
  cut_off(city, site(0), true);
  ASSERT_TRUE(saves(city, site(1), many_entries(100)));
  city.links.clear();
  restart_empty(city, site(1));
  restart_all_but(city, site(3));
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_EQ(count_entries(city, first_sites(4)).value(), 100);
}

TEST(MissingSite, ACityThatHasJustGrownToFourDoesNot) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city));
  cut_off(city, site(0), true);
  ASSERT_TRUE(saves(city, site(1), many_entries(100)));
  city.links.clear();
  give_file(city, first_sites(4));
  city.stop(site(2));
  restart_empty(city, site(1));
  city.run_for(5s);
  for (const size_t i : {1, 3}) EXPECT_EQ(city.nodes[site(i)].replica->status().shards_caught_up, 0);
  EXPECT_FALSE(count_entries(city, first_sites(4)));
}

class MissingSiteIn : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Ledger, MissingSiteIn, testing::Values(3, 5, 9, 60));

TEST_P(MissingSiteIn, IsNamedAndWaitedForUntilItIsWrittenOff) {
  ModelCity city(GetParam(), 1);
  ASSERT_TRUE(comes_up(city));
  ASSERT_TRUE(saves(city, site(0), many_entries(1000)));
  const SiteId missing = site(2);
  restart_all_but(city, missing);
  city.run_for(5s);
  EXPECT_FALSE(count_entries(city, first_sites(GetParam())).has_value());
  for (auto& [id, node] : city.nodes) {
    if (!node.replica || node.replica->status().ready()) continue;
    EXPECT_THAT(node.replica->status().missing, testing::ElementsAre(missing));
    ASSERT_TRUE(node.replica->write_off({&missing, 1}).has_value());
  }
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(count_entries(city, first_sites(GetParam())).value(), 1000);
}

TEST(MissingSite, NoMoreAreDoneWithoutThanDisksMayBeLost) {
  ModelCity city(9, 1);
  ASSERT_TRUE(comes_up(city));
  const std::array missing{site(0), site(1), site(2)};
  restart_all_but(city, missing[0]);
  for (const SiteId id : missing) city.stop(id);
  for (auto& [id, node] : city.nodes)
    ASSERT_TRUE(!node.replica || node.replica->write_off(missing).has_value());
  EXPECT_FALSE(comes_up(city, 5s));
}

TEST(MissingSite, AnEmptiedDiskCountsAgainstTheCoverUntilTheLossIsAccepted) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  for (const size_t i : {3, 4}) city.stop(site(i));
  ASSERT_TRUE(saves(city, site(0), many_entries(100)));
  const std::array missing{site(1), site(2)};
  for (const SiteId id : missing) city.stop(id);
  restart_empty(city, site(0));
  city.run_for(1s);
  city.stop(site(0));  // its file is no longer new when it starts again, but it is just as empty
  const std::array left{site(0), site(3), site(4)};
  for (const SiteId id : left) ASSERT_TRUE(city.start(id));
  city.run_for(3s);
  for (const SiteId id : left) ASSERT_TRUE(city.nodes[id].replica->write_off(missing));
  city.run_for(3s);
  for (const SiteId id : left) {
    EXPECT_TRUE(city.nodes[id].replica->status().past_cover);
    EXPECT_EQ(city.nodes[id].replica->status().shards_caught_up, 0);
  }

  const WallTime when{1'800'000'000s};
  // The command repeats its word too, since an empty relay learns of the missing sites' lives only meanwhile.
  for (int round = 0; round < 2; ++round) {
    for (const SiteId id : left) ASSERT_TRUE(city.nodes[id].replica->write_off(missing, when));
    city.run_for(1s);
  }
  ASSERT_TRUE(city.all_ready());
  const auto losses = [&] {
    return read_doubts(Layout(first_sites(5)), {.car = CarId{7}}, city.ask()).value().losses;
  };
  EXPECT_EQ(losses(), (std::set<Loss>{{when, site(1), true}, {when, site(2), true}}));
  // One is enough to bring the loss within the cover. The doubt ends only once a majority has its entries.
  ASSERT_TRUE(city.start(site(1)));
  ASSERT_TRUE(city.run_until([&] { return losses().empty(); }, 45s));
  city.stop(site(1));
  EXPECT_EQ(read_entries(Layout(first_sites(5)), {.car = CarId{7}}, city.ask()).value().size(), 1);
  ASSERT_TRUE(city.start(site(2)));
  city.run_for(45s);
  EXPECT_EQ(count_entries(city, first_sites(5)).value(), 100);
  EXPECT_THAT(losses(), IsEmpty());
}

// The sites that the answers for one car name as lost. Every majority of the homes must name the same.
std::set<SiteId> sites_named_lost(const ModelCity& city, const std::vector<SiteId>& sites) {
  const Layout layout(sites);
  std::set<std::set<SiteId>> answers;
  for (const SiteId one : sites) {
    for (const SiteId other : sites) {
      const auto doubts = read_doubts(layout, {.car = CarId{7}}, [&](SiteId id, const Question& question) {
        return id == one || id == other ? fail("out of reach") : city.ask()(id, question);
      });
      if (!doubts) continue;
      std::set<SiteId> named;
      for (const Loss& loss : doubts->losses) named.insert(loss.site);
      answers.insert(named);
    }
  }
  EXPECT_EQ(answers.size(), 1);
  return answers.empty() ? std::set<SiteId>{} : *answers.begin();
}

// Site 0 was told to accept the loss of site 3, in a city that can do without one site by itself.
class AcceptedLossInACityOfFour : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
    restart_all_but(city, site(3));
    ASSERT_TRUE(city.nodes[site(0)].replica->write_off(std::array{site(3)}, WallTime{1'800'000'000s}));
  }

  ModelCity city{4, 1};
};

TEST_F(AcceptedLossInACityOfFour, IsForgottenWhenRecoveryStartsAfresh) {
  city.swap_process(site(0));
  // The other process lives twice, so that the first is sure to be outdated when it wakes.
  city.run_for(500ms);
  ASSERT_TRUE(city.start(site(0)));
  city.run_for(500ms);
  city.swap_process(site(0));
  ASSERT_TRUE(comes_up(city, 6s));
  EXPECT_THAT(sites_named_lost(city, first_sites(4)), IsEmpty());
}

TEST_F(AcceptedLossInACityOfFour, IsNotRecordedForAnotherSiteThatIsMerelyAbsent) {
  city.stop(site(2));
  ASSERT_TRUE(city.start(site(3)));
  ASSERT_TRUE(comes_up(city, 6s));
  EXPECT_THAT(sites_named_lost(city, first_sites(4)), IsEmpty());
}

class EmptiedDisks : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
  }

  ModelCity city{5, GetParam()};
  const std::set<SiteId> three{site(0), site(1), site(2)};
};
INSTANTIATE_TEST_SUITE_P(Ledger, EmptiedDisks, testing::Range<uint64_t>(1, 7));

TEST_P(EmptiedDisks, ThreeOfFiveAreNamedByEveryLaterAnswer) {
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  ASSERT_TRUE(saves(city, site(0), {entry_of(7, 10)}));
  for (const SiteId id : three) restart_empty(city, id);
  city.run_for(10ms);
  city.links.clear();
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_EQ(count_entries(city, first_sites(5)).value(), 0);
  EXPECT_EQ(sites_named_lost(city, first_sites(5)), three);
}

TEST_P(EmptiedDisks, AreNamedThoughEveryRelayRestartsBeforeAndMeanwhile) {
  city.loss_percent = 5;
  for (const size_t i : {3, 4}) ASSERT_TRUE(city.start(site(i)));
  city.stop(site(2));
  for (const size_t i : {0, 1}) restart_empty(city, site(i));
  city.run_for(3s);
  for (const size_t i : {0, 1, 3, 4}) ASSERT_TRUE(city.start(site(i)));
  restart_empty(city, site(2));
  ASSERT_TRUE(comes_up(city, 30s));
  EXPECT_EQ(sites_named_lost(city, first_sites(5)), three);
}

TEST_P(EmptiedDisks, TwoAtATimeAreNoLossEvenWhileASiteIsAdded) {
  for (const size_t first : {0, 2, 3}) {
    for (const size_t i : {first, first + 1}) restart_empty(city, site(i));
    ASSERT_TRUE(comes_up(city, 3s));
  }
  give_file(city, first_sites(6));
  for (const size_t i : {1, 2}) restart_empty(city, site(i));
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_THAT(read_doubts(Layout(first_sites(6)), {}, city.ask()).value().losses, IsEmpty());
}

// A backup lacks what came after it, just as an older copy of a disk does.
TEST_P(EmptiedDisks, AreNamedThoughABackupWasRestoredIntoThem) {
  ASSERT_TRUE(saves(city, site(0), {entry_of(7, 10)}));
  const auto backup = city.nodes[site(0)].disk.totals;
  for (const SiteId id : three) {
    city.stop(id);
    city.nodes[id].disk = {.totals = backup, .membership = {.record = {.site = id}}};
    ASSERT_TRUE(city.start(id));
  }
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_EQ(sites_named_lost(city, first_sites(5)), three);
}

TEST_P(EmptiedDisks, AreNamedThoughTheyRestartBeforeAnyWitnessIsBack) {
  for (const size_t i : {3, 4}) city.stop(site(i));
  for (const SiteId id : three) restart_empty(city, id);
  for (int restarts = 0; restarts < 3; ++restarts) {
    city.run_for(1s);
    for (const SiteId id : three) ASSERT_TRUE(city.start(id));
  }
  for (const size_t i : {3, 4}) ASSERT_TRUE(city.start(site(i)));
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_EQ(sites_named_lost(city, first_sites(5)), three);
}

TEST_P(EmptiedDisks, AreNamedThoughTwoOfThemWereOnlyPutBack) {
  std::map<SiteId, MemoryDisk> copies;
  for (const SiteId id : three) copies[id] = id == site(0) ? MemoryDisk{} : city.nodes[id].disk;
  ASSERT_TRUE(saves(city, site(0), {entry_of(7, 10)}));
  city.run_for(2s);
  for (const SiteId id : three) {
    city.stop(id);
    city.nodes[id].disk = copies[id];
    ASSERT_TRUE(city.start(id));
  }
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_EQ(sites_named_lost(city, first_sites(5)), three);
}

TEST_P(EmptiedDisks, AreNamedWhileASiteIsAdded) {
  city.nodes[site(5)].file.emplace(first_sites(6));
  for (const SiteId id : three) restart_empty(city, id);
  give_file(city, first_sites(6));
  ASSERT_TRUE(comes_up(city, 5s));
  for (size_t shard = 0; shard < kShards; ++shard) {
    EXPECT_THAT(describe(read_losses(Layout(first_sites(6)), shard, city.ask()).value().all()),
                testing::HasSubstr("(site 0, site 1, site 2)"))
        << shard;
  }
}

TEST_P(EmptiedDisks, OneIsNoLossThoughTwoOthersRestartInTheMiddleOfAChange) {
  for (const SiteId id : three)
    ASSERT_TRUE(city.nodes[id].replica->set_plan(city.nodes[id].file.emplace(first_sites(6))));
  city.run_for(2s);
  restart_empty(city, site(0));
  for (const size_t i : {1, 2}) ASSERT_TRUE(city.start(site(i)));
  give_file(city, first_sites(6));
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_THAT(read_doubts(Layout(first_sites(6)), {}, city.ask()).value().losses, IsEmpty());
}

TEST_P(EmptiedDisks, OneThatWasDisplacedNoLongerCountsOnceTheShardHasMoved) {
  give_file(city, first_sites(6));
  restart_empty(city, site(0));
  ASSERT_TRUE(comes_up(city, 400ms));
  for (const size_t i : {1, 2}) restart_empty(city, site(i));
  for (const size_t i : {3, 4, 5}) ASSERT_TRUE(city.start(site(i)));
  ASSERT_TRUE(city.nodes[site(3)].replica->status().moving);
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_THAT(read_doubts(Layout(first_sites(6)), {}, city.ask()).value().losses, IsEmpty());
}

TEST(LostSites, AllHomesOfAShardAreNamedByTheRestOfTheCity) {
  ModelCity city(12, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  const Layout layout(first_sites(12));
  const std::span<const SiteId> homes = layout.homes(shard_of(CarId{7}));
  for (const SiteId id : homes) restart_empty(city, id);
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_THAT(sites_named_lost(city, first_sites(12)), testing::ElementsAreArray(homes));
}

void write_off_everywhere(ModelCity& city, const std::vector<SiteId>& sites,
                          std::optional<WallTime> accepted = {}) {
  for (int round = 0; round < 3; ++round) {
    for (auto& [id, node] : city.nodes)
      ASSERT_TRUE(!node.replica || node.replica->write_off(sites, accepted));
    city.run_for(2s);
  }
}

// The new site has voted, so undoing its addition takes a disk away.
TEST(LostSites, ASiteWhoseAdditionIsUndoneCountsAsALostDisk) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  give_file(city, first_sites(6));
  ASSERT_TRUE(settles(city));
  city.stop(site(5));
  for (const size_t i : {0, 1}) city.stop(site(i));
  for (const size_t i : {0, 1}) city.nodes[site(i)].disk = {};
  give_file(city, first_sites(5));
  write_off_everywhere(city, {site(5)});
  EXPECT_FALSE(count_entries(city, first_sites(5)));
  write_off_everywhere(city, {site(5)}, city.wall);
  ASSERT_TRUE(settles(city));
  EXPECT_THAT(read_doubts(Layout(first_sites(5)), {}, city.ask()).value().warning(),
              testing::AllOf(testing::HasSubstr("loss was accepted (site 5"),
                             testing::HasSubstr("(site 0, site 1, site 5)")));
}

TEST(KnownBugOfRetiring, AnAdditionThatIsUndoneNeedsNoPersonAndEveryLostDiskIsNamed) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  give_file(city, first_sites(6));
  ASSERT_TRUE(settles(city));
  for (const size_t i : {5, 0, 1}) city.stop(site(i));
  for (const size_t i : {0, 1}) city.nodes[site(i)].disk = {};
  give_file(city, first_sites(5));
  const bool came_up = comes_up(city, 5s);
  const Result<Doubts> doubts = read_doubts(Layout(first_sites(5)), {}, city.ask());
  EXPECT_EQ(doubts.has_value(), came_up);
  EXPECT_TRUE(!doubts || doubts->warning().find("(site 0, site 1, site 5)") != std::string::npos);
  known_bug([&] { EXPECT_TRUE(came_up); });
}

// Until site 5 returns, the others see just what they see in the test above.
TEST(Retiring, ARelayThatWasOnlyDownAsItWasRetiredCostsNoEntryAndRaisesNoDoubt) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  give_file(city, first_sites(6));
  ASSERT_TRUE(settles(city));
  for (const size_t i : {2, 3, 4}) city.links[{site(5), site(i)}].cut = true;
  for (const LedgerEntry& entry : many_entries(100)) city.submit(site(5), {entry});
  city.run_for(200ms);
  ASSERT_THAT(city.acknowledged, testing::Not(IsEmpty()));
  for (const size_t i : {5, 0, 1}) city.stop(site(i));
  for (const size_t i : {0, 1}) city.nodes[site(i)].disk = {};
  city.links.clear();
  give_file(city, first_sites(5));
  city.run_for(60s);
  city.check_everything();
  EXPECT_THAT(city.violations, IsEmpty());
  ASSERT_TRUE(city.start(site(5)) && settles(city));
  EXPECT_GE(count_entries(city, first_sites(5)).value(), city.acknowledged.size());
  EXPECT_EQ(read_doubts(Layout(first_sites(5)), {}, city.ask()).value().warning(), "");
}

// Three homes acknowledge an entry. One is then retired while it is down, and two are put back. To those
// that run, this is just what two restarts look like.
class PutBackBesideARetiredRelay : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    city.run_for(2s);
    for (const SiteId id : sites) {
      if (id != retired && id != homes[0] && id != homes[1]) cut_off(city, id, true);
    }
    const std::array copies{city.nodes[homes[0]].disk, city.nodes[homes[1]].disk};
    ASSERT_TRUE(saves(city, retired, {entry_of(7, 10)}));
    for (const SiteId id : {retired, homes[0], homes[1]}) city.stop(id);
    city.run_for(100ms);
    city.links.clear();
    for (const size_t i : {0, 1}) city.nodes[homes[i]].disk = copies[i];
    std::erase(sites, retired);
    give_file(city, sites);
    city.run_for(60s);
    ASSERT_FALSE(entries());
  }

  Result<std::vector<LedgerEntry>> entries() const { return read_entries(Layout(sites), car, city.ask()); }
  std::string warning() const { return read_doubts(Layout(sites), car, city.ask()).value().warning(); }

  ModelCity city{6, 1};
  const Filter car{.car = CarId{7}};
  std::vector<SiteId> sites = first_sites(6);
  const std::vector<SiteId> homes = Layout(sites).epoch(shard_of(CarId{7})).homes;
  const SiteId retired = homes[4];
};

TEST_F(PutBackBesideARetiredRelay, WaitingForItSavesTheEntry) {
  ASSERT_TRUE(city.start(retired) && settles(city));
  EXPECT_THAT(entries().value(), testing::SizeIs(1));
  EXPECT_EQ(warning(), "");
}

// The cut and the restarts take less time than the other homes need to notice a silence.
TEST_F(PutBackBesideARetiredRelay, DoingWithoutItGivesNoSureBillThatIsLow) {
  write_off_everywhere(city, {retired});
  city.run_for(30s);
  EXPECT_FALSE(entries());
  EXPECT_TRUE(city.nodes[homes[0]].replica->status().past_cover);
  write_off_everywhere(city, {retired}, city.wall);
  ASSERT_TRUE(settles(city));
  city.run_for(15s);
  EXPECT_NE(warning(), "");
}

TEST(Retiring, ADeadSitesShardsHaveMovedWithinThreeSeconds) {
  ModelCity city(6, 1);
  ASSERT_TRUE(comes_up(city) && saves(city, site(0), many_entries(2000)));
  city.stop(site(5));
  give_file(city, first_sites(5));
  const Instant began = city.now;
  ASSERT_TRUE(settles(city));
  EXPECT_LE(to_seconds(city.now - began), 3);
}

TEST(LostSites, ThreeEmptyDisksOfFourWaitForTheOneThatRemembers) {
  ModelCity city(4, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  city.stop(site(3));
  for (const size_t i : {0, 1, 2}) restart_empty(city, site(i));
  city.run_for(10s);
  EXPECT_EQ(city.nodes[site(0)].replica->status().shards_caught_up, 0);
  ASSERT_TRUE(city.start(site(3)) && comes_up(city, 5s));
  EXPECT_THAT(sites_named_lost(city, first_sites(4)), testing::SizeIs(3));
}

TEST(LostSites, ARetiredDiskCountsUntilTheChangeHasFinished) {
  ModelCity city(6, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  const Layout before(first_sites(6));
  const std::span<const SiteId> homes = before.homes(shard_of(CarId{7}));
  std::vector<SiteId> sites = first_sites(6);
  std::erase(sites, homes[4]);
  for (const SiteId id : homes.subspan(2)) city.stop(id);
  for (const SiteId id : sites)
    ASSERT_TRUE(!city.nodes[id].replica ||
                city.nodes[id].replica->set_plan(city.nodes[id].file.emplace(sites)));
  ASSERT_TRUE(city.start(homes[0]));
  write_off_everywhere(city, {homes[2], homes[3]});
  EXPECT_TRUE(city.nodes[homes[0]].replica->status().past_cover);
  EXPECT_FALSE(read_entries(Layout(sites), {.car = CarId{7}}, city.ask()));
}

TEST(LostSites, ARelayInItsFirstRunIsNoLostDiskWhenTheSitesChange) {
  ModelCity city(6, 1);
  ASSERT_TRUE(comes_up(city));
  give_file(city, first_sites(7));
  city.stop(site(3));
  write_off_everywhere(city, {site(3)});
  ASSERT_TRUE(city.all_ready());
  EXPECT_THAT(read_doubts(Layout(first_sites(7)), {}, city.ask()).value().losses, IsEmpty());
}

TEST(LostSites, AFailureDomainWithHalfOfTheSitesCanBeDoneWithout) {
  wire::City file;
  for (const SiteId id : first_sites(6)) file.sites.push_back({.id = id, .domain = {"aaabbc"[raw(id)]}});
  ModelCity city(6, 1);
  for (auto& [id, node] : city.nodes) node.file.emplace(file);
  for (const SiteId id : first_sites(6)) restart_empty(city, id);
  ASSERT_TRUE(comes_up(city));
  restart_all_but(city, site(0));
  for (const size_t i : {1, 2}) city.stop(site(i));
  write_off_everywhere(city, first_sites(3));
  EXPECT_TRUE(city.all_ready());
}

TEST(NewCity, RelaysThatOutnumberTheOldOnesBeginNothing) {
  for (const auto& [old, all] : {std::pair<size_t, size_t>{1, 4}, {3, 9}, {3, 20}}) {
    ModelCity city(old, 1);
    for (size_t i = old; i < all; ++i) {
      city.nodes[site(i)].file.emplace(first_sites(all));
      ASSERT_TRUE(city.start(site(i)));
    }
    city.run_for(5s);
    for (size_t i = old; i < all; ++i) {
      const LedgerStatus status = city.nodes[site(i)].replica->status();
      EXPECT_EQ(status.shards_caught_up, 0) << old << " to " << all;
      EXPECT_EQ(status.missing, first_sites(old));
    }
  }
}

TEST(NewCity, WaitsForALateSiteAndTakesAMachineThatIsReplacedMeanwhileForNoLoss) {
  ModelCity city(40, 1);
  city.stop(site(39));
  city.run_for(3s);
  EXPECT_FALSE(read_entries(Layout(first_sites(40)), {.car = CarId{7}}, city.ask()));
  restart_empty(city, site(1));
  city.run_for(1s);
  ASSERT_TRUE(city.start(site(39)) && comes_up(city, 3s));
  EXPECT_THAT(read_doubts(Layout(first_sites(40)), {}, city.ask()).value().losses, IsEmpty());
}

TEST(NewCity, RecordsNoLossWheneverMostOfItsRelaysDieAsItStarts) {
  for (Duration age = 0ms; age < 100ms; age += 4ms) {
    ModelCity city(5, age / 1ms);
    for (const size_t i : {0, 1, 2}) city.nodes[site(i)].store->set_sync_extra(age / 8);
    city.run_for(age);
    for (const size_t i : {0, 1, 2}) ASSERT_TRUE(city.start(site(i)));
    ASSERT_TRUE(comes_up(city, 3s));
    EXPECT_THAT(read_doubts(Layout(first_sites(5)), {}, city.ask()).value().losses, IsEmpty()) << age / 1ms;
  }
}

}  // namespace
}  // namespace sidelink::ledger
