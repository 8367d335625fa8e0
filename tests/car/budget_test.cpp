// The budget against a brute-force reading of its three rules, with a spender that takes all it is allowed.
#include "car/sending/budget.h"

#include <gtest/gtest.h>

#include "base/frame.h"
#include "base/random.h"

namespace sidelink::car {
namespace {

constexpr double kShare = 0.08;
constexpr Instant kBegin{1h};

struct Event {
  Instant at;
  int64_t bytes = 0;
};

int64_t sum(const std::vector<Event>& events, Instant after, Instant until) {
  int64_t bytes = 0;
  for (const Event& event : events) bytes += event.at > after && event.at <= until ? event.bytes : 0;
  return bytes;
}

class GreedySpender : public testing::TestWithParam<uint64_t> {
 protected:
  Duration up_to(Duration most) { return Duration{entropy.next() % (most.count() + 1)}; }

  // The source swings between its floor and several times that, and the encoder takes up to 15 ms. If it
  // `shrinks`, then for spells its frames are next to nothing whenever the budget allows.
  void stream(double floor, Duration span, bool shrinks) {
    Budget budget(kShare, floor);
    budget.set_upkeep(1000, 3500);
    const Duration period = GetParam() % 6 == 0 ? 12ms : 20ms + up_to(130ms);
    double excess = 0;
    int64_t lent = 0;
    bool saving = false;
    bool trouble = false;
    Instant now = kBegin;
    for (Instant capture = kBegin, last = capture - period; capture < kBegin + span;
         capture += period + up_to(period / 4)) {
      if (entropy.next() % (4s / period) == 0)
        excess = static_cast<double>(entropy.next() % 2 * (entropy.next() % 6));
      if (entropy.next() % (3s / period) == 0) saving = !saving;
      if (shrinks && entropy.next() % (2s / period) == 0) trouble = !trouble;
      const bool small = trouble && budget.available_for_shrinking(capture) >= 0;
      const double seconds = to_seconds(capture - std::exchange(last, capture));
      const auto bytes = static_cast<int64_t>(small ? 0 : floor * (1 + excess) * seconds) + 1;
      small_count += small ? 1 : 0;
      now = std::max(now, capture + up_to(15ms));
      budget.on_frame(capture, bytes, now, small);
      video.push_back({capture, bytes});
      ASSERT_FALSE(budget.below_floor());
      if (saving) continue;

      now += up_to(period / 2);
      if (entropy.next() % 40 == 0) {
        // Credit is spent at the worst moment for the budget: just before it is reported.
        cellular.push_back({now, lent});
        budget.settle(lent);
        lent = std::clamp<int64_t>(budget.available(now), 0, 8000);
        budget.lend(lent);
      }
      EXPECT_LT(budget.available_for_repairs(now), budget.available(now));
      const int64_t spend = std::max<int64_t>(budget.available(now), 0);
      budget.spend(spend);
      // A repair's second leg may come as late as the deadline.
      cellular.push_back({now, spend / 2});
      cellular.push_back({std::max(now, capture + up_to(kFrameDeadline)), spend - spend / 2});
    }
  }

  double share(Instant after, Instant until) const {
    return static_cast<double>(sum(cellular, after, until)) / static_cast<double>(sum(video, after, until));
  }

  // Of any window. It expects every rule to hold.
  double worst_share() const {
    double worst = 0;
    for (const std::vector<Event>* events : {&video, &cellular}) {
      for (const Event& event : *events) {
        EXPECT_LT(share(kLongAgo, event.at), kShare) << "from the start to " << to_ms(event.at - kBegin);
        // A share changes only where either end of the window crosses an event.
        for (const Duration shift :
             std::initializer_list<Duration>{0us, 1us, kBudgetWindow, kBudgetWindow + 1us}) {
          const Instant begin = event.at - shift;
          if (begin < kBegin || begin + kBudgetWindow > video.back().at) continue;
          worst = std::max(worst, share(begin, begin + kBudgetWindow));
        }
      }
    }
    EXPECT_LT(worst, kShare);
    return worst;
  }

  SeededEntropy entropy{GetParam()};
  int small_count = 0;
  std::vector<Event> video;
  std::vector<Event> cellular;
};
INSTANTIATE_TEST_SUITE_P(Seed, GreedySpender, testing::Range<uint64_t>(0, 24));

TEST_P(GreedySpender, KeepsEveryRuleAndComesCloseToTheCap) {
  stream(25'000 << GetParam() % 7, 26s, false);
  EXPECT_GT(worst_share(), 0.75 * kShare);
}

TEST_P(GreedySpender, KeepsEveryRuleThoughFramesShrink) {
  stream(100'000 << GetParam() % 5, 40s, true);
  EXPECT_GT(small_count, 0);
  EXPECT_GT(worst_share(), 0.5 * kShare);
}

struct SteadyBudget : testing::Test {
  void stream(Duration span, size_t frame_bytes) {
    for (const Instant end = now + span; now < end;) {
      now += 40ms;
      budget.on_frame(now, frame_bytes, now);
    }
  }

  Budget budget{kShare, 250'000};
  Instant now = kBegin;
};

TEST_F(SteadyBudget, NothingIsBorrowedFromVideoNotYetSent) {
  EXPECT_FALSE(budget.try_spend(1, 0, now));
  stream(40ms, 10'000);
  EXPECT_FALSE(budget.try_spend(800, 0, now));
  EXPECT_TRUE(budget.try_spend(799, 0, now));
}

TEST_F(SteadyBudget, ALongQuietSavesUpNoMoreThanOneWindow) {
  stream(1min, 10'000);
  EXPECT_LT(budget.available(now), 200'000);
  EXPECT_GT(budget.available(now), 190'000);
}

TEST_F(SteadyBudget, CreditCountsUntilAWindowAfterItIsSettled) {
  stream(20s, 10'000);
  const int64_t full = budget.available(now);
  budget.lend(50'000);
  stream(30s, 10'000);
  EXPECT_EQ(budget.available(now), full - 50'000);
  budget.settle(50'000);
  stream(9s, 10'000);
  EXPECT_LT(budget.available(now), full - 45'000);
  stream(2s, 10'000);
  EXPECT_EQ(budget.available(now), full);
}

TEST_F(SteadyBudget, OnlyAShortfallOfMoreThanAGapInCaptureIsUnderTheFloor) {
  stream(5s, 10'000);
  stream(360ms, 5000);
  EXPECT_FALSE(budget.below_floor());
  stream(80ms, 5000);
  EXPECT_TRUE(budget.below_floor());
  stream(400ms, 15'000);
  EXPECT_FALSE(budget.below_floor());
}

TEST_F(SteadyBudget, FramesAskedToBeSmallAreNotUnderTheFloorAndDoNotLowerTheRate) {
  stream(5s, 12'000);
  for (int frame = 0; frame < 100; ++frame) {
    now += 40ms;
    budget.on_frame(now, 1000, now, true);
  }
  EXPECT_FALSE(budget.below_floor());
  EXPECT_NEAR(budget.stream_bytes_per_s(), 300'000, 1);
  stream(1s, 1000);
  EXPECT_TRUE(budget.below_floor());
}

TEST(Budget, ARepairCountsUntilAWindowAfterItsSecondLegCouldHaveLeft) {
  Budget budget(kShare, 250'000);
  const Instant paid = kBegin + 20s;
  int64_t full = 0;
  for (Instant now = kBegin; now <= paid + kBudgetWindow + 40ms; now += 10ms) {
    budget.on_frame(now, 2500, now);
    if (now != paid) continue;
    full = budget.available(now);
    budget.spend(50'000);
  }
  EXPECT_LT(budget.available(paid + kBudgetWindow + 40ms), full - 45'000);
}

TEST(Credit, ARepeatedOrOvertakenNoticeAddsNothingAndItLapses) {
  Credit credit;
  EXPECT_EQ(credit.available(kBegin), 0);
  credit.renew(3000, kBegin);
  EXPECT_TRUE(credit.try_spend(1000, 0, kBegin));
  credit.renew(3000, kBegin);
  credit.renew(1200, kBegin - 1s);
  EXPECT_FALSE(credit.try_spend(2001, 0, kBegin));
  EXPECT_EQ(credit.available(kBegin + kCreditLease - 1us), 2000);
  EXPECT_EQ(credit.available(kBegin + kCreditLease), 0);
}

TEST(Budget, ADarkCameraLeavesUpkeepItsBytesUnlessFramesWereSmallByChoice) {
  for (const bool by_choice : {false, true}) {
    Budget budget(0.08, 125'000);
    budget.set_upkeep(600, 3000);
    Instant now{1h};
    for (int frame = 0; frame < 600; ++frame) budget.on_frame(now, 16'000, now), now += 33ms;
    for (int frame = 0; frame < 90; ++frame) {
      if (frame == 0) budget.spend(budget.available_for_repairs(now));
      budget.on_frame(now, 500, now, by_choice);
      now += 33ms;
    }
    EXPECT_LT(budget.available_for_repairs(now), 0);
    EXPECT_EQ(budget.available(now) > 0, !by_choice);
  }
}

// Repairs have left the windows that began in the light with only a failover's bytes.
TEST(Budget, ACameraThatDarkensTakesNothingFromAFailover) {
  Budget budget(0.08, 125'000);
  budget.set_upkeep(600, 3000);
  Instant now{1h};
  for (int frame = 0; frame < 900; ++frame, now += 33ms) {
    budget.on_frame(now, 16'000, now);
    if (frame >= 450) budget.spend(std::max<int64_t>(0, budget.available_for_repairs(now)));
  }
  const int64_t kept = budget.available(now - 33ms);
  for (int frame = 0; frame < 300; ++frame, now += 33ms) {
    budget.on_frame(now, 500, now);
    EXPECT_TRUE(!budget.below_floor() || budget.available(now) >= kept) << frame;
  }
  EXPECT_TRUE(budget.below_floor());
}

TEST(Budget, ANarrowedStreamsWindowsCannotBeSpentAllAtOnce) {
  Budget budget(kShare, 450'000);
  budget.set_upkeep(1600, 1700);
  Instant now = kBegin;
  int64_t bought = 0;
  for (int frame = 1; frame <= 900; ++frame, now += 33ms) {
    const bool narrow = frame > 60;
    const double rate = budget.narrow_to(narrow ? std::optional(140'000.0) : std::nullopt, now).value_or(5e5);
    budget.on_frame(now, static_cast<size_t>(rate * 0.033) + 1, now, narrow);
    if (!narrow) continue;
    const int64_t repairs = std::max<int64_t>(0, budget.available_for_repairs(now));
    budget.spend(50 + repairs);
    bought += repairs;
    if (frame % 60 != 0) continue;
    EXPECT_GE(std::exchange(bought, 0), 2 * 2500) << "two rescues in the 2 s before frame " << frame;
  }
}

}  // namespace
}  // namespace sidelink::car
