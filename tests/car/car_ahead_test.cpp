// Cars on a road that may bend, with fixes that come once a second, late and noisy.
#include "car/receiving/car_ahead.h"

#include <gmock/gmock.h>

#include <random>

namespace sidelink::car {
namespace {

using testing::ElementsAre;

constexpr Instant kStart{1h};
constexpr double kSpeed = 25;
constexpr int kNone = 0;

struct Driver {
  double start = 0;  // metres along the road
  double speed = kSpeed;
  double aside = 0;  // metres to the left
  Duration fixes_until = 1h;
  std::pair<Duration, Duration> unheard{};
};

class Road : public testing::TestWithParam<uint64_t> {
 protected:
  // Straight for `straight` metres, and then an arc of that radius.
  Pose pose_of(const Driver& driver, Duration time) const {
    const double far = driver.start + driver.speed * to_seconds(time);
    const double turn = std::max(0.0, far - straight) / radius;
    const double arm = radius + driver.aside;
    const Position at =
        moved({59.3, 18.1}, {radius - arm * std::cos(turn), std::min(far, straight) + arm * std::sin(turn)});
    return {at.latitude, at.longitude, turn * 180 / std::numbers::pi + (driver.speed < 0 ? 180 : 0),
            std::abs(driver.speed), kStart + time};
  }

  Pose noisy(Pose pose) {
    std::normal_distribution<double> normal;
    const Position at =
        moved({pose.latitude, pose.longitude}, {noise * normal(random), noise * normal(random)});
    return {at.latitude, at.longitude, pose.heading + normal(random), pose.speed + 0.2 * normal(random),
            pose.at};
  }

  // The cars that were shown in turn after the first second, with kNone for each blank. drivers[0] is ours.
  std::vector<int> drive(const std::vector<Driver>& drivers, Duration span) {
    std::vector<std::optional<Pose>> fixes(drivers.size());
    std::vector<int> shown;
    CarAhead ahead;
    for (Duration time = -1s; time < span; time += 100ms) {
      std::vector<HeardOffer> offers;
      for (size_t car = 0; car < drivers.size(); ++car) {
        const Driver& driver = drivers[car];
        const bool heard = time < driver.unheard.first || time >= driver.unheard.second;
        if ((time + 1s + car * 300ms) % fix_gap == 0us && time < driver.fixes_until && heard)
          fixes[car] = noisy(pose_of(driver, time - 100ms));
        const bool current = fixes[car] && !fixes[car]->expired(kStart + time);
        if (car > 0 && heard)
          offers.push_back(
              {.car = CarId{static_cast<uint32_t>(car)}, .pose = current ? fixes[car] : std::nullopt});
      }
      ahead.update(fixes[0], offers, kStart + time);
      const int car = static_cast<int>(raw(ahead.choice().value_or(CarId{})));
      EXPECT_EQ(car == kNone, ahead.doubt() != CarAhead::Doubt::kNone);
      if (time >= 1s && (shown.empty() || shown.back() != car)) shown.push_back(car);
    }
    return shown;
  }

  std::mt19937_64 random{GetParam()};
  double noise = 1;  // metres, each way
  Duration fix_gap = 1s;
  double straight = 1e5;
  double radius = 1e3;
};

TEST_P(Road, TheNearestCarAheadIsHeldAmongOthers) {
  const std::vector<Driver> drivers{{},
                                    {.start = 90},
                                    {.start = 12},
                                    {.start = -12},
                                    {.start = 8, .aside = 25},
                                    {.start = 400, .speed = -kSpeed, .aside = 3.5},
                                    {.start = 900, .speed = -kSpeed, .aside = 3.5}};
  EXPECT_THAT(drive(drivers, 60s), ElementsAre(2));
}

TEST_P(Road, PoorFixesDoNotShakeTheChoice) {
  noise = 3;
  fix_gap = 100ms;
  EXPECT_THAT(drive({{}, {.start = 20}, {.start = 40}}, 60s), ElementsAre(1));
}

TEST_P(Road, ABendDoesNotLoseTheCarOrPickTheOncomingOne) {
  straight = 200;
  radius = 80;
  const std::vector<Driver> drivers{{.speed = 15},
                                    {.start = 30, .speed = 15},
                                    {.start = 70, .speed = 15},
                                    {.start = 520, .speed = -15, .aside = 3.5}};
  EXPECT_THAT(drive(drivers, 24s), ElementsAre(1));
}

TEST_P(Road, OvertakingMovesOnToTheNextCar) {
  EXPECT_THAT(drive({{.speed = kSpeed + 5, .aside = 3.5}, {.start = 30}, {.start = 120}}, 15s),
              ElementsAre(1, kNone, 2));
}

TEST_P(Road, ACarThatOvertakesIsShownOnlyWhileItIsTheNearest) {
  const std::vector<int> shown =
      drive({{}, {.start = 50}, {.start = -20, .speed = kSpeed + 6, .aside = 3.5}}, 20s);
  EXPECT_THAT(shown, ElementsAre(1, kNone, 2, kNone, 1));
}

TEST_P(Road, ACarThatLosesItsFixIsNotReplacedByOneFurtherOn) {
  EXPECT_THAT(drive({{}, {.start = 15, .fixes_until = 3s}, {.start = 90}}, 10s), ElementsAre(1, kNone));
}

TEST_P(Road, ABurstOfThreeSecondsKeepsTheView) {
  EXPECT_THAT(drive({{}, {.start = 30, .unheard = {3s, 6s}}, {.start = 90}}, 10s), ElementsAre(1));
}

TEST_P(Road, WithoutAFixOfOurOwnNothingIsShown) {
  EXPECT_THAT(drive({{.fixes_until = 3s}, {.start = 30}}, 10s), ElementsAre(1, kNone));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Road, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace sidelink::car
