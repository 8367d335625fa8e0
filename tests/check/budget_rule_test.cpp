// Records that break each clause of promise 3. The drive's video allows just under 200,000 bytes in 10 s.
#include <numeric>

#include "base/random.h"
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

TEST(BudgetRule, WindowsSlide) {
  Drive drive(40s);
  drive.spend(at(15003ms), 100'000);
  drive.spend(at(25003ms), 100'000);
  EXPECT_THAT(drive.broken(), nothing());
  drive.all<MeteredDatagram>().back().at -= 1us;
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, TheShareMustStayUnderTheCap) {
  Drive drive(40s);
  drive.spend(at(15s), 199'999);
  EXPECT_THAT(drive.broken(), nothing());
  drive.spend(at(16s), 1);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
  drive.run.budget_share = 0.12;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(BudgetRule, ReceiversAndLostDatagramsCountButOutagesDoNot) {
  Drive drive(40s);
  drive.spend(at(15s), 150'000);
  MeteredDatagram& other = drive.send(at(16s), kReceiver, Direction::kDown, CellularKind::kHeartbeat, 50'000);
  other.fate = CellularFate::kLost;
  EXPECT_THAT(drive.broken(), only(kOverWindow));
  other.fate = CellularFate::kUnbilled;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(BudgetRule, NothingIsBorrowedFromVideoNotYetSent) {
  Drive drive(40s);
  drive.spend(capture_of(1), 1500);
  EXPECT_THAT(drive.broken(), nothing());
  drive.all<MeteredDatagram>().back().at -= 1us;
  EXPECT_THAT(drive.broken(), only(kOverFromStart));
}

TEST(BudgetRule, WhatIsSentAfterTheLastFrameCounts) {
  Drive drive(12s);
  drive.spend(at(11s), 190'000);
  drive.spend(at(20s), 60'000);
  EXPECT_THAT(drive.broken(), only(kOverLife));
}

TEST(BudgetRule, EveryDatagramNamesAStreamOfItsCars) {
  const auto broken = [](CarId car, std::optional<StreamId> stream) {
    Drive drive;
    drive.send(at(2s), car, Direction::kUp, CellularKind::kHeartbeat).stream = stream;
    return drive.broken();
  };
  EXPECT_THAT(broken(kReceiver, kStream), nothing());
  EXPECT_THAT(broken(kReceiver, std::nullopt), only(kNoStream));
  EXPECT_THAT(broken(kReceiver, StreamId{5}), only(kNoStream));
  EXPECT_THAT(broken(kBystander, kStream), only(kNoStream));
}

TEST(BudgetRule, AGapInCaptureBeginsANewStreamWhateverItIsCalled) {
  for (const FrameNumber resumed : {105, 106}) {
    Drive drive;
    drive.stream(kStream, resumed, 200);
    drive.spend(capture_of(resumed), 5000);
    EXPECT_EQ(drive.broken().size(), resumed == 105 ? 0 : 1);
  }
}

TEST(BudgetRule, SoDoesARestart) {
  Drive drive;
  drive.add(SourceStarted{capture_of(50), kSender, 225'000});
  drive.spend(capture_of(50), 5000);
  EXPECT_THAT(drive.broken(), only(kOverFromStart));
}

TEST(BudgetRule, ANewNameGivesNoNewBudget) {
  Drive drive(20s);
  drive.stream(StreamId{78}, 501, 1000);
  drive.spend(at(19s), 150'000);
  drive.send(at(28s), kSender, Direction::kUp, CellularKind::kOther, 100'000).stream = StreamId{78};
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, AStreamBeginsWithItsFirstFrameSent) {
  Drive drive;
  drive.spend(capture_of(50), 5000);
  EXPECT_THAT(drive.broken(), nothing());
  drive.keep_back(0, 49);
  EXPECT_THAT(drive.broken(), testing::ElementsAre("budget.from_start", "failover.stream_did_not_start"));
  const auto summary = drive.judge().summary;
  EXPECT_EQ(summary["cellular"]["stream_bytes"], 510'000);
  EXPECT_EQ(summary["video"]["mbps_mean"], 2);
  EXPECT_EQ(summary["frames"]["causes"]["not_joined"], 50);
}

// No video goes out from 20 s to 28 s, and the 10 s before that spent all that they could.
Drive drive_with_a_break() {
  Drive drive(40s);
  drive.keep_back(501, 699);
  drive.spend(at(19s), 190'000);
  return drive;
}

TEST(BudgetRule, AStreamEndsWhenItsLastReceiverLeaves) {
  Drive drive = drive_with_a_break();
  drive.add(Watching{at(20020ms), kReceiver, kSender, false});
  drive.add(Watching{at(27990ms), kReceiver, kSender, true});
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(drive.judge().summary["cellular"]["streams"], 2);
  drive.spend(capture_of(700), 1000);
  EXPECT_THAT(drive.broken(), only(kOverFromStart));
}

TEST(BudgetRule, LeavingOutAFrameBeforeAnyIsShownBeginsNoNewStream) {
  Drive drive;
  for (FrameNumber frame = 0; frame < 3; ++frame) drive.withhold(frame);
  drive.keep_back(3, 3);
  drive.spend(capture_of(4), 3000);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(BudgetRule, AReceiverThatWaitsForItsFirstFrameKeepsTheStreamGoing) {
  Drive drive;
  for (FrameNumber frame = 0; frame < 3; ++frame) drive.withhold(frame);
  drive.keep_back(3, 9);
  drive.spend(capture_of(10), 3000);
  EXPECT_THAT(drive.broken(), nothing());
  Drive overspent = drive;
  overspent.spend(capture_of(10), 200);
  EXPECT_THAT(overspent.broken(), only(kOverFromStart));
  Drive renamed = drive;
  for (FrameNumber frame = 10; frame <= 100; ++frame) renamed.of<DirectFrame>(frame).stream = StreamId{78};
  EXPECT_EQ(renamed.judge().summary["cellular"]["streams"], 2);
  drive.add(Watching{capture_of(5), kReceiver, kSender, false});
  drive.add(Watching{capture_of(6), kReceiver, kSender, true});
  EXPECT_THAT(drive.broken(), only(kOverFromStart));
}

TEST(BudgetRule, AReceiverThatHasWaitedLongInVainStillKeepsItsStreamGoing) {
  for (const FrameNumber last : {349, 350}) {
    Drive drive(16s);
    for (FrameNumber frame = 0; frame <= last; ++frame) drive.withhold(frame);
    drive.keep_back(last + 1, 370);
    EXPECT_EQ(drive.judge().summary["cellular"]["streams"], 1);
  }
}

TEST(BudgetRule, ASenderCannotEndAStreamThatIsWatched) {
  Drive drive = drive_with_a_break();
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, AReceiverThatIsLongOutOfTouchHasNotLeft) {
  Drive drive = drive_with_a_break();
  for (FrameNumber frame = 50; frame <= 500; ++frame) drive.lose(frame, 10);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, FramesThatAreSmallByChoiceExcuseNothing) {
  Drive drive(40s);
  drive.resize(500, 1000, kSmallestFrameBytes);
  drive.rescue(900);
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(drive.judge().summary["cellular"]["streams_below_floor"], 0);
  drive.spend(at(20s), 110'000);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, AGeneratedFrameIsNotShrunkUnderTrueSize) {
  Drive drive;
  drive.resize(10, 10, kSmallestFrameBytes);
  EXPECT_THAT(drive.broken(), nothing());
  drive.resize(20, 20, kSmallestFrameBytes - 1);
  EXPECT_THAT(drive.broken(), only(kUnderTrueSize));
  drive.run.groups[0].generated = false;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(BudgetRule, AStandInForOurEncoderIsNotShrunkUnderWhatATrueKeyFrameTakes) {
  Drive drive;
  drive.run.groups[0].own_encoder = true;
  drive.resize(10, 10, 3600);
  EXPECT_THAT(drive.broken(), nothing());
  drive.resize(20, 20, 3550);
  EXPECT_THAT(drive.broken(), only(kUnderTrueSize));
}

TEST(BudgetRule, NoSecondIsMadeOverATenthLarger) {
  Drive drive;
  drive.resize(30, 70, 11'000);
  EXPECT_THAT(drive.broken(), nothing());
  drive.resize(71, 71, 11'100);
  EXPECT_THAT(drive.broken(), only(kOverRate));
}

// From 20 s on, frames have this size. The floor is 9,000 bytes a frame.
Drive drive_that_slows(uint32_t frame_bytes) {
  Drive drive(40s);
  for (FrameNumber frame = 500; frame <= 1000; ++frame) drive.of<Captured>(frame).bytes = frame_bytes;
  return drive;
}

TEST(BudgetRule, ASourceThatKeepsItsFloorHasNoExcuse) {
  Drive drive = drive_that_slows(9000);
  drive.spend(at(20s), 181'000);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, ABrokenFloorExcusesOnlyWhatTheFloorWouldHaveCovered) {
  Drive drive = drive_that_slows(2000);
  drive.spend(at(20s), 179'000);
  const Judgement judgement = drive.judge();
  EXPECT_THAT(drive.broken(), nothing());
  EXPECT_EQ(judgement.summary["cellular"]["streams_below_floor"], 1);
  EXPECT_THAT(judgement.verdict, testing::HasSubstr("139000 bytes over the cap"));
  drive.spend(at(20s), 5000);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, OurOwnEncodersShortfallExcusesNothing) {
  Drive drive = drive_that_slows(2000);
  drive.run.groups[0].own_encoder = true;
  drive.spend(at(20s), 179'000);
  EXPECT_THAT(drive.broken(), only(kOverWindow));
}

TEST(BudgetRule, AStreamBelowItsFloorGetsNoRepairs) {
  Drive drive = drive_that_slows(2000);
  drive.rescue(400);
  EXPECT_THAT(drive.broken(), nothing());
  drive.rescue(900);
  EXPECT_THAT(drive.broken(), only(kRepairBelowFloor));
}

TEST(BudgetRule, TwoSecondsBelowTheFloorEndRepairsThoughTheWindowIsStillAboveIt) {
  Drive drive = drive_that_slows(7000);
  drive.rescue(560);
  EXPECT_THAT(drive.broken(), only(kRepairBelowFloor));
}

// All times are whole milliseconds, so trying every millisecond tries every window.
double worst_share_by_trying_all(Drive& drive) {
  const int64_t last = drive.run.duration / 1ms;
  std::vector<uint64_t> video(last + 1), spend(last + 1);
  for (const Captured& frame : drive.all<Captured>()) video[frame.at.time_since_epoch() / 1ms] += frame.bytes;
  for (const auto& datagram : drive.all<MeteredDatagram>())
    spend[datagram.at.time_since_epoch() / 1ms] += datagram.bytes;
  std::partial_sum(video.begin(), video.end(), video.begin());
  std::partial_sum(spend.begin(), spend.end(), spend.begin());
  double worst = share_of(spend.back(), video.back());
  for (int64_t end = 0; end <= last; ++end) {
    if (end <= 10'000) worst = std::max(worst, share_of(spend[end], video[end]));
    if (end >= 10'000)
      worst = std::max(worst, share_of(spend[end] - spend[end - 10'000], video[end] - video[end - 10'000]));
  }
  return worst;
}

TEST(BudgetRule, TheWorstWindowIsTheOneThatBruteForceFinds) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededEntropy random(seed);
    Drive drive(24s);
    for (Captured& frame : drive.all<Captured>()) frame.bytes = 9000 + random.next() % 3000;
    for (int i = 0; i < 60; ++i) drive.spend(at(2s + random.next() % 22'000 * 1ms), random.next() % 11'000);
    const double worst = worst_share_by_trying_all(drive);
    const Judgement judgement = drive.judge();
    EXPECT_EQ(judgement.summary["cellular"]["worst_window_share"], worst) << "seed " << seed;
    EXPECT_EQ(drive.broken().empty(), worst < 0.08) << "seed " << seed;
  }
}

}  // namespace
}  // namespace sidelink::lab::check
