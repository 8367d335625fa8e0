// A real driver drops a repair whose time has passed. The ledger keeps the largest total that it was ever
// given, so no entry may count such a repair while it is still queued.
#include <gtest/gtest.h>

#include "relay/sessions.h"

namespace sidelink::relay {
namespace {

TEST(UnsentRepairs, AreInNoEntryOfTheRelays) {
  SeededEntropy entropy(1);
  Context context{.entropy = entropy};
  Accounts accounts(context);
  Sessions sessions(context, accounts);
  const StreamId stream{1};
  Session& seat = *sessions.add({.car = CarId{1},
                                 .stream = stream,
                                 .channel = wire::Channel(wire::SessionKeys{}),
                                 .address = loopback_address(9)},
                                {});
  const auto queue = [&](size_t packet_bytes) {
    sessions.send_repair(seat, Bytes(packet_bytes), {}, {});
    const Send& send = context.output.sends.back();
    EXPECT_EQ(send.charge.value().bytes, send.bytes.size() + kIpv4HeaderBytes);
    return send.charge.value();
  };
  const auto down_entered = [&](Duration time) {
    accounts.tick(Instant{time});
    return std::exchange(context.output.submissions, {}).at(0).entries.at(0).down;
  };
  const Charge first = queue(72);
  sessions.note_left(first, Instant{});

  queue(1172);
  const Charge last = queue(672);
  EXPECT_EQ(down_entered(1s), first.bytes);
  EXPECT_EQ(accounts.down_count(seat.payer(), stream), first.bytes) << "nor in what its car is told";
  sessions.note_left(last, Instant{1s});
  EXPECT_EQ(down_entered(2s), first.bytes + last.bytes);
}

}  // namespace
}  // namespace sidelink::relay
