#include "car/path/relay_search.h"

#include <gmock/gmock.h>

#include "wire/fleet.h"

namespace sidelink::car {
namespace {

using testing::Each;
using testing::IsEmpty;
using testing::Ne;

constexpr SiteId kHome{4};  // the middle of nine
constexpr SiteId kOther{7};

struct RelaySearchTest : testing::Test {
  // Whom it tries in that time, if none answers.
  std::vector<SiteId> tries(const Situation& situation, Duration span) {
    search.update(situation, now);
    std::vector<SiteId> sites;
    for (const Instant end = now + span; now < end; now += 10ms) {
      if (now < search.due()) continue;
      sites.push_back(search.choice().value());
      search.note_tried(now);
    }
    return sites;
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  Context context{.config = {.city = std::make_shared<wire::City>(wire::City{1, wire::grid_sites(9)})},
                  .entropy = entropy,
                  .trust = fleet.trust()};
  RelaySearch search{context};
  Instant now{1h};
  const Situation silent{.home = kHome, .in_use = kHome, .trouble = Trouble::kSilent};
};

TEST_F(RelaySearchTest, ACarAtHomeAndWellTriesNothing) {
  EXPECT_THAT(tries({.home = kHome, .in_use = kHome}, 10s), IsEmpty());
}

TEST_F(RelaySearchTest, WhileNoneAnswersEveryRelayIsTriedWellWithinTwoSeconds) {
  for (int round = 0; round < 10; ++round) {
    const std::vector<SiteId> sites = tries(silent, 1500ms);
    EXPECT_EQ(std::set(sites.begin(), sites.end()).size(), 9);
    EXPECT_LE(sites.size(), 11);
  }
}

TEST_F(RelaySearchTest, ConvoysChooseEveryNeighbourAboutEqually) {
  std::map<SiteId, int> convoys;
  Situation situation = silent;
  for (uint32_t convoy = 0; convoy < 4000; ++convoy) {
    situation.convoy = CarId{4 * convoy};
    search.update(situation, now);
    ++convoys[search.choice().value()];
  }
  EXPECT_EQ(convoys.size(), 8);
  for (const auto& [site, count] : convoys) EXPECT_NEAR(count, 500, 100) << raw(site);
}

TEST_F(RelaySearchTest, ThePeersRelayIsTheFirstRefuge) {
  Situation situation = silent;
  situation.peer_site = kOther;
  EXPECT_EQ(tries(situation, 10ms).at(0), kOther);
}

TEST_F(RelaySearchTest, ARevokedRelayIsNeverTriedNorTheOneThatDrains) {
  fleet.revoke(wire::Role::kRelay, raw(kOther));
  context.trust = fleet.trust();
  const std::vector<SiteId> sites =
      tries({.home = kHome, .in_use = kHome, .trouble = Trouble::kDraining}, 5s);
  EXPECT_GE(sites.size(), 7);
  EXPECT_THAT(sites, Each(testing::AllOf(Ne(kOther), Ne(kHome))));
}

TEST_F(RelaySearchTest, AGuestTriesHomeSeldomAndReturnsOnlyIfItIsWell) {
  tries(silent, 10ms);
  EXPECT_THAT(tries({.home = kHome, .in_use = kOther}, 6s), testing::ElementsAre(kHome, kHome));
  EXPECT_TRUE(search.worth_moving(kHome, {}));
  EXPECT_FALSE(search.worth_moving(SiteId{0}, {}));
  EXPECT_FALSE(search.worth_moving(kHome, {.draining = true}));
  EXPECT_FALSE(search.worth_moving(kHome, {.isolated = true}));
  EXPECT_FALSE(search.worth_moving(kHome, {.peer_missing = true}));
}

TEST_F(RelaySearchTest, ACarCutOffFromItsPeerMovesOnlyWithinReachOfIt) {
  const Situation cut_off{
      .home = kHome, .in_use = kHome, .trouble = Trouble::kPeerMissing, .peer_site = kOther};
  EXPECT_THAT(tries(cut_off, 100ms), IsEmpty()) << "the peer may be moving by itself";
  EXPECT_EQ(tries(cut_off, 300ms).at(0), kOther);
  EXPECT_TRUE(search.worth_moving(SiteId{0}, {}));
  EXPECT_FALSE(search.worth_moving(SiteId{0}, {.peer_missing = true}));
}

TEST_F(RelaySearchTest, AmongFewRelaysASecondRoundFollowsAtOnceUnlessCreditIsScarce) {
  context.config.city = std::make_shared<wire::City>(wire::City{1, wire::grid_sites(3)});
  for (const bool thrifty : {false, true}) {
    RelaySearch few{context};
    few.update({.home = SiteId{0}, .in_use = SiteId{0}, .trouble = Trouble::kSilent}, now);
    for (int tried = 0; tried < 5; ++tried) few.note_tried(few.due(), thrifty);
    EXPECT_EQ(few.choice(), SiteId{0});
    EXPECT_EQ(few.due() - now < 700ms, !thrifty);
  }
}

TEST_F(RelaySearchTest, AReceiverDoesNotHoldOutForARelayThatReachesADeadOne) {
  const Situation cut_off{
      .home = kHome, .in_use = kHome, .trouble = Trouble::kPeerMissing, .peer_site = kOther};
  ASSERT_EQ(tries(cut_off, 400ms).at(0), kOther);
  EXPECT_FALSE(search.worth_moving(SiteId{0}, {.peer_missing = true}));
  tries(cut_off, 10s);
  EXPECT_TRUE(search.worth_moving(SiteId{0}, {.peer_missing = true}));
  EXPECT_FALSE(search.worth_moving(SiteId{0}, {.isolated = true, .peer_missing = true}));
  search.note_answered(kOther);
  EXPECT_FALSE(search.worth_moving(SiteId{0}, {.peer_missing = true}));
}

TEST_F(RelaySearchTest, ASiteThatIsNotInTheCityGivesNoChoice) {
  search.update({.home = SiteId{99}, .trouble = Trouble::kSilent}, now);
  EXPECT_EQ(search.choice(), std::nullopt);
}

}  // namespace
}  // namespace sidelink::car
