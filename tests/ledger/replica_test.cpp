#include <gmock/gmock.h>

#include "ledger/losses.h"
#include "ledger/model_city.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

bool comes_up(ModelCity& city, Duration span = 1s) {
  return city.run_until([&] { return city.all_ready(); }, span);
}

bool saves(ModelCity& city, SiteId at, std::vector<LedgerEntry> entries, Duration span = 1s) {
  const Ticket ticket = city.submit(at, std::move(entries));
  return city.run_until([&] { return city.saved(ticket); }, span);
}

std::vector<LedgerEntry> many_entries(uint32_t count) {
  std::vector<LedgerEntry> entries;
  entries.reserve(count);
  for (uint32_t i = 0; i < count; ++i)
    entries.push_back(entry_of(i % 500, 100 + i, 7, i, 21'000 + static_cast<int>(i % 3)));
  return entries;
}

void restart_empty(ModelCity& city, SiteId id) {
  city.stop(id);
  city.nodes[id].disk = {};
  ASSERT_TRUE(city.start(id).has_value());
}

void cut_off(ModelCity& city, SiteId id, bool cut) {
  for (const auto& [other, node] : city.nodes)
    city.links[{id, other}].cut = city.links[{other, id}].cut = cut;
}

Result<size_t> count_entries(const ModelCity& city, const std::vector<SiteId>& sites) {
  return read_entries(Layout(sites), {}, city.ask()).map([](const auto& entries) { return entries.size(); });
}

void give_file(ModelCity& city, const std::vector<SiteId>& sites) {
  for (const SiteId id : sites) {
    ModelCity::Node& node = city.nodes[id];
    node.file.emplace(sites);
    ASSERT_TRUE((node.replica ? node.replica->set_layout(*node.file) : city.start(id)).has_value());
  }
}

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
  for (const size_t i : {0, 1, 3}) EXPECT_EQ(city.nodes[site(i)].replica->status().shards_caught_up, 0);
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
    return read_losses(Layout(first_sites(5)), {.car = CarId{7}}, city.ask()).value();
  };
  const std::set<AcceptedLoss> recorded{{when, site(1)}, {when, site(2)}};
  EXPECT_EQ(losses(), recorded);
  for (const SiteId id : missing) ASSERT_TRUE(city.start(id));
  city.run_for(45s);
  EXPECT_EQ(count_entries(city, first_sites(5)).value(), 100);
  EXPECT_EQ(losses(), recorded);
}

// The sites that the answers for one car name as lost. Every majority of the homes must name the same.
std::set<SiteId> sites_named_lost(const ModelCity& city, const std::vector<SiteId>& sites) {
  const Layout layout(sites);
  std::set<std::set<SiteId>> answers;
  for (const SiteId one : sites) {
    for (const SiteId other : sites) {
      const auto losses = read_losses(layout, {.car = CarId{7}}, [&](SiteId id, const Question& question) {
        return id == one || id == other ? fail("out of reach") : city.ask()(id, question);
      });
      if (!losses) continue;
      std::set<SiteId> named;
      for (const AcceptedLoss& loss : *losses) named.insert(loss.site);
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
  EXPECT_THAT(read_losses(Layout(first_sites(6)), {}, city.ask()).value(), IsEmpty());
}

TEST_P(EmptiedDisks, ThatWereRestoredAreNoLoss) {
  for (const SiteId id : three) {
    city.stop(id);
    city.nodes[id].disk.membership = after_restore({});
    ASSERT_TRUE(city.start(id));
  }
  ASSERT_TRUE(comes_up(city, 3s));
  EXPECT_THAT(sites_named_lost(city, first_sites(5)), IsEmpty());
}

TEST(NewCity, RecordsNoLossWheneverMostOfItsRelaysDieAsItStarts) {
  for (Duration age = 0ms; age < 100ms; age += 4ms) {
    ModelCity city(5, age / 1ms);
    for (const size_t i : {0, 1, 2}) city.nodes[site(i)].store->set_sync_extra(age / 8);
    city.run_for(age);
    for (const size_t i : {0, 1, 2}) ASSERT_TRUE(city.start(site(i)));
    ASSERT_TRUE(comes_up(city, 3s));
    EXPECT_THAT(read_losses(Layout(first_sites(5)), {}, city.ask()).value(), IsEmpty()) << age / 1ms;
  }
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
  EXPECT_EQ(copied(), entries.size());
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
  EXPECT_THAT(count_entries(city, first_sites(6)).error().message, HasSubstr("lists other sites"));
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

TEST(CityChange, AFileThatCouldStrandEntriesIsRefused) {
  ModelCity city(5, 1);
  ASSERT_TRUE(comes_up(city));
  Replica& replica = *city.nodes[site(0)].replica;
  EXPECT_THAT(replica.set_layout(Layout(first_sites(3))).error().message, HasSubstr("sites 3, 4 at once"));
  EXPECT_THAT(replica.set_layout(Layout({site(1), site(2), site(3), site(4)})).error().message,
              HasSubstr("not in the city"));
  EXPECT_TRUE(saves(city, site(0), {entry_of(1, 10)}));

  // Site 5 never starts, so this change cannot finish. The disk remembers that, and it can be undone.
  ASSERT_TRUE(replica.set_layout(Layout(first_sites(6))).has_value());
  city.run_for(3s);
  city.nodes[site(0)].file.emplace(first_sites(7));
  EXPECT_THAT(city.start(site(0)).error().message,
              HasSubstr("still moving entries for the change of site 5"));
  give_file(city, first_sites(5));
  EXPECT_TRUE(comes_up(city));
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
