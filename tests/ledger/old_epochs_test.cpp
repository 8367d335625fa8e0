// Relays that come back from before a change of sites, with or without their city files, and the homes that a
// shard has on the way.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/seeds.h"
#include "support/known_bug.h"
#include "wire/fleet.h"

namespace sidelink::ledger {
namespace {

using testing::IsEmpty;

constexpr Duration kListenFor = 1500ms;  // as the relay's process does

// A city is spelt with a letter for each site's metro. A site with `.` names none, and one with `-` is not
// listed.
class Metros : public ModelCity {
 public:
  struct Machine {
    MemoryDisk disk;
    Plan file;
  };
  using Machines = std::map<SiteId, Machine>;

  explicit Metros(std::string_view metros, uint64_t seed = 1) : ModelCity(0, seed) {
    change_to(metros);
    EXPECT_TRUE(comes_up(*this) && drives(site(0)));
    run_for(1s);
  }

  void change_to(std::string_view metros, const std::set<size_t>& down = {}) {
    const wire::City old = std::exchange(city_, {.version = city_.version + 1});
    for (size_t i = 0; i < metros.size(); ++i) {
      if (metros[i] != '-') {
        city_.sites.push_back({.id = site(i), .metro = std::string(metros[i] == '.' ? 0 : 1, metros[i])});
      } else if (const wire::Site* retired = old.find_relay(site(i))) {
        city_.retired.push_back(*retired);
      }
    }
    for (size_t i = 0; i < metros.size(); ++i) {
      if (!down.contains(i)) install(site(i));
    }
  }

  void install(SiteId id) {
    Node& node = nodes[id];
    node.file = file();
    EXPECT_TRUE(node.replica ? node.replica->set_plan(*node.file) : start(id));
  }

  Machines snapshots() const {
    Machines all;
    for (const auto& [id, node] : nodes) all.emplace(id, Machine{node.disk, *node.file});
    return all;
  }

  void put_back(SiteId id, const Machines& old, bool with_file) {
    stop(id);
    nodes[id].disk = old.at(id).disk;
    if (with_file) nodes[id].file = old.at(id).file;
    ASSERT_TRUE(start(id));
    nodes[id].replica->listen_until(now + kListenFor);
  }

  bool drives(SiteId at, Duration span = 3s) {
    std::vector<LedgerEntry> entries;
    entries.reserve(100);
    for (uint32_t car = 0; car < 100; ++car) entries.push_back(entry_of(car, 10, 0, ++streams_));
    return saves(*this, at, entries, span);
  }

  void run_checking(Duration span) {
    for (const Instant end = now + span; now < end && violations.empty(); run_for(100ms)) check_everything();
  }

  void split_at(size_t first) {
    for (const auto& [from, sender] : nodes) {
      for (const auto& [to, receiver] : nodes)
        links[{from, to}].cut = (raw(from) < first) != (raw(to) < first);
    }
  }

  void expect_whole() {
    ASSERT_TRUE(settles(*this, 60s)) << describe();
    check_everything();
    EXPECT_THAT(violations, IsEmpty());
    EXPECT_GE(read_entries(file(), {}, ask()).value().size(), acknowledged.size());
    EXPECT_EQ(read_doubts(file(), {}, ask()).value().warning(), "");
  }

  Plan file() const { return Plan(city_); }

 private:
  wire::City city_;
  uint64_t streams_ = 0;
};

TEST(OldEpochs, MachinesThatGoBackWithTheirCityFilesAreToldByTheOthers) {
  struct History {
    std::string_view from, to;
    size_t put_back;
  };
  constexpr std::array kHistories{History{".", "...", 1},          History{".", ".....", 1},
                                  History{".", "-...", 1},         History{"..", ".....", 2},
                                  History{"..", "--......", 2},    History{"AAA", "AAABBCC", 3},
                                  History{"AAAAA", "AAAAABBCC", 5}};
  for_each_seed(kHistories.size(), [&](uint64_t seed) {
    const auto [from, to, put_back] = kHistories[seed % kHistories.size()];
    Metros city(from, seed);
    const Metros::Machines old = city.snapshots();
    city.change_to(to);
    ASSERT_TRUE(settles(city) && city.drives(site(to.size() - 1)));
    city.run_for(20s + Duration(city.entropy.next() % 1'000'000));
    for (const SiteId id : first_sites(put_back)) city.put_back(id, old, true);
    city.run_checking(2s);
    city.drives(site(0));
    city.run_checking(2s);
    for (const SiteId id : first_sites(put_back)) city.install(id);
    city.expect_whole();
  });
}

TEST(OldEpochs, AMetroThatGoesBackWaitsForTheOthersThatItsCityFileHas) {
  Metros city("AAAAA");
  const Metros::Machines old = city.snapshots();
  city.change_to("AAAAABBCC");
  ASSERT_TRUE(settles(city) && city.drives(site(5)));
  city.split_at(5);
  for (const SiteId id : first_sites(5)) city.stop(id);
  city.run_for(1s);
  for (const SiteId id : first_sites(5)) city.put_back(id, old, false);
  city.run_checking(5s);
  EXPECT_FALSE(city.drives(site(0)));
  city.links.clear();
  city.expect_whole();
}

// Relay 2 misses the growth, and the other two go back to before it. No new relay can reach them.
class ThreeThatForgot : public testing::Test {
 protected:
  void SetUp() override {
    const Metros::Machines old = city.snapshots();
    city.stop(site(2));
    city.change_to(".........", {2});
    ASSERT_TRUE(settles(city, 60s) && city.drives(site(4)));
    city.split_at(3);
    city.run_for(1s);
    for (const SiteId id : first_sites(3)) city.put_back(id, old, true);
    ASSERT_TRUE(comes_up(city, 5s));
  }

  void write_off_the_new_sites(std::optional<WallTime> accepted) {
    const std::vector<SiteId> all = first_sites(9);
    for (const SiteId id : first_sites(3))
      ASSERT_TRUE(city.nodes[id].replica->write_off(std::span(all).subspan(3), accepted));
    city.run_for(5s);
  }

  // It runs until those relays know where the shards are, and have said what they have to hand in.
  void let_them_hear(const std::vector<SiteId>& sites) {
    const auto has_heard_all = [&](SiteId id) {
      return city.nodes[id].replica->layout().shards_of(id) ==
             city.nodes[site(8)].replica->layout().shards_of(id);
    };
    ASSERT_TRUE(city.run_until([&] { return std::ranges::all_of(sites, has_heard_all); }, 5s));
    city.run_for(100ms);
  }

  Metros city{"..."};
};

TEST_F(ThreeThatForgot, StopOnceTheyAreGivenTheCityFile) {
  for (const SiteId id : first_sites(3)) city.install(id);
  city.check_everything();
  EXPECT_FALSE(city.drives(site(0)));
  city.links.clear();
  city.expect_whole();
}

TEST_F(ThreeThatForgot, DoWithoutAllTheNewSitesOnlyUnderADoubt) {
  for (const SiteId id : first_sites(3)) city.install(id);
  write_off_the_new_sites({});
  EXPECT_TRUE(city.nodes[site(0)].replica->status().past_cover);
  EXPECT_FALSE(count_entries(city, first_sites(3)));
  write_off_the_new_sites(city.wall);
  EXPECT_THAT(read_doubts(Layout(first_sites(3)), {}, city.ask()).value().warning(),
              testing::HasSubstr("loss was accepted"));
}

TEST_F(ThreeThatForgot, HandInWhatTheyAcknowledgedBeforeTheNewHomesAnswerAgain) {
  ASSERT_TRUE(city.drives(site(0)));
  city.violations.clear();  // see the next test
  for (const SiteId id : first_sites(3)) city.stop(id);
  city.links.clear();
  for (const SiteId id : first_sites(3)) city.install(id);
  let_them_hear(first_sites(3));
  city.run_checking(15s);
  city.expect_whole();
}

TEST_F(ThreeThatForgot, TheLastToHaveWhatTheyAcknowledgedTakesNoReplacedFounderForAWitness) {
  ASSERT_TRUE(city.drives(site(0)));
  city.links.clear();
  cut_off(city, site(2), true);
  for (const SiteId id : first_sites(2)) {
    city.stop(id);
    city.nodes[id].disk = {};
  }
  for (const SiteId id : first_sites(2)) city.install(id);
  city.run_for(10s);
  city.violations.clear();  // see the next test
  city.links.clear();
  city.install(site(2));
  let_them_hear({site(2)});
  city.run_checking(15s);
  EXPECT_THAT(city.violations, IsEmpty());
}

class KnownBugOfOldEpochs : public ThreeThatForgot {};

TEST_F(KnownBugOfOldEpochs, RelaysThatNoSignOfTheLaterCityReachesGiveNoLowAnswer) {
  city.check_everything();
  known_bug([&] { EXPECT_EQ(city.violations.size(), 0); });
}

TEST(OldEpochs, NewRelaysWithTheFirstNumbersBeginNothing) {
  for_each_seed(4, [](uint64_t seed) {
    Metros city("...", seed);
    city.change_to("---...");
    ASSERT_TRUE(settles(city));
    for (const SiteId id : first_sites(3)) {
      city.stop(id);
      city.nodes[id].disk = {};
      for (const size_t far : {3, 4, 5})
        city.links[{id, site(far)}].delay = city.links[{site(far), id}].delay = 75ms;
    }
    city.run_for(3s);
    city.change_to("...---");
    city.run_checking(3s);
    city.links.clear();
    city.expect_whole();
  });
}

TEST(OldEpochs, EverySiteThatWasRetiredCanBeWrittenOffThoughItIsRevoked) {
  ModelCity city(0, 1);
  wire::Fleet fleet(city.entropy);
  for (const uint32_t id : {1, 2}) fleet.revoke(wire::Role::kRelay, id);
  wire::City file{.sites = {{.id = site(0)}}, .retired = {{.id = site(1)}, {.id = site(2)}}};
  file.trust = fleet.trust();
  city.nodes[site(0)].file = Plan(file);
  ASSERT_TRUE(city.start(site(0)));
  Replica& replica = *city.nodes[site(0)].replica;
  EXPECT_FALSE(replica.write_off(std::array{site(3)}));
  EXPECT_TRUE(replica.write_off(std::array{site(1), site(2)}, city.wall));
  EXPECT_TRUE(comes_up(city, 10s));
}

// Its relays are just those of a fleet that has lost every disk but that of the retired site.
TEST(KnownBugOfNewFleets, OneBeginsThoughASiteWasRetiredBeforeItEverRan) {
  ModelCity city(0, 1);
  city.nodes[site(0)].file = Plan(wire::City{.sites = {{.id = site(0)}}, .retired = {{.id = site(1)}}});
  ASSERT_TRUE(city.start(site(0)));
  known_bug([&] { EXPECT_TRUE(comes_up(city, 30s)); });
}

TEST(OldEpochs, AreNotSuspectedInAFleetThatNeverRestarted) {
  for_each_seed(4, [](uint64_t seed) {
    ModelCity city(5, seed);
    for (const SiteId id : first_sites(4))
      city.links[{id, site(4)}].delay = city.links[{site(4), id}].delay = 20ms * raw(id);
    ASSERT_TRUE(comes_up(city, 30s));
    for (const auto& [id, node] : city.nodes) EXPECT_FALSE(node.replica->may_be_outdated()) << raw(id);
  });
}

TEST(LateSites, AFourthStopsNoRelaysThatRestartedBeforeTheyGotTheCityFile) {
  Metros city("...");
  for (const SiteId id : first_sites(3)) city.stop(id);
  for (const SiteId id : first_sites(3)) city.install(id);
  ASSERT_TRUE(comes_up(city) && city.drives(site(0)));
  city.change_to("....", {3});
  city.run_for(40s);
  EXPECT_TRUE(city.drives(site(0)));
  city.install(site(3));
  city.expect_whole();
  EXPECT_TRUE(city.drives(site(0)));
}

TEST(LateSites, StopNoFourRelaysThatRestartBeforeOrAfterTheyGetTheCityFile) {
  for (const auto& [from, to] : {std::pair<size_t, size_t>{4, 5}, {4, 9}}) {
    Metros city(std::string(from, '.'));
    const auto serves_after_a_power_cut = [&, old = first_sites(from)] {
      for (const SiteId id : old) city.stop(id);
      for (const SiteId id : old) city.install(id);
      return comes_up(city) && city.drives(site(0));
    };
    ASSERT_TRUE(serves_after_a_power_cut());
    std::set<size_t> late;
    for (size_t i = from; i < to; ++i) late.insert(i);
    city.change_to(std::string(to, '.'), late);
    city.run_for(40s);
    EXPECT_TRUE(city.drives(site(0))) << from << " to " << to;
    EXPECT_TRUE(serves_after_a_power_cut()) << from << " to " << to;
    for (const size_t i : late) city.install(site(i));
    city.expect_whole();
  }
}

// They cannot tell sites that are late from ones that took their shards before two were put back.
TEST(KnownBugOfLateSites, RelaysThatRestartedBeforeTheyGotTheCityFileGoOnServing) {
  Metros city("...");
  for (const SiteId id : first_sites(3)) city.stop(id);
  for (const SiteId id : first_sites(3)) city.install(id);
  ASSERT_TRUE(comes_up(city) && city.drives(site(0)));
  city.change_to(".....", {3, 4});
  city.run_for(40s);
  known_bug([&] { EXPECT_TRUE(city.drives(site(0))); });
  for (const size_t i : {3, 4}) city.install(site(i));
  city.expect_whole();
  EXPECT_TRUE(city.drives(site(0)));
}

// One is away from any moment of the growth on, and two others have gone back when it returns.
TEST(LateSites, FourHomesNeverAllForgetAGrowthWithinTheCover) {
  for_each_seed(16, [](uint64_t seed) {
    Metros city("....", seed);
    const Metros::Machines old = city.snapshots();
    const bool from_the_start = seed % 4 == 0;
    if (from_the_start) city.stop(site(3));
    city.change_to(".......", from_the_start ? std::set<size_t>{3} : std::set<size_t>{});
    city.run_for(Duration(city.entropy.next() % Duration(4s).count()));
    city.stop(site(3));
    city.run_for(20s);
    ASSERT_TRUE(city.drives(site(0)));
    city.split_at(4);
    for (const SiteId id : first_sites(3)) city.stop(id);
    for (const SiteId id : first_sites(2)) city.put_back(id, old, false);
    city.install(site(3));
    city.run_checking(4s);
    city.install(site(2));
    city.run_checking(4s);
    EXPECT_THAT(city.violations, IsEmpty());
  });
}

// After a power cut, relay 0 is cut off. Two of its fellows restart twice, and then all four are retired.
class FellowsThatRestarted : public testing::Test {
 protected:
  void SetUp() override {
    for (const SiteId id : first_sites(4)) city.stop(id);
    for (const SiteId id : first_sites(4)) city.install(id);
    ASSERT_TRUE(comes_up(city, 10s) && city.drives(site(0)));
    city.run_for(2s);
    for (const SiteId id : first_sites(9))
      city.links[{site(0), id}].cut = city.links[{id, site(0)}].cut = true;
    city.run_for(5s);
    old = city.snapshots();
    for (const size_t i : {1, 2, 1, 2}) {
      ASSERT_TRUE(city.start(site(i)));
      city.run_for(15s);
    }
    city.change_to("----.....", {0});
    city.run_for(30s);
    ASSERT_TRUE(city.drives(site(4)));
    for (const size_t i : {1, 2, 3}) city.stop(site(i));
  }

  Result<size_t> billed_once_it_is_back_with_a_hung_disk() {
    city.nodes[site(0)].store->set_sync_extra(1h);
    city.links.clear();
    city.run_for(20s);
    return read_entries(city.file(), {}, city.ask()).map([](const auto& entries) { return entries.size(); });
  }

  Metros city{"...."};
  Metros::Machines old;
};

// Their new lives have lower counts than those that the mover saw.
TEST_F(FellowsThatRestarted, AndThenWentBackAndAcknowledgedLeaveNoSureBill) {
  city.split_at(4);
  city.run_for(10ms);  // or a hello that is still on its way could tell them of the move
  for (const size_t i : {1, 2}) city.put_back(site(i), old, true);
  city.run_for(20s);
  ASSERT_TRUE(city.drives(site(0), 10s));
  for (const size_t i : {1, 2}) city.stop(site(i));
  EXPECT_FALSE(billed_once_it_is_back_with_a_hung_disk());
}

class KnownBugOfMoves : public FellowsThatRestarted {};

TEST_F(KnownBugOfMoves, AHungDiskStopsNoBillThoughItsFellowsRestartedBeforeTheyLeft) {
  known_bug([&] { EXPECT_TRUE(billed_once_it_is_back_with_a_hung_disk()); });
}

TEST(LateSites, LeaveNoMetroWithHalfOfAShardsHomes) {
  for (const auto& [to, late] : {std::pair{"AB-ADD", std::set<size_t>{4, 5}}, {"ABCABC", {4, 5}}}) {
    Metros city("ABC");
    city.change_to(to, late);
    city.run_for(60s);
    for (size_t shard = 0; shard < kShards; ++shard)
      ASSERT_FALSE(city.newest_epoch(shard).has(site(0)) && city.newest_epoch(shard).has(site(3))) << to;
    for (const size_t i : late) city.install(site(i));
    city.expect_whole();
  }
}

}  // namespace
}  // namespace sidelink::ledger
