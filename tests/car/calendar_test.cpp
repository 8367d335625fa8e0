#include "car/common/calendar.h"

#include <gtest/gtest.h>

#include "relay/clock_vote.h"

namespace sidelink::car {
namespace {

constexpr WallTime kTruth{1'800'000'000s};
constexpr WallTime kWrong = kTruth - 72h;
constexpr Instant kNow{1h};

// The time that a relay with no other cars answers this one with.
WallTime answer_of_relay(WallTime relay, const Calendar& calendar, WallTime own) {
  const auto ballot = relay::ClockVote::ballot_of(CarId{1}, {own, calendar.witness()}, kNow);
  return relay::ClockVote().result(relay, kNow, &ballot);
}

TEST(Calendar, AClockThatWasConfirmedOutvotesAWrongRelayWhateverThePeerSaid) {
  for (const WallTime peer : {kWrong, kTruth + 100h, WallTime{}}) {
    Calendar calendar;
    calendar.note_witness(peer, kNow);
    calendar.note_relay_time(kTruth, kNow);
    calendar.update(kTruth, kNow);
    EXPECT_EQ(answer_of_relay(kWrong, calendar, kTruth), kTruth);
  }
}

TEST(Calendar, AWrongRelayCannotConfirmItselfThroughACar) {
  Calendar calendar;
  calendar.note_witness(kTruth, kNow);
  calendar.note_relay_time(kWrong, kNow);
  calendar.update(kTruth, kNow);
  EXPECT_EQ(answer_of_relay(kWrong, calendar, kTruth), kTruth);
}

}  // namespace
}  // namespace sidelink::car
