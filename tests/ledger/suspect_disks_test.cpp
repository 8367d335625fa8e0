// Disks that were put back while their only witness is missing or has lost its own.
#include <gmock/gmock.h>

#include "ledger/city_steps.h"
#include "support/known_bug.h"

namespace sidelink::ledger {
namespace {

using testing::HasSubstr;

class MissingWitness : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(comes_up(city));
    city.run_for(2s);
  }

  // Sites 0 to 2 acknowledge it. They stop, and 0 and 1 go back to before it.
  void lose_an_entry() {
    const std::array copies{city.nodes[site(0)].disk, city.nodes[site(1)].disk};
    ASSERT_TRUE(saves(city, site(2), {entry_of(7, 10)}));
    stop({0, 1, 2});
    city.run_for(4s);
    city.links.clear();
    for (const size_t i : {0, 1}) city.nodes[site(i)].disk = copies[i];
  }

  void stop(std::initializer_list<size_t> sites) {
    for (const size_t i : sites) city.stop(site(i));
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

TEST_F(MissingWitness, IsNeededIfItWasOneOfABareMajority) {
  stop({3, 4});
  city.run_for(4s);
  lose_an_entry();
  start({0, 1, 3, 4});
  recover({site(2)});
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
  EXPECT_TRUE(city.nodes[site(3)].replica->status().past_cover);
}

TEST_F(MissingWitness, IsDoneWithoutAfterPowerCutsOfAllThatRan) {
  for (const std::vector<SiteId>& dark : {std::vector{site(4)}, {site(3), site(4)}, {site(3), site(4)}}) {
    stop({0, 1, 2, 3, 4});
    city.run_for(4s);
    for (const SiteId id : first_sites(5 - dark.size())) ASSERT_TRUE(city.start(id));
    recover(dark);
    ASSERT_EQ(doubt(), "");
  }
}

TEST_F(MissingWitness, IsDoneWithoutIfItDiedLongBeforeTwoOthersRestarted) {
  stop({2});
  city.run_for(5s);
  start({0, 1});
  recover({site(2)});
  EXPECT_EQ(doubt(), "");
}

TEST_F(MissingWitness, IsDoneWithoutOnceAnEarlierSplitHasEnded) {
  stop({3, 4});
  city.run_for(4s);
  start({3, 4});
  city.run_for(2s);
  stop({2});
  start({0, 1, 3, 4});
  recover({site(2)});
  EXPECT_EQ(doubt(), "");
}

// The entry is lost while sites 3 and 4 are cut off.
class SuspectDisks : public MissingWitness {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(MissingWitness::SetUp());
    for (const size_t i : {3, 4}) cut_off(city, site(i), true);
    lose_an_entry();
  }
};

TEST_F(SuspectDisks, CountThoughEveryRelayHasRestarted) {
  start({0, 1, 3, 4});
  recover({site(2)});
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
}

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

TEST_F(SuspectDisks, StaySuspectWhileThoseThatWereLeftOutAreSilentAgain) {
  start({0, 1});
  recover({site(2)});
  for (const size_t i : {3, 4}) cut_off(city, site(i), true);
  city.run_for(6s);
  city.links.clear();
  city.run_for(3s);
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
}

TEST_F(MissingWitness, IsWaitedForOnceTheOperatorsWordIsTakenBack) {
  stop({2, 3});
  start({0, 1, 4});
  for (const size_t i : {0, 1, 4}) {
    ASSERT_TRUE(city.nodes[site(i)].replica->write_off(std::array{site(2)}));
    ASSERT_TRUE(city.nodes[site(i)].replica->write_off({}));
  }
  start({3});
  city.run_for(8s);
  EXPECT_THAT(doubt(), HasSubstr("still catching up"));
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
class KnownBugOfUnseenSnapshots : public MissingWitness {};

TEST_F(KnownBugOfSnapshots, TwoBesideAnEmptyDiskGiveNoSureBill) {
  start({0, 1});
  restart_empty(city, site(2));
  ASSERT_TRUE(comes_up(city, 8s));
  known_bug([&] { EXPECT_NE(doubt(), ""); });
}

// Every disk is then bit for bit that of a fleet that lost power at the moment of the snapshots.
TEST_F(KnownBugOfUnseenSnapshots, TwoThatWereTakenJustAsTheOtherHomesStoppedGiveNoSureBill) {
  stop({3, 4});
  lose_an_entry();
  start({0, 1, 3, 4});
  recover({site(2)});
  known_bug([&] { EXPECT_NE(doubt(), ""); });
}

}  // namespace
}  // namespace sidelink::ledger
