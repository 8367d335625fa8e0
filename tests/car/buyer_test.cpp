// What the sender takes a request to be worth.
#include "car/sending/buyer.h"

#include <gtest/gtest.h>

#include "wire/fleet.h"

namespace sidelink::car {
namespace {

struct BuyerTest : testing::Test {
  double value(double dependants, bool in_burst) {
    const SentFrame frame{.deadline = now + kFrameDeadline, .dependants = dependants};
    Ask ask{.in_burst = in_burst, .since_shown = 33ms, .chance = 1};
    buyer.choose(frame, {&ask}, now);
    return ask.value;
  }

  // Ten seconds of video, and of its income this share spent.
  void stream(double spent) {
    budget.set_upkeep(0, 3000);
    for (int frame = 0; frame < 250; ++frame) {
      now += 40ms;
      budget.on_frame(now, 20'000, now);
      budget.spend(std::llround(1600 * spent));
    }
  }

  bool shrinks(Buyer::Links links) {
    buyer.set_links(std::move(links));
    return buyer.worth_shrinking(40ms, now);
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  Context context{.config = {.city = std::make_shared<wire::City>(wire::City{1, wire::grid_sites(1)})},
                  .entropy = entropy,
                  .trust = fleet.trust()};
  Budget budget{0.08, 250'000};
  UsageLog usage{context};
  RelayLink link{context, usage};
  SenderPath path{context, link, StreamId{}, budget, 500'000, 500'000};
  Buyer buyer{context, budget, path, false};
  Instant now{1h};
};

TEST_F(BuyerTest, AFrameIsWorthMoreTheMoreFramesNeedIt) {
  EXPECT_GT(value(0, false), 0);
  EXPECT_GT(value(2, false), 2.9 * value(0, false));
  EXPECT_GT(value(29, false), 29 * value(0, false));
}

TEST_F(BuyerTest, InABurstTheFramesThatNeedItCountForLittle) {
  EXPECT_GT(value(29, true), value(0, true));
  EXPECT_LT(value(29, true), value(29, false) / 2);
}

TEST_F(BuyerTest, WithBudgetToSpareAnyBurstIsWorthASmallFrame) {
  stream(0);
  EXPECT_TRUE(shrinks({{0.98}}));
  EXPECT_FALSE(shrinks({{0}, {0}, {0}}));
}

TEST_F(BuyerTest, WithNoneToSpareOnlyABurstThatSmallFramesGetThroughIs) {
  stream(0.98);
  EXPECT_TRUE(shrinks({{0.05}, {0.05}, {0.05}}));
  EXPECT_FALSE(shrinks({{0.9}, {0.9}, {0.9}}));
  EXPECT_FALSE(shrinks({{0.26}}));
  EXPECT_TRUE(shrinks({{0.26, kFreeze}}));
}

TEST_F(BuyerTest, TheLastOfTheBudgetIsKeptAgainstAFreeze) {
  stream(0.98);
  EXPECT_FALSE(shrinks({{0.2}, {0.2}, {0.2}}));
  EXPECT_TRUE(shrinks({{0.2, kFreeze}, {0.2}, {0.2}}));
}

}  // namespace
}  // namespace sidelink::car
