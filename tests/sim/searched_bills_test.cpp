// Wrong bills that the fault search has found.
#include <gmock/gmock.h>

#include "lab/sim/random_scenario.h"
#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

void expect_right_bill(uint64_t seed) {
  EXPECT_THAT(judged_run(random_scenario(seed), 1).verdict,
              testing::Not(testing::ContainsRegex("ledger.(incomplete|wrong_day)")));
}

TEST(SearchedBills, HaveTheTriesOfAViewerThatLeftWithNoSeat) { expect_right_bill(770000195); }

TEST(SearchedBills, HaveAStrangersAttachThatWaitedAtAPausedRelay) { expect_right_bill(77000001511); }

TEST(SearchedBills, HaveTheBytesOfASlowStreamThatMeetsABlackoutCutsAndLostDisks) {
  expect_right_bill(840001817);
}

TEST(SearchedBills, HaveTheTriesOfASearchThatOneAnswerInterrupted) { expect_right_bill(79000000326); }

// The only relay is dead and the radio is out from before the missing uplinks until both cars lose their
// disks.
TEST(KnownBugOfBills, ASearchedScenarioLeavesNoCountOfItsTriesAtADeadRelay) {
  known_bug([] { expect_right_bill(77000000864); });
}

// A relay's first answer to a thin stream's car is lost, and it dies within 100 ms of its second, which comes
// at about 14.6 s.
TEST(KnownBugOfBills, AnAnswerIsBilledThoughAnEarlierOneWasLostAndItsRelayDiesAtOnce) {
  const auto whole = testing::Not(testing::HasSubstr("[ledger.incomplete]"));
  Scenario scenario = random_scenario(93000010771);
  const auto kill = std::ranges::find(scenario.events, RunTime{11402ms}, &Event::at);
  ASSERT_NE(kill, scenario.events.end());
  std::string verdict;
  for (kill->at = 14s; kill->at < 16s && testing::Value(verdict, whole); kill->at += 40ms)
    verdict = judged_run(scenario, 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, whole); });
}

// A modem holds attaches while the clocks skip months. Their relay keeps no lasting list of those that it has
// answered.
TEST(KnownBugOfBills, ASearchedScenarioHasTheAnswersToOldAttachesUnderTheirDay) {
  known_bug([] { expect_right_bill(78000000155); });
}

// A relay sends two receipts that are lost, and loses power 1.3 s later. It is cut off for the first 0.4 s,
// and its syncs take 667 ms, so their count reaches no disk.
TEST(KnownBugOfBills, ALostDownlinkIsBilledThoughItsRelaysSyncsTakeMostOfItsLastSecond) {
  known_bug([] { expect_right_bill(81000000059); });
}

// A lone sender reaches only a relay that is cut off. The car's disk goes back, and then the relay's is lost.
TEST(KnownBugOfBills, WhatACutOffRelayDeliveredIsBilledThoughBothEndsLoseTheirDisks) {
  known_bug([] { expect_right_bill(82000000907); });
}

// The bill is right: the answer to an undated attach is undated too. But that relay lags, so another has
// given the car a date by then, and the checker goes by the time of the answer and not by that of its attach.
TEST(KnownBugOfTheChecker, ALateAnswerToAnUndatedAttachMayBeUndated) {
  known_bug([] { expect_right_bill(83000000307); });
}

}  // namespace
}  // namespace sidelink::lab::sim
