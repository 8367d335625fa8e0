// Downlinks that the cell loses just before their relay is killed. Nobody else has a count of them.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

// Of ten seeds together. The relay's disk is as slow as on an overloaded machine.
int64_t unbilled_if_killed_after(Duration gap) {
  const std::string text = fmt::format(R"(
    duration_s = 7
    city.sites = 3
    convoys = [{{count = 1, cars = 2, sites = [0], cellular.loss = 0}}]
    events = [{{at_s = 2, do = "slow_disk", site = [0, 1, 2], for_s = 3, ms = 100}},
              {{at_s = 3, do = "blackout", site = 0, for_s = 0.2, level = 0.1}},
              {{at_s = 3, do = "cut", site = [0, 1, 2], from = "cars", one_way = true, for_s = 0.2}},
              {{at_s = {}, do = "kill", site = [0, 1, 2], for_s = 1, disk = "power_loss"}}])",
                                       3.2 + to_seconds(gap));
  int64_t unbilled = 0;
  for (const check::Judgement& run : judged_seeds(scenario_from(text), 10)) {
    EXPECT_EQ(run.summary["violations"]["ledger"], 0) << run.verdict;
    unbilled += run.summary["ledger"]["short_bytes"].get<int64_t>() +
                run.summary["ledger"]["set_aside_bytes"].get<int64_t>();
  }
  return unbilled;
}

// Promise 4 leaves them aside. To save a count before sending would make repairs wait for a disk.
TEST(KnownBugOfDownlinks, ThoseThatAreLostJustBeforeTheirRelayIsKilledGoUnbilled) {
  EXPECT_EQ(unbilled_if_killed_after(500ms), 0);
  const int64_t unbilled = unbilled_if_killed_after(20ms);
  known_bug([&] { EXPECT_EQ(unbilled, 0); });
}

}  // namespace
}  // namespace sidelink::lab::sim
