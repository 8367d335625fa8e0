// The whole product across midnight, with wrong wall clocks.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "lab/check/check.h"
#include "lab/scenario/file.h"
#include "lab/sim/clock_stories.h"
#include "lab/sim/simulate.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::sim {
namespace {

using Dates = testing::TestWithParam<const char*>;

TEST_P(Dates, NoOneWrongClockMovesAByteOrBillsItTwice) {
  const ScratchFolder folder;
  std::ofstream(folder / "s.toml") << fmt::format(R"(
    duration_s = 24
    midnight_at_s = 12
    city.sites = 1
    convoys = [{{count = 1, cars = 2}}]
    events = [{{{}}}])",
                                                  GetParam());
  ASSERT_TRUE(simulate(load_scenario(folder / "s.toml").value(), {folder / "out"}));
  const check::Judgement judgement = check::judge(folder / "out", 1).value();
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

void expect_each_byte_billed_once(const Scenario& scenario, const ScratchFolder& folder) {
  ASSERT_TRUE(simulate(scenario, {folder / "out"}));
  const check::Judgement judgement = check::judge(folder / "out", 1).value();
  EXPECT_EQ(judgement.summary["violations"]["ledger"], 0) << judgement.verdict;
  EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["over_bytes"], 0);
  EXPECT_GT(judgement.summary["ledger"]["frames_rescued"], 0);
}

TEST(WrongClocks, ARelayAndItsCarThatAreBothDaysOutBillNoByteTwice) {
  const ScratchFolder folder;
  std::ofstream(folder / "s.toml") << R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0, 1], handoff_every_s = [2, 3]}]
    events = [{at_s = 0, do = "relay_clock_step", site = [0], ms = -2.592e8},
              {at_s = 0, do = "clock_step", convoy = 0, car = 1, ms = 3.456e9}])";
  expect_each_byte_billed_once(load_scenario(folder / "s.toml").value(), folder);
}

using ManyWrongClocks = testing::TestWithParam<uint64_t>;

TEST_P(ManyWrongClocks, BillNoByteTwiceAndLoseNone) {
  const ScratchFolder folder;
  std::ofstream(folder / "s.toml") << fmt::format(R"(
    seed = {}
    duration_s = 12
    midnight_at_s = 6
    city.sites = 3
    convoys = [{{count = 2, cars = 3, handoff_every_s = [1, 4]}}])",
                                                  GetParam());
  Scenario scenario = load_scenario(folder / "s.toml").value();
  add_many_wrong_clocks(scenario, scenario.duration_s);
  std::ranges::stable_sort(scenario.events, {}, &Event::at);
  expect_each_byte_billed_once(scenario, folder);
}

INSTANTIATE_TEST_SUITE_P(, ManyWrongClocks, testing::Range<uint64_t>(1, 13));

}  // namespace
}  // namespace sidelink::lab::sim
