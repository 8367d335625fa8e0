// Records that break each clause of promise 1, and their nearest neighbours that do not.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

TEST(FramesRule, AFaultlessDrivePasses) {
  Drive drive;
  drive.rescue(50);
  drive.lose(60);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FramesRule, FiftyMillisecondsIsTheLimit) {
  Drive drive;
  drive.of<Shown>(7).at = capture_of(7) + 50ms;
  EXPECT_THAT(drive.broken(), nothing());
  drive.of<Shown>(7).at += 1us;
  EXPECT_THAT(drive.broken(), only(kStale));
}

TEST(FramesRule, OnlyASharedClockThatIsWrongExcusesLatenessAndOnlyByTheRadiosLeastDelay) {
  Drive drive;
  drive.add(DirectTotals{.at = capture_of(7), .car = kSender, .delay_min = 1ms});
  drive.of<Shown>(7).at = capture_of(7) + 51ms;
  record::GroupInfo& group = drive.run.groups.front();
  group.clocks_off = true;
  EXPECT_THAT(drive.broken(), only(kStale));
  group.shared_clock = true;
  EXPECT_THAT(drive.broken(), nothing());
  group.clocks_off = false;
  EXPECT_THAT(drive.broken(), only(kStale));
  drive.add(CarFault{capture_of(5), kSender, CarTrouble::kClockStep, kNever});
  EXPECT_THAT(drive.broken(), nothing());
  drive.of<Shown>(7).at += 1us;
  EXPECT_THAT(drive.broken(), only(kStale));
}

TEST(FramesRule, AlteredContent) {
  Drive drive;
  drive.of<Shown>(7).hash ^= 1;
  EXPECT_THAT(drive.broken(), only(kAltered));
}

TEST(FramesRule, AFrameThatNoCameraHadCaptured) {
  Drive drive;
  drive.of<Shown>(7).number = 9;
  drive.show(7);
  EXPECT_THAT(drive.broken(), only(kNeverCaptured));
}

TEST(FramesRule, ShownTwice) {
  for (const Duration age : {12ms, 20ms}) {
    Drive drive;
    drive.show(7, age);
    EXPECT_THAT(drive.broken(), only(kShownTwice));
  }
}

TEST(FramesRule, OutOfOrder) {
  Drive drive;
  drive.of<DirectFrame>(8).receptions[0].prompt_by = drive.of<Shown>(8).at = capture_of(8) + 6ms;
  drive.of<Shown>(7).at = capture_of(7) + 49ms;
  EXPECT_THAT(drive.broken(), only(kOutOfOrder));
}

TEST(FramesRule, ATornFrame) {
  Drive drive;
  drive.lose(7);
  drive.show(7);
  EXPECT_THAT(drive.broken(), only(kUndecodable));
}

TEST(FramesRule, ARepairMayBeatAnOriginalThatIsOnlyALittleLate) {
  Drive drive;
  drive.of<DirectFrame>(7).receptions[0].prompt_by = capture_of(7) + 19ms;
  drive.of<Shown>(7).at = capture_of(7) + 18ms;
  EXPECT_THAT(drive.broken(), only(kUndecodable));
  drive.ask(7).at -= 4ms;
  drive.repair(7, 13ms);
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FramesRule, AReferenceMustHaveArrivedThoughItNeedNotBeShown) {
  Drive drive;
  drive.of<Captured>(7).reference = 5;
  drive.lose(5);
  EXPECT_THAT(drive.broken(), only(kUndecodable));
  drive.of<DirectFrame>(5).receptions[0].stragglers[0].arrival = capture_of(5) + 70ms;
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FramesRule, SoMustTheReferencesReference) {
  Drive drive;
  drive.of<Captured>(7).reference = 6;
  drive.of<Captured>(6).reference = 5;
  drive.lose(5);
  drive.withhold(6);
  EXPECT_THAT(drive.broken(), only(kUndecodable));
}

// Frames 11 to 29 are lost, and the display is due to blank at the end of the stream too.
Drive drive_with_gap() {
  Drive drive;
  drive.blank_on_time = false;
  drive.add(Blanked{at(4s) + 212ms, kReceiver, kSender});
  for (FrameNumber frame = 11; frame < 30; ++frame) drive.lose(frame);
  return drive;
}

TEST(FramesRule, AFrozenPictureMustBlankOnTime) {
  Drive drive = drive_with_gap();
  EXPECT_THAT(drive.broken(), only(kNotBlanked));
  Blanked& blanked = drive.add(Blanked{capture_of(10) + 12ms + 200ms, kReceiver, kSender});
  EXPECT_THAT(drive.broken(), nothing());
  blanked.at += 1us;
  EXPECT_THAT(drive.broken(), only(kNotBlanked));
}

TEST(FramesRule, APausedCarBlanksAsSoonAsItWakes) {
  Drive drive = drive_with_gap();
  drive.add(CarFault{at(500ms), kReceiver, CarTrouble::kPaused, at(900ms)});
  Blanked& blanked = drive.add(Blanked{at(901ms), kReceiver, kSender});
  EXPECT_THAT(drive.broken(), nothing());
  blanked.at = at(950ms);
  EXPECT_THAT(drive.broken(), only(kNotBlanked));
}

TEST(FramesRule, TheLastPictureBlanksUnlessTheViewWasClosed) {
  Drive drive;
  drive.blank_on_time = false;
  EXPECT_THAT(drive.broken(), only(kNotBlanked));
  drive.add(Watching{at(4100ms), kReceiver, kSender, false});
  EXPECT_THAT(drive.broken(), nothing());
}

TEST(FramesRule, ARestartedSenderMayUseItsNumbersAgain) {
  Drive drive;
  drive.add(SourceStarted{at(5s), kSender, 225'000});
  drive.add(Captured{at(5s), kSender, 0, {}, 10'000, 42});
  drive.add(DirectFrame{at(5004ms), kSender, StreamId{78}, 0, 10, 10'320, {{kReceiver, false, at(5010ms)}}});
  Shown& shown = drive.add(Shown{at(5012ms), kReceiver, kSender, 0, 42});
  EXPECT_THAT(drive.broken(), nothing());
  shown.hash = drive.of<Captured>(0).hash;
  EXPECT_THAT(drive.broken(), only(kAltered));
}

}  // namespace
}  // namespace sidelink::lab::check
