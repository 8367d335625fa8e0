// Viewers that join over a very bad radio while a relay is down, and what the search says of those that fail.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/sim/unavoidable.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

Scenario joining_at_loss(double level) {
  return scenario_from(fmt::format(R"(
    duration_s = 6
    city.sites = 3
    video.bitrate_mbps = 2
    direct = {{fade_loss = 0, burst_loss = 0}}
    convoys = [{{count = 8, sites = [0], join_s = [1, 1]}}]
    events = [{{at_s = 0, do = "kill", site = [0], for_s = 6}},
              {{at_s = 0, do = "blackout", site = [0], for_s = 5, level = {}}}])",
                                   level));
}

TEST(BadRadio, ViewersJoinInTimeThoughFourDatagramsInFiveAreLost) {
  for (const check::Judgement& judgement : judged_seeds(joining_at_loss(0.8), 10))
    EXPECT_THAT(judgement.verdict, testing::Not(testing::HasSubstr("no_path_before_joining")));
}

TEST(Unavoidable, ALateJoinIsNamedOnlyIfTheScheduleExplainsItAndStillFailsTheRun) {
  const Scenario scenario = joining_at_loss(0.97);
  size_t late = 0;
  for (const check::Judgement& judgement : judged_seeds(scenario, 3)) {
    for (const check::LateJoin& join : judgement.late_joins) {
      ++late;
      EXPECT_FALSE(judgement.passed);
      EXPECT_THAT(why_unavoidable(scenario, join), testing::Optional(testing::HasSubstr("lost 97%")));
      EXPECT_EQ(why_unavoidable(joining_at_loss(0.9), join), std::nullopt);
    }
  }
  EXPECT_GT(late, 0);
}

TEST(Unavoidable, ATenthOfASecondOfGoodRadioIsEnoughToJoin) {
  const auto named = [](Duration due) {
    return why_unavoidable(joining_at_loss(1), {CarId{1}, CarId{2}, Instant{2s}, Instant{due}}).has_value();
  };
  EXPECT_TRUE(named(5s));
  EXPECT_FALSE(named(5110ms));
}

}  // namespace
}  // namespace sidelink::lab::sim
