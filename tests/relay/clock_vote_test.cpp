// Whose clock dates the bytes.
#include "relay/clock_vote.h"

#include <gtest/gtest.h>

namespace sidelink::relay {
namespace {

using std::chrono::days;

constexpr WallTime kTrue = Day{std::chrono::year{2027} / 1 / 5} + 10h;
constexpr Instant kNow{1h};
constexpr std::array<WallTime, 4> kWrong{WallTime{20s}, kTrue - days{40}, kTrue + 1min, kTrue + days{900}};

ClockVote::Ballot ballot(uint32_t car, WallTime own, WallTime witness, Instant at = kNow) {
  return ClockVote::ballot_of(CarId{car}, {own, witness}, at);
}

TEST(ClockVote, NoOneWrongClockDecidesEvenInACityOfOneRelay) {
  for (const WallTime wrong : kWrong) {
    for (size_t which = 0; which < 3; ++which) {
      std::array clocks{kTrue, kTrue, kTrue};
      clocks.at(which) = wrong;
      const auto [relay, sender, receiver] = clocks;
      ClockVote vote;
      const ClockVote::Ballot first = ballot(1, sender, receiver);
      EXPECT_EQ(vote.result(relay, kNow, &first), kTrue);
      vote.cast(first);
      vote.cast(ballot(2, receiver, sender));
      EXPECT_EQ(vote.result(relay + 20h, kNow + 20h), kTrue + 20h);
    }
  }
}

TEST(ClockVote, ARelaysClockThatGoesWrongHoursAfterTheLastHandshakeIsOutvoted) {
  ClockVote vote;
  vote.cast(ballot(1, kTrue, kTrue));
  for (const WallTime wrong : kWrong) EXPECT_EQ(vote.result(wrong, kNow + 5h), kTrue + 5h);
}

TEST(ClockVote, ClocksThatWereNeverSetDoNotAgree) {
  ClockVote vote;
  for (uint32_t car = 1; car < 9; ++car) vote.cast(ballot(car, WallTime{20s}, WallTime{21s}));
  EXPECT_EQ(vote.result(kTrue, kNow), kTrue);
}

TEST(ClockVote, OneCarThatLiesOftenHasOneVote) {
  ClockVote vote;
  vote.cast(ballot(1, kTrue, kTrue));
  for (int time = 0; time < 40; ++time) vote.cast(ballot(2, kWrong[1], kWrong[1]));
  EXPECT_EQ(vote.result(kTrue, kNow), kTrue);
}

}  // namespace
}  // namespace sidelink::relay
