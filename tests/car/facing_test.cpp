// Which way a car is thought to face after slow turns, from exact fixes once a second.
#include <gtest/gtest.h>

#include "car/ahead/fixes.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

class KnownBugOfFacing : public testing::Test {
 protected:
  void SetUp() override {
    for (const double speed : {9, 9, 9, 9, 9, 9, 9, 6, 3, 0, 0}) go(1, speed);
    ASSERT_NEAR(fixes.newest().value().heading.value(), 90, 1);
  }

  // The speed is negative in reverse. At a standstill the receiver holds its last course.
  void go(int seconds, double speed, double turn = 0) {
    constexpr int kSteps = 20;
    for (int step = 1; step <= seconds * kSteps; ++step) {
      facing += turn / seconds / kSteps;
      place = moved(place, direction_of(facing) * (speed / kSteps));
      if (speed != 0) course = std::fmod(facing + (speed < 0 ? 540 : 360), 360);
      if (step % kSteps != 0) continue;
      time += 1s;
      ASSERT_TRUE(fixes.take({place.latitude, place.longitude, course, std::abs(speed), 0.7, 0us, time},
                             Instant{time}));
    }
  }

  void expect_no_wrong_heading() const {
    known_bug(
        [&] { EXPECT_LT(std::abs(turn_between(fixes.newest()->heading.value_or(facing), facing)), 45); });
  }

  Fixes fixes;
  Position place{59.3, 18.1};
  double facing = 90;
  double course = 90;
  Duration time = 1h;
};

TEST_F(KnownBugOfFacing, ATurnAtWalkingPaceGoesUnseen) {
  go(5, 1.3, -75);
  go(10, 0);
  expect_no_wrong_heading();
}

TEST_F(KnownBugOfFacing, TheReverseLegOfAThreePointTurnPassesForForward) {
  go(5, 1.3, -80);
  go(2, 0);
  go(4, -2, -80);
  go(10, 0);
  expect_no_wrong_heading();
}

TEST_F(KnownBugOfFacing, ARestartBelievesACourseThatWasHeldAfterReversing) {
  go(6, -2);
  fixes = {};
  go(10, 0);
  expect_no_wrong_heading();
}

}  // namespace
}  // namespace sidelink::car
