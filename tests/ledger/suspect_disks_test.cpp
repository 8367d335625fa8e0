// Disks that were put back while their only witness is missing or has lost its own.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

// Sites 0 to 2 acknowledge an entry while 3 and 4 are cut off. They stop, and 0 and 1 go back to before it.
class SuspectDisks : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    city.run_for(2s);
    for (const size_t i : {3, 4}) cut_off(city, site(i), true);
    const std::array copies{city.nodes[site(0)].disk, city.nodes[site(1)].disk};
    ASSERT_TRUE(saves(city, site(2), {entry_of(7, 10)}));
    for (const SiteId id : first_sites(3)) city.stop(id);
    city.run_for(4s);
    city.links.clear();
    for (const size_t i : {0, 1}) city.nodes[site(i)].disk = copies[i];
  }

  void start(std::initializer_list<size_t> sites, bool copied = false) {
    for (const size_t i : sites) {
      ASSERT_TRUE(city.start(site(i)));
      if (copied) city.nodes[site(i)].replica->note_folder_copied();
    }
  }

  void recover(const std::vector<SiteId>& without, std::optional<WallTime> accepted = {}) {
    city.run_for(4s);
    for (auto& [id, node] : city.nodes)
      ASSERT_TRUE(!node.replica || node.replica->write_off(without, accepted));
    city.run_for(4s);
  }

  // Why the bill is not sure.
  std::string doubt() const {
    const Result<Doubts> doubts = read_doubts(Layout(first_sites(5)), {.car = CarId{7}}, city.ask());
    return doubts ? doubts->warning() : doubts.error().message;
  }

  ModelCity city{5, 1};
};

TEST_F(SuspectDisks, AreDoneWithOnlyUnderADoubtThatTheMissingDiskEnds) {
  start({0, 1});
  recover({site(2)});
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
  EXPECT_TRUE(city.nodes[site(0)].replica->status().past_cover);
  recover({site(2)}, city.wall);
  EXPECT_THAT(doubt(), HasSubstr("loss was accepted"));
  start({2});
  city.run_for(60s);
  EXPECT_EQ(doubt(), "");
  EXPECT_EQ(count_entries(city, first_sites(5)), 1);
}

TEST_F(SuspectDisks, AreSoundOnTheOperatorsWord) {
  start({0, 1});
  recover({site(2), kNonePutBack});
  EXPECT_EQ(doubt(), "");
}

TEST_F(SuspectDisks, CountIfTheyAreCopiesThoughEveryRelayHasRestarted) {
  start({0, 1}, true);
  start({3, 4});
  recover({site(2)});
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
}

TEST_F(SuspectDisks, CountIfTheyAreCopiesAndTheirWitnessIsBackEmpty) {
  start({0, 1}, true);
  restart_empty(city, site(2));
  ASSERT_TRUE(comes_up(city, 8s));
  EXPECT_THAT(doubt(), HasSubstr("more disks were lost than the ledger covers"));
}

TEST_F(SuspectDisks, RaiseNoDoubtIfTheirWitnessIsBackWithItsDisk) {
  start({0, 1}, true);
  start({2});
  ASSERT_TRUE(comes_up(city, 8s));
  EXPECT_EQ(doubt(), "");
  EXPECT_EQ(count_entries(city, first_sites(5)), 1);
}

// Snapshots of whole disks leave the relays just what restarts would have.
class KnownBugOfSnapshots : public SuspectDisks {};

TEST_F(KnownBugOfSnapshots, TwoBesideAnEmptyDiskGiveNoSureBill) {
  start({0, 1});
  restart_empty(city, site(2));
  ASSERT_TRUE(comes_up(city, 8s));
  known_bug([&] { EXPECT_NE(doubt(), ""); });
}

TEST_F(KnownBugOfSnapshots, TwoBesideAMissingSiteGiveNoSureBillAfterEveryRelayHasRestarted) {
  start({0, 1, 3, 4});
  recover({site(2)});
  known_bug([&] { EXPECT_NE(doubt(), ""); });
}

}  // namespace
}  // namespace sidelink::ledger
