// Changes of sites, healing, and relays that are home to no shard.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "ledger/open_store.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

using testing::IsEmpty;

constexpr CarId kCar{7};
constexpr Shard kShard = shard_of(kCar);

std::vector<SiteId> sites_from(size_t first, size_t end) {
  std::vector<SiteId> sites = first_sites(end);
  sites.erase(sites.begin(), sites.begin() + static_cast<ptrdiff_t>(first));
  return sites;
}

class Fleet : public ModelCity {
 public:
  explicit Fleet(size_t sites, Duration heal = kHealAfter) : ModelCity(sites, 1) {
    heal_after = heal;
    for (auto& [id, node] : nodes) node.replica->set_heal_after(heal);
    EXPECT_TRUE(comes_up(*this) && saves(*this, site(0), many_entries(kEntries)));
    run_for(1s);
  }

  std::vector<SiteId> homes() const { return newest_epoch(kShard).homes; }
  bool is_home(SiteId id) const { return newest_epoch(kShard).has(id); }
  bool in_doubt() const {
    return !read_doubts(*nodes.begin()->second.file, {.car = kCar}, ask()).value().losses.empty();
  }

  void write_off(const std::vector<SiteId>& sites, std::optional<WallTime> accepted) {
    for (int round = 0; round < 16; ++round, run_for(500ms)) {
      for (auto& [id, node] : nodes) ASSERT_TRUE(!node.replica || node.replica->write_off(sites, accepted));
    }
  }

  void expect_whole(const std::vector<SiteId>& sites, size_t more = 0) {
    EXPECT_EQ(count_entries(*this, sites).value(), kEntries + more);
    EXPECT_EQ(read_doubts(Layout(sites), {}, ask()).value().warning(), "");
    check_everything();
    EXPECT_THAT(violations, IsEmpty());
  }

  static constexpr size_t kEntries = 1000;
};

TEST(Change, AnyNumberOfSitesComeAndGoAtOnceWhileTwoAreDead) {
  Fleet city(9);
  for (const size_t i : {0, 1}) city.stop(site(i));
  const std::vector<SiteId> sites = sites_from(8, 30);
  give_file(city, sites);
  ASSERT_TRUE(settles(city));
  for (const SiteId id : first_sites(8)) city.stop(id);
  ASSERT_TRUE(saves(city, site(29), {entry_of(9999, 10)}));
  city.expect_whole(sites, 1);
}

TEST(Change, NewSitesThatReplaceAllTheOldOnesBeginNoLedgerOfTheirOwn) {
  Fleet city(3);
  for (const SiteId id : first_sites(3)) city.stop(id);
  give_file(city, sites_from(3, 9));
  city.run_for(10s);
  EXPECT_FALSE(count_entries(city, sites_from(3, 9)));
  for (const SiteId id : first_sites(3)) ASSERT_TRUE(city.start(id));
  ASSERT_TRUE(settles(city));
  for (const SiteId id : first_sites(3)) city.stop(id);
  city.expect_whole(sites_from(3, 9));
}

TEST(Change, TheNextMayFollowAtAnyMomentThoughTwoRelaysCannotHearEachOther) {
  for (const Duration gap : {0ms, 1600ms, 2200ms, 10'000ms}) {
    Fleet city(7);
    city.links[{site(0), site(1)}].cut = city.links[{site(1), site(0)}].cut = true;
    give_file(city, first_sites(8));
    city.run_for(gap);
    give_file(city, first_sites(9));
    ASSERT_TRUE(settles(city, 30s)) << gap / 1ms;
    city.expect_whole(first_sites(9));
  }
}

TEST(Change, AShardGoesOnWhereItWasIfItsNewHomesDieOnceItIsSealed) {
  Fleet city(3);
  give_file(city, sites_from(3, 6));
  const auto& promises = city.nodes[site(0)].disk.membership.record.promises;
  while (promises.empty()) city.run_for(1ms);
  for (const SiteId id : sites_from(3, 6)) city.stop(id);
  city.run_for(10s);
  EXPECT_TRUE(saves(city, site(0), many_entries(Fleet::kEntries)));
  city.expect_whole(first_sites(3));
}

TEST(Change, AFounderThatLosesItsDiskIsNotReadyWhileItsEpochIsDecidedThoughItsFileHasMovedOn) {
  Fleet city(5);
  give_file(city, first_sites(6));
  while (city.nodes[site(5)].disk.membership.record.filled.none()) city.run_for(500us);
  for (const SiteId from : first_sites(5)) {
    for (const SiteId to : first_sites(5)) city.links[{from, to}].cut = true;
  }
  city.run_for(10ms);
  city.nodes[site(5)].file = city.file_of(first_sites(5));
  restart_empty(city, site(5));
  city.run_for(1500ms);
  EXPECT_FALSE(city.nodes[site(5)].replica->status().ready());
  city.links.clear();
  give_file(city, first_sites(5));
  ASSERT_TRUE(settles(city, 60s));
  city.expect_whole(first_sites(5));
}

TEST(Change, ARelayWithAnOlderFileMovesNothingBack) {
  Fleet city(6);
  const Plan file = city.file_of(first_sites(5));
  for (const SiteId id : sites_from(1, 6)) ASSERT_TRUE(city.nodes[id].replica->set_plan(file));
  city.run_for(30s);
  for (size_t shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(city.newest_epoch(shard).homes, first_sites(5));
    EXPECT_LE(city.newest_epoch(shard).number, 2);
  }
}

TEST(Change, TheFewDisksThatAFleetBeganWithAreNotBelievedWhenTheyArePutBack) {
  for (const size_t few : {1, 2}) {
    Fleet city(few);
    std::map<SiteId, MemoryDisk> copies;
    for (const auto& [id, node] : city.nodes) copies[id] = node.disk;
    give_file(city, first_sites(5));
    ASSERT_TRUE(settles(city) && saves(city, site(4), {entry_of(9999, 10)}));
    for (const auto& [id, copy] : copies) {
      city.nodes[id].disk = copy;
      ASSERT_TRUE(city.start(id));
    }
    for (const SiteId id : sites_from(few, 5)) cut_off(city, id, true);
    city.run_for(5s);
    EXPECT_FALSE(count_entries(city, first_sites(few)).value_or(0) == Fleet::kEntries);
    city.links.clear();
    ASSERT_TRUE(settles(city));
    city.expect_whole(first_sites(5), 1);
  }
}

TEST(Change, IsKeptInTheFile) {
  const ScratchFolder folder;
  const Epoch epoch{9, 3, 4, {site(1), site(2)}, {{site(2), Incarnation{5}}}};
  const Membership moved{.sites = first_sites(2),
                         .epochs = std::vector(kShards, epoch),
                         .record = {.filled = 1, .outdated = 2, .owed = 4, .promises = {{7, {8, 6, epoch}}}}};
  OpenStore(folder.path()).run({.kind = StoreJob::Kind::kRemember, .membership = moved});
  EXPECT_EQ(OpenStore(folder.path())->membership(), moved);
}

TEST(Founding, NeedsOnlyOneRelayThatReachesEveryOther) {
  ModelCity city(100, 1);
  const Layout layout(first_sites(100));
  std::vector<ShardSet> shards;
  for (const SiteId id : layout.sites()) shards.push_back(layout.shards_of(id));
  for (const SiteId from : sites_from(1, 100)) {
    for (const SiteId to : sites_from(1, 100))
      city.links[{from, to}].cut = (shards[raw(from)] & shards[raw(to)]).none();
  }
  EXPECT_TRUE(comes_up(city));
}

TEST(Healing, EveryHomeOfAShardIsDestroyedInTurnAndNothingIsLost) {
  Fleet city(10, 5s);
  for (const SiteId id : city.homes()) {
    city.stop(id);
    city.nodes[id].disk = {};
    city.run_for(5s);
    EXPECT_TRUE(city.is_home(id));
    city.run_for(30s);
    ASSERT_FALSE(city.is_home(id));
  }
  city.expect_whole(first_sites(10));

  // Their replacements would make a whole set of first homes, with nothing on their disks.
  for (auto& [id, node] : city.nodes) ASSERT_TRUE(node.replica || city.start(id));
  for (int step = 0; step < 20; ++step, city.run_for(10ms)) city.check_everything();
  ASSERT_TRUE(settles(city));
  EXPECT_EQ(city.homes(), Layout(first_sites(10)).epoch(kShard).homes);
  city.expect_whole(first_sites(10));
}

TEST(Healing, KeepsToTheLinksPaceAndTheShardServesMeanwhile) {
  Fleet city(6, 1s);
  std::vector<Row> rows;
  for (uint64_t stream = 0; stream < 200'000; ++stream)
    rows.push_back(to_row(entry_of(raw(kCar), 1, 1, 2000 + stream, 20'000 + static_cast<int>(stream % 100))));
  const std::vector<SiteId> homes = city.homes();
  for (const SiteId id : homes) ASSERT_TRUE(city.nodes[id].store->save(rows));
  SiteId spare{};
  while (city.is_home(spare)) spare = site(raw(spare) + 1);
  for (const SiteId id : homes) city.links[{id, spare}].bytes_per_s = 2'400'000;
  city.stop(homes[0]);
  const auto copied = [&] { return city.nodes[spare].replica->status().counters.rows_copied; };
  ASSERT_TRUE(city.run_until([&] { return copied() > 10'000; }, 10s));
  const size_t before = city.bytes_sent;
  city.run_for(1s);
  EXPECT_LT(copied(), rows.size());
  EXPECT_LT(city.bytes_sent - before, 4'000'000);
  for (const auto& [ends, link] : city.links) EXPECT_LT(link.free_at, city.now + 50ms);
  EXPECT_TRUE(read_losses(Layout(first_sites(6)), kShard, city.ask()));
  EXPECT_TRUE(city.run_until([&] { return city.is_home(spare); }, 5s));
}

TEST(Healing, ARelayThatReturnsHandsInWhatOnlyItHas) {
  Fleet city(7);
  const SiteId away = city.homes()[0];
  cut_off(city, away, true);
  ASSERT_FALSE(saves(city, away, {entry_of(raw(kCar), 10, 0, 5000)}));
  std::vector<SiteId> sites = first_sites(7);
  std::erase(sites, away);
  give_file(city, sites);
  city.run_for(10s);
  ASSERT_FALSE(city.is_home(away));
  city.links.clear();
  city.run_for(30s);
  city.expect_whole(sites, 1);
  EXPECT_TRUE(city.nodes[away].disk.membership.record.owed.none());
}

class LostMajority : public testing::TestWithParam<size_t> {};
INSTANTIATE_TEST_SUITE_P(Ledger, LostMajority, testing::Values(3, 4, 5));

TEST_P(LostMajority, GetsNewHomesOnlyOnAnOperatorsWordAndIsInDoubtUntilItsDisksReturn) {
  Fleet city(10, 3s);
  const std::vector<SiteId> homes = city.homes();
  const std::vector<SiteId> lost(homes.begin(), homes.begin() + static_cast<ptrdiff_t>(GetParam()));
  for (const SiteId id : {homes[3], homes[4]}) cut_off(city, id, true);
  ASSERT_TRUE(saves(city, homes[0], {entry_of(raw(kCar), 10, 0, 5000)}));
  for (const SiteId id : lost) city.stop(id);
  city.links.clear();
  city.run_for(30s);
  city.write_off(lost, {});
  ASSERT_EQ(city.homes(), homes);
  ASSERT_FALSE(count_entries(city, first_sites(10)));

  city.write_off(lost, city.wall);
  ASSERT_THAT(city.homes(), testing::SizeIs(5));
  EXPECT_TRUE(city.in_doubt());
  EXPECT_TRUE(saves(city, city.homes()[0], {entry_of(raw(kCar), 10, 0, 5001)}));

  for (const SiteId id : lost) ASSERT_TRUE(city.start(id));
  city.run_for(60s);
  EXPECT_EQ(count_entries(city, first_sites(10)).value(), Fleet::kEntries + 2);
  EXPECT_EQ(city.in_doubt(), lost == homes)
      << "only a survivor can tell that these are the disks that were lost";
}

TEST(ARelayWithNoShard, KnowsWhenItIsCutOff) {
  std::vector<SiteId> homes;
  for (size_t shard = 0; shard < kShards; ++shard)
    std::ranges::copy(first_sites(5), std::back_inserter(homes));
  ModelCity city(6, 1);
  for (auto& [id, node] : city.nodes) node.file.emplace(first_sites(6), homes);
  for (const SiteId id : first_sites(6)) restart_empty(city, id);
  for (const bool cut : {false, true, false}) {
    cut_off(city, site(5), cut);
    city.run_for(5s);
    const LedgerStatus status = city.nodes[site(5)].replica->status();
    EXPECT_EQ(std::tuple(status.shards, status.peers, status.peers_reachable),
              std::tuple(0U, 5U, cut ? 0U : 5U));
  }
}

}  // namespace
}  // namespace sidelink::ledger
