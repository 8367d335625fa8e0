// The time that a real camera and codec take, with the whole product in virtual time.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/world/footage.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

// The summary's figures for frames, on a link without bursts. Every promise must hold.
nlohmann::json frames_of(const std::string& video, int convoys = 4, double duration_s = 8) {
  const check::Judgement judgement =
      judged_run(scenario_from(fmt::format(
                     "duration_s = {}\ndirect.burst_loss = 0\nconvoys = [{{ count = {}, receivers = 1 }}]\n"
                     "[video]\ncapture_ms = 8\ndecode_ms = 2.5\n{}",
                     duration_s, convoys, video)),
                 1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["frames"];
}

TEST(RealCar, WholeFramesAreChargedOneStageAfterAnother) {
  const nlohmann::json stages = frames_of("encode_ms = 6")["stages_ms"]["whole"];
  EXPECT_NEAR(stages["camera"], 8, 0.01);
  EXPECT_NEAR(stages["encoding"], 6, 0.05);
  EXPECT_NEAR(stages["decoding"], 2.5, 0.1);
}

TEST(RealCar, ATileIsChargedByItsBytesAsWellAsItsArea) {
  const VideoSpec video{.built_in = true};
  const auto work = [&](size_t bytes) { return codec_work(video, Bytes(bytes, 24)); };  // a tenth of the area
  EXPECT_NEAR(work(1667), 0.1, 0.001);
  EXPECT_NEAR(work(3333), 0.155, 0.001);
  EXPECT_NEAR(work(16'667), 0.2, 0.001);
}

TEST(RealCar, TilesOverlapTheStagesAndSoSaveFrames) {
  const nlohmann::json whole = frames_of("encode_ms = 6", 12);
  const nlohmann::json tiled = frames_of("encode_ms = 6\nbuilt_in = true", 12);
  EXPECT_LT(tiled["age_ms"]["p50"], whole["age_ms"]["p50"].get<double>() - 5);
  EXPECT_LT(tiled["stages_ms"]["repaired"]["decoding"], 1.2);
  EXPECT_LT(tiled["missed_share"], 0.7 * whole["missed_share"].get<double>());
  EXPECT_EQ(tiled["view_share"], 1);
}

TEST(RealCar, RowsThatComeDuringTheReadoutGetTilesOnTheAirSooner) {
  for (const std::string source : {"built_in = true", "file = \"road\"\nwidth = 640\nheight = 360"}) {
    const auto age = [&](int readout_ms) -> double {
      return frames_of(fmt::format("encode_ms = 6\nreadout_ms = {}\n{}", readout_ms, source), 1,
                       1)["age_ms"]["p50"];
    };
    EXPECT_THAT(age(0) - age(6), testing::AllOf(testing::Gt(2.5), testing::Lt(6))) << source;
  }
  // A frame in one piece needs its last row.
  EXPECT_NEAR(frames_of("encode_ms = 6\nreadout_ms = 6")["stages_ms"]["whole"]["encoding"], 6, 0.05);
}

TEST(RealCar, LatePacketsAreBoughtWhileTheBudgetIsIdleAndNotOnceItIsTight) {
  const auto spurious_share = [](double budget_percent) {
    Scenario scenario = scenario_from(R"(duration_s = 20
      direct.burst_loss = 0
      video = { capture_ms = 8, encode_ms = 6, decode_ms = 2.5, built_in = true }
      convoys = [{ count = 40, receivers = 1 }])");
    scenario.policy.budget_percent = budget_percent;
    return judged_run(scenario, 1).summary["cellular"]["spurious_share"].get<double>();
  };
  EXPECT_GT(spurious_share(16), 2 * spurious_share(4));
}

TEST(RealCar, AComputerTooSlowForFullFramesShowsReducedOnes) {
  EXPECT_EQ(frames_of("encode_ms = 45\nbuilt_in = true")["shown"], 0);
  const nlohmann::json narrowed = frames_of("encode_ms = 45\nbuilt_in = true\nadaptive = true");
  EXPECT_LT(narrowed["missed_share"], 0.2);
  EXPECT_LT(narrowed["view_share"], 0.3);
}

TEST(RealCar, AClipsTilesAreChargedOneByOne) {
  const nlohmann::json frames =
      frames_of("encode_ms = 6\nfile = \"road\"\nwidth = 640\nheight = 360\nbitrate_mbps = 2", 1, 1);
  EXPECT_LT(frames["missed_share"], 0.3);
  EXPECT_LT(frames["stages_ms"]["whole"]["encoding"], 4);
  EXPECT_LT(frames["stages_ms"]["whole"]["decoding"], 2);
}

// The checker allows each frame the usual time to decode, so all have the usual size.
TEST(StalledSender, ALateFrameDoesNotHoldUpTheDecoderForATimelyOne) {
  expect_no_breach(R"(
    duration_s = 3
    video = {bitrate_mbps = 0.25, built_in = true, decode_ms = 8, size_spread = 0}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1}]
    events = [{at_s = 2, do = "pause_car", convoy = 0, car = 0, for_s = 0.07}])",
                   "failover.direct_video_interrupted", 30);
}

}  // namespace
}  // namespace sidelink::lab::sim
