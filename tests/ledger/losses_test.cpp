// Whether a loss past the cover is noticed, that no clock dates it, and whether its doubt ends for good.
#include "ledger/city_steps.h"
#include "ledger/closing_city.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

bool in_doubt(const ModelCity& city, const std::vector<SiteId>& sites, const Filter& filter = {.car = kCar}) {
  return !read_doubts(Layout(sites), filter, city.ask()).value().losses.empty();
}

// Every later day is in doubt too, until an operator has named that one.
void expect_doubt_until_named(ModelCity& city, const std::vector<SiteId>& sites, int last) {
  for (const int on : {last, last + 1, 999})
    EXPECT_TRUE(in_doubt(city, sites, {day(on), day(on), kCar})) << on;
  for (size_t shard = 0; shard < kShards; ++shard)
    ASSERT_TRUE(name_last_day(Layout(sites), shard, day(last), {}, city.ask()));
  city.run_for(15s);
  EXPECT_TRUE(in_doubt(city, sites, {day(last), day(last), kCar}));
  EXPECT_FALSE(in_doubt(city, sites, {day(last + 1), day(999)}));
}

void accept_loss(ModelCity& city, const std::vector<SiteId>& missing) {
  for (int round = 0; round < 8; ++round, city.run_for(1s)) {
    for (auto& [id, node] : city.nodes)
      ASSERT_TRUE(!node.replica || std::ranges::count(missing, id) > 0 ||
                  node.replica->write_off(missing, day(0)));
  }
}

TEST(PutBackDisks, AreFoundOutThoughTheyWriteAndRestartBeforeAWitnessIsBack) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  std::map<SiteId, MemoryDisk> copies;
  for (const SiteId id : first_sites(3)) copies[id] = city.nodes[id].disk;
  for (uint64_t up = 1; up <= 7; ++up) {
    ASSERT_TRUE(saves(city, site(0), {count(0, Side::kCar, up, 0)}));
    city.run_for(1s);
  }
  for (const SiteId id : first_sites(5)) city.stop(id);
  city.run_for(1s);
  uint64_t commits = 0;
  for (const auto& [id, node] : city.nodes) commits = std::max(commits, node.disk.commits);
  for (const auto& [id, copy] : copies) city.nodes[id].disk = copy;
  for (int life = 0; life < 2; ++life) {
    for (const SiteId id : first_sites(3)) ASSERT_TRUE(city.start(id));
    for (uint64_t up = 1; up <= commits; ++up) EXPECT_FALSE(saves(city, site(0), {entry_of(1, up)}, 20ms));
  }
  for (const size_t i : {3, 4}) ASSERT_TRUE(city.start(site(i)));
  ASSERT_TRUE(comes_up(city, 5s));
  EXPECT_TRUE(in_doubt(city, first_sites(5)));
}

TEST(LossDates, TwoWrongClocksOfFiveNeitherHideALossNorStretchIt) {
  for (const int wrong_by : {-3, 200}) {
    ModelCity city(5, 1);
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
    for (const SiteId id : first_sites(3)) restart_empty(city, id);
    for (const SiteId id : first_sites(2))
      city.nodes[id].replica->set_clock([&](Instant) { return WallTime{day(wrong_by)}; });
    city.run_for(45s);
    EXPECT_TRUE(in_doubt(city, first_sites(5), {day(0), day(0), kCar}));
    expect_doubt_until_named(city, first_sites(5), 0);
  }
}

TEST(LossDates, ALossReachesTheDayOnWhichItsDisksWereLastSeenHoweverSlowTheClocksAreSince) {
  for (const size_t slow : {3, 5}) {
    ModelCity city(5, 1);
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
    ASSERT_TRUE(saves(city, site(0), {count(0, Side::kCar, 100, 0)}));
    city.run_for(6s);
    for (const SiteId id : first_sites(3)) restart_empty(city, id);
    for (const SiteId id : first_sites(slow)) {
      ASSERT_TRUE(city.start(id));
      city.nodes[id].replica->set_clock([](Instant) { return WallTime{day(-3)}; });
    }
    ASSERT_TRUE(comes_up(city, 5s));
    for (int second = 0; second < 30; ++second, city.run_for(1s))
      ASSERT_TRUE(in_doubt(city, first_sites(5), {day(0), day(0), kCar})) << second;
    expect_doubt_until_named(city, first_sites(5), 0);
  }
}

TEST(LossDates, ALossReachesADayThatBeganAfterItsDisksWereLastHeard) {
  ModelCity city(5, 1);
  const auto ten_seconds_before = [](Day midnight) {
    return [=](Instant now) {
      return midnight - 10s + std::chrono::floor<std::chrono::seconds>(now - Instant{});
    };
  };
  for (auto& [id, node] : city.nodes) node.replica->set_clock(ten_seconds_before(day(1)));
  city.run_for(3s);
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  city.run_for(12s);
  ASSERT_TRUE(saves(city, site(0), {count(1, Side::kCar, 100, 0)}));
  for (const SiteId id : first_sites(3)) {
    restart_empty(city, id);
    city.nodes[id].replica->set_clock(ten_seconds_before(day(-3)));
  }
  city.links.clear();
  ASSERT_TRUE(comes_up(city, 5s));
  for (int second = 0; second < 30; ++second, city.run_for(1s))
    ASSERT_TRUE(in_doubt(city, first_sites(5), {day(1), day(1), kCar})) << second;
  expect_doubt_until_named(city, first_sites(5), 1);
}

void set_clock(ModelCity& city, SiteId id, WallTime time) {
  city.nodes[id].replica->set_clock([time](Instant) { return time; });
}

// Sites 3 and 4 survive. They are cut off before the day begins, and restart.
void lose_a_day_among_slow_clocks(ModelCity& city, const std::vector<SiteId>& slow) {
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  city.wall = day(1) + 1h;
  ASSERT_TRUE(saves(city, site(0), {count(1, Side::kCar, 100, 0)}));
  for (const SiteId id : first_sites(3)) restart_empty(city, id);
  for (const size_t i : {3, 4}) ASSERT_TRUE(city.start(site(i)));
  for (const SiteId id : slow) set_clock(city, id, day(-3));
  city.links.clear();
  ASSERT_TRUE(comes_up(city, 5s));
}

TEST(LossDates, OneSurvivorWithARightClockIsEnoughThoughItHasRestarted) {
  for (const size_t slow : {3, 4}) {
    ModelCity city(5, 1);
    lose_a_day_among_slow_clocks(city, first_sites(slow));
    for (int second = 0; second < 30; ++second, city.run_for(1s))
      ASSERT_TRUE(in_doubt(city, first_sites(5), {day(1), day(1), kCar})) << second;
    expect_doubt_until_named(city, first_sites(5), 1);
  }
}

TEST(LossDates, ASurvivorsClockThatTurnsSlowLaterEndsNoDoubt) {
  ModelCity city(5, 1);
  lose_a_day_among_slow_clocks(city, first_sites(3));
  city.wall = day(-2);
  city.run_for(30s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(1), day(1), kCar}));
}

// Only site 4 dates the loss rightly, on day 5. Afterwards all clocks are right, on day 8.
void lose_a_day_and_set_the_clocks_right(ModelCity& city) {
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  city.wall = day(5) + 1h;
  for (const SiteId id : first_sites(3)) restart_empty(city, id);
  for (const size_t i : {3, 4}) ASSERT_TRUE(city.start(site(i)));
  for (const SiteId id : first_sites(4)) set_clock(city, id, day(1));
  city.links.clear();
  city.run_for(30s);
  ASSERT_TRUE(in_doubt(city, first_sites(5), {day(5), day(5), kCar}));
  for (const SiteId id : first_sites(5)) set_clock(city, id, day(8));
  city.run_for(90s);
}

TEST(LossDates, NorDoesOneThatSlipsBackOnceTheOthersAreRight) {
  ModelCity city(5, 1);
  lose_a_day_and_set_the_clocks_right(city);
  set_clock(city, site(4), day(3));
  city.run_for(90s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(5), day(5), kCar}));
}

TEST(LossDates, ASurvivorThatStartsSlowAfterAPowerCutMovesNoLossBack) {
  ModelCity city(5, 1);
  lose_a_day_and_set_the_clocks_right(city);
  city.wall = day(8);
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city.start(id));
  set_clock(city, site(4), day(3));
  // It catches up first, since the others do not hear each other yet.
  for (const SiteId from : first_sites(4))
    for (const SiteId to : first_sites(4)) city.links[{from, to}].cut = from != to;
  city.run_for(10s);
  city.links.clear();
  city.run_for(60s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(5), day(5), kCar}));
}

TEST(LossDates, AFastClockInABareMajorityStretchesNoAcceptedLoss) {
  ModelCity city(4, 1);
  ASSERT_TRUE(comes_up(city));
  set_clock(city, site(0), day(400));
  city.run_for(2s);
  city.stop(site(3));
  for (const size_t i : {1, 2}) restart_empty(city, site(i));
  accept_loss(city, {site(3)});
  city.run_for(30s);
  set_clock(city, site(0), city.wall + 1min);
  city.run_for(90s);
  EXPECT_TRUE(in_doubt(city, first_sites(4), {day(0), day(0), kCar}));
  expect_doubt_until_named(city, first_sites(4), 0);
}

TEST(LossDates, ASurvivorsFastClockStretchesNoLoss) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  set_clock(city, site(4), day(200));
  city.run_for(2s);
  for (const SiteId id : first_sites(3)) restart_empty(city, id);
  city.run_for(30s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(200), day(200), kCar}));
  set_clock(city, site(4), city.wall + 1min);
  city.run_for(60s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(0), day(0), kCar}));
  expect_doubt_until_named(city, first_sites(5), 0);
}

TEST(LossDates, AFastSurvivorThatIsSetRightOrRetiredStretchesNoLossOfAShardThatItHasLeft) {
  for (const bool retired : {false, true}) {
    ModelCity city(5, 1);
    ASSERT_TRUE(comes_up(city));
    set_clock(city, site(4), day(200));
    city.run_for(2s);
    for (const SiteId id : first_sites(3)) restart_empty(city, id);
    city.run_for(5s);
    const std::vector<SiteId> sites = first_sites(retired ? 4 : 6);
    if (retired) city.stop(site(4));
    give_file(city, sites);
    city.run_for(5s);
    city.wall += 1min;
    if (!retired) set_clock(city, site(4), city.wall);
    city.run_for(90s);
    EXPECT_TRUE(in_doubt(city, sites, {day(0), day(0)}));
    expect_doubt_until_named(city, sites, 0);
  }
}

TEST(LossDates, SlowClocksEndNoDoubtOnceTheSurvivorWithTheRightOneIsRetired) {
  ModelCity city(5, 1);
  lose_a_day_among_slow_clocks(city, first_sites(4));
  city.run_for(5s);
  city.stop(site(4));
  give_file(city, first_sites(4));
  for (const SiteId id : first_sites(4)) set_clock(city, id, day(0) + 1h);
  city.run_for(60s);
  EXPECT_TRUE(in_doubt(city, first_sites(4), {day(1), day(1), kCar}));
}

TEST(LossDates, ClocksThatWereFastAndHaveBeenSetRightStretchNoLoss) {
  ModelCity city(5, 1);
  for (const int today : {200, 0}) {
    city.wall = day(today);
    city.run_for(3s);
  }
  for (const SiteId id : first_sites(3)) restart_empty(city, id);
  city.run_for(30s);
  EXPECT_TRUE(in_doubt(city, first_sites(5), {day(0), day(0), kCar}));
  expect_doubt_until_named(city, first_sites(5), 0);
}

// They count on its disk until they have moved.
TEST(ADisplacedHome, ThatLosesItsDiskCatchesUpOnTheShardsThatAreLeavingItToo) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  const std::vector<SiteId> sites = first_sites(6);
  give_file(city, sites);
  city.stop(site(5));
  city.run_for(1s);
  restart_empty(city, site(2));
  ASSERT_TRUE(city.start(site(5)));
  city.nodes[site(5)].store->set_full(true);
  for (const bool restart : {false, true}) {
    ASSERT_TRUE(!restart || (city.start(site(1)) && city.start(site(2))));
    city.run_for(10s);
    const LedgerStatus status = city.nodes[site(2)].replica->status();
    ASSERT_EQ(status.shards_caught_up, status.shards);
    EXPECT_EQ(status.shards, kShards) << restart;
    EXPECT_TRUE(city.nodes[site(1)].replica->status().ready()) << restart;
  }
  city.nodes[site(5)].store->set_full(false);
  EXPECT_TRUE(comes_up(city, 5s));
}

TEST(ANewHome, ThatReturnsMakesUpNoLossAmongTheEarlierOnes) {
  ModelCity city(6, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  std::vector<SiteId> sites = first_sites(6);
  const Layout before(sites);
  const std::span<const SiteId> homes = before.homes(kShard);
  const SiteId newcomer =
      *std::ranges::find_if(sites, [&](SiteId id) { return !before.is_home(id, kShard); });
  for (const SiteId id : homes.last(2)) cut_off(city, id, true);
  ASSERT_TRUE(saves(city, homes[0], {count(0, Side::kCar, 100, 0)}));
  for (const SiteId id : homes.first(3)) city.stop(id);
  city.run_for(100ms);
  city.links.clear();
  for (const SiteId id : homes.first(3)) city.nodes[id].disk = {};
  std::erase(sites, homes[0]);
  give_file(city, sites);
  city.stop(newcomer);
  for (int round = 0; round < 8; ++round, city.run_for(1s)) {
    for (auto& [id, node] : city.nodes)
      ASSERT_TRUE(!node.replica || node.replica->write_off(std::array{newcomer, homes[0]}, day(0)));
  }
  ASSERT_TRUE(in_doubt(city, sites));
  ASSERT_TRUE(city.start(newcomer));
  city.run_for(45s);
  ASSERT_THAT(read_entries(Layout(sites), {.car = kCar}, city.ask()).value(), testing::IsEmpty());
  EXPECT_TRUE(in_doubt(city, sites));
}

// Sites 2, 3 and 4 of five alone hold an entry. A sixth site is added while they are down, and 2 and 3 lose
// their disks.
class LossInAChange : public testing::Test {
 protected:
  void accept_without(const std::vector<SiteId>& missing, SiteId displaced) {
    while (Layout(sites_).is_home(displaced, shard_of(car_))) car_ = CarId{raw(car_) + 1};
    ASSERT_TRUE(comes_up(city_));
    city_.run_for(1s);
    for (const SiteId id : first_sites(2)) cut_off(city_, id, true);
    ASSERT_TRUE(saves(city_, site(2), {count(0, Side::kCar, 100, 0, 1, car_)}));
    for (const SiteId id : first_sites(5)) city_.stop(id);
    city_.run_for(100ms);
    city_.links.clear();
    for (const size_t i : {2, 3}) city_.nodes[site(i)].disk = {};
    give_file(city_, sites_);
    for (const SiteId id : missing) city_.stop(id);
    accept_loss(city_, missing);
    ASSERT_TRUE(in_doubt());
  }
  void bring_back(SiteId id) {
    ASSERT_TRUE(city_.start(id));
    city_.run_for(45s);
  }
  bool in_doubt() const { return ledger::in_doubt(city_, sites_, {.car = car_}); }
  size_t entries() const { return read_entries(Layout(sites_), {.car = car_}, city_.ask()).value().size(); }

  ModelCity city_{5, 1};
  const std::vector<SiteId> sites_ = first_sites(6);
  CarId car_{1};
};

TEST_F(LossInAChange, IsMadeUpWithoutANewSiteThatHadYetToStart) {
  accept_without({site(4), site(5)}, site(2));
  ASSERT_TRUE(city_.start(site(5)));
  bring_back(site(4));
  EXPECT_EQ(entries(), 1);
  EXPECT_FALSE(in_doubt());
}

TEST_F(LossInAChange, TheEntriesOfADisplacedHomeAreCopiedWhenItReturns) {
  accept_without({site(4)}, site(4));
  ASSERT_EQ(entries(), 0);
  bring_back(site(4));
  EXPECT_EQ(entries(), 1);
}

TEST_F(LossInAChange, IsNotHiddenByTheDiskThatTheNewSiteHadOnceBefore) {
  ASSERT_TRUE(comes_up(city_));
  for (const size_t sites : {6, 5}) {
    if (sites == 5) city_.stop(site(5));
    give_file(city_, first_sites(sites));
    city_.run_for(3s);
  }
  accept_without({site(4)}, site(2));
  EXPECT_EQ(entries(), 0);
}

TEST(ANewSite, AndEmptyDisksCatchUpWhenAnotherSiteIsDoneWithout) {
  struct Scene {
    size_t sites;
    std::vector<SiteId> missing, emptied;
  };
  for (const Scene& scene :
       {Scene{5, {site(4)}, {site(3)}}, {5, {site(3), site(4)}, {}}, {3, {site(2)}, {}}}) {
    ModelCity city(scene.sites, 1);
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
    const std::vector<SiteId> sites = first_sites(scene.sites + 1);
    give_file(city, sites);
    for (const SiteId id : scene.missing) city.stop(id);
    for (const SiteId id : scene.emptied) restart_empty(city, id);
    city.run_for(4s);
    for (auto& [id, node] : city.nodes) {
      if (!node.replica) continue;
      EXPECT_FALSE(node.replica->status().past_cover) << raw(id);
      ASSERT_TRUE(node.replica->write_off(scene.missing));
    }
    city.run_for(3s);
    for (auto& [id, node] : city.nodes) {
      if (!node.replica) continue;
      const LedgerStatus status = node.replica->status();
      EXPECT_EQ(status.shards_caught_up, status.shards);
    }
  }
}

// Only sites 2 and 3 have seen it hold a shard.
TEST(ANewSite, CountsOnceItCouldHaveVotedWithoutTheEarlierHomes) {
  ModelCity city(4, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  const auto do_without = [&](const std::vector<SiteId>& missing) {
    for (const SiteId id : missing) city.stop(id);
    city.run_for(4s);
    for (auto& [id, node] : city.nodes)
      if (node.replica) std::ignore = node.replica->write_off(missing);
    city.run_for(3s);
  };
  give_file(city, first_sites(5));
  do_without({site(4)});
  for (const SiteId id : first_sites(2)) city.stop(id);
  ASSERT_TRUE(city.start(site(4)));
  do_without(first_sites(2));
  const bool saved = saves(city, site(2), {count(0, Side::kCar, 100, 0)});

  city.stop(site(2));
  for (const size_t i : {3, 4}) restart_empty(city, site(i));
  for (const SiteId id : first_sites(2)) ASSERT_TRUE(city.start(id));
  do_without({site(2)});
  const Result<Doubts> doubts = read_doubts(Layout(first_sites(5)), {.car = kCar}, city.ask());
  EXPECT_FALSE(saved && doubts && doubts->losses.empty());
}

TEST_F(LossInAChange, NoDoubtWaitsForANewSiteThatNeverHadADisk) {
  accept_without({site(4), site(5)}, site(0));
  ASSERT_TRUE(city_.start(site(5)));
  bring_back(site(4));
  ASSERT_EQ(entries(), 1);
  EXPECT_FALSE(in_doubt());
}

TEST_F(LossInAChange, ADisplacedHomeThatReturnsEndsTheDoubt) {
  accept_without({site(4)}, site(4));
  bring_back(site(4));
  EXPECT_FALSE(in_doubt());
}

TEST(AnEmptyDisk, ThatCaughtUpOnOtherShardsDoesNotPassForTheOneThatWasWrittenOff) {
  for (const bool restarts : {false, true}) {
    ModelCity city(7, 1);
    const Layout layout(first_sites(7));
    const std::span<const SiteId> homes = layout.homes(kShard);
    ASSERT_TRUE(comes_up(city));
    city.run_for(1s);
    for (const SiteId id : homes.first(3)) city.stop(id);
    restart_empty(city, homes[0]);
    city.run_for(3s);
    ASSERT_GT(city.nodes[homes[0]].replica->status().shards_caught_up, 0);
    cut_off(city, homes[0], true);
    for (const SiteId id : {homes[1], homes[2]}) restart_empty(city, id);
    accept_loss(city, {homes[0]});
    ASSERT_TRUE(in_doubt(city, layout.sites()));
    ASSERT_TRUE(!restarts || city.start(homes[0]));
    city.links.clear();
    city.run_for(45s);
    EXPECT_TRUE(in_doubt(city, layout.sites())) << restarts;
  }
}

// In a city of three, site 1 has lost its disk and another is missing. That loss is accepted.
class AcceptedLoss : public testing::Test {
 protected:
  void accept(SiteId missing) {
    ASSERT_TRUE(comes_up(city_));
    city_.run_for(1s);
    city_.stop(missing);
    restart_empty(city_, site(1));
    for (int round = 0; round < 5; ++round) {
      for (auto& [id, node] : city_.nodes)
        ASSERT_TRUE(!node.replica || node.replica->write_off({&missing, 1}, day(0)));
      city_.run_for(1s);
    }
    ASSERT_TRUE(in_doubt(city_, first_sites(3)));
  }
  bool backup_in_doubt() {
    const ScratchFolder folder;
    const auto read = [&](const RowSink& take) {
      return read_sections(Layout(first_sites(3)), {.car = kCar}, city_.ask(), take);
    };
    EXPECT_TRUE(write_backup(folder / "all.db", read));
    return !read_doubts(lone_layout(), {.car = kCar}, open_backup(folder / "all.db").value())
                .value()
                .losses.empty();
  }

  ModelCity city_{3, 1};
};

TEST_F(AcceptedLoss, ABackupIsInDoubtForJustAsLongAsTheBill) {
  accept(site(0));
  ASSERT_TRUE(city_.start(site(0)));
  for (int step = 0; in_doubt(city_, first_sites(3)); ++step) {
    ASSERT_LT(step, 2000);
    ASSERT_TRUE(backup_in_doubt());
    city_.run_for(50ms);
  }
  EXPECT_FALSE(backup_in_doubt());
}

TEST_F(AcceptedLoss, AReplacementThatCaughtUpOnTheOldReleaseDoesNotPassForTheLostDisk) {
  accept(site(0));
  MemoryDisk& disk = city_.nodes[site(0)].disk;
  disk.totals = city_.nodes[site(2)].disk.totals;
  for (SiteIncarnation& life : disk.membership.incarnations) {
    if (life.site == site(0)) life.incarnation = incarnation_after(life.incarnation, 0);
  }
  restart_on_a_file_of_format_4(city_, site(0));
  city_.run_for(60s);
  EXPECT_TRUE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, StaysInDoubtWhenItsBackupIsRestoredOnRelaysThatAreAllNew) {
  for (int life = 0; life < 2; ++life) {
    ASSERT_TRUE(comes_up(city_));
    ASSERT_TRUE(city_.start(site(0)));
  }
  accept(site(0));
  city_.run_for(30s);
  const auto backup = city_.nodes[site(2)].disk.totals;
  for (const bool have_run : {false, true}) {
    ModelCity city(3, 2);
    ASSERT_TRUE(!have_run || comes_up(city));
    for (auto& [id, node] : city.nodes) {
      city.stop(id);
      node.disk.totals = backup;
      ASSERT_TRUE(city.start(id));
    }
    city.run_for(60s);
    EXPECT_TRUE(in_doubt(city, first_sites(3))) << have_run;
  }
}

TEST_F(AcceptedLoss, ADiskThatWasUpgradedBeforeItWentMissingEndsTheDoubt) {
  ASSERT_TRUE(comes_up(city_));
  for (const SiteId id : first_sites(3)) restart_on_a_file_of_format_4(city_, id);
  accept(site(0));
  ASSERT_TRUE(city_.start(site(0)));
  city_.run_for(60s);
  EXPECT_FALSE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, ADiskThatCouldNotStoreItsLastLifeEndsTheDoubt) {
  ASSERT_TRUE(comes_up(city_));
  city_.run_for(1s);
  ASSERT_TRUE(city_.start(site(0)));
  city_.nodes[site(0)].store->set_full(true);
  city_.run_for(1s);
  city_.stop(site(0));
  accept(site(0));
  ASSERT_TRUE(city_.start(site(0)));
  city_.run_for(60s);
  EXPECT_FALSE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, ADiskThatKeptRestartingWhileCutOffEndsTheDoubt) {
  accept(site(0));
  cut_off(city_, site(0), true);
  for (int life = 0; life < 100; ++life, city_.run_for(20ms)) ASSERT_TRUE(city_.start(site(0)));
  city_.links.clear();
  city_.run_for(60s);
  EXPECT_FALSE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, AnOldCopyEndsNoDoubtIfTheSurvivorKeptNoCountOfItsCommits) {
  ASSERT_TRUE(comes_up(city_));
  city_.run_for(1s);
  const MemoryDisk copy = city_.nodes[site(0)].disk;
  ASSERT_TRUE(saves(city_, site(0), {count(0, Side::kCar, 100, 0)}));
  city_.stop(site(0));
  city_.run_for(1s);
  restart_empty(city_, site(1));
  restart_on_a_file_of_format_4(city_, site(2));
  accept_loss(city_, {site(0)});
  ASSERT_TRUE(in_doubt(city_, first_sites(3)));
  city_.nodes[site(0)].disk = copy;
  ASSERT_TRUE(city_.start(site(0)));
  city_.run_for(60s);
  EXPECT_TRUE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, ADiskThatWasOnlyCutOffInItsFirstLifeEndsTheDoubt) {
  ASSERT_TRUE(comes_up(city_));
  city_.run_for(1s);
  cut_off(city_, site(0), true);
  restart_empty(city_, site(1));
  accept_loss(city_, {site(0)});
  ASSERT_TRUE(in_doubt(city_, first_sites(3)));
  city_.links.clear();
  city_.run_for(60s);
  EXPECT_FALSE(in_doubt(city_, first_sites(3)));
}

TEST_F(AcceptedLoss, ADoubtThatHasEndedStaysSoWhenTheSitesChange) {
  accept(site(2));
  ASSERT_TRUE(city_.start(site(2)));
  city_.run_for(60s);
  ASSERT_FALSE(in_doubt(city_, first_sites(3)));
  city_.stop(site(2));
  std::vector<SiteId> sites = first_sites(2);
  for (const size_t added : {3, 4, 5}) {
    give_file(city_, sites);
    city_.run_for(5s);
    EXPECT_FALSE(in_doubt(city_, sites)) << added;
    sites.push_back(site(added));
  }
}

}  // namespace
}  // namespace sidelink::ledger
