// Blind corners: drives that are laid out one by one, and drawn ones. We come from the south, to (0, 0).
#include <gtest/gtest.h>

#include "lab/streets/trials.h"
#include "support/known_bug.h"

namespace sidelink::lab {
namespace {

constexpr Gnss kExact{5, 0, 0, 0};

Path north_to_corner(double short_by) { return Path({{0, -400}, 0}).straight(400 - short_by); }
Path bend(double radius) { return north_to_corner(radius).turn(90, radius).straight(400); }
Path westward(double north) { return Path({{400, north}, 270}).straight(800); }

// At 10 m/s, we come to the corner at 20 s.
Drive on(const Path& ours, double enters, const Path& next_road) {
  Drive drive{.actors = {{"ours", lab::Run(ours, 10).passing(enters, 20)}},
              .our_road = north_to_corner(400 - enters),
              .next_roads = {next_road},
              .enters_s = 20,
              .gnss = kExact};
  drive.leaves_s = drive.actors[0].run.seconds_at(enters + 45);
  drive.ends_s = drive.leaves_s;
  return drive;
}

Drive at_crossing() {
  Drive drive = on(north_to_corner(-400), 392, westward(0));
  drive.leaves_s = 21.5;
  return drive;
}
Drive at_bend() { return on(bend(30), 370, Path({{0, -30}, 0}).turn(90, 30).straight(400)); }

CornerVerdict with(Drive drive, const Actor& camera) {
  drive.actors.push_back(camera);
  return judge_corner(drive);
}

void expect_shown(const CornerVerdict& verdict) {
  EXPECT_TRUE(verdict.in_time) << verdict.doubt;
  EXPECT_FALSE(verdict.broken);
  EXPECT_EQ(verdict.mislabelled_at, kNever);
}

TEST(Corners, ACarOnTheCrossStreetIsShown) {
  expect_shown(with(at_crossing(), {"crossing", lab::Run(westward(0), 10).passing(392, 19.2)}));
}

// Until then it could still stop at a street beside ours.
TEST(Corners, OneThatReachesTheCrossingJustAsWeDoIsShownOverTwoSecondsBefore) {
  Drive drive = at_crossing();
  drive.enters_s += 0.8;
  expect_shown(with(drive, {"crossing", lab::Run(westward(0), 10).passing(392, 20)}));
}

TEST(KnownBugOfCorners, ACarThatReachesTheCrossingJustAsWeDoIsShownThreeSecondsBefore) {
  const CornerVerdict verdict = with(at_crossing(), {"crossing", lab::Run(westward(0), 10).passing(392, 20)});
  known_bug([&] { EXPECT_TRUE(verdict.in_time); });
}

TEST(Corners, ACarThatStoppedPastTheBendBeforeWeHeardItIsShownAllTheWayRound) {
  Drive drive = at_bend();
  drive.range_hidden = 140;
  expect_shown(with(drive, {"stopped", lab::Run(bend(30), 10, 437).passing(437, 0)}));
}

TEST(Corners, ACarOnABridgeOrInAnUnderpassIsNot) {
  for (const double raised : {6, -6})
    EXPECT_EQ(with(at_crossing(), {"bridge", lab::Run(westward(0), 10).passing(392, 20), raised}).wrong, "");
}

TEST(Corners, NorIsOneThatHasTurnedOffAParallelStreet) {
  const Path away = Path({{18, -400}, 0}).straight(350).turn(90, 8).straight(400);
  EXPECT_EQ(with(at_crossing(), {"elsewhere", lab::Run(away, 10, 375).passing(375, 5)}).wrong, "");
}

TEST(Corners, AStreetBehindTheHousesIsNotShownIfWeHaveSaidWhereWeTurn) {
  Drive drive = on(bend(8), 392, westward(0));
  drive.turn = car::Turn::kRight;
  for (const Told told : {Told::kRoute, Told::kTurnAndMetres}) {
    drive.told = told;
    EXPECT_EQ(with(drive, {"behind", lab::Run(westward(30), 10).passing(392, 21)}).wrong, "");
  }
}

TEST(Corners, NorIsACarThatDrivesPastOnItIfWeHaveNot) {
  for (const double passes : {18, 19, 20, 21, 22})
    EXPECT_EQ(with(on(bend(8), 392, westward(0)), {"behind", lab::Run(westward(25), 10).passing(392, passes)})
                  .wrong,
              "");
}

TEST(Corners, ACarWhoseStreetEndsAtAParallelOneIsNotShownAsItComesTowardUs) {
  for (const double aside : {20, 30, 50}) {
    const Path way = Path({{400, -100}, 270}).straight(391 - aside).turn(-90, 9).straight(400);
    for (const double speed : {6, 10, 14})
      EXPECT_EQ(with(at_crossing(), {"dead end", lab::Run(way, speed).passing(391 - aside, 9)}).wrong, "")
          << aside;
  }
}

// Until we brake, its fixes and ours are those at the second of two crossings.
TEST(KnownBugOfCorners, ACarThatWaitsOnAStreetJustBehindTheHousesAtWhichOursEndsIsNotShown) {
  const CornerVerdict verdict =
      with(on(bend(8), 392, westward(0)), {"behind", lab::Run(westward(25), 10, 392).passing(392, 10)});
  known_bug([&] { EXPECT_EQ(verdict.wrong, ""); });
}

TEST(Corners, ARoadsideCameraFarRoundABendIsShownOnlyToTheDriversOfItsApproach) {
  Actor camera{"roadside", lab::Run(bend(30), 10, 430).passing(430, -100), 0, true, false};
  EXPECT_FALSE(with(at_bend(), camera).in_time);
  camera.approach = {{0, -30}, 0};
  expect_shown(with(at_bend(), camera));

  Actor near{"roadside", lab::Run(westward(0), 10, 380).passing(380, -100), 0, true, false};
  expect_shown(with(at_crossing(), near));
  near.approach = {{18, -8}, 0};
  EXPECT_FALSE(with(at_crossing(), near).in_time);
}

TEST(Corners, FewDrawnDrivesShowAStreetThatEndsShortOfOurs) {
  int wrong = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed)
    wrong += !judge_corner(draw_corner(seed, {.cameras = {Role::kDeadEnd, Role::kRoadsideAtDeadEnd},
                                              .corner_at_s = kDrawnCornerAt}))
                  .wrong.empty();
  EXPECT_LE(wrong, 4);
}

// The benchmark has the rates. These bounds only catch a rule that has broken.
TEST(Corners, MostDrawnDrivesAreShownInTimeAndHardlyAnyWrongly) {
  int due = 0;
  int in_time = 0;
  int wrong = 0;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    const CornerVerdict verdict =
        judge_corner(draw_corner(seed, {.gnss = kGnssKinds[seed % 2], .corner_at_s = kDrawnCornerAt}));
    due += verdict.due;
    in_time += verdict.due && verdict.in_time;
    wrong += !verdict.wrong.empty();
    EXPECT_EQ(verdict.mislabelled_at, kNever) << seed;
  }
  EXPECT_GT(due, 200);
  EXPECT_GT(in_time, 0.93 * due);
  EXPECT_LE(wrong, 2);
}

// The first are gentle and slow, and the last three turn by over a right angle.
TEST(DrawnCorners, AViewLastsThroughItsBend) {
  for (const uint64_t seed : {190, 293, 434, 465, 526, 597, 688, 770, 288, 1469, 2640}) {
    const CornerVerdict verdict = judge_corner(draw_corner(seed, {.corner_at_s = kDrawnCornerAt}));
    EXPECT_TRUE(verdict.in_time) << seed;
    EXPECT_FALSE(verdict.broken) << seed;
  }
}

TEST(Following, TheLeaderIsKeptThroughABendHoweverFarAheadItIs) {
  for (const double gap : {30, 100, 180}) {
    Drive drive = at_bend();
    drive.range_hidden = 300;
    drive.actors.push_back({"leader", lab::Run(bend(30), 10).passing(370 + gap, 20)});
    const FollowingVerdict verdict = judge_following(drive, -25);
    EXPECT_TRUE(verdict.picked_s) << gap;
    EXPECT_FALSE(verdict.dropped) << gap;
  }
}

// Of 300 drives with ordinary fixes.
struct Picks {
  Picks() {
    for (uint64_t seed = 1; seed <= 300; ++seed) {
      const FollowingVerdict verdict = judge_following(draw_following(seed, Gnss{}, false), 0);
      quick += verdict.picked_s.value_or(INFINITY) <= 3.05 ? 1 : 0;
      wrong += verdict.wrong ? 1 : 0;
    }
  }

  int quick = 0;
  int wrong = 0;
};

TEST(Following, OrdinaryFixesMostlyTellTheLeaderWithinThreeSeconds) {
  const Picks picks;
  EXPECT_GE(picks.quick, 240);
  EXPECT_LE(picks.wrong, 2);
}

TEST(KnownBugOfFollowing, OrdinaryFixesTellTheLeaderWithinThreeSecondsInNineteenOfTwentyDrives) {
  known_bug([] { EXPECT_GE(Picks().quick, 285); });
}

TEST(Following, ARoadsideCameraIsNeverTheCarAhead) {
  Drive drive = at_crossing();
  drive.actors.push_back({"roadside", lab::Run(north_to_corner(0), 10, 390).passing(390, -100), 0, true});
  EXPECT_FALSE(judge_following(drive, 0).picked_s);
}

}  // namespace
}  // namespace sidelink::lab
