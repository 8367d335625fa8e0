// Whole cars at blind corners: their fixes, offers, choices, streams and repairs.
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

check::Judgement at_corner(const std::string& keys, const std::string& more = "") {
  return judged_run(scenario_from("duration_s = 14\ndirect.burst_loss = 0\n" + more +
                                  "\n[[convoys]]\ncount = 3\ncorner = { " + keys + " }"),
                    1);
}

TEST(AtACorner, EachLayoutsCameraIsOnTheScreenInTimeAndNoDecoyIs) {
  for (const std::string layout : {"crossing", "tee", "bend", "roundabout"}) {
    const check::Judgement run =
        at_corner("layout = '" + layout + "', cameras = ['bridge', 'roadside', 'dead_end']");
    EXPECT_TRUE(run.passed) << run.verdict;
    EXPECT_GT(run.summary["corners"]["due"], 0) << layout;
    EXPECT_EQ(run.summary["corners"]["shown_in_time"], run.summary["corners"]["due"]) << layout;
  }
}

TEST(AtACorner, BuildingsThatHideACameraUntilTheCornerLeaveNoViewDue) {
  const check::Judgement run = at_corner("layout = 'tee', cameras = ['stopped'], hidden_range_m = [10, 10]");
  EXPECT_TRUE(run.passed) << run.verdict;
  EXPECT_EQ(run.summary["corners"]["due"], 0);
  const check::Judgement heard = at_corner("layout = 'tee', cameras = ['stopped']");
  EXPECT_EQ(heard.summary["corners"]["due"], 3);
  EXPECT_LT(run.summary["frames"]["shown"].get<int>(), heard.summary["frames"]["shown"].get<int>() / 2);
}

TEST(AtACorner, AViewerThatIsKilledOnItsWayChoosesAgain) {
  const check::Judgement run =
      at_corner("layout = 'tee', cameras = ['roadside']",
                "events = [{ at_s = 5, do = 'kill_car', convoy = 0, car = 1, for_s = 1 }]");
  EXPECT_TRUE(run.passed) << run.verdict;
  EXPECT_EQ(run.summary["corners"]["drives"], 3);
  EXPECT_EQ(run.summary["corners"]["shown_in_time"], 3);
}

}  // namespace
}  // namespace sidelink::lab::sim
