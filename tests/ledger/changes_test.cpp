// Whether all relays agree that a change of sites may follow the last, and relays that are home to no shard.
#include "ledger/city_steps.h"
#include "ledger/open_store.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::ledger {
namespace {

// Site 7 is added to seven. Every shard moves, but the change cannot finish, because site 6 is dead.
class UnfinishedChange : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city_));
    city_.run_for(1s);
    give_file(city_, first_sites(8));
    city_.stop(site(6));
    city_.run_for(3s);
    for (auto& [id, node] : city_.nodes)
      ASSERT_TRUE(!node.replica || node.replica->write_off(std::array{site(6)}));
    ASSERT_TRUE(comes_up(city_, 5s));
    restart_empty(city_, site(0));
    city_.run_for(3s);
    std::erase(without_the_dead_, site(6));
  }

  ModelCity city_{7, 1};
  std::vector<SiteId> without_the_dead_ = first_sites(8);
};

TEST_F(UnfinishedChange, TheNextIsRefusedByNewAndEmptiedDisksToo) {
  for (const SiteId id : without_the_dead_) {
    EXPECT_TRUE(city_.nodes[id].replica->status().moving) << raw(id);
    EXPECT_FALSE(city_.nodes[id].replica->set_layout(Layout(without_the_dead_))) << raw(id);
    city_.nodes[id].file.emplace(without_the_dead_);
    EXPECT_FALSE(city_.start(id)) << raw(id);
  }
}

TEST_F(UnfinishedChange, EveryRelayTakesItsUndoing) {
  city_.stop(site(7));
  give_file(city_, first_sites(7));
  EXPECT_TRUE(comes_up(city_, 5s));
}

TEST_F(UnfinishedChange, EveryRelayTakesTheNextOnceItHasFinished) {
  ASSERT_TRUE(city_.start(site(6)));
  city_.run_for(5s);
  city_.stop(site(6));
  give_file(city_, without_the_dead_);
  EXPECT_TRUE(comes_up(city_, 5s));
}

TEST(JoinedChange, IsKeptInTheFile) {
  const ScratchFolder folder;
  for (const std::optional<uint64_t> from : {std::optional<uint64_t>(7), std::optional<uint64_t>()}) {
    OpenStore(folder.path()).run({.kind = StoreJob::Kind::kRemember, .membership = {.joined_from = from}});
    EXPECT_EQ(OpenStore(folder.path())->membership().joined_from, from);
  }
}

// Sites 0 and 1 never hear each other, so only the others see the change finish.
TEST(KnownBugOfPartitions, RelaysThatCannotSeeAChangeFinishRefuseTheNext) {
  ModelCity city(7, 1);
  ASSERT_TRUE(comes_up(city));
  city.run_for(1s);
  city.links[{site(0), site(1)}].cut = city.links[{site(1), site(0)}].cut = true;
  give_file(city, first_sites(8));
  city.run_for(10s);
  ASSERT_TRUE(city.nodes[site(2)].replica->set_layout(Layout(first_sites(9))));
  known_bug([&] { EXPECT_TRUE(city.nodes[site(0)].replica->set_layout(Layout(first_sites(9)))); });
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
