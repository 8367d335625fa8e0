// The whole product with several streams on one channel.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/check/convoy.h"
#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

Scenario channel_of(int streams, int seconds, const std::string& keys = "", const std::string& events = "") {
  return scenario_from(fmt::format(R"(
    duration_s = {1}
    events = [{3}]
    video = {{adaptive = true, built_in = true}}
    direct = {{delay_ms = [0.3, 0.9], reorder_share = 0, fade_loss = 0, burst_loss = 0}}
    [[convoys]]
    count = {0}
    channel = {0}
    start_s = [0, 1]
    {2})",
                                   streams, seconds, keys, events));
}

TEST(SharedChannel, SixStreamsTakeTurnsAndEvenShares) {
  const check::Judgement judgement = judged_run(channel_of(6, 8));
  const auto& group = judgement.summary["groups"][0];
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_LT(group["frames"]["missed_share"], 0.04);
  EXPECT_GT(group["video"]["mbps_mean"], 1.0);
  EXPECT_GT(group["channel"]["fairness_min"], 0.9);
  EXPECT_EQ(group["frames"]["shrunk_without_trouble"], 0);
  EXPECT_GT(judged_run(channel_of(6, 4, "direct.turns = false")).summary["frames"]["missed_share"], 0.1);
}

TEST(SharedChannel, ALoneStreamsReceiversDoNotSpoilItsFrames) {
  const auto video_loss = [](const std::string& keys) {
    const Scenario scenario = channel_of(
        1, 15, "video.adaptive = false\ndirect.fade_loss = 0.02\ndirect.reorder_share = 0.02\n" + keys);
    return judged_run(scenario).summary["direct"]["video_loss"].get<double>();
  };
  EXPECT_LT(video_loss(""), 0.025);
  EXPECT_GT(video_loss("direct.turns = false\ndirect.priority = false"), 0.028);
}

TEST(SharedChannel, TriggeredCamerasMoveApartUntilNoFrameWaits) {
  const auto age_ms = [](const std::string& keys) {
    Scenario scenario = channel_of(3, 12, keys);
    scenario.groups.front().start_s = {0, 0.004};
    const check::Judgement judgement = judged_run(scenario);
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
    return judgement.summary["frames"]["age_ms"]["p50"].get<double>();
  };
  EXPECT_LT(age_ms("video.triggered = true"), age_ms("") - 4);
}

TEST(SharedChannel, TurnsHoldOnRadiosWithALongDelay) {
  const check::Judgement judgement = judged_run(channel_of(7, 8, "direct.delay_ms = [1.5, 3]"));
  EXPECT_LT(judgement.summary["frames"]["missed_share"], 0.05);
}

TEST(SharedChannel, ThreeStreamsLeaveRoomForBeacons) {
  const check::Judgement judgement = judged_run(channel_of(3, 6, "beacons = true"));
  EXPECT_GT(judgement.summary["direct"]["beacon_loss"], 0.01);
  EXPECT_LT(judgement.summary["direct"]["beacon_loss"], 0.1);
}

TEST(SharedChannel, RepeatsExactlyWithAnyNumberOfThreads) {
  const Scenario scenario = channel_of(4, 2, "road_spacing_m = 300");
  EXPECT_EQ(judged_run(scenario, 1).summary, judged_run(scenario, 2).summary);
}

TEST(SharedChannel, RecoversFromABlackoutThatHidEveryStreamFromEveryOther) {
  const check::Judgement judgement =
      judged_run(channel_of(7, 8, "", R"({at_s = 2, do = "blackout", for_s = 3, site = [0, 1, 2]})"));
  EXPECT_LT(judgement.charts["missed"][7].get<double>(), 0.05 * judgement.charts["due"][7].get<double>());
}

// Frames that are not our encoder's take four packets at the least, which leaves fewer places.
void expect_all_to_pass_at_both_sizes(Scenario scenario, int seeds) {
  expect_all_to_pass(scenario, seeds);
  scenario.groups.front().video.built_in = false;
  expect_all_to_pass(scenario, seeds);
}

TEST(SharedChannel, StreamsThatComeAndGoQuicklyLeaveNoPlaceUnused) {
  expect_all_to_pass_at_both_sizes(
      channel_of(5, 40, "direct.channel_share = 0.3\nsession_s = [0.2, 4]\nreceivers = 1"), 3);
}

// On a road, the notice of a distant stream's end is often lost.
TEST(SharedChannel, StreamsThatEndUnheardHoldNoOtherUp) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 30
    video = {adaptive = true, built_in = true}
    direct.channel_share = 0.12
    convoys = [{count = 6, channel = 6, receivers = 1, road_spacing_m = 250, session_s = [0.2, 4]}])");
  expect_all_to_pass_at_both_sizes(scenario, 10);
}

TEST(SharedChannel, ThePlaceOfAKilledSenderIsFreeWithinASecond) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 10
    video = {adaptive = true, built_in = true}
    direct.channel_share = 0.12
    convoys = [{count = 2, channel = 2}]
    events = [{at_s = 3, do = "kill_car", convoy = 0, car = 0, for_s = 5}])");
  expect_all_to_pass_at_both_sizes(scenario, 20);
}

TEST(SharedChannel, TheLedgerHasTheFramesThatWereDueWhileStreamsCameAndWent) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 12
    video = {bitrate_mbps = 2, adaptive = true, built_in = true}
    convoys = [{count = 3, channel = 3, cars = 5, receivers = 3, chain = true, session_s = [0.2, 4], idle_s = [0, 0.5]}])");
  for (const check::Judgement& judgement : judged_seeds(scenario, 30))
    EXPECT_EQ(judgement.summary["violations"]["ledger"], 0) << judgement.verdict;
}

// Frames that are not our encoder's take four packets, so there are two places.
TEST(SharedChannel, OnAFullChannelStreamsWaitAndThenTakeOverFromThoseThatYield) {
  const check::Judgement judgement =
      judged_run(channel_of(3, 42, "direct.channel_share = 0.2\nvideo.built_in = false",
                            R"({at_s = 10, do = "kill", site = 0, for_s = 5})"));
  const auto& channel = judgement.summary["groups"][0]["channel"];
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_NEAR(channel["waiting_share"], 1.0 / 3, 0.03);
  EXPECT_LT(channel["served_missed_share"], 0.01);
  EXPECT_GE(channel["yields"], 1);
  EXPECT_NEAR(judgement.summary["ledger"]["frames_due"].get<double>() /
                  judgement.summary["frames"]["due"].get<double>(),
              1, 0.02);
}

TEST(SharedChannel, StreamsOfAFixedSizeTakeTurnsAtTheRoomThatThereIs) {
  const check::Judgement run = judged_run(scenario_from(R"(
    duration_s = 45
    direct = {delay_ms = [0.3, 0.9], burst_loss = 0}
    convoys = [{count = 4, channel = 4, start_s = [0, 3]}])"));
  EXPECT_TRUE(run.verdict.starts_with("PASS")) << run.verdict;
  EXPECT_LT(run.summary["frames"]["missed_share"].get<double>(), 0.6);
}

// The relay that is out makes the checker demand a start or a word, however full the channel.
TEST(SharedChannel, StreamsThatKeepBeginningHoldNoOtherUp) {
  expect_no_breach(R"(
    duration_s = 8
    city.sites = 4
    events = [{at_s = 0, do = "pause", site = [3], for_s = 8}]
    video = {bitrate_mbps = 2, adaptive = true, built_in = true}
    convoys = [{count = 3, channel = 3, cars = 5, receivers = 3, chain = true, session_s = [0.2, 4], idle_s = [0, 0.5]}])",
                   "failover.stream_did_not_start", 60);
}

// Each key frame takes 27 ms of air, so two cannot both be in time.
TEST(SharedChannel, ViewersInCompanyKeepReferencesFreshAndSayLittle) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 8
    video = {adaptive = true, built_in = true}
    direct = {delay_ms = [0.3, 0.9], burst_loss = 0}
    convoys = [{count = 8, channel = 8, receivers = 1}])");
  const ScratchFolder folder;
  ASSERT_TRUE(simulate(scenario, {folder / "out", 1}));
  int frames = 0;
  int fresh = 0;
  int feedbacks = 0;
  const Result<check::Judgement> judgement =
      check::judge(folder / "out", 1, [&](const check::Convoy& convoy) {
        for (const check::Stream& stream : convoy.streams()) {
          for (const check::Frame& frame : stream.frames) {
            frames += frame.sent != nullptr ? 1 : 0;
            fresh += frame.sent != nullptr && frame.captured->reference == frame.captured->number - 1 ? 1 : 0;
          }
        }
        for (const record::DirectMessage& each : convoy.all<record::DirectMessage>())
          feedbacks += each.is_feedback() && each.packets.empty() ? 1 : 0;
      });
  ASSERT_TRUE(judgement && judgement->passed);
  EXPECT_GT(fresh, 0.6 * frames);
  EXPECT_LT(feedbacks, 0.35 * frames);
  EXPECT_LT(judgement->summary["frames"]["causes"].value("reference_missing", 0), 0.02 * frames);
}

TEST(KnownBugOfKeyFrames, TwoStreamsThatMakeThemTogetherShowMostFrames) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 10
    video = {keyframe_every = 30, keyframe_on_request = false}
    convoys = [{count = 2, channel = 2}])"));
  known_bug([&] { EXPECT_LT(judgement.summary["frames"]["missed_share"], 0.5); });
}

nlohmann::json street_with_resends(bool resend, const std::string& direct) {
  const check::Judgement judgement = judged_run(
      scenario_from(fmt::format("duration_s = 8\ndirect_resend = {}\nvideo.adaptive = true\ndirect = "
                                "{{{}}}\ncity.sites = 1\nconvoys = [{{count = 10}}]",
                                resend, direct)));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["frames"];
}

TEST(BothPaths, ResendsDoNoHarmOnACrowdedChannel) {
  for (const char* direct : {"crowding = 0.3", "crowding = 0.5"})
    EXPECT_LE(street_with_resends(true, direct)["missed_share"],
              street_with_resends(false, direct)["missed_share"]);
}

TEST(KnownBugOfResends, TheyDoNoHarmOnACrowdedChannelThatTheRadioDoesNotRead) {
  Scenario scenario = scenario_from(R"(
    duration_s = 8
    city.sites = 1
    video.adaptive = true
    direct = {crowding = 0.3, gives_busy_share = false}
    convoys = [{count = 10}])");
  const auto missed = [&](bool resend) {
    scenario.policy.direct_resend = resend;
    return judged_run(scenario).summary["frames"]["missed_share"].get<double>();
  };
  const double with = missed(true);
  const double without = missed(false);
  known_bug([&] { EXPECT_LE(with, without); });
}

TEST(BothPaths, ScatteredLossIsNotTakenForCrowding) {
  EXPECT_LT(street_with_resends(
                true, "fade_loss = 0.036, fade_ms = 0.12, burst_loss = 0, shared = 0.1")["missed_share"],
            0.01);
}

}  // namespace
}  // namespace sidelink::lab::sim
