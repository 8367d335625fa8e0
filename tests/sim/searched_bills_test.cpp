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

// A modem holds attaches while the clocks skip months. Their relay keeps no lasting list of those that it has
// answered.
TEST(KnownBugOfBills, ASearchedScenarioHasTheAnswersToOldAttachesUnderTheirDay) {
  known_bug([] { expect_right_bill(78000000155); });
}

}  // namespace
}  // namespace sidelink::lab::sim
