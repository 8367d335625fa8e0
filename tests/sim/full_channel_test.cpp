// The whole product on channels that are past their capacity.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/record/archive.h"
#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

auto summary_of(const std::string& video, const std::string& direct, const std::string& convoys,
                bool resend = false) {
  const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
    duration_s = 15
    direct_resend = {}
    video = {{built_in = true, adaptive = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5, {}}}
    direct = {{delay_ms = [0.3, 0.9], burst_loss = 0, {}}}
    convoys = [{{{}}}])",
                                                                          resend, video, direct, convoys)),
                                                1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["groups"][0];
}

const std::string kJam = "count = 3, channel = 3, chain = true, cars = 12, receivers = 1, beacons = true, ";

TEST(FullChannel, FreshReferencesLetSixTownsShareIt) {
  const auto frames =
      summary_of("detail = 1.7", "fade_loss = 0", "count = 6, channel = 6, start_s = [0, 1]")["frames"];
  EXPECT_LT(frames["missed_share"].get<double>(), 0.08);
}

TEST(FullChannel, AJamHasTwiceTheViewsAtHalfTheRateAndResendsGoOn) {
  // No frame of this scene fits one packet.
  const auto summary = summary_of("detail = 1.25", "turns = true", kJam + "start_s = [0, 2]", true);
  EXPECT_GT(summary["frames"]["causes"]["skipped"].get<int>(), 1000);
  EXPECT_GT(summary["frames"]["unsent_share"].get<double>(),
            summary["channel"]["waiting_share"].get<double>());
  EXPECT_LT(summary["channel"]["waiting_share"].get<double>(), 0.65);
  EXPECT_LT(summary["channel"]["served_missed_share"].get<double>(), 0.15);
}

// Such frames are often lost, so the next are key frames, and a channel that is overfilled once stays so.
TEST(FullChannel, AJamInADetailedSceneSparesTheBeacons) {
  const auto summary = summary_of("detail = 2.6", "turns = true", kJam + "start_s = [0, 5]");
  EXPECT_LT(summary["direct"]["beacon_loss"].get<double>(), 0.17);
}

TEST(KnownBugOfJams, ADetailedSceneCostsAtMostTwelvePercentOfBeaconsAsTheChannelFills) {
  double worst = 0;
  for (const check::Judgement& each : judged_seeds(scenario_from(R"(
    duration_s = 8
    video = {built_in = true, adaptive = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5, detail = 3.4}
    direct.delay_ms = [0.3, 0.9]
    convoys = [{)" + kJam + "start_s = [0, 2]}]"),
                                                   2))
    worst = std::max(worst, each.summary["direct"]["beacon_loss"].get<double>());
  known_bug([&] { EXPECT_LE(worst, 0.12); });
}

TEST(FullChannel, ThinStreamsSpendWhatTheyEarnOnRepairs) {
  const auto summary = summary_of("detail = 1", "turns = true", kJam + "start_s = [0, 2]");
  EXPECT_GT(summary["cellular"]["repair_share"].get<double>(), 0.028);
}

TEST(FullChannel, EachOfThreeReceiversHasRescuesWhereBeaconsAloneFillTheChannel) {
  expect_no_breach(R"(
    duration_s = 12
    video = {built_in = true, adaptive = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}
    direct.delay_ms = [0.3, 0.9]
    convoys = [{count = 33, channel = 33, beacons = true, start_s = [0, 5], session_s = [6, 16]}])",
                   "failover.rescues_stopped", 20);
}

TEST(FullChannel, AnUrgentViewDoesNotWaitInAJam) {
  const auto frames = summary_of(
      "detail = 1", "turns = true",
      kJam + "start_s = [0, 5], session_s = [3, 9], idle_s = [1, 3], urgent_share = 0.3")["frames"];
  EXPECT_LT(frames["urgent_first_ms_p90"].get<double>(), 800);
  EXPECT_GT(frames["first_ms_p99"].get<double>(), 3000);
}

std::vector<check::Judgement> at_three_percent(double detail) {
  return judged_seeds(scenario_from(fmt::format(R"(
    duration_s = 15
    video = {{built_in = true, adaptive = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5, detail = {}}}
    direct = {{delay_ms = [0.3, 0.9], burst_loss = 0, station_share = 0.03}}
    convoys = [{{count = 2, channel = 2}}])",
                                                detail)),
                      8);
}

int frames_dropped(const std::vector<check::Judgement>& runs) {
  int dropped = 0;
  for (const check::Judgement& each : runs) dropped += each.summary["frames"]["causes"].value("not_sent", 0);
  return dropped;
}

// A stream that spends its second's share early falls silent for so long that it ends.
TEST(FullChannel, AStreamAtItsCarsLimitSkipsEvenlyAndGoesOn) {
  const std::vector<check::Judgement> runs = at_three_percent(1.6);
  double blank = 0;
  for (const check::Judgement& each : runs) {
    EXPECT_TRUE(each.passed) << each.verdict;
    blank += each.summary["frames"]["blank_share"].get<double>() / static_cast<double>(runs.size());
  }
  EXPECT_LT(frames_dropped(runs), 40);
  EXPECT_LT(blank, 0.02);
}

TEST(KnownBugOfLimits, ADetailedSceneLosesNoFrameThatWasMade) {
  const int dropped = frames_dropped(at_three_percent(2));
  known_bug([&] { EXPECT_EQ(dropped, 0); });
}

TEST(FullChannel, CarsKeepToThreePercentOfEverySecondAndStillGiveAView) {
  const auto frames = summary_of(
      "detail = 1", "station_share = 0.03",
      "count = 4, channel = 4, start_s = [0, 1], session_s = [3, 6], idle_s = [1, 2]", true)["frames"];
  EXPECT_LT(frames["missed_share"].get<double>(), 0.5);
  EXPECT_LT(frames["blank_share"].get<double>(), 0.08);
}

// One stream fills the channel, and its key frames take over 40 ms. Ten viewers wait, and say so every 3 s.
// That is no multiple of seven frames, so their joins come due at every point between two key frames.
TEST(FullChannel, ViewersThatWaitKeepTheirJoinsOutOfKeyFrames) {
  constexpr size_t kConvoys = 6;
  const ScratchFolder folder;
  ASSERT_TRUE(simulate(scenario_from(R"(
    duration_s = 25
    video = {bitrate_mbps = 6, keyframe_every = 7, keyframe_on_request = false, keyframe_ratio = 3.5, adaptive = false}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 6, channel = 6, receivers = 2, start_s = [0, 1]}])"),
                       {folder / "out", 1}));
  const auto archive = record::Archive::open(folder / "out").value();
  std::vector<Instant> keys;
  std::vector<Instant> joins;
  for (uint32_t convoy = 0; convoy < kConvoys; ++convoy) {
    const auto records = archive.read_convoy(convoy).value();
    for (const auto& frame : records.all<record::DirectFrame>())
      if (frame.packets > 55) keys.push_back(frame.at);
    for (const auto& message : records.all<record::DirectMessage>())
      if (message.kind == record::DirectKind::kJoin) joins.push_back(message.at);
  }
  ASSERT_GT(keys.size(), 25U);
  // By then every stream has a place or waits for one.
  std::erase_if(joins, [&](Instant at) { return at < keys.front() + 2s; });
  ASSERT_GE(joins.size(), 30U);
  // A key frame is known for one once its first packet has been heard.
  const auto is_in_key_frame = [&](Instant at) {
    return std::ranges::any_of(keys, [&](Instant key) { return at > key + 5ms && at < key + 38ms; });
  };
  EXPECT_EQ(std::ranges::count_if(joins, is_in_key_frame), 0);
}

}  // namespace
}  // namespace sidelink::lab::sim
