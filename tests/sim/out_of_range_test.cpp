// For a viewer that leaves the radio's range and comes back, a stream has only had a gap.
#include <gmock/gmock.h>

#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

void expect_the_cap_to_hold(const std::string& text) {
  Scenario scenario = scenario_from(text);
  for (scenario.seed = 1; scenario.seed <= 4; ++scenario.seed)
    EXPECT_THAT(judged_run(scenario, 1).verdict, testing::HasSubstr("held    Cellular bytes stay under"));
}

TEST(OutOfRange, TheCapHoldsAcrossTheGapOfAStreamWhoseViewerComesBack) {
  for (const double away_s : {13.5, 14.5, 16.0, 25.0}) {
    SCOPED_TRACE(away_s);
    expect_the_cap_to_hold(fmt::format(R"(
      duration_s = {}
      convoys = [{{count = 3, receivers = 1}}]
      events = [{{at_s = 12, do = "blackout", site = [0, 1, 2], for_s = {}, level = 1}}])",
                                       away_s + 25, away_s));
  }
}

TEST(OutOfRange, AViewerThatIsBackShowsTheFirstWholeFrame) {
  expect_no_breach(R"(
    duration_s = 16
    video.bitrate_mbps = 1
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 3, sites = [0]}]
    events = [{at_s = 2, do = "blackout", site = [0], for_s = 13, level = 1}])",
                   "failover.direct_video_interrupted", 10);
}

}  // namespace
}  // namespace sidelink::lab::sim
