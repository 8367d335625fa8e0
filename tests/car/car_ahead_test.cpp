// Made-up drives. Each car's fixes are late and noisy, and reach the others as two offers a second.
#include "car/ahead/car_ahead.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <functional>
#include <random>

#include "car/ahead/fixes.h"
#include "support/known_bug.h"

namespace sidelink::car {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Instant kStart{1h};
constexpr Duration kStartByGnss = 24h - 25s;  // so that each drive passes midnight
constexpr Position kOrigin{59.3, 18.1};
constexpr double kLane = 3.5;
constexpr int kNone = 0;

using Curve = std::function<double(double seconds)>;

Curve steady(double start, double speed = 0) {
  return [=](double seconds) { return start + speed * seconds; };
}

// From one value to another, smoothly.
Curve shift(double from, double to, double begins, double lasts = 4) {
  return [=](double seconds) {
    return std::lerp(from, to,
                     (1 - std::cos(std::numbers::pi * std::clamp((seconds - begins) / lasts, 0.0, 1.0))) / 2);
  };
}

// At 10 metres a second, with a stop from 35 s to 75 s that takes 5 s each way.
Curve stopping(double start) {
  return [=](double seconds) {
    const double braking = std::clamp(seconds - 30, 0.0, 5.0);
    const double starting = std::clamp(seconds - 75, 0.0, 5.0);
    return start + 10 * std::min(seconds, 30.0) + braking * (10 - braking) + starting * starting +
           10 * std::max(0.0, seconds - 80);
  };
}

struct Driver {
  Curve far;                   // metres along the road
  Curve left = steady(0);      // metres to the left of our lane
  bool goes_straight = false;  // where the road bends
  Duration fixes_until = 24h;
  std::pair<Duration, Duration> unheard{};
  Duration hangs_at = 24h;                // Its source then repeats its last fix.
  Offset error;                           // of its fixes, which lasts
  Curve late_s = steady(0);               // Its fixes are that much older than they say.
  Curve clock_s = steady(0);              // Its receiver's clock is ahead by that much.
  bool gives_time = true;                 // if the receivers have one
  bool synchronised = false;              // its wall clock
  std::pair<Duration, Duration> holds{};  // Meanwhile it repeats its position, at 0.1 knots.
};

// What the cars' GNSS receivers give.
struct Gnss {
  const char* name;
  Duration gap;
  double noise;  // metres on each axis
  bool heading;  // which is 0 at a standstill
  bool speed;
  bool accuracy;
  double stated_min = 0;
  bool time = false;
};

constexpr std::array kReceivers{Gnss{"Exact", 200ms, 0, true, true, false},
                                Gnss{"Noisy", 100ms, 2, true, true, true},
                                Gnss{"NoisyAndSlow", 1s, 2, true, true, true},
                                Gnss{"NoisyWithoutSaying", 200ms, 2, true, true, false},
                                Gnss{"NoisyWithNoHeading", 200ms, 2, false, true, true},
                                Gnss{"NoisyPositionsAlone", 200ms, 2, false, false, true}};
constexpr std::array kTimedReceivers{Gnss{"Exact", 200ms, 0, true, true, false, 0, true},
                                     Gnss{"NoisyAndSlow", 1s, 2, true, true, true, 0, true}};

class Road : public testing::TestWithParam<std::tuple<Gnss, uint64_t>> {
 protected:
  struct Spell {
    int car = kNone;
    double from = 0;  // seconds
  };

  // The road runs south for `straight` metres, turns right by `turn` on an arc, and runs straight again.
  Offset place_of(const Driver& driver, double seconds) const {
    const double far = driver.far(seconds);
    const double before = driver.goes_straight ? far : std::min(far, straight);
    const double angle = std::min((far - before) / radius, turn);
    const double after = far - before - angle * radius;
    const double arm = radius + driver.left(seconds);
    return {arm * std::cos(angle) - radius - after * std::sin(angle),
            -before - arm * std::sin(angle) - after * std::cos(angle)};
  }

  Fix fix_of(const Driver& driver, double seconds) {
    const Offset place = place_of(driver, seconds);
    const Offset velocity = (place - place_of(driver, seconds - 0.01)) * 100;
    const double shaky = gnss.noise > 0 ? 1 : 0;
    const Position at =
        moved(kOrigin, place + driver.error + Offset{normal(random), normal(random)} * gnss.noise);
    const double course = std::fmod(heading_of(velocity) + shaky * normal(random) + 360, 360);
    Fix fix{.latitude = at.latitude, .longitude = at.longitude, .age = 100ms};
    if (gnss.time && driver.gives_time)
      fix.time = kStartByGnss + from_seconds(seconds + driver.clock_s(seconds));
    if (gnss.heading) fix.heading = velocity.length() < 0.5 ? 0 : course;
    if (gnss.speed) fix.speed = std::abs(velocity.length() + 0.2 * shaky * normal(random));
    if (gnss.accuracy) fix.accuracy = std::max(gnss.noise, gnss.stated_min);
    return fix;
  }

  // The cars that were shown in turn, from the first, with kNone for each blank. drivers[0] is ours.
  std::vector<int> drive(const std::vector<Driver>& drivers, Duration span) {
    std::vector<Fixes> fixes(drivers.size());
    std::vector<Fix> given(drivers.size());
    std::map<size_t, std::optional<Pose>> offered;
    std::vector<int> shown;
    CarAhead ahead;
    for (Duration time{}; time < span; time += 100ms) {
      const Instant now = kStart + time;
      const double seconds = to_seconds(time);
      std::vector<HeardOffer> offers;
      for (size_t car = 0; car < drivers.size(); ++car) {
        const Driver& driver = drivers[car];
        if ((time + car * 300ms) % gnss.gap == 0us && time < driver.fixes_until) {
          if (time >= driver.holds.first && time < driver.holds.second) {
            given[car].speed = 0.0514;
            if (given[car].time) *given[car].time += gnss.gap;
          } else if (time < driver.hangs_at) {
            given[car] = fix_of(driver, seconds - 0.1 - driver.late_s(seconds));
          }
          const GnssTime present{(kStartByGnss + time) % 24h};
          EXPECT_TRUE(
              fixes[car].take(given[car], now, driver.synchronised ? std::optional(present) : std::nullopt));
        }
        if (car == 0 || (time >= driver.unheard.first && time < driver.unheard.second)) continue;
        std::optional<Pose>& pose = offered[car];
        if ((time + car * 100ms) % 500ms == 0us) pose = fixes[car].newest();
        if (pose && pose->expired(now)) pose.reset();
        offers.push_back({.car = CarId{static_cast<uint32_t>(car)}, .pose = pose});
      }
      ahead.update(fixes[0], offers, now);
      const int car = static_cast<int>(raw(ahead.choice().value_or(CarId{})));
      EXPECT_EQ(car == kNone, ahead.doubt() != CarAhead::Doubt::kNone);
      if (car != kNone)
        distance_error = std::max(
            distance_error,
            std::abs(ahead.whereabouts()->metres - drivers[car].far(seconds) + drivers[0].far(seconds)));
      if (car != kNone && ahead.whereabouts()->turn == Whereabouts::Turn::kRight) said_turned_s += 0.1;
      if (car == (shown.empty() ? kNone : shown.back())) continue;
      shown.push_back(car);
      changed_at.push_back(seconds);
    }
    return shown;
  }

  Gnss gnss = std::get<0>(GetParam());
  std::mt19937_64 random{std::get<1>(GetParam())};
  std::normal_distribution<double> normal;
  double straight = 1e5;
  double radius = 10;
  double turn = to_radians(90);
  std::vector<double> changed_at;
  double said_turned_s = 0;
  double distance_error = 0;  // the worst, in metres
};

TEST_P(Road, TheLeaderIsHeldAmongOthers) {
  const std::vector<Driver> drivers{{steady(0, 25)},
                                    {steady(90, 25)},
                                    {steady(20, 25)},
                                    {steady(-12, 25)},
                                    {steady(8, 25), steady(25)},
                                    {steady(400, -25), steady(kLane)},
                                    {steady(1900, -25), steady(kLane)}};
  EXPECT_THAT(drive(drivers, 60s), ElementsAre(2));
  EXPECT_LT(distance_error, 12);
}

TEST_P(Road, ANearerCarInTheNextLaneIsNotTaken) {
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(40, 20)}, {steady(15, 20), steady(kLane)}}, 60s),
              ElementsAre(1));
}

TEST_P(Road, ParkedCarsAreNotTaken) {
  // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): it does not see std::function free its target.
  const auto parked_at = [](double far) { return Driver{shift(far - 40, far, 0, 8), steady(-3)}; };
  EXPECT_THAT(drive({{steady(0, 8)}, parked_at(150), parked_at(250), parked_at(350)}, 50s), IsEmpty());
}

TEST_P(Road, TheLeaderIsKeptAtARedLight) {
  gnss.time |= gnss.noise == 0;  // or its fixes would be those of a source that has hung
  EXPECT_THAT(drive({{stopping(0)}, {stopping(12)}, {stopping(-12)}}, 100s), ElementsAre(1));
}

TEST_P(Road, CarsThatHaveNeverMovedHaveNoCarAhead) {
  EXPECT_THAT(drive({{steady(0)}, {steady(12)}, {steady(-12)}}, 30s), IsEmpty());
}

TEST_P(Road, TheLeaderIsKeptRoundACorner) {
  straight = 200;
  EXPECT_THAT(drive({{steady(0, 5)}, {steady(25, 5)}, {.far = steady(50, 5), .goes_straight = true}}, 60s),
              ElementsAre(1));
  EXPECT_LT(distance_error, 12);
}

TEST_P(Road, ALeaderThatTurnsOffIsDropped) {
  straight = 200;
  ASSERT_THAT(drive({{.far = steady(0, 5), .goes_straight = true}, {steady(25, 5)}}, 60s),
              ElementsAre(1, kNone));
  EXPECT_NEAR(changed_at[1], 43, 3);  // We pass the corner at 40 s.
}

TEST_P(Road, ALeaderInASideStreetIsSaidToHaveTurnedAndIsSoonDropped) {
  straight = 400;
  ASSERT_THAT(drive({{.far = steady(0, 6), .goes_straight = true}, {steady(100, 6)}}, 70s),
              ElementsAre(1, kNone));
  EXPECT_NEAR(changed_at[1], 60, 1.5);  // It is halfway round at 51.3 s, and we pass the corner at 67 s.
  EXPECT_NEAR(said_turned_s, 8, 1);
}

TEST_P(Road, ALeaderThatComesOutInAStreetBesideOursIsNotShownAgain) {
  // It goes 80 m to the left, and then on our way again, while we wait.
  const Curve far = [](double seconds) {
    return stopping(40)(std::min(seconds, 40.0)) + 3 * std::max(0.0, seconds - 44);
  };
  EXPECT_THAT(drive({{stopping(0)}, {far, shift(0, 80, 31, 16)}}, 74s), ElementsAre(1, kNone));
}

TEST_P(Road, ACarThatChangesLaneInAJamIsDropped) {
  const auto crawling = [](double start) {
    return [=](double seconds) {
      const double braking = std::clamp(seconds - 30, 0.0, 4.5);
      return start + 10 * std::min(seconds, 30.0) + braking * (10 - braking) + std::max(0.0, seconds - 34.5);
    };
  };
  EXPECT_THAT(drive({{crawling(0)}, {crawling(12), shift(0, kLane, 45, 12)}}, 300s), ElementsAre(1, kNone));
}

TEST_P(Road, ALeaderThatStaysInAnotherLaneIsDroppedHoweverRoughTheFixesAreSaidToBe) {
  gnss.accuracy = true;
  gnss.stated_min = 8;
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(40, 20), shift(0, -2 * kLane, 60)}}, 100s),
              ElementsAre(1, kNone));
}

TEST_P(Road, ALeaderWithoutPositionsIsNotShownOnceItCouldHaveBrakedPastUs) {
  ASSERT_THAT(drive({{steady(0, 25)}, {.far = steady(30, 25), .fixes_until = 30s}}, 40s),
              ElementsAre(1, kNone));
  EXPECT_LT(changed_at[1], 33);
}

TEST_P(Road, ALeaderThatMakesAUTurnIsDroppedBeforeItComesBack) {
  straight = 380;
  radius = 4;
  turn = to_radians(180);
  ASSERT_THAT(drive({{.far = steady(0, 8), .goes_straight = true}, {steady(60, 8)}}, 60s),
              ElementsAre(1, kNone));
  EXPECT_LT(changed_at[1], 43.3);  // It is round at 41.6 s, and passes us at 44.5 s.
}

TEST_P(Road, WhenOurSourceHangsTheCarBehindIsNotTaken) {
  ASSERT_THAT(drive({{.far = steady(0, 15), .hangs_at = 30s}, {steady(40, 15)}, {steady(-20, 15)}}, 60s),
              ElementsAre(1, kNone));
  EXPECT_LT(changed_at[1], 33);
}

TEST_P(Road, LateFixesShowTheLeaderOrNobodyAndNeverTheCarBehind) {
  gnss.time = true;
  const Driver slow{.far = steady(0, 25), .late_s = steady(0.45)};
  const Driver late{.far = steady(0, 25), .late_s = steady(1)};
  EXPECT_THAT(drive({slow, {steady(40, 25)}, {steady(-12, 25)}}, 40s), ElementsAre(1));
  EXPECT_THAT(drive({late, {steady(40, 25)}, {steady(-12, 25)}}, 40s), IsEmpty());
}

TEST_P(Road, ALeaderWhoseSourceHangsIsNotReplacedByOneFurtherOn) {
  EXPECT_THAT(drive({{steady(0, 25)}, {.far = steady(15, 25), .hangs_at = 30s}, {steady(90, 25)}}, 40s),
              ElementsAre(1, kNone));
}

TEST_P(Road, ALeaderIsNotShownOnAPositionSoOldThatItCouldHaveTurnedRound) {
  ASSERT_THAT(drive({{steady(0, 10)}, {.far = steady(100, 10), .hangs_at = 30s}}, 45s),
              ElementsAre(1, kNone));
  EXPECT_LT(changed_at[1], 36.5);
}

class ExactFixes : public Road {};
class OneReceiver : public Road {};
class KnownBug : public Road {};
class Limit : public Road {};
class GnssTimes : public Road {};

TEST_P(ExactFixes, ASlowOvertakeKeepsTheView) {
  const Curve gaining = [](double seconds) { return 22 * seconds + std::max(0.0, seconds - 10); };
  EXPECT_THAT(drive({{gaining, shift(0, kLane, 10)}, {steady(60, 22)}}, 60s), ElementsAre(1));
}

TEST_P(ExactFixes, ALeaderWhoseLastSpeedWasTooLowIsNotReplacedByOneFurtherOn) {
  const Curve speeding_up = [](double seconds) { return 22 * seconds + 3 * std::max(0.0, seconds - 30); };
  const Driver leader{.far = [&](double seconds) { return 15 + speeding_up(seconds); }, .fixes_until = 30s};
  EXPECT_THAT(drive({{speeding_up}, leader, {steady(120, 22)}}, 45s), ElementsAre(1, kNone));
}

TEST_P(GnssTimes, LateFixesNeverShowTheCarBehindAsWeSpeedUp) {
  const auto leaving = [](double start) {
    return [=](double seconds) {
      return stopping(start)(std::min(seconds, 40.0)) + 2 * std::pow(std::max(0.0, seconds - 50), 2);
    };
  };
  const Driver late{.far = leaving(0), .late_s = steady(3)};
  EXPECT_THAT(drive({late, {leaving(-7)}}, 58s), IsEmpty());
}

TEST_P(ExactFixes, OfTwoCarsThatSeemAbreastInOurLaneNeitherIsShown) {
  const Driver beside{.far = steady(39, 20), .left = steady(kLane), .error = {-kLane, 0}};
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(40, 20)}, beside}, 30s), IsEmpty());
}

// The two cars give the same fixes, so no rule could show only the first.
TEST_P(KnownBug, AnErrorOfALaneThatLastsCannotBeSeen) {
  const Driver ahead{steady(20, 20)};
  const Driver beside{.far = steady(20, 20), .left = steady(kLane), .error = {-kLane, 0}};
  EXPECT_NEAR(fix_of(ahead, 9).longitude, fix_of(beside, 9).longitude, 1e-9);
  EXPECT_THAT(drive({{steady(0, 20)}, ahead}, 30s), ElementsAre(1));
  known_bug([&] { EXPECT_THAT(drive({{steady(0, 20)}, beside}, 30s), IsEmpty()); });
  EXPECT_THAT(drive({{steady(0, 20)}, {.far = beside.far, .left = beside.left, .error = {-1.5, 0}}}, 300s),
              IsEmpty());
}

TEST_P(Limit, FixesThatScatterTwiceAsFarNeedFourTimesAsLongToFindTheLeader) {
  gnss = kReceivers[2];
  for (const auto& [noise, span] : {std::pair(1, 30s), std::pair(2, 120s)}) {
    gnss.noise = noise;
    for (uint64_t seed = 1; seed <= 400; ++seed) {
      random.seed(seed);
      EXPECT_FALSE(drive({{steady(0, 10)}, {steady(100, 10)}}, span).empty()) << noise << " m, seed " << seed;
    }
  }
}

// The scatter itself accounts for about one miss in 700.
TEST_P(KnownBug, NoisyFixesNowAndThenMissTheLeader) {
  gnss = kReceivers[2];
  int missed = 0;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    random.seed(seed);
    missed += drive({{steady(0, 10)}, {steady(100, 10)}}, 30s).empty();
  }
  known_bug([&] { EXPECT_EQ(missed, 0); });
}

// Without their times, the two cars give the same fixes.
TEST_P(Limit, AnUntimedReceiverThatHoldsStillIsDroppedLikeOneThatHasHung) {
  const Driver waiting{stopping(12)};
  EXPECT_EQ(fix_of(waiting, 45).latitude, fix_of(waiting, 70).latitude);
  for (const Driver& leader : {waiting, Driver{.far = waiting.far, .hangs_at = 45s}})
    EXPECT_THAT(drive({{stopping(0)}, leader}, 74s), ElementsAre(1, kNone));
}

TEST(UntimedFixes, OfASourceThatHangsFromItsStartExpire) {
  Fixes fixes;
  for (Duration time{}; time <= 1h; time += 1s)
    ASSERT_TRUE(fixes.take({.heading = 90, .speed = 0}, kStart + time));
  EXPECT_TRUE(fixes.newest().value().expired(kStart + kPoseLife + 1ms));
  EXPECT_TRUE(fixes.disbelieved(kStart + 1h));
}

// In the second drive our fixes are prompt, we are 25 m further back, and the day is a second younger.
TEST_P(Limit, WithNoSecondClockNoCarThatGivesNoTimeIsShown) {
  gnss.time = true;
  const Driver other{.far = steady(-12, 25), .gives_time = false};
  const Driver late{.far = steady(0, 25), .late_s = steady(1)};
  const Driver prompt{.far = steady(-25, 25), .clock_s = steady(-1)};
  EXPECT_EQ(fix_of(late, 8).latitude, fix_of(prompt, 9).latitude);
  EXPECT_EQ(fix_of(late, 8).time, fix_of(prompt, 9).time);
  EXPECT_THAT(drive({prompt, other}, 40s), IsEmpty());
  EXPECT_THAT(drive({late, other}, 40s), IsEmpty());
}

TEST_P(GnssTimes, ASynchronisedClockLetsACarWithoutThemBeShownOnlyIfOursArePrompt) {
  const Driver leader{.far = steady(40, 25), .gives_time = false};
  const Driver behind{.far = steady(-12, 25), .gives_time = false};
  EXPECT_THAT(drive({{.far = steady(0, 25), .synchronised = true}, leader, behind}, 40s), ElementsAre(1));
  for (const double late_s : {1, 3, 70})
    EXPECT_THAT(
        drive({{.far = steady(25 * late_s - 25, 25), .late_s = steady(late_s), .synchronised = true}, behind},
              40s),
        IsEmpty())
        << late_s;
}

TEST_P(GnssTimes, ALagThatAnyCarHasShownHidesCarsWithoutThemUntilAnotherAgreesWithUs) {
  const Driver behind{.far = steady(-12, 25), .gives_time = false};
  Driver oncoming{.far = steady(100, -25), .left = steady(kLane), .unheard = {5s, 1h}};
  EXPECT_THAT(drive({{.far = steady(0, 25), .late_s = steady(1)}, behind, oncoming}, 40s), IsEmpty());

  const Driver leader{.far = steady(40, 25), .gives_time = false};
  const Driver next{.far = steady(1100, -25), .left = steady(kLane), .unheard = {0s, 20s}};
  oncoming.clock_s = steady(1);
  changed_at.clear();
  ASSERT_THAT(drive({{steady(0, 25)}, leader, oncoming, next}, 40s), ElementsAre(1));
  EXPECT_NEAR(changed_at[0], 21, 1);
}

TEST_P(GnssTimes, ACarVouchesOnlyForFixesThatAreAsPromptAsItsOwn) {
  const Driver leader{.far = steady(40, 25), .gives_time = false};
  const Driver behind{.far = steady(-12, 25), .gives_time = false};
  const Driver third{.far = steady(100, -25), .left = steady(kLane), .late_s = steady(0.4)};
  for (const double late_s : {0.7, 0.85})
    EXPECT_THAT(drive({{.far = steady(0, 25), .late_s = steady(late_s)}, behind, third}, 40s), IsEmpty());
  for (const double late_s : {0.0, 0.4})
    EXPECT_THAT(drive({{.far = steady(0, 25), .late_s = steady(late_s)}, leader, behind, third}, 40s),
                ElementsAre(1));
}

TEST(TimedFixes, ThatASynchronisedClockShowsToBeLateAreComparedWithNoUntimedCar) {
  const auto is_compared = [](Duration behind, Duration age) {
    const GnssTime present{(24h - 100ms + behind) % 24h};
    return agree_on_the_present({}, Fixes().take({.age = age, .time = 24h - 100ms}, kStart, present).value());
  };
  EXPECT_FALSE(is_compared(1s, 0s));
  EXPECT_TRUE(is_compared(1s, 600ms));
  EXPECT_TRUE(is_compared(400ms, 0s));
  EXPECT_TRUE(is_compared(1h, 0s)) << "a recorded drive";
}

TEST(KnownBugOfFixes, AClockThatIsSetBackInAGapHidesCarsThatGiveNoTimeForGood) {
  Fixes fixes;
  ASSERT_TRUE(fixes.take({.time = 1h}, kStart));
  ASSERT_TRUE(agree_on_the_present(fixes.newest().value(), {}));
  for (Duration time = 7s; time < 1h; time += 1s)
    ASSERT_TRUE(fixes.take({.time = 1h + time - 2s}, kStart + time));
  known_bug([&] { EXPECT_TRUE(agree_on_the_present(fixes.newest().value(), {})); });
}

// Until then, its fixes are those of a receiver that has become two seconds late.
TEST(TimedFixes, WhoseClockIsSetBackInAGapAreComparedWithUntimedCarsOnceASynchronisedClockAgrees) {
  Fixes fixes;
  ASSERT_TRUE(fixes.take({.time = 1h}, kStart));
  ASSERT_TRUE(agree_on_the_present(fixes.newest().value(), {}));
  for (Duration time = 7s; time < 1h; time += 1s)
    ASSERT_TRUE(fixes.take({.time = 1h + time - 2s}, kStart + time));
  EXPECT_FALSE(agree_on_the_present(fixes.newest().value(), {}));
  EXPECT_FALSE(agree_on_the_present(fixes.take({.time = 2h - 2s}, kStart + 1h, GnssTime{2h}).value(), {}));
  EXPECT_TRUE(
      agree_on_the_present(fixes.take({.time = 2h - 1s}, kStart + 1h + 1s, GnssTime{2h - 1s}).value(), {}));
  EXPECT_TRUE(agree_on_the_present(fixes.take({.time = 2h}, kStart + 1h + 2s).value(), {}));
}

TEST_P(Road, ACarWhoseSourceHangsAtAStandstillIsDropped) {
  const Driver leaving{.far = stopping(12), .left = shift(0, 80, 50, 10), .hangs_at = 45s};
  ASSERT_THAT(drive({{stopping(0)}, leaving}, 74s), ElementsAre(1, kNone));
  EXPECT_LT(changed_at[1], 51.1);
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it does not see std::function free its target.

TEST_P(Road, ALeaderThatOffersNoPositionIsNotLookedPastWhileItIsHeard) {
  const Driver leader{.far = steady(22, 14), .fixes_until = 30s};
  EXPECT_THAT(drive({{steady(0, 14)}, leader, {steady(44, 14)}}, 70s), ElementsAre(1, kNone));
  EXPECT_THAT(drive({{stopping(0)}, {.far = stopping(15), .fixes_until = 30s}, {stopping(40)}}, 74s),
              ElementsAre(1, kNone));
}

TEST_P(ExactFixes, ALeaderWithoutAPositionIsForgottenOnceItIsOutOfRange) {
  const Driver leader{.far = steady(22, 14), .fixes_until = 30s, .unheard = {60s, 1h}};
  EXPECT_THAT(drive({{steady(0, 14)}, leader, {steady(44, 14)}}, 70s), ElementsAre(1, kNone, 2));
}

TEST_P(GnssTimes, NoWaveringLagOrDriftMovesTheLeaderInEightHours) {
  gnss.gap = 1s;
  const Curve wavering = [](double seconds) {
    return seconds < 5 ? 0 : 0.4 + std::array{0.0, 0.045, 0.02}.at(static_cast<size_t>(seconds / 200) % 3);
  };
  const Curve drift = steady(0, -50e-6);
  const Driver ours{.far = steady(0, 25), .late_s = wavering, .clock_s = drift};
  straight = 1e6;
  EXPECT_THAT(drive({ours, {.far = steady(40, 25), .clock_s = drift}}, 8h), ElementsAre(1));
  EXPECT_LT(distance_error, 0.5);
}

TEST_P(GnssTimes, AClockThatIsCorrectedBringsTheViewBack) {
  for (const double error : {1, 2, 18, -3}) {
    const Driver leader{.far = stopping(40), .clock_s = shift(error, 0, 50, 1e-3)};
    changed_at.clear();
    ASSERT_THAT(drive({{stopping(0)}, leader, {stopping(90)}}, 100s), ElementsAre(1)) << error;
    EXPECT_NEAR(changed_at[0], 53, 3);
  }
}

// A car of 0.5.0 gives no time, and nor need a car's own software.
TEST_P(GnssTimes, ACarWithoutThemIsShownOnlyWhileOursKeepUp) {
  const Curve stall = [](double seconds) { return seconds < 40 ? std::clamp(seconds - 20, 0.0, 2.0) : 0; };
  const Driver leader{.far = steady(40, 25), .gives_time = false};
  const Driver behind{.far = steady(-12, 25), .gives_time = false};
  const Driver second_clock{.far = steady(100, -25), .left = steady(kLane), .unheard = {5s, 1h}};
  EXPECT_THAT(drive({{.far = steady(0, 25), .late_s = stall}, leader, behind, second_clock}, 60s),
              ElementsAre(1, kNone, 1));
  EXPECT_LT(distance_error, 1);
}

TEST_P(GnssTimes, WhateverIsWrongWithOneCarsTimeOnlyTheLeaderIsShownAndWhereItIs) {
  const auto draw = [&](double least, double most) {
    return std::uniform_real_distribution(least, most)(random);
  };
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    random.seed(seed);
    const double speed = draw(9, 35);
    const double gap = draw(1, 2) * speed;
    std::vector<Driver> drivers;
    for (const double place : {0, 1, 2, -1})
      drivers.push_back({.far = steady(place * gap, speed), .late_s = steady(draw(0, 0.4))});
    Driver& faulty = drivers[seed / 3 % drivers.size()];
    const double begins = draw(-20, 20);
    if (seed % 3 == 1) faulty.late_s = shift(0, draw(0.5, 4), begins, 8);
    if (seed % 3 == 2) faulty.clock_s = shift(0, std::round(draw(-4, 4)), begins, 1e-3);
    const std::vector<int> shown = drive(drivers, 40s);
    EXPECT_THAT(shown, testing::Each(AnyOf(1, kNone))) << seed;
    EXPECT_TRUE(seed % 3 != 0 || shown.size() == 1) << seed;
    EXPECT_LT(std::exchange(distance_error, 0), 1) << seed;
  }
}

TEST_P(OneReceiver, AReceiverThatRepeatsATenthOfAKnotKeepsTheViewAtALight) {
  gnss = {"Quiet", 1s, 0.1, true, true, true, 0, true};
  const Driver holding{.far = stopping(12), .holds = {45s, 51s}};
  EXPECT_THAT(drive({{stopping(0)}, holding}, 74s), ElementsAre(1));
}  // NOLINT(clang-analyzer-cplusplus.NewDeleteLeaks): it does not see std::function free its target.

TEST_P(OneReceiver, NoNoiseReplacesALeaderThatHasLostItsFix) {
  gnss = kReceivers.back();
  int wrong = 0;
  for (uint64_t seed = 1; seed <= 400; ++seed) {
    random.seed(seed);
    wrong += drive({{steady(0, 25)}, {.far = steady(15, 25), .fixes_until = 30s}, {steady(90, 25)}}, 40s) !=
             std::vector{1, kNone};
  }
  EXPECT_EQ(wrong, 0);
}

INSTANTIATE_TEST_SUITE_P(Once, ExactFixes, testing::Values(std::tuple(kReceivers[0], 1)));
INSTANTIATE_TEST_SUITE_P(Once, OneReceiver, testing::Values(std::tuple(kReceivers[0], 1)));
INSTANTIATE_TEST_SUITE_P(Once, KnownBug, testing::Values(std::tuple(kReceivers[0], 1)));
INSTANTIATE_TEST_SUITE_P(Once, Limit, testing::Values(std::tuple(kReceivers[0], 1)));
INSTANTIATE_TEST_SUITE_P(Once, GnssTimes, testing::Values(std::tuple(kTimedReceivers[0], 1)));

// It gives a fix a second, and states an error of 5 m, of which its fixes show little.
class OrdinaryReceiver : public Road {};

TEST_P(OrdinaryReceiver, ShowsTheLeaderWithinTenSecondsAndNoOtherCar) {
  const std::vector<Driver> drivers{{steady(0, 14)},
                                    {steady(40, 14)},
                                    {steady(-15, 14)},
                                    {steady(20, 14), steady(kLane)},
                                    {steady(180, -14), steady(kLane)}};
  ASSERT_THAT(drive(drivers, 40s), ElementsAre(1));
  EXPECT_LT(changed_at[0], 10);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OrdinaryReceiver,
                         testing::Combine(testing::Values(Gnss{"Ordinary", 1s, 0.7, true, true, true, 5}),
                                          testing::Range<uint64_t>(1, 11)));

TEST_P(Road, ABendDoesNotLoseTheLeaderOrPickTheOncomingCar) {
  straight = 450;
  radius = 80;
  turn = to_radians(170);
  EXPECT_THAT(
      drive({{steady(0, 15)}, {steady(30, 15)}, {steady(70, 15)}, {steady(1100, -15), steady(kLane)}}, 50s),
      ElementsAre(1));
}

TEST_P(Road, TheLeaderIsKeptUntilWeHavePassedIt) {
  const Curve gain = shift(0, 60, 30, 16);  // We are level with it at 38 s.
  const Curve out = shift(0, kLane, 28);
  const Curve back = shift(0, kLane, 42);
  const Driver ours{[&](double seconds) { return 20 * seconds + gain(seconds); },
                    [&](double seconds) { return out(seconds) - back(seconds); }};
  ASSERT_THAT(drive({ours, {steady(30, 20)}, {steady(114, 20)}}, 80s),
              AnyOf(ElementsAre(1, kNone, 2), ElementsAre(1, kNone, 2, kNone, 2)));
  EXPECT_NEAR(changed_at[1], 38, 1.2);
}

TEST_P(Road, ACarThatOvertakesUsIsShownOnlyIfItCutsIn) {
  const Curve gain = shift(-20, 25, 30, 10);
  const Curve passing = [&](double seconds) { return 20 * seconds + gain(seconds); };
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(60, 20)}, {passing, steady(kLane)}}, 60s), ElementsAre(1));
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(60, 20)}, {passing, shift(kLane, 0, 40)}}, 90s),
              ElementsAre(1, kNone, 2));
}

TEST_P(Road, ALeaderThatChangesLaneGivesWayToTheNext) {
  EXPECT_THAT(drive({{steady(0, 20)}, {steady(30, 20), shift(0, kLane, 30)}, {steady(70, 20)}}, 100s),
              ElementsAre(1, kNone, 2));
}

TEST_P(Road, ACarThatLosesItsFixIsNotReplacedByOneFurtherOn) {
  EXPECT_THAT(drive({{steady(0, 25)}, {.far = steady(15, 25), .fixes_until = 30s}, {steady(90, 25)}}, 40s),
              ElementsAre(1, kNone));
}

TEST_P(Road, ABurstOfThreeSecondsKeepsTheViewOfACarThatMustStillBeAhead) {
  EXPECT_THAT(
      drive({{steady(0, 25)}, {.far = steady(80, 25), .unheard = {30s, 33s}}, {steady(130, 25)}}, 40s),
      ElementsAre(1));
}

TEST_P(Road, WithoutAFixOfOurOwnNothingIsShown) {
  EXPECT_THAT(drive({{.far = steady(0, 25), .fixes_until = 30s}, {steady(30, 25)}}, 40s),
              ElementsAre(1, kNone));
}

std::string name_of(const testing::TestParamInfo<Road::ParamType>& each) {
  return fmt::format("{}{}", std::get<0>(each.param).name, std::get<1>(each.param));
}

INSTANTIATE_TEST_SUITE_P(Receivers, Road,
                         testing::Combine(testing::ValuesIn(kReceivers), testing::Range<uint64_t>(1, 4)),
                         name_of);
INSTANTIATE_TEST_SUITE_P(TimedReceivers, Road,
                         testing::Combine(testing::ValuesIn(kTimedReceivers), testing::Values(1)), name_of);

}  // namespace
}  // namespace sidelink::car
