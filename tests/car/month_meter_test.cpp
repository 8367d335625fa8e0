#include "car/common/month_meter.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "car/common/calendar.h"

namespace sidelink::car {
namespace {

using std::chrono::days;

constexpr WallTime kMarch = Day{std::chrono::year{2027} / 3 / 1};
constexpr WallTime kApril = Day{std::chrono::year{2027} / 4 / 1};
constexpr int64_t kLimit = 1'000'000'000;

class Month : public testing::Test {
 protected:
  Month() {
    meter.follow(settings, 1);
    spend(0, kMarch);
  }

  void spend(int64_t bytes, std::optional<WallTime> agreed) { meter.advance(run_bytes += bytes, agreed); }

  void restart() {
    const Bytes stored = std::exchange(meter, {}).to_store();
    run_bytes = 0;
    meter.follow(settings, 1);
    meter.restore(stored);
  }

  const wire::Settings settings{{wire::Setting::kCarLimit, kLimit}};
  MonthMeter meter;
  uint64_t run_bytes = 0;
};

TEST_F(Month, ACountThatBeganInItsMiddleSaysSo) {
  spend(1000, kMarch + days{9});
  restart();
  EXPECT_FALSE(meter.status().whole);
  spend(1000, kApril);
  restart();
  EXPECT_TRUE(meter.status().whole);
  meter = {};  // its disk is lost
  spend(1000, kApril + days{9});
  EXPECT_FALSE(meter.status().whole);
}

TEST_F(Month, NoSingleWrongClockStartsOrProlongsIt) {
  for (const auto& [truth, lie] :
       {std::pair(kApril - days{3}, kApril + 1h), std::pair(kApril + 1h, kMarch)}) {
    for (size_t liar = 0; liar < 3; ++liar) {
      meter = {};
      meter.follow(settings, 1);
      meter.advance(kLimit - 6'000'000, kMarch);
      restart();
      std::array clocks{truth, truth, truth};
      clocks.at(liar) = lie;
      Calendar calendar;
      const Instant now{1h};
      calendar.note_witness(clocks[1], now);
      calendar.update(clocks[0], now);
      spend(0, calendar.agreed());
      ASSERT_TRUE(meter.may_ask());
      calendar.note_relay_time(clocks[2], now);
      calendar.update(clocks[0], now);
      spend(0, calendar.agreed());
      EXPECT_EQ(meter.bar(), truth < kApril ? Bar::kOwnLimit : Bar::kNone) << liar;
    }
  }
}

TEST_F(Month, ThatTwoWrongClocksEndedGoesOnWhereItWas) {
  spend(500, kMarch + 1h);
  spend(0, kApril + days{400});
  spend(70, kApril + days{400});
  restart();
  spend(0, kMarch + 2h);
  EXPECT_EQ(meter.status().bytes, 570);
}

TEST_F(Month, HasWhatARunSpentBeforeItKnewTheDate) {
  spend(500, kMarch + 1h);
  restart();
  spend(70, {});
  spend(0, kApril);
  spend(0, kApril - 3s);
  EXPECT_EQ(meter.status().bytes, 70);
  EXPECT_EQ(meter.status().month, wire::month_of(kApril));
}

TEST_F(Month, ItsReserveLastsACarThatAsksDayAndNight) {
  spend(kLimit - wire::reserve_in_limit(kLimit), kMarch);
  WallTime asked = kMarch;
  for (WallTime time = kMarch; time < kApril; time += 5s) {
    spend(0, time);
    if (time == day_of(time)) restart();
    spend(0, time);
    if (!meter.may_ask()) continue;
    ASSERT_TRUE(meter.may_spend(800));
    ASSERT_LT(time - std::exchange(asked, time), 15min);
    spend(800, time);
  }
  EXPECT_LT(kApril - asked, 15min);
  EXPECT_LT(meter.status().bytes, kLimit);
}

TEST_F(Month, ARevokedRelaysWordIsForgotten) {
  meter.take({.rank = 1, .month = wire::month_of(kMarch), .spent = 2 * kLimit}, SiteId{4});
  ASSERT_EQ(meter.bar(), Bar::kOwnLimit);
  meter.doubt_teller();
  EXPECT_EQ(meter.bar(), Bar::kNone);
}

TEST_F(Month, AnyStoredBytesLeaveItWorking) {
  spend(12345, kMarch);
  SeededEntropy dice(1);
  for (int round = 0; round < 2000; ++round) {
    Bytes stored = meter.to_store();
    stored.at(dice.next() % stored.size()) = static_cast<uint8_t>(dice.next());
    stored.resize(stored.size() - dice.next() % 2);
    MonthMeter other;
    other.restore(stored);
    other.advance(0, kApril + days{40});
    other.follow({}, 2);
    ASSERT_EQ(other.bar(), Bar::kNone);
  }
}

}  // namespace
}  // namespace sidelink::car
