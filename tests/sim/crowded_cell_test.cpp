#include <fmt/format.h>

#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

// In a crowded cell, whose relay also serves two quiet ones with so many streams each.
double frames_rescued(int quiet_streams, bool named) {
  const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
    duration_s = 8
    city = {{sites = 1, cells_per_site = 3, cell_uplink_mbps = 4}}
    convoys = [{{count = 40, cell = 1, names_cell = {0}}}, {{count = {1}, cell = 2, names_cell = {0}}},
               {{count = {1}, cell = 3, names_cell = {0}}}])",
                                                                          named, quiet_streams)),
                                                1);
  return judgement.summary["groups"][0]["frames"]["rescued"];
}

TEST(CrowdedCell, DoesAsWellBesideQuietOnesAsWithARelayOfItsOwn) {
  const double alone = frames_rescued(0, true);
  const double named = frames_rescued(8, true);
  EXPECT_GT(named, 0.88 * alone);
  EXPECT_GT(named, 1.07 * frames_rescued(8, false));
}

}  // namespace
}  // namespace sidelink::lab::sim
