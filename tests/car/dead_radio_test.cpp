// A sender whose radio says that it takes nothing.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using DeadRadio = TripTest;

TEST_F(DeadRadio, WhatItNeverTookIsNotRepaired) {
  begin();
  for (const bool dead : {true, false}) {
    const FrameNumber frame = trip->run_to_next_frame();
    trip->car(kSender).note_unaired(0, dead, trip->now());
    lose(frame, 3, 3);
    trip->run(500us);
    trip->car(kSender).note_unaired(0, false, trip->now());
    trip->run(100ms);
    EXPECT_EQ(trip->packets_repaired(kNear, frame).empty(), dead);
  }
}

}  // namespace
}  // namespace sidelink::test
