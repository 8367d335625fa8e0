// Wrong bills that the fault search has found, and that nobody has traced yet.
#include <gmock/gmock.h>

#include "lab/sim/random_scenario.h"
#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

using KnownBugOfBills = testing::TestWithParam<uint64_t>;

TEST_P(KnownBugOfBills, ASearchedScenarioEndsShortOrUnderTheWrongDay) {
  const std::string verdict = judged_run(random_scenario(GetParam()), 1).verdict;
  known_bug(
      [&] { EXPECT_THAT(verdict, testing::Not(testing::ContainsRegex("ledger.(incomplete|wrong_day)"))); });
}

INSTANTIATE_TEST_SUITE_P(, KnownBugOfBills, testing::Values(770000195, 77000000864, 77000001511, 78000000155),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace sidelink::lab::sim
