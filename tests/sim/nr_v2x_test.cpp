// The whole product on a radio with slots.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

double missed_on_clean_air(int streams, const std::string& radio) {
  const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
    duration_s = 10
    video = {{built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}}
    direct = {{delay_ms = [0.3, 0.9], reorder_share = 0, fade_loss = 0, burst_loss = 0, nr_v2x = {{{}}}}}
    convoys = [{{count = 6, channel = {}, start_s = [0, 1]}}])",
                                                                          radio, streams)),
                                                1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["frames"]["missed_share"];
}

TEST(NrV2x, ALoneStreamsOwnMessagesKeepOutOfItsSlots) {
  EXPECT_LT(missed_on_clean_air(1, ""), 0.005);
  EXPECT_GT(missed_on_clean_air(1, "described = false"), 0.01);
}

TEST(NrV2x, RequestsKeepOutOfAFrameOfMoreBlocksThanCanBeReserved) {
  const auto frames = judged_run(scenario_from(R"(
    duration_s = 10
    direct = {delay_ms = [0.3, 0.9], reorder_share = 0.1, fade_loss = 0, burst_loss = 0, nr_v2x = {bandwidth_mhz = 20}}
    convoys = [{count = 6, channel = 1}])"),
                                 1)
                          .summary["frames"];
  EXPECT_LT(frames["missed_share"].get<double>(), 0.02);
}

// A whole picture would be ready after 28 ms, and might then wait for 20.
TEST(NrV2x, ASlowEncoderLeavesTimeForTheRadiosWindow) {
  const auto frames = judged_run(scenario_from(R"(
    duration_s = 8
    video = {built_in = true, adaptive = true, capture_ms = 8, encode_ms = 20, decode_ms = 2.5}
    direct = {delay_ms = [0.3, 0.9], burst_loss = 0, nr_v2x = {window_ms = 20}}
    convoys = [{count = 4, channel = 1}])"),
                                 1)
                          .summary["frames"];
  EXPECT_LT(frames["missed_share"].get<double>(), 0.1);
}

TEST(NrV2x, ReservationsKeepStreamsApart) {
  EXPECT_LT(missed_on_clean_air(3, ""), missed_on_clean_air(3, "described = false") / 2);
}

auto frames_on_the_street(int streams, bool resend, bool adaptive) {
  const Scenario scenario = scenario_from(fmt::format(R"(
    duration_s = 10
    direct_resend = {}
    video = {{built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5, adaptive = {}}}
    direct = {{delay_ms = [0.3, 0.9], burst_loss = 0, nr_v2x = {{}}}}
    convoys = [{{count = 6, channel = {}, beacons = true, start_s = [0, 1]}}])",
                                                      resend, adaptive, streams));
  const check::Judgement judgement = judged_run(scenario, 1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary["frames"];
}

TEST(NrV2x, RepeatedRequestsLeaveTheirResendsTime) {
  EXPECT_LT(frames_on_the_street(1, true, false)["missed_share"].get<double>(), 0.008);
}

TEST(NrV2x, SixStreamsShrinkUntilTheirBlocksSeldomCollide) {
  EXPECT_LT(frames_on_the_street(6, false, true)["missed_share"].get<double>(), 0.15);
}

TEST(KnownBugOfSlots, CellularRescuesAThirdOfTheDamagedFrames) {
  for (const int streams : {1, 6}) {
    const auto frames = frames_on_the_street(streams, false, false);
    const int rescued = frames["rescued"];
    const int missed = frames["due"].get<int>() - frames["shown"].get<int>();
    known_bug([&] { EXPECT_GE(3 * rescued, rescued + missed); });
  }
}

TEST(NrV2x, EveryReceiverOnACrowdedChannelHasRescues) {
  const Scenario scenario = scenario_from(R"(
    seed = 202
    duration_s = 40
    video = {adaptive = true, built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}
    direct = {delay_ms = [0.3, 0.9], nr_v2x = {bandwidth_mhz = 20}}
    [[convoys]]
    count = 3
    chain = true
    cars = 12
    receivers = 1
    channel = 3
    beacons = true
    start_s = [0, 5]
    session_s = [6, 16]
    idle_s = [1, 5])");
  const check::Judgement judgement = judged_run(scenario, 1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
}

TEST(NrV2x, ALongWindowMakesNoRequestPassForANewerOne) {
  expect_no_breach(R"(
    duration_s = 2
    direct_resend = true
    video = {built_in = true, bitrate_mbps = 1}
    direct = {delay_ms = [0.3, 0.9], fade_loss = 0.1, nr_v2x = {subcarrier_khz = 15, lead_ms = 4, short_window_ms = 20}}
    convoys = [{count = 20, channel = 1}])",
                   "once.blind_resend", 3);
}

TEST(NrV2x, ANewViewerOnAnUndescribedRadioGetsNoSecondCopyByAGuess) {
  expect_no_breach(R"(
    duration_s = 2
    direct_resend = true
    direct.delay_ms = [0.3, 0.9]
    direct.fade_loss = 0.1
    direct.nr_v2x = {subcarrier_khz = 15, lead_ms = 4, short_window_ms = 10, described = false}
    convoys = [{count = 20, channel = 1, join_s = [0, 1.5]}])",
                   "once.blind_resend", 1);
}

TEST(NrV2x, PromisesHoldWhileRadiosLoseTheirTiming) {
  EXPECT_GT(missed_on_clean_air(1, "timing_lost_share = 0.05, timing_lost_s = [0.2, 1]"), 0.02);
}

// A thin frame is then lost whole, and so is every request for it.
TEST(NrV2x, ARadioWithoutItsTimingGivesNoEasyChances) {
  expect_no_breach(R"(
    duration_s = 20
    video.bitrate_mbps = 0.5
    direct = {fade_loss = 0, burst_loss = 0, nr_v2x = {timing_lost_share = 0.1, timing_lost_s = [0.3, 0.5]}}
    convoys = [{count = 1, channel = 1}])",
                   "failover.rescues_stopped", 2);
}

}  // namespace
}  // namespace sidelink::lab::sim
