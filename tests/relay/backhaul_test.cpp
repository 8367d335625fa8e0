// Two relays that link up while junk, which claims to be from one of them, floods the other.
#include "wire/backhaul.h"

#include <gtest/gtest.h>

#include "relay/counter.h"
#include "relay/relay.h"
#include "wire/fleet.h"

namespace sidelink::relay {
namespace {

using wire::Kind;

constexpr SiteId kOurs{0};
constexpr SiteId kPeer{1};
constexpr WallTime kWall{std::chrono::days{20'000}};

Address address_of(SiteId site) { return loopback_address(1000 + raw(site)); }

struct Flood : testing::Test {
  Relay start(SiteId site) {
    wire::City city{.trust = fleet.trust()};
    for (const SiteId id : {kOurs, kPeer})
      city.sites.push_back(
          {.id = id, .address = address_of(id), .key = identities[raw(id)].credential.exchange_key});
    return {{.site = site, .identity = identities[raw(site)], .city = std::make_shared<wire::City>(city)},
            entropy,
            kWall,
            now};
  }

  Bytes junk(Kind kind) {
    Bytes datagram = wire::begin_backhaul({.kind = kind, .from = kPeer});
    while (datagram.size() < 240) ByteWriter(datagram).put(entropy.next());
    return datagram;
  }

  void carry(SiteId site, Relay& from, Relay& to) {
    for (const Send& send : std::exchange(from.output().sends, {}))
      to.on_datagram(address_of(site), send.bytes, now, now);
  }

  // Each millisecond, `flood` comes before and after what the peer has sent, and there is time for one check.
  Duration time_to_link(const std::function<void()>& flood) {
    const Instant began = now;
    for (; now - began < 30s && !(ours.reaches(kPeer, now) && peer.reaches(kOurs, now)); now += 1ms) {
      ours.send_ledger(kPeer, Bytes{1}, now);
      peer.send_ledger(kOurs, Bytes{1}, now);
      carry(kOurs, ours, peer);
      peer.tick(now);
      flood();
      carry(kPeer, peer, ours);
      flood();
      ours.tick(now);
    }
    return now - began;
  }

  void send_junk(const Address& from, int pairs) {
    for (int sent = 0; sent < pairs; ++sent)
      for (const Kind kind : {Kind::kLink, Kind::kLinked}) ours.on_datagram(from, junk(kind), now, now);
  }

  uint64_t checked() const { return ours.counters()[Counter::kUnauthentic]; }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  std::array<wire::Identity, 2> identities{fleet.issue(wire::Role::kRelay, 0, entropy),
                                           fleet.issue(wire::Role::kRelay, 1, entropy)};
  Instant now{1h};
  Relay ours = start(kOurs);
  Relay peer = start(kPeer);
};

TEST_F(Flood, NoHandshakeIsCheckedAsItIsReadAndFewWhileTheRelayIsBehind) {
  ours.send_ledger(kPeer, Bytes{1}, now);
  send_junk(loopback_address(9), 500);
  EXPECT_EQ(checked(), 0);
  EXPECT_EQ(ours.counters()[Counter::kHandshakesShed], 992);
  for (int turn = 0; turn < 100; ++turn, now += 200us) {
    ours.on_datagram(loopback_address(9), junk(Kind::kLink), now - 1ms, now);
    ours.tick(now);
  }
  EXPECT_EQ(checked(), 10);
}

TEST_F(Flood, JunkFromElsewhereDoesNotDelayALink) {
  EXPECT_LT(time_to_link([&] { send_junk(loopback_address(9), 15); }), 20ms);
}

struct Stranger : Flood {
  void leave_the_peer_out() {
    const wire::Site own{.id = kOurs, .key = identities[0].credential.exchange_key};
    ours.set_city(std::make_shared<wire::City>(wire::City{.sites = {own}, .trust = fleet.trust()}), now);
  }
};

TEST_F(Stranger, ThatTheCityFileLacksIsLinkedWithUntilItIsRevoked) {
  leave_the_peer_out();
  EXPECT_LT(time_to_link([] {}), 20ms);
  fleet.revoke(wire::Role::kRelay, raw(kPeer), kWall);
  ours.set_trust(fleet.trust());
  now += 5s;
  ours.output().ledger_messages.clear();
  EXPECT_GE(time_to_link([] {}), 30s);
  EXPECT_TRUE(ours.output().ledger_messages.empty());
}

TEST_F(Stranger, WithoutACredentialIsSentNothing) {
  leave_the_peer_out();
  send_junk(loopback_address(9), 50);
  for (int turn = 0; turn < 100; ++turn, now += 1ms) ours.tick(now);
  EXPECT_EQ(checked(), 4);
  EXPECT_TRUE(ours.output().sends.empty());
}

TEST_F(Flood, JunkWithThePeersOwnAddressOnlyDelaysIt) {
  EXPECT_LT(time_to_link([&] { send_junk(address_of(kPeer), 1); }), 10s);
  EXPECT_GT(ours.counters()[Counter::kHandshakesShed], 0);
}

TEST_F(Flood, RecordedHandshakesDoNotPushOutTheAnswerToAFreshOne) {
  std::vector<Bytes> recorded;
  for (int run = 0; run < 8; ++run) {
    Relay earlier = start(kPeer);
    earlier.send_ledger(kOurs, Bytes{1}, now);
    recorded.push_back(earlier.output().sends.at(0).bytes);
  }
  const auto replay = [&] {
    for (const Bytes& datagram : recorded) {
      ours.on_datagram(loopback_address(9), datagram, now, now);
      ours.tick(now);
    }
  };
  EXPECT_LT(time_to_link(replay), 20ms);
}

}  // namespace
}  // namespace sidelink::relay
