// Which way a car is thought to face after slow turns, from exact fixes once a second.
#include <gtest/gtest.h>

#include <random>

#include "car/ahead/fixes.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

class SlowTurns : public testing::Test {
 protected:
  void SetUp() override { arrive(); }

  void arrive() {
    fixes = {};
    facing = 90;
    noise = velocity_noise = noise_kept = 0;
    for (const double speed : {9, 9, 9, 9, 9, 9, 9, 6, 3, 0, 0}) go(1, speed);
    ASSERT_NEAR(fixes.newest().value().heading.value(), 90, 1);
  }

  // The speed is negative in reverse. At a standstill the receiver holds its last course.
  void go(int seconds, double speed, double turn = 0) {
    constexpr int kSteps = 20;
    for (int step = 1; step <= seconds * kSteps; ++step) {
      facing += turn / seconds / kSteps;
      place = moved(place, direction_of(facing) * (speed / kSteps));
      if (step % kSteps != 0) continue;
      if (std::abs(speed) > holds_under)
        course = std::fmod(facing + noise * normal(random) + (speed < 0 && !compass ? 1260 : 1080), 360);
      time += 1s;
      double given = std::abs(speed);
      if (velocity_noise > 0) {
        velocity_error =
            velocity_error * noise_kept + Offset{normal(random), normal(random)} *
                                              (velocity_noise * std::sqrt(1 - noise_kept * noise_kept));
        const Offset velocity = direction_of(facing) * speed + velocity_error;
        given = velocity.length();
        course = heading_of(velocity);
      }
      ASSERT_TRUE(
          fixes.take({place.latitude, place.longitude, course, given, 0.7, 0us, time}, Instant{time}));
    }
  }

  bool is_wrong() const {
    return std::abs(turn_between(fixes.newest()->heading.value_or(facing), facing)) >= 45;
  }
  void expect_no_wrong_heading() const { EXPECT_FALSE(is_wrong()) << error(); }

  // Infinite if the heading is not known.
  double error() const {
    const std::optional<double> heading = fixes.newest()->heading;
    return heading ? std::abs(turn_between(*heading, facing)) : INFINITY;
  }

  int wrong_after_crawls(double speed_min, double speed_max, double scatter) {
    int wrong = 0;
    for (int trial = 0; trial < 300; ++trial) {
      arrive();
      velocity_noise = scatter;
      const double speed = draw(speed_min, speed_max);
      const auto seconds = static_cast<int>(draw(10, 60));
      go(seconds, speed, draw(-13, 13) * speed * seconds);
      wrong += is_wrong();
    }
    return wrong;
  }

  double draw(double least, double most) { return std::uniform_real_distribution(least, most)(random); }

  Fixes fixes;
  Position place{59.3, 18.1};
  double facing = 90;
  double course = 90;
  Duration time = 1h;
  double holds_under = 0;     // metres a second
  double noise = 0;           // of its courses, in degrees
  double velocity_noise = 0;  // on each axis
  double noise_kept = 0;      // the share of that which lasts from one fix to the next
  Offset velocity_error;
  bool compass = false;
  std::mt19937_64 random{1};
  std::normal_distribution<double> normal;
};

TEST_F(SlowTurns, ATurnAtWalkingPaceIsFollowed) {
  go(5, 1.3, -75);
  go(10, 0);
  EXPECT_LT(error(), 5);
}

TEST_F(SlowTurns, TheReverseLegOfAThreePointTurnDoesNotPassForForward) {
  go(5, 1.3, -80);
  go(2, 0);
  go(4, -2, -80);
  go(10, 0);
  expect_no_wrong_heading();
}

TEST_F(SlowTurns, ARestartBelievesNoCourseThatWasHeldAfterReversing) {
  go(6, -2);
  fixes = {};
  go(10, 0);
  expect_no_wrong_heading();
}

TEST_F(SlowTurns, NoShuntingLeavesAWrongHeading) {
  for (int trial = 0; trial < 3000 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    compass = trial % 4 == 0;
    arrive();
    noise = trial % 3 * 2;
    for (int leg = 0; leg < 5; ++leg) {
      const double speed = draw(0.4, 2.5) * (draw(0, 1) < 0.5 ? -1 : 1);
      const auto seconds = static_cast<int>(draw(1, 8));
      go(seconds, speed, draw(-13, 13) * speed * seconds);  // on a circle of 4.4 m or more
      go(static_cast<int>(draw(0, 4)), 0.0);
      expect_no_wrong_heading();
    }
    go(4, 9);
    EXPECT_LT(error(), 20);
  }
}

TEST_F(SlowTurns, AJamKeepsItsHeadingRoundCornersAndThroughRoughCourses) {
  for (int trial = 0; trial < 300 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    arrive();
    noise = 6;
    for (int leg = 0; leg < 20; ++leg) {
      const double speed = draw(0.5, 2);
      go(5, speed, leg % 5 == 0 ? draw(-10, 10) * speed * 5 : 0);
      go(3, 0);
      EXPECT_LT(error(), 35);
    }
  }
}

TEST_F(SlowTurns, ACourseThatIsHeldAtWalkingPaceDoesNotOutvoteThePositions) {
  holds_under = 1.5;
  go(10, 1, 40);
  go(10, 1);
  EXPECT_LT(error(), 10);
}

TEST_F(SlowTurns, OneAtACrawlLeavesNoWrongHeading) {
  for (const double scatter : {0.0, 0.1}) EXPECT_EQ(wrong_after_crawls(0.2, 0.3, scatter), 0) << scatter;
}

TEST_F(SlowTurns, NorDoesOneInFitsAndStarts) {
  for (int fit = 0; fit < 14; ++fit) {
    go(2, 0.28, -6);
    go(2, 0);
    expect_no_wrong_heading();
  }
}

TEST_F(SlowTurns, NoiseThatLastsDoesNotTakeTheHeadingAtARedLight) {
  int lost = 0;
  for (int trial = 0; trial < 300; ++trial) {
    arrive();
    velocity_noise = 0.1;
    noise_kept = 0.6;
    go(90, 0);
    lost += error() >= 45;
  }
  EXPECT_LT(lost, 15);
}

TEST_F(SlowTurns, VeryNoisyVelocitiesMakeUpNoneInAStraightJam) {
  int wrong = 0;
  for (int trial = 0; trial < 4000; ++trial) {
    arrive();
    velocity_noise = 0.25;
    for (int leg = 0; leg < 10; ++leg) {
      go(5, draw(0.5, 2));
      go(10, 0);
    }
    wrong += is_wrong();
  }
  EXPECT_EQ(wrong, 0);
}

using KnownBugOfHeadings = SlowTurns;

TEST_F(KnownBugOfHeadings, ATurnThatIsAsSlowAsNoiseCanLeaveAWrongOne) {
  const int wrong = wrong_after_crawls(0.1, 0.2, 0);
  known_bug([&] { EXPECT_EQ(wrong, 0); });
}

}  // namespace
}  // namespace sidelink::car
