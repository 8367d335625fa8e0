// A run that is steered while it goes, through the Supervisor's own interface.
#include <gtest/gtest.h>

#include "lab/report/report.h"
#include "lab/run/picture_tap.h"
#include "lab/run/supervisor.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::run {
namespace {

TEST(LiveRun, TakesABlackoutAHandoffAndAKill) {
  const ScratchFolder folder;
  const Scenario scenario{
      .name = "live",
      .duration_s = 8,
      .groups = {{.count = 1, .receivers = 1, .cars = 2, .direct = {.fade_loss = 0, .burst_loss = 0}}}};
  node::EventLoop loop;
  std::optional<Result<Outcome>> outcome;
  const auto run = Supervisor::start(loop, scenario, {.folder = folder.path()}, [&](const auto& ended) {
                     outcome = ended;
                     loop.stop();
                   }).value();
  const auto run_until = [&](RunTime time) {
    while (!outcome && run->progress().now.value_or(-1s) < time) loop.run(node::system_now() + 10ms);
  };
  EXPECT_FALSE(run->black_out(SiteId{0}, 1s)) << "before the start";

  run_until(1s);
  EXPECT_FALSE(run->kill_relay(SiteId{3}, 1s));
  EXPECT_FALSE(run->hand_off(1, SiteId{1}));
  EXPECT_TRUE(run->black_out(SiteId{0}, 1s));
  run_until(2s);
  EXPECT_TRUE(run->hand_off(0, SiteId{1}));
  run_until(4s);
  EXPECT_TRUE(run->kill_relay(SiteId{1}, 3s));
  run_until(5s);
  EXPECT_EQ(run->progress().sites[1].state, RelayState::kDown);
  run_until(kEndOfTime);
  ASSERT_TRUE(*outcome) << outcome->error().message;

  Progress progress = run->progress();
  EXPECT_GT(progress.cars["handoffs"], 0);
  EXPECT_GT(progress.cars["failovers"], 0);
  const check::Judgement judgement = report::judge_and_report(folder.path()).value();
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_NEAR(judgement.summary["frames"]["ceiling"]["direct_only_missed_share"], 1.0 / 8, 0.05);
}

TEST(LiveRun, AReceiverPublishesTheCamerasOwnPictures) {
  const ScratchFolder folder;
  const std::string clip = folder / "clip.mkv";
  ASSERT_EQ(std::system(fmt::format("ffmpeg -v error -f lavfi -i testsrc=d=1:s=320x180 '{}'", clip).c_str()),
            0);
  const Scenario scenario{
      .name = "clip",
      .duration_s = 60,
      .groups = {
          {.count = 1, .receivers = 1, .cars = 2, .video = {.bitrate_mbps = 1, .fps = 10, .file = clip}}}};
  node::EventLoop loop;
  bool ended = false;
  const auto run = Supervisor::start(loop, scenario, {.folder = folder.path(), .pictures = true},
                                     [&](const auto& /*outcome*/) { ended = true; })
                       .value();
  std::set<uint64_t> pictures_seen;
  while (!ended && pictures_seen.size() < 3) {
    loop.run(node::system_now() + 20ms);
    const auto camera = PictureTap::open(ViewId{CarId{1}, CarId{1}}.file(folder.path()));
    const auto screen = PictureTap::open(ViewId{CarId{2}, CarId{1}}.file(folder.path()));
    if (!camera || !screen) continue;
    const FrameNumber number = screen->newest().value();
    const auto taken = camera->read(number);
    const auto shown = screen->read(number);
    if (!taken || !shown) continue;
    EXPECT_EQ(media::pixel_hash(*shown), media::pixel_hash(*taken));
    pictures_seen.insert(media::pixel_hash(*shown));
  }
  EXPECT_EQ(pictures_seen.size(), 3);
}

}  // namespace
}  // namespace sidelink::lab::run

// A Supervisor starts its workers from the program that it is in.
int main(int argc, char** argv) {
  if (argc > 1 && std::string_view(argv[1]) == "role")
    return sidelink::lab::run::serve_parent().value_or(false) ? 0 : 1;
  testing::InitGoogleTest(&argc, argv);
  return RUN_ALL_TESTS();
}
