#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/whole_reads.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class EveryCitySize : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Ledger, EveryCitySize, testing::Values(1, 2, 3, 4, 5, 6, 60, 130));

TEST_P(EveryCitySize, ComesUpQuicklyNewAndAfterEveryRelayLosesPower) {
  ModelCity city(GetParam(), 1);
  ASSERT_TRUE(comes_up(city, 100ms));
  ASSERT_TRUE(saves(city, site(0), many_entries(1000), 50ms));
  for (const SiteId id : first_sites(GetParam())) ASSERT_TRUE(city.start(id).has_value());
  EXPECT_FALSE(count_entries(city, first_sites(GetParam())).has_value());
  ASSERT_TRUE(comes_up(city, 300ms));
  EXPECT_EQ(count_entries(city, first_sites(GetParam())).value(), 1000);
  EXPECT_THAT(city.violations, IsEmpty());
}

TEST(Replica, RepeatsALostWriteOnce) {
  ModelCity city(2, 1);
  ASSERT_TRUE(comes_up(city));
  const auto saves_after_cut = [&](Duration span) {
    cut_off(city, site(0), true);
    const Ticket ticket = city.submit(site(0), {entry_of(1, span / 1ms)});
    city.run_for(span);
    cut_off(city, site(0), false);
    return city.run_until([&] { return city.saved(ticket); }, 1s);
  };
  EXPECT_TRUE(saves_after_cut(50ms));
  EXPECT_FALSE(saves_after_cut(300ms));
  EXPECT_THAT(city.violations, IsEmpty());
}

TEST(Replica, AcknowledgesOnlyOnceAMajorityHasSynced) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  city.nodes[site(0)].store->set_full(true);
  city.nodes[site(1)].store->set_sync_extra(10s);
  EXPECT_TRUE(saves(city, site(0), {entry_of(1, 10)}, 50ms));
  city.nodes[site(2)].store->set_sync_extra(400ms);
  const Ticket ticket = city.submit(site(0), {entry_of(1, 20)});
  city.run_for(400ms);
  EXPECT_FALSE(city.saved(ticket));
  city.run_for(50ms);
  EXPECT_TRUE(city.saved(ticket));
}

TEST(Replica, CutOffItAcknowledgesNothingAndHoldsABoundedAmount) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city));
  cut_off(city, site(0), true);
  const Replica& replica = *city.nodes[site(0)].replica;
  for (int i = 0; i < 30; ++i) EXPECT_FALSE(saves(city, site(0), many_entries(10'000), 20ms));
  EXPECT_LT(replica.status().entries_waiting, 110'000);
  city.run_for(11s);
  EXPECT_EQ(replica.status().entries_waiting, 0);
  EXPECT_EQ(replica.status().counters.entries_saved, 0);
}

TEST(Replica, OneThatNobodyHearsReachesNobody) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  for (const SiteId other : first_sites(5)) city.links[{site(0), other}].cut = true;
  city.run_for(5s);
  EXPECT_EQ(city.nodes[site(0)].replica->status().peers_reachable, 0);
  city.links.clear();
  city.run_for(2s);
  EXPECT_EQ(city.nodes[site(0)].replica->status().peers_reachable, 4);
}

TEST(Replica, EachHalfOfASplitCityKnowsThatItHasNoMajority) {
  ModelCity city(4, 1);
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(city.nodes[site(0)].replica->status().shards_without_majority, 0);
  for (const size_t a : {0, 1}) {
    for (const size_t b : {2, 3})
      city.links[{site(a), site(b)}].cut = city.links[{site(b), site(a)}].cut = true;
  }
  city.run_for(5s);
  for (const auto& [id, node] : city.nodes)
    EXPECT_EQ(node.replica->status().shards_without_majority, kShards);
}

TEST(Replica, ARestartedHomeNeitherVotesNorAnswersUntilItHasCaughtUp) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city));
  cut_off(city, site(2), true);
  ASSERT_TRUE(saves(city, site(0), {entry_of(1, 10)}));
  city.stop(site(0));
  restart_empty(city, site(1));
  cut_off(city, site(2), false);
  EXPECT_FALSE(saves(city, site(2), {entry_of(2, 10)}, 3s));
  EXPECT_THAT(count_entries(city, first_sites(3)).error().message, HasSubstr("site 1: still catching up"));

  ASSERT_TRUE(city.start(site(0)).has_value());
  ASSERT_TRUE(comes_up(city));
  EXPECT_TRUE(city.nodes[site(1)].disk.totals.contains(to_key(entry_of(1, 10).key)));
}

TEST(Replica, AVoteDoesNotOutliveTheDiskBehindIt) {
  ModelCity city(6, 1);
  ASSERT_TRUE(comes_up(city));
  const Layout layout(first_sites(6));
  const SiteId acceptor = site(0);
  uint32_t car = 0;
  while (layout.is_home(acceptor, shard_of(CarId{car}))) ++car;
  // Site 1 votes at once. The write reaches 2 and 3 only after 1 has caught up from them, and 4 and 5 never.
  city.links[{acceptor, site(2)}].delay = city.links[{acceptor, site(3)}].delay = 1500ms;
  city.links[{acceptor, site(4)}].cut = city.links[{acceptor, site(5)}].cut = true;
  const Ticket ticket = city.submit(acceptor, {entry_of(car, 10)});
  city.run_for(50ms);
  restart_empty(city, site(1));
  ASSERT_TRUE(comes_up(city));
  city.run_for(2s);
  EXPECT_FALSE(city.saved(ticket));
  EXPECT_GT(city.nodes[acceptor].replica->status().counters.votes_superseded, 0);

  city.links.clear();
  EXPECT_TRUE(saves(city, acceptor, {entry_of(car, 10)}));
  EXPECT_THAT(city.violations, IsEmpty());
}

// Never more than two disks are lost at once, but the entry moves from a home that site 3 has yet to ask to
// one that it has asked already.
TEST(Replica, AnEntryCannotSlipPastAHomeThatMergesFromAllTheOthers) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  const auto join = [&](size_t a, size_t b, bool joined) {
    city.links[{site(a), site(b)}].cut = city.links[{site(b), site(a)}].cut = !joined;
  };
  const LedgerEntry entry = entry_of(1, 10);
  join(1, 0, false);
  join(1, 4, false);
  ASSERT_TRUE(saves(city, site(1), {entry}));

  // Sites 2 and 3 lose their disks and meet site 1, which is cut off before its slow disk lets it help.
  city.nodes[site(1)].store->set_sync_extra(2s);
  city.submit(site(1), {entry_of(2, 10)});
  city.run_for(30ms);
  city.nodes[site(1)].store->set_sync_extra({});
  restart_empty(city, site(2));
  restart_empty(city, site(3));
  city.run_for(100ms);
  cut_off(city, site(1), true);
  city.run_for(6s);

  join(2, 3, false);
  join(1, 2, true);
  ASSERT_TRUE(city.run_until([&] { return city.nodes[site(2)].replica->status().ready(); }, 3s));
  cut_off(city, site(2), true);
  restart_empty(city, site(1));
  join(1, 3, true);
  city.run_for(2s);
  EXPECT_EQ(city.nodes[site(3)].replica->status().shards_caught_up, 0);

  city.links.clear();
  ASSERT_TRUE(comes_up(city, 5s));
  city.check_everything();
  EXPECT_THAT(city.violations, IsEmpty());
  EXPECT_TRUE(city.nodes[site(3)].disk.totals.contains(to_key(entry.key)));
}

// Site 0's replacement and sites 1 and 2 save an entry, and then the old process wakes beside 3 and 4.
class WokenProcess : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    for (int life = 0; life < 3; ++life) ASSERT_TRUE(city.start(site(0)).has_value() && comes_up(city));
    city.swap_process(site(0));
    ASSERT_TRUE(comes_up(city));
  }

  void save_and_wake() {
    for (const size_t i : {3, 4}) cut_off(city, site(i), true);
    ASSERT_TRUE(saves(city, site(1), {entry_of(1, 10)}));
    city.swap_process(site(0));
    for (const size_t i : {1, 2}) cut_off(city, site(i), true);
  }

  Result<std::vector<LedgerEntry>> read_without_1_and_2() const {
    return read_entries(Layout(first_sites(5)), {.car = CarId{1}}, [&](SiteId id, const Question& question) {
      return id == site(1) || id == site(2) ? fail("out of reach") : city.ask()(id, question);
    });
  }

  ModelCity city{5, 1};
};

TEST_F(WokenProcess, IsNotBelievedBeforeItKnowsAndCatchesUpOnceItDoes) {
  save_and_wake();
  const auto early = read_without_1_and_2();
  ASSERT_FALSE(early.has_value());
  EXPECT_THAT(early.error().message, HasSubstr("site 0: another process has run in its place"));
  for (const size_t a : {0, 3, 4}) {
    for (const size_t b : {0, 3, 4}) city.links[{site(a), site(b)}] = {};
  }
  EXPECT_FALSE(saves(city, site(0), {entry_of(2, 10)}, 3s));
  EXPECT_EQ(city.nodes[site(0)].replica->status().counters.superseded, 1);

  city.links.clear();
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_EQ(read_without_1_and_2().value().size(), 1);
}

TEST_F(WokenProcess, IsNotBelievedAfterEveryOtherProcessHasRestarted) {
  for (const SiteId id : first_sites(5)) ASSERT_TRUE(city.start(id).has_value());
  ASSERT_TRUE(comes_up(city));
  for (const size_t i : {3, 4}) {
    city.links[{site(0), site(i)}].cut = true;
    restart_empty(city, site(i));
    ASSERT_TRUE(comes_up(city));
  }
  save_and_wake();
  EXPECT_FALSE(read_without_1_and_2().has_value());
}

TEST(Replica, OneFullDiskDoesNotKeepARestartedHomeBehindButTwoDo) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city));
  for (const size_t full : {1, 2}) {
    city.nodes[site(full)].store->set_full(true);
    ASSERT_TRUE(city.start(site(0)).has_value());
    EXPECT_EQ(comes_up(city), full == 1);
  }
  city.nodes[site(2)].store->set_full(false);
  EXPECT_TRUE(comes_up(city, 2s));
}

TEST(Replica, ARestartedHomeCatchesUpWhicheverOfTwoFullDisksGetsRoom) {
  for (const size_t freed : {1, 2}) {
    ModelCity city(3, 1);
    ASSERT_TRUE(comes_up(city));
    for (const size_t full : {1, 2}) city.nodes[site(full)].store->set_full(true);
    ASSERT_TRUE(city.start(site(0)).has_value());
    EXPECT_FALSE(comes_up(city));
    city.nodes[site(freed)].store->set_full(false);
    EXPECT_TRUE(comes_up(city, 2s)) << freed;
  }
}

TEST(Replica, WhatOneHomeHeldIsStillGivenAfterThatHomeIsGone) {
  ModelCity city(3, 1);
  ASSERT_TRUE(comes_up(city));
  const SiteId asked_first = site(shard_of(CarId{1}) % 3);
  cut_off(city, asked_first, true);
  EXPECT_FALSE(saves(city, asked_first, {entry_of(1, 10)}));
  EXPECT_EQ(count_entries(city, first_sites(3)).value(), 1);
  city.stop(asked_first);
  EXPECT_EQ(count_entries(city, first_sites(3)).value(), 1);
}

TEST(Replica, AnIdleRelaysTrafficDoesNotGrowWithTheCity) {
  const auto bytes_for_each_relay = [](size_t sites) {
    ModelCity city(sites, 1);
    EXPECT_TRUE(comes_up(city));
    city.run_for(2s);
    const size_t before = city.bytes_sent;
    city.run_for(2s);
    return (city.bytes_sent - before) / sites;
  };
  EXPECT_LT(bytes_for_each_relay(600), bytes_for_each_relay(60));
}

TEST(Replica, BackgroundRepairFillsAHomeThatMissedWrites) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  ASSERT_TRUE(saves(city, site(0), many_entries(3000)));
  cut_off(city, site(4), true);
  std::vector<LedgerEntry> entries = many_entries(4000);
  for (size_t i = 0; i < entries.size(); i += 7) entries[i].down += 5;
  ASSERT_TRUE(saves(city, site(0), entries));
  cut_off(city, site(4), false);
  EXPECT_TRUE(city.run_until(
      [&] { return city.nodes[site(4)].disk.totals == city.nodes[site(0)].disk.totals; }, 12s));
}

TEST(Replica, AnEmptyDiskFetchesEachRowOnceAndAKeptDiskNone) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  // Enough days, cars and streams in one shard that every level takes several pages.
  std::vector<LedgerEntry> entries;
  for (uint32_t car = 0, found = 0; found < 200; ++car) {
    if (shard_of(CarId{car}) != shard_of(CarId{0})) continue;
    entries.push_back(entry_of(car, 1));
    entries.push_back(entry_of(0, 1, 1, 100 + found));
    entries.push_back(entry_of(0, 1, 1, 1, 19'000 + static_cast<int>(found++)));
  }
  ASSERT_TRUE(saves(city, site(0), entries));
  city.run_for(50ms);
  const auto copied = [&] { return city.nodes[site(1)].replica->status().counters.rows_copied; };
  restart_empty(city, site(1));
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(copied(), entries.size() + kShards);  // each has a row for its beginning
  ASSERT_TRUE(city.start(site(1)).has_value());
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(copied(), 0);

  for (const size_t i : {597, 598, 599}) city.nodes[site(1)].disk.totals.erase(to_key(entries[i].key));
  ASSERT_TRUE(city.start(site(1)).has_value());
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(copied(), 3);
  EXPECT_EQ(city.nodes[site(1)].disk.totals, city.nodes[site(0)].disk.totals);
}

TEST(CityChange, ReplacingEverySiteOneAtATimeLosesNothing) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  ASSERT_TRUE(saves(city, site(0), many_entries(2000)));
  std::vector<SiteId> sites = first_sites(5);
  for (size_t i = 0; i < 5; ++i) {
    sites.push_back(site(5 + i));
    give_file(city, sites);
    city.run_for(3s);
    city.stop(site(i));
    std::erase(sites, site(i));
    give_file(city, sites);
    city.run_for(3s);
  }
  EXPECT_EQ(count_entries(city, sites).value(), 2000);
  EXPECT_EQ(count_entries(city, first_sites(6)).value(), 2000) << "a client with an old file is referred on";
}

TEST(CityChange, AnEntryLeftOnlyOnTheDisplacedHomeSurvives) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  uint32_t car = 0;
  while (Layout(first_sites(6)).is_home(site(0), shard_of(CarId{car}))) ++car;
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  ASSERT_TRUE(saves(city, site(0), {entry_of(car, 10)}));
  city.links.clear();
  give_file(city, first_sites(6));
  for (const size_t i : {1, 2}) restart_empty(city, site(i));
  ASSERT_TRUE(comes_up(city));
  EXPECT_EQ(count_entries(city, first_sites(6)).value(), 1);
}

TEST(CityChange, AFileWithoutTheRelaysOwnSiteIsRefused) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  EXPECT_THAT(city.nodes[site(4)].replica->set_plan(Plan(first_sites(4))).error().message,
              HasSubstr("not in the city"));
  EXPECT_TRUE(saves(city, site(4), {entry_of(1, 10)}));
}

TEST(CityChange, NewSitesThatTheOldOnesRefusedVouchForNothing) {
  ModelCity city(6, 1);
  for (size_t i = 6; i < 12; ++i) {
    city.nodes[site(i)].file.emplace(first_sites(12));
    ASSERT_TRUE(city.start(site(i)).has_value());
  }
  const Layout layout(first_sites(12));
  size_t all_new = 0;
  for (size_t shard = 0; shard < kShards; ++shard) all_new += layout.homes(shard).front() >= site(6) ? 1 : 0;
  ASSERT_GT(all_new, 0);
  city.run_for(3s);
  for (size_t i = 6; i < 12; ++i) EXPECT_EQ(city.nodes[site(i)].replica->status().shards_caught_up, 0);
}

TEST(Replica, TheSameSeedGivesTheSameRun) {
  const auto run = [] {
    ModelCity city(6, 9);
    city.loss_percent = 10;
    city.run_for(1s);
    city.submit(site(0), many_entries(500));
    city.run_for(3s);
    return std::pair(city.bytes_sent, city.entropy.next());
  };
  EXPECT_EQ(run(), run());
}

}  // namespace
}  // namespace sidelink::ledger
