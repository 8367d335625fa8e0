// A viewer's count of what reaches it before its keys do, as repairs can whose sender is of 0.6.0.
#include <gtest/gtest.h>

#include "car/path/relay_sessions.h"
#include "wire/fleet.h"

namespace sidelink::car {
namespace {

TEST(Greetings, ACarCountsTheDownlinksThatCameBeforeItsGreeting) {
  constexpr WallTime kWall{std::chrono::days{21'000}};
  constexpr StreamAt kPlace{SiteId{0}, StreamId{5}, CarId{1}};
  constexpr uint64_t kSalt = 9;
  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  const wire::Identity relay = fleet.issue(wire::Role::kRelay, 0, entropy);
  const wire::Identity viewer = fleet.issue(wire::Role::kCar, 2, entropy, kWall + 24h);
  const auto city = std::make_shared<const wire::City>(wire::City{
      .sites = {{.id = kPlace.site, .address = loopback_address(9), .key = relay.credential.exchange_key}},
      .trust = fleet.trust()});
  Context context{.config = {viewer, city},
                  .entropy = entropy,
                  .wall = kWall,
                  .trust = fleet.trust(),
                  .bearers = Bearers()};
  UsageLog usage(context);
  RelaySessions sessions(context, usage);
  const Instant now{1h};
  Bytes probe = sessions.begin(kPlace, wire::Kind::kProbeUp).value();
  probe.push_back(0);
  sessions.send(kPlace, probe, now);
  sessions.note_tried();

  const auto secret = wire::PairSecret::agree(relay.exchange_keys(), viewer.credential.exchange_key).value();
  wire::Channel channel({secret.downlink_key({kPlace.stream, kPlace.sender, context.writer}, kSalt)});
  uint64_t billed = 0;
  const auto downlink = [&](wire::Kind kind) {
    Bytes datagram =
        wire::begin_cellular({kind, kPlace.stream, kPlace.site, {}, channel.counter(), day_of(kWall)});
    ByteWriter out(datagram);
    if (kind == wire::Kind::kRepair)
      out.put_bytes(Bytes(500));
    else
      wire::put_message(out, {.reply = {.greeting = {{kSalt, kWall}}}});
    channel.seal(datagram);
    billed += datagram.size() + kIpv4HeaderBytes;
    return datagram;
  };
  const Bytes greeting = downlink(wire::Kind::kReply);
  for (int count = 0; count < 20; ++count) {
    Bytes repair = downlink(wire::Kind::kRepair);
    EXPECT_FALSE(sessions.open(repair, now + 10ms));
    if (count % 5 != 0) continue;
    repair.back() ^= 1;
    EXPECT_FALSE(sessions.open(repair, now + 10ms));
  }
  EXPECT_EQ(context.counters[Counter::kCellularBytes], 0);
  ASSERT_TRUE(sessions.open(greeting, now + 1500ms));
  EXPECT_EQ(context.counters[Counter::kCellularBytes], billed);
}

}  // namespace
}  // namespace sidelink::car
