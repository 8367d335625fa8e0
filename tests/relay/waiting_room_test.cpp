#include "relay/waiting_room.h"

#include <gtest/gtest.h>

namespace sidelink::relay {
namespace {

// How many of a crowd's tries are still there once all have come.
uint32_t kept_of(uint32_t crowd, bool making_room) {
  const Instant now{1h};
  const Bytes bytes(30);
  WaitingRoom room(1);
  for (uint32_t car = 0; car < crowd; ++car) {
    if (making_room) room.make_room_for(car + 1);
    Bytes datagram = bytes;
    ByteWriter(datagram).put(car);
    room.keep({.stream = StreamId{car / 3}, .car = CarId{car}}, datagram, loopback_address(9), now);
  }
  uint32_t kept = 0;
  for (uint32_t car = 0; car < crowd; ++car) kept += room.take(StreamId{car / 3}, CarId{car}, now).size();
  return kept;
}

TEST(WaitingRoom, ItGrowsOnlyWhenToldToAndThenKeepsACrowdsTries) {
  EXPECT_LE(kept_of(7500, false), 4096);
  EXPECT_GT(kept_of(7500, true), 7400);
}

}  // namespace
}  // namespace sidelink::relay
