// What a car makes of its own fixes, and above all which way it takes itself to face.
#include "car/ahead/fixes.h"

#include <gmock/gmock.h>

#include "car/ahead/trail.h"

namespace sidelink::car {
namespace {

using testing::DoubleNear;
using testing::HasSubstr;
using testing::Optional;

class OwnFixes : public testing::Test {
 protected:
  // Moves east for that long, with five fixes a second, and gives the heading of the last pose.
  std::optional<double> go(double velocity, Duration span, std::optional<double> heading,
                           bool tells_speed = true) {
    for (const Instant end = now + span; now < end; now += 200ms) {
      at = moved(at, {velocity / 5, 0});
      const std::optional<double> speed = tells_speed ? std::optional(std::abs(velocity)) : std::nullopt;
      EXPECT_TRUE(fixes.take({at.latitude, at.longitude, heading, speed}, now));
    }
    return fixes.newest().value().heading;
  }

  Fixes fixes;
  Position at{59.3, 18.1};
  Instant now{1h};
};

TEST_F(OwnFixes, ACourseAtAStandstillIsIgnored) {
  for (const bool tells_speed : {true, false}) {
    go(5, 5s, 90, tells_speed);
    for (const double course : {0, 270, 200})
      EXPECT_THAT(go(0, 3s, course, tells_speed), Optional(DoubleNear(90, 1)));
  }
}

TEST_F(OwnFixes, BeforeDrivingNoHeadingIsBelieved) {
  EXPECT_EQ(go(0, 2s, 0), std::nullopt);
  EXPECT_EQ(go(0, 2s, 135), std::nullopt);
  EXPECT_EQ(go(0, 1s, 20), std::nullopt);
  EXPECT_EQ(go(0, 2s, 135), std::nullopt);
}

TEST_F(OwnFixes, HeadingAndSpeedFollowFromPositionsAlone) {
  EXPECT_THAT(go(-12, 3s, std::nullopt, false), Optional(DoubleNear(270, 1)));
  EXPECT_NEAR(fixes.newest().value().speed, 12, 0.5);
}

TEST_F(OwnFixes, ASlowFirstMoveMayBeInReverseUntilItHasGoneFar) {
  go(0, 2s, std::nullopt);
  EXPECT_EQ(go(1, 2s, 90), std::nullopt);
  EXPECT_EQ(go(0, 2s, 90), std::nullopt) << "that is only its last course";
  EXPECT_EQ(go(2, 60s, 90), std::nullopt);
  EXPECT_THAT(go(0.8, 120s, 0), Optional(DoubleNear(90, 1)));
}

TEST_F(OwnFixes, AHeldCourseDoesNotVouchForAFirstMoveItsWay) {
  go(0, 2s, 90);
  EXPECT_EQ(go(2, 1s, 90), std::nullopt);
}

TEST_F(OwnFixes, ReversingDoesNotTurnTheCarRound) {
  go(5, 5s, 90);
  go(0, 1s, 0);
  EXPECT_EQ(go(-2, 4s, 270), std::nullopt);
  EXPECT_EQ(go(0, 2s, 0), std::nullopt);
  EXPECT_EQ(go(2, 1s, 90), 90);
  go(0, 1s, 0);
  EXPECT_EQ(go(-4, 30s, 270), std::nullopt);
  EXPECT_EQ(go(-7, 5s, 270), std::nullopt);
  EXPECT_EQ(go(-9, 1s, 270), 270);
}

TEST_F(OwnFixes, ACarThatCrawlsFarEnoughTheOtherWayHasTurnedRound) {
  go(5, 5s, 90);
  EXPECT_EQ(go(-3, 60s, 270), std::nullopt);
  EXPECT_EQ(go(-3, 10s, 270), 270);
}

TEST_F(OwnFixes, ACarThatShuntsAtWalkingPaceMayFaceAnyWay) {
  go(10, 5s, 90);
  go(0, 2s, 0);
  go(0.5, 4s, 40);
  EXPECT_EQ(go(-0.5, 6s, 160), std::nullopt);
  EXPECT_EQ(go(0, 20s, 0), std::nullopt);
  EXPECT_EQ(go(-9, 5s, 270), 270);
}

TEST_F(OwnFixes, PositionsAloneShowAShuntThatEndsWhereItBegan) {
  for (const double velocity : {10, 7, 4, 2, 0}) go(velocity, 3s, std::nullopt, false);
  EXPECT_THAT(go(1, 4s, std::nullopt, false), Optional(DoubleNear(90, 1)));
  go(-1, 4s, std::nullopt, false);
  EXPECT_EQ(go(0, 20s, std::nullopt, false), std::nullopt);
}

TEST_F(OwnFixes, PositionsThatDriftAtALightAreNoShunt) {
  for (const double velocity : {10, 7, 4, 2, 0}) go(velocity, 3s, std::nullopt, false);
  EXPECT_THAT(go(-0.2, 15s, std::nullopt, false), Optional(DoubleNear(90, 1)));
}

TEST_F(OwnFixes, AfterAGapNoHeadingIsBelievedUntilTheCarDrivesOn) {
  for (const double given : {270, 90, 0}) {
    go(10, 5s, 90);
    EXPECT_EQ(go(0, 2s, 90), 90);
    now += 4s;
    EXPECT_EQ(go(0, 20s, given), std::nullopt);
    EXPECT_EQ(go(2, 1s, 90), 90);
  }
}

TEST_F(OwnFixes, OfFixesThatWereHeldUpTheNewestStands) {
  for (const int held : {1, 4}) {
    for (int step = 0; step < 10 + held; ++step) {
      at = moved(at, {25, 0});
      now += step < 9 ? 1s : step == 9 ? (held + 1) * 1s : 100us;
      ASSERT_TRUE(fixes.take({at.latitude, at.longitude, 90, 25}, now));
    }
    EXPECT_LT(offset_between(at, fixes.newest()->position()).length(), 1) << held;
  }
}

TEST_F(OwnFixes, TheHeadingIsForgottenBeyondATunnel) {
  go(10, 5s, 90);
  now += 30s;
  at = moved(at, {100, 200});
  EXPECT_EQ(go(0, 1s, 0), std::nullopt);
}

TEST_F(OwnFixes, APositionThatOnlyJittersAtSpeedIsNotBelievedUntilItMovesAgain) {
  go(15, 5s, 90);
  for (int step = 0; step < 100; ++step, now += 200ms) {
    const Position jittered = moved(at, {0.1 * (step % 3), 0.1});
    ASSERT_TRUE(fixes.take({jittered.latitude, jittered.longitude, 90, 15}, now));
    EXPECT_TRUE(step < 20 || fixes.newest()->expired(now)) << step;
  }
  EXPECT_TRUE(fixes.disbelieved(now));
  go(15, 4s, 90);
  EXPECT_FALSE(fixes.newest()->expired(now) || fixes.disbelieved(now));
}

TEST_F(OwnFixes, AJumpThatTheSpeedDoesNotAllowIsBelievedOnlyOnceItHasLasted) {
  go(0, 5s, 90);
  const Position before = std::exchange(at, moved(at, {-40, 0}));
  go(0, 1s, 90);
  EXPECT_LT(offset_between(before, fixes.newest()->position()).length(), 1);
  go(0, 2s, 90);
  EXPECT_LT(offset_between(at, fixes.newest()->position()).length(), 1);
}

TEST_F(OwnFixes, SoftwareThatGivesEachFixSeveralTimesLosesNothing) {
  for (int step = 0; step < 100; ++step, now += 200ms) {
    if (step % 5 == 0) at = moved(at, {20, 0});
    const Pose pose = fixes.take({at.latitude, at.longitude, 90, 20}, now).value();
    EXPECT_NEAR(offset_between(at, pose.position_at(now)).east, 4 * (step % 5), 1);
  }
}

TEST(Trail, ATurnCountsThoughTheTrailBeginsAheadOfUs) {
  Trail trail;
  Position at{59.3, 18.1};
  const Lookout us{moved(at, {0, -20}), 0, 2, 9};
  for (const double heading : {0, 0, 270, 270, 270, 320, 320, 320, 320}) {
    at = moved(at, direction_of(heading) * 8);
    trail.extend({at.latitude, at.longitude, heading});
  }
  EXPECT_LT(trail.place(us, {}).value().turn, -80);
}

TEST_F(OwnFixes, ImpossibleValuesAreRefusedByName) {
  EXPECT_THAT(fixes.take({.heading = 361}, now).error().message, HasSubstr("heading"));
  EXPECT_THAT(fixes.take({.speed = NAN}, now).error().message, HasSubstr("speed"));
  EXPECT_THAT(fixes.take({.accuracy = -1}, now).error().message, HasSubstr("accuracy"));
  EXPECT_FALSE(fixes.newest());
}

}  // namespace
}  // namespace sidelink::car
