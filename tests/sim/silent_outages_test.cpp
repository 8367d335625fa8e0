// A car whose software never says that its modem has no service sees an outage only as loss.
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

void expect_every_promise_kept(const std::string& text) {
  Scenario scenario = scenario_from("duration_s = 14\ncellular.silent_outages = true\n" + text);
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    const check::Judgement judgement = judged_run(scenario, 1);
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
    EXPECT_GT(judgement.summary["frames"]["rescued"], 0);
  }
}

TEST(SilentOutages, AtEachHandoffBreakNoPromise) {
  expect_every_promise_kept(R"(
    cellular.handoff_outage_ms = [20, 300]
    cellular.handoff_new_address = true
    convoys = [{count = 2, handoff_every_s = [2, 4]}])");
}

TEST(SilentOutages, OfAWholeCellBreakNoPromiseThoughItsRelayDiesMeanwhile) {
  expect_every_promise_kept(R"(
    convoys = [{count = 2, sites = [0]}]
    events = [{at_s = 3, do = "cell_outage", site = 0, for_s = 5},
              {at_s = 6, do = "kill", site = 0, for_s = 8}])");
}

}  // namespace
}  // namespace sidelink::lab::sim
