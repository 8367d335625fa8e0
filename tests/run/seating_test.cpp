#include "lab/run/seating.h"

#include <gmock/gmock.h>

#include <numeric>

#include "lab/run/cores.h"

namespace sidelink::lab::run {
namespace {

using testing::ElementsAre;

std::vector<StreetPlan> plan(const Scenario& scenario, uint32_t cores, Seating seating = Seating::kAuto) {
  std::vector<uint32_t> convoys(scenario.convoy_count());
  std::iota(convoys.begin(), convoys.end(), 0);
  return plan_streets(scenario, convoys, seating, 0, cores);
}

TEST(Seating, ASmallRunGivesEachCarAProcess) {
  const auto streets = plan({.groups = {{.count = 2}}}, 8);
  ASSERT_EQ(streets.size(), 1);
  EXPECT_EQ(streets[0].seating, Seating::kOwn);
  EXPECT_THAT(streets[0].convoys, ElementsAre(0, 1));
}

TEST(Seating, TheEmulatorGetsAQuarterOfTheCoresToItselfOnceThereAreThree) {
  EXPECT_THAT(split_cores({4, 6}).emulator, ElementsAre(4, 6));
  EXPECT_THAT(split_cores({4, 6}).codecs, ElementsAre(4, 6));
  EXPECT_THAT(split_cores({4, 6, 7}).emulator, ElementsAre(7));
  EXPECT_THAT(split_cores({4, 6, 7}).codecs, ElementsAre(4, 6));
  EXPECT_THAT(split_cores({0, 1, 2, 3, 4, 5, 6, 7}).emulator, ElementsAre(6, 7));
}

TEST(Seating, ALargeRunIsPackedOntoAllCoresButOneWithEachConvoyOnce) {
  for (const uint32_t cores : {1, 2, 4}) {
    const auto streets = plan({.groups = {{.count = 175}}}, cores);
    EXPECT_EQ(streets.size(), std::max(cores - 1, 1U));
    std::multiset<uint32_t> convoys;
    for (const StreetPlan& street : streets) {
      EXPECT_EQ(street.seating, Seating::kPacked);
      convoys.insert(street.convoys.begin(), street.convoys.end());
    }
    EXPECT_EQ(convoys.size(), 175);
    EXPECT_EQ(std::set(convoys.begin(), convoys.end()).size(), 175);
  }
}

TEST(Seating, AStreetWithALargeSharedChannelGetsFewerOtherCars) {
  const auto streets = plan({.groups = {{.count = 40}, {.count = 24, .channel = 24}}}, 3);
  ASSERT_EQ(streets.size(), 2);
  EXPECT_EQ(streets[0].convoys.size(), 32);
  EXPECT_EQ(streets[1].convoys.size(), 32);
}

TEST(Seating, ACarThatIsKilledOrRunsACodecIsNeverPacked) {
  const Scenario scenario{.groups = {{.count = 3}, {.count = 1, .video = {.file = "clip.mp4"}}},
                          .events = {{.fault = Fault::kKillCar, .at = 1s, .convoy = 1, .car = 2},
                                     {.fault = Fault::kClockStep, .at = 2s, .convoy = 2}}};
  const auto streets = plan(scenario, 2, Seating::kPacked);
  ASSERT_EQ(streets.size(), 2);
  EXPECT_THAT(streets[0].convoys, ElementsAre(0, 2));
  EXPECT_EQ(streets[1].seating, Seating::kOwn);
  EXPECT_THAT(streets[1].convoys, ElementsAre(1, 3));
}

}  // namespace
}  // namespace sidelink::lab::run
