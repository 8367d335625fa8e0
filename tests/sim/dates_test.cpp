// The whole product across midnight, with wrong wall clocks.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/clock_stories.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

using Dates = testing::TestWithParam<const char*>;

TEST_P(Dates, NoOneWrongClockMovesAByteOrBillsItTwice) {
  const std::string text = fmt::format(R"(
    duration_s = 24
    midnight_at_s = 12
    city.sites = 1
    convoys = [{{count = 1, cars = 2}}]
    events = [{{{}}}])",
                                       GetParam());
  const check::Judgement judgement = judged_run(scenario_from(text));
  EXPECT_EQ(judgement.summary["violations"]["ledger"], 0) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["over_bytes"], 0);
  EXPECT_GT(judgement.summary["ledger"]["frames_rescued"], 0);
}

INSTANTIATE_TEST_SUITE_P(
    , Dates,
    testing::Values(R"(at_s = 0, do = "clock_step", convoy = 0, car = 0, ms = -1.893455e12)",
                    R"(at_s = 0, do = "clock_step", convoy = 0, car = 1, ms = 8.64e7)",
                    R"(at_s = 0, do = "relay_clock_step", site = 0, ms = -2.592e8)",
                    R"(at_s = 5, do = "relay_clock_step", site = 0, ms = 3e10)"));

void expect_each_byte_billed_once(const Scenario& scenario) {
  const check::Judgement judgement = judged_run(scenario);
  EXPECT_EQ(judgement.summary["violations"]["ledger"], 0) << judgement.verdict;
  EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["over_bytes"], 0);
  EXPECT_GT(judgement.summary["ledger"]["frames_rescued"], 0);
}

TEST(WrongClocks, ARelayAndItsCarThatAreBothDaysOutBillNoByteTwice) {
  const std::string text = R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0, 1], handoff_every_s = [2, 3]}]
    events = [{at_s = 0, do = "relay_clock_step", site = [0], ms = -2.592e8},
              {at_s = 0, do = "clock_step", convoy = 0, car = 1, ms = 3.456e9}])";
  expect_each_byte_billed_once(scenario_from(text));
}

TEST(HeldUplink, IsAnsweredUnderTheDayOnWhichItArrives) {
  Scenario scenario = scenario_from(R"(
    duration_s = 30
    midnight_at_s = 9
    convoys = [{count = 2, sites = [0]}]
    events = [{at_s = 3.5, do = "stall_uplink", for_s = 20, convoy = 0, car = 0},
              {at_s = 3.5, do = "stall_uplink", for_s = 20, convoy = 1, car = 1}])");
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed)
    EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.wrong_day]")));
}

using ManyWrongClocks = testing::TestWithParam<uint64_t>;

TEST_P(ManyWrongClocks, BillNoByteTwiceAndLoseNone) {
  const std::string text = fmt::format(R"(
    seed = {}
    duration_s = 12
    midnight_at_s = 6
    city.sites = 3
    convoys = [{{count = 2, cars = 3, handoff_every_s = [1, 4]}}])",
                                       GetParam());
  Scenario scenario = scenario_from(text);
  add_many_wrong_clocks(scenario, scenario.duration_s);
  std::ranges::stable_sort(scenario.events, {}, &Event::at);
  expect_each_byte_billed_once(scenario);
}

INSTANTIATE_TEST_SUITE_P(, ManyWrongClocks, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace sidelink::lab::sim
