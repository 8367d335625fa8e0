#include "relay/lobby.h"

#include <gtest/gtest.h>

namespace sidelink::relay {
namespace {

struct LobbyTest : testing::Test {
  bool offer(uint8_t mark = 0, Duration waited = {}) {
    return lobby.keeps(loopback_address(1), Bytes{mark}, {now - waited, now});
  }
  void fill(size_t count) {
    lobby.note_lag(1ms);
    for (size_t i = 0; i < count; ++i) ASSERT_TRUE(offer(static_cast<uint8_t>(i)));
  }
  // As a thread would that has a turn every 300 microseconds.
  std::vector<Lobby::Attach> serve(Duration span, bool behind) {
    std::vector<Lobby::Attach> taken;
    for (const Instant until = now + span; now < until; now += 300us)
      while (auto next = lobby.take(behind, now)) taken.push_back(std::move(*next));
    return taken;
  }

  Counters<Counter> counters;
  Lobby lobby{counters};
  Instant now{1h};
};

TEST_F(LobbyTest, KeepsNoneUnlessTheRelayLagsOrOthersWait) {
  EXPECT_FALSE(offer());
  fill(1);
  lobby.note_lag(0us);
  EXPECT_TRUE(offer()) << "it must not overtake";
  EXPECT_EQ(serve(1ms, false).size(), 2);
  EXPECT_FALSE(offer());
  EXPECT_EQ(lobby.next_wakeup(), kNever);
}

TEST_F(LobbyTest, LetsACrowdInAtOnceWhenThereIsTimeAndInOrder) {
  fill(1000);
  EXPECT_NEAR(serve(20ms, true).size(), 10, 1);
  const std::vector<Lobby::Attach> taken = serve(30ms, false);
  EXPECT_NEAR(taken.size(), 300, 10);
  for (size_t i = 1; i < taken.size(); ++i)
    ASSERT_EQ(taken[i].datagram.at(0), static_cast<uint8_t>(taken[i - 1].datagram.at(0) + 1));
  EXPECT_GT(taken.back().moment.waited_max(), 49ms);
  EXPECT_LE(lobby.next_wakeup(), now + Lobby::kGap);
}

TEST_F(LobbyTest, CountsEachThatItDropsAndHoldsNoneForLong) {
  fill(2 * Lobby::kPlaces);
  const std::vector<Lobby::Attach> taken = serve(1s, false);
  EXPECT_EQ(taken.size() + counters[Counter::kAttachesShed], 2 * Lobby::kPlaces);
  EXPECT_LT(taken.back().moment.waited_max(), kWaitMax);
}

// Their cars may have lost power, and then only the relay can count them.
TEST_F(LobbyTest, PassesOnTheFewThatAPauseHasMadeOld) {
  fill(3);
  now += 5s;
  EXPECT_FALSE(offer(0, 4s));
  EXPECT_EQ(serve(1ms, false).size(), 3);
}

}  // namespace
}  // namespace sidelink::relay
