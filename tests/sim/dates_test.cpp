// The whole product across midnight, with one wrong wall clock, in the smallest city.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "lab/check/check.h"
#include "lab/scenario/file.h"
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

}  // namespace
}  // namespace sidelink::lab::sim
