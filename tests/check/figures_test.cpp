// The figures of summary.json, against values worked out by hand.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

using Json = nlohmann::ordered_json;

TEST(Figures, FramesAreDueFromAskingToWatchUntilStopping) {
  Drive drive;
  drive.all<Watching>()[0].at = capture_of(10) - 5ms;
  drive.add(Watching{capture_of(90) - 5ms, kReceiver, kSender, false});
  for (FrameNumber frame = 0; frame < 12; ++frame) drive.withhold(frame);
  drive.lose(20);
  drive.lose(21);
  drive.rescue(30);
  const Json frames = drive.judge().summary["frames"];
  EXPECT_EQ(frames["due"], 80);
  EXPECT_EQ(frames["shown"], 76);
  EXPECT_EQ(frames["missed_share"], 0.05);
  EXPECT_EQ(frames["worst_missed_share"], 0.05);
  EXPECT_EQ(frames["rescued"], 1);
  EXPECT_EQ(frames["first_ms_p99"], 97);
  EXPECT_EQ(frames["age_ms"], (Json{{"p50", 12}, {"p99", 30}, {"max", 30}}));
  EXPECT_EQ(frames["causes"], (Json{{"never_asked", 2}, {"not_joined", 2}}));
}

TEST(Figures, TheStagesAddUpToTheAgeOfWholeAndRepairedFrames) {
  Drive drive;
  drive.run.groups[0].capture_time = 1ms;
  drive.rescue(30);
  const Json stages = drive.judge().summary["frames"]["stages_ms"];
  EXPECT_EQ(stages["whole"], (Json{{"camera", 1}, {"encoding", 3}, {"radio", 6}, {"decoding", 2}}));
  EXPECT_EQ(stages["repaired"], (Json{{"camera", 1},
                                      {"encoding", 3},
                                      {"noticing", 10},
                                      {"request", 2},
                                      {"granting", 0},
                                      {"uplink", 6},
                                      {"downlink", 5},
                                      {"decoding", 3}}));
}

TEST(Figures, TheViewShareIsOfShownFramesAlone) {
  Drive drive;
  drive.lose(0);
  for (FrameNumber frame = 0; frame <= 20; ++frame)
    drive.add(Narrowed{capture_of(frame), kSender, frame, Narrowed::kWhole / 4, Narrowing::kLoss});
  EXPECT_EQ(drive.judge().summary["frames"]["view_share"], 0.85);
}

TEST(Figures, OnlyGapsOfOverHalfASecondAreFrozenTime) {
  Drive drive;
  for (FrameNumber frame = 11; frame < 22; ++frame) drive.lose(frame);
  for (FrameNumber frame = 51; frame < 75; ++frame) drive.lose(frame);
  EXPECT_EQ(drive.judge().summary["frames"]["frozen_share"], 0.25);
}

// Of a viewing of 25 s, in which no frame is shown for `gap` after each of those frames.
double smooth_share(std::initializer_list<FrameNumber> frames, Duration gap) {
  Drive drive(26s);
  drive.add(Watching{at(25s), kReceiver, kSender, false});
  for (const FrameNumber last : frames) {
    for (FrameNumber frame = last + 1; frame <= last + 4; ++frame) drive.withhold(frame);
    drive.show(last + 4, 12ms + gap - 4 * kInterval);
  }
  const Json summary = drive.judge().summary;
  EXPECT_EQ(summary["groups"][0]["frames"]["smooth_views_share"], summary["frames"]["smooth_views_share"]);
  return summary["frames"]["smooth_views_share"];
}

TEST(Figures, OnlyAGapOfOver183MsSpoilsItsSpan) {
  EXPECT_EQ(smooth_share({50}, 183ms), 1);
  EXPECT_EQ(smooth_share({50}, 184ms), 0.6);
  EXPECT_EQ(smooth_share({50, 100}, 184ms), 0.6);
}

TEST(Figures, AGapAcrossTwoSpansSpoilsBoth) { EXPECT_EQ(smooth_share({248}, 184ms), 0.2); }

TEST(Figures, AShortLastSpanCountsByItsLength) { EXPECT_EQ(smooth_share({550}, 184ms), 0.8); }

TEST(Figures, AViewingWithNoFrameIsNotSmooth) {
  Drive drive(25s);
  drive.all<Shown>().clear();
  EXPECT_EQ(drive.judge().summary["frames"]["smooth_views_share"], 0);
}

TEST(Figures, AJoinInABurstIsLeftOutOfTheQuietFigure) {
  Drive drive;
  for (FrameNumber frame = 0; frame < 10; ++frame) drive.lose(frame);
  EXPECT_EQ(drive.judge().summary["frames"]["first_ms_p99_outside_bursts"], 412);
  drive.of<DirectFrame>(3).receptions[0].in_burst = true;
  EXPECT_EQ(drive.judge().summary["frames"]["first_ms_p99_outside_bursts"], 0);
}

TEST(Figures, ARescuedReferenceRescuesItsChain) {
  Drive drive;
  drive.rescue(30);
  drive.of<Captured>(31).reference = 30;
  EXPECT_EQ(drive.judge().summary["frames"]["rescued"], 1);
  drive.all<SourceStarted>()[0].chained = true;
  EXPECT_EQ(drive.judge().summary["frames"]["rescued"], 2);
}

TEST(Figures, RepairBytesAreUsefulLateOrSpurious) {
  Drive drive;
  drive.rescue(30);
  drive.rescue(31);
  drive.lose(40);
  drive.ask(40);
  drive.upload(40);
  drive.ask(50);
  drive.upload(50);
  drive.repair(50);
  drive.send(at(3s), kSender, Direction::kUp, CellularKind::kHeartbeat, 1010);
  const Json summary = drive.judge().summary;
  const Json& cellular = summary["cellular"];
  EXPECT_EQ(cellular["bytes"], 8010);
  EXPECT_EQ(cellular["share"], 8010.0 / 1'010'000);
  EXPECT_EQ(cellular["late_share"], 1.0 / 7);
  EXPECT_EQ(cellular["spurious_share"], 2.0 / 7);
  EXPECT_EQ(cellular["control_share"], 0.001);
  EXPECT_EQ(cellular["bytes_per_rescued_frame"], 4005);
  EXPECT_EQ(cellular["bytes_by_use"], (Json{{"uploads", 4000}, {"repairs", 3000}, {"heartbeats", 1010}}));
  EXPECT_EQ(cellular["late_bytes_by_cause"], (Json{{"refused_at_relay", 1000}}));
  EXPECT_EQ(cellular["spurious_bytes_by_cause"], (Json{{"nothing_lost", 2000}}));
  EXPECT_EQ(summary["groups"][0]["cellular"], cellular);
}

TEST(Figures, EachMissIsBlamedOnTheFirstStepThatFailed) {
  const auto lose = [](MeteredDatagram& datagram) {
    datagram.fate = CellularFate::kLost;
    datagram.arrival = kNever;
  };
  // The refusals on either side are those of other requests.
  const auto refuse = [](Refusal reason) {
    return [reason](Drive& drive) {
      const Instant heard = drive.all<DirectMessage>()[0].fates[0].arrival;
      drive.add(Refused{heard - 1ms, kSender, Refusal::kCrowded});
      drive.add(Refused{heard, kSender, reason});
      drive.add(Refused{heard + 1ms, kSender, Refusal::kFloor});
    };
  };
  const std::map<std::string, std::function<void(Drive&)>> stories{
      {"never_asked", [](Drive& drive) { drive.all<DirectMessage>().clear(); }},
      {"request_lost", [](Drive& drive) { drive.all<DirectMessage>()[0].fates[0].arrival = kNever; }},
      {"request_late", [](Drive& drive) { drive.all<DirectMessage>()[0].fates[0].arrival += 30ms; }},
      {"not_granted", [](Drive&) {}},
      {"refused_late", refuse(Refusal::kLate)},
      {"refused_cost", refuse(Refusal::kCost)},
      {"refused_no_path", refuse(Refusal::kNoPath)},
      {"repair_off", [](Drive& drive) { drive.run.repair = false; }},
      {"partly_asked", [](Drive& drive) { drive.lose(50, 2); }},
      {"upload_lost", [&](Drive& drive) { lose(drive.upload(50)); }},
      {"spike", [](Drive& drive) { drive.upload(50).in_spike = true; }},
      {"refused_at_relay", [](Drive& drive) { drive.upload(50); }},
      {"repair_lost", [&](Drive& drive) { lose(drive.repair(50)); }},
      {"arrived_late", [](Drive& drive) { drive.repair(50, 46ms); }},
      {"repaired_but_not_shown", [](Drive& drive) { drive.repair(50); }},
      {"partly_repaired",
       [](Drive& drive) {
         drive.lose(50, 2);
         drive.repair(50);
       }},
      {"reference_missing",
       [](Drive& drive) {
         drive.repair(50);
         drive.of<Captured>(50).reference = 999;
       }},
  };
  for (const auto& [cause, go_on] : stories) {
    Drive drive;
    drive.lose(50);
    drive.of<DirectFrame>(50).receptions[0].in_burst = true;
    drive.ask(50);
    go_on(drive);
    EXPECT_EQ(drive.judge().summary["frames"]["causes_in_burst"], (Json{{cause, 1}}));
  }
}

// A lost packet costs 2 x 1,060 bytes. A window holds 200,000, and the stream's life 800,800.
TEST(Figures, TheCeilingBuysTheCheapestFramesThatFit) {
  Drive drive(40s);
  for (FrameNumber frame = 500; frame < 550; ++frame) drive.lose(frame, 10);
  for (FrameNumber frame = 550; frame < 570; ++frame) drive.lose(frame, 1);
  const Json ceiling = drive.judge().summary["frames"]["ceiling"];
  EXPECT_EQ(ceiling["direct_only_missed_share"], 70.0 / 1001);
  EXPECT_EQ(ceiling["missed_share"], (50.0 - 7) / 1001);
  EXPECT_EQ(ceiling["missed_share_no_window"], (50.0 - 35) / 1001);
}

TEST(Figures, NoCeilingShowsAFrameThatWasNeverSent) {
  Drive drive(40s);
  drive.keep_back(0, 99);
  const Json frames = drive.judge().summary["frames"];
  ASSERT_EQ(frames["missed_share"], 100.0 / 1001);
  for (const Json& share : frames["ceiling"]) EXPECT_EQ(share, frames["missed_share"]);
}

TEST(Figures, BlankTimeRunsFromEachBlankingToTheNextFrame) {
  Drive drive(10s);
  for (FrameNumber frame = 101; frame < 130; ++frame) drive.lose(frame);
  EXPECT_DOUBLE_EQ(drive.judge().summary["frames"]["blank_share"], 0.1);
  for (FrameNumber frame = 0; frame < 10; ++frame) drive.lose(frame);
  EXPECT_DOUBLE_EQ(drive.judge().summary["frames"]["blank_share"], 0.1212);
}

TEST(Figures, AMissedFrameScoresAsWhateverStoodOnTheScreen) {
  Drive drive(4s - kInterval);
  EXPECT_TRUE(drive.judge().summary["frames"]["psnr_db_mean"].is_null());
  for (FrameNumber frame = 0; frame < 100; ++frame)
    drive.add(Scored{capture_of(frame), kSender, frame, 1000, {4000, 3000, 2800, 2600, 2400}});
  EXPECT_EQ(drive.judge().summary["frames"]["psnr_db_p1"], 40);
  drive.lose(10);
  drive.lose(11);
  auto frames = drive.judge().summary["frames"];
  EXPECT_DOUBLE_EQ(frames["psnr_db_mean"], 40 - (10 + 12) / 100.0);
  EXPECT_EQ(frames["psnr_db_p1"], 28);

  // Frame 49 is shown 12 ms after its capture, so the view is lost by the deadline of frame 54, and not
  // of 52.
  for (FrameNumber frame = 50; frame < 60; ++frame) drive.lose(frame);
  frames = drive.judge().summary["frames"];
  EXPECT_DOUBLE_EQ(frames["psnr_db_mean"], 40 - (22 + 10 + 12 + 14 + 16 + 6 * 30) / 100.0);
  EXPECT_EQ(frames["psnr_db_p1"], 10);
}

TEST(Figures, SmallFramesAreCountedWithWhatCalledForThem) {
  Drive drive(10s - kInterval);
  drive.resize(50, 99, 1120);
  drive.resize(100, 109, 6000);
  for (FrameNumber frame = 45; frame < 110; ++frame)
    drive.of<DirectFrame>(frame).receptions[0].in_burst = true;
  auto frames = drive.judge().summary["frames"];
  EXPECT_EQ(frames["small_share"], 0.2);
  EXPECT_EQ(frames["shrunk_without_trouble"], 0);
  EXPECT_EQ(frames["softened_s_max"], 0);

  drive.add(Watching{at(0s), kBystander, kSender});
  for (DirectFrame& sent : drive.all<DirectFrame>())
    sent.receptions.push_back({kBystander, false, sent.at + 6ms});
  drive.resize(200, 224, 1120);
  frames = drive.judge().summary["frames"];
  EXPECT_EQ(frames["shrunk_without_trouble"], 25);
  EXPECT_DOUBLE_EQ(frames["softened_s_max"], 2);
  EXPECT_DOUBLE_EQ(frames["softened_share_max"], 0.05);
}

// Each of the frames that are missed lacks one packet, which is no trouble by itself.
TEST(Figures, LastingMissesCallForSmallerFramesOnlyInProportionAndForAWhile) {
  const auto needless = [](FrameNumber missed_every, FrameNumber small_from, uint32_t bytes) {
    Drive drive(24s - kInterval);
    for (FrameNumber frame = missed_every; frame < 250; frame += missed_every) drive.lose(frame);
    drive.resize(small_from, small_from + 9, bytes);
    return drive.judge().summary["frames"]["shrunk_without_trouble"].get<int>();
  };
  EXPECT_EQ(needless(10, 250, 1120), 0);
  EXPECT_EQ(needless(40, 250, 6000), 0);
  EXPECT_EQ(needless(40, 250, 1120), 10);
  EXPECT_EQ(needless(100, 250, 6000), 10);
  EXPECT_EQ(needless(10, 500, 6000), 10);
}

}  // namespace
}  // namespace sidelink::lab::check
