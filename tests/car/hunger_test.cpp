#include "car/sending/hunger.h"

#include <gtest/gtest.h>

namespace sidelink::car {
namespace {

constexpr CarId kOne{1};
constexpr CarId kOther{2};

struct HungerTest : testing::Test {
  std::optional<int64_t> ask(CarId car, uint8_t rescues = 0, double chance = 1, size_t packets = 1) {
    now += 200ms;
    hunger.note_rescues(car, rescues, now);
    return hunger.claim(car, ++frame, packets, chance, false, now);
  }

  Hunger hunger;
  Instant now{1h};
  FrameNumber frame = 0;
};

TEST_F(HungerTest, AClaimGrowsUntilARepairHasSavedAFrame) {
  for (int asked = 0; asked < 8; ++asked) EXPECT_EQ(ask(kOne), std::nullopt);
  EXPECT_GT(ask(kOne).value(), 0);
  EXPECT_EQ(ask(kOne), 0);
  EXPECT_EQ(ask(kOne, 0, 1, 3), std::nullopt) << "only a cheap repair can be claimed";
  EXPECT_GT(ask(kOne, 0, 0.2).value(), 1000) << "a poor chance should wait for a better one";
  EXPECT_EQ(ask(kOne, 1), std::nullopt);
}

TEST_F(HungerTest, TheHungriestGoesFirst) {
  for (int asked = 0; asked < 15; ++asked) ask(kOne);
  for (int asked = 0; asked < 11; ++asked) ask(kOther);
  EXPECT_GT(ask(kOther).value(), 1000);
  EXPECT_EQ(ask(kOne), 0);
}

}  // namespace
}  // namespace sidelink::car
