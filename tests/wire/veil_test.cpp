#include "wire/veil.h"

#include <gtest/gtest.h>

#include <set>

#include "wire/fleet.h"
#include "wire/joining.h"
#include "wire/renewal.h"

namespace sidelink::wire {
namespace {

using std::chrono::days;

constexpr WallTime kToday{1'800'000'000s};
constexpr StreamId kStream{0x123456789abc};

class Veils : public testing::Test {
 protected:
  Identity car(uint32_t id, WallTime expiry = kToday + days(90)) {
    return fleet.issue(Role::kCar, id, entropy, expiry);
  }
  void renew(Identity& car) { car.credential = fleet.renew(car.credential, car.credential.expiry + 1s); }

  // Each car goes by the records that it has.
  static bool reads(const Identity& listener, const Trust& listeners, const Identity& sender,
                    const Trust& senders, WallTime wall = kToday) {
    const Bytes offer = sign_offer({.stream = kStream}, sender);
    Bytes aired = offer;
    const RadioKeys keys = RadioKeys::of_car(sender, senders).value();
    Veil(keys).put_on(aired, keys.in_use(sender.credential, senders), wall);
    Veil(RadioKeys::of_car(listener, listeners).value()).lift(aired);
    return aired == offer;
  }
  bool reads(const Identity& listener, const Identity& sender, WallTime wall = kToday) const {
    return reads(listener, fleet.trust(), sender, fleet.trust(), wall);
  }

  Bytes veiled(Bytes datagram, WallTime wall = kToday) const {
    Veil(fleet.radio().value()).put_on(datagram, 0, wall);
    return datagram;
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
};

bool shares_four_bytes(ByteView one, ByteView other) {
  for (size_t at = 0; at + 4 <= one.size(); ++at) {
    if (!std::ranges::search(other, one.subspan(at, 4)).empty()) return true;
  }
  return false;
}

TEST_F(Veils, AnyDatagramComesBackAsItWas) {
  Veil veil(fleet.radio().value());
  for (int round = 0; round < 50'000; ++round) {
    Bytes plain(entropy.next() % (round % 2 == 0 ? 80 : kDatagramBytesMax + 2));
    entropy.fill(plain);
    // With few bits set, more feedback is well formed.
    for (uint8_t& byte : plain) byte &= round % 4 == 0 ? entropy.next() & entropy.next() : 0xff;
    if (plain.size() >= 3) std::ranges::copy(Bytes{first_byte(Kind(round / 4 % 32)), 0, 0}, plain.begin());
    Bytes aired = plain;
    veil.put_on(aired, round % 3 % 2, WallTime(1s * (entropy.next() % UINT32_MAX)));
    veil.lift(aired);
    ASSERT_EQ(aired, plain) << round;
  }
}

TEST_F(Veils, TwoOffersOfOneCarHaveNothingInCommon) {
  const Identity sender = car(1);
  const Bytes first = sign_offer({.stream = kStream, .number = 1, .pose = Pose{48.1, 11.5}}, sender);
  const Bytes next = sign_offer({.stream = kStream, .number = 2, .pose = Pose{48.1, 11.5}}, sender);
  const auto body = [](const Bytes& datagram) { return parse_direct(datagram).value().body; };
  ASSERT_TRUE(shares_four_bytes(body(first), body(next)));
  EXPECT_FALSE(shares_four_bytes(body(veiled(first)), body(veiled(next))));
  EXPECT_FALSE(shares_four_bytes(body(veiled(first)), body(first)));
  EXPECT_EQ(veiled(first).size(), first.size());
  EXPECT_TRUE(same_stream(parse_direct(veiled(first)).value().stream, kStream));
}

TEST_F(Veils, AMeterReadsRequestsButNotWhoseTheyAre) {
  const Feedback feedback{.counter = 7,
                          .sent = Timestamp{11},
                          .site = SiteId{12},
                          .delivered = {{.arrived = Timestamp{13}}},
                          .requests = {{.frame = 99, .packets = {3, 5}}},
                          .resends = {{.helper = CarId{14}}}};
  Bytes plain = begin_direct(Kind::kFeedback, kStream, CarId{15});
  ByteWriter out(plain);
  put_feedback(out, feedback);
  out.put_bytes(Bytes(kTagBytes, 9));

  const Bytes aired = veiled(plain);
  const DirectDatagram datagram = parse_direct(aired).value();
  const Feedback read = parse_feedback(datagram.body).value();
  EXPECT_TRUE(is_request(aired));
  EXPECT_EQ(read.requests.at(0).frame, 99);
  EXPECT_EQ(read.requests.at(0).packets, feedback.requests[0].packets);
  EXPECT_NE(datagram.receiver, CarId{15});
  EXPECT_NE(read.resends.value().helper, CarId{14});
  EXPECT_NE(read.delivered.value().arrived, Timestamp{13});
  EXPECT_NE(read.site, SiteId{12});
  EXPECT_NE(read.sent, Timestamp{11});
}

TEST_F(Veils, EachStreamHasAClockOfItsOwn) {
  const auto read = [&](StreamId stream, Timestamp capture) {
    Bytes datagram = begin_direct(Kind::kVideo, stream);
    ByteWriter out(datagram);
    put_packet_header(out, {.frame = 5, .count = 1, .capture = capture});
    out.put_bytes(Bytes(100));
    const Bytes aired = veiled(datagram);
    const PacketHeader header = parse_packet(parse_direct(aired).value().body).value();
    EXPECT_EQ(header.frame, 5);
    return header.capture;
  };
  EXPECT_EQ(read(kStream, Timestamp{40'000}) - read(kStream, Timestamp{7'000}), 33ms);
  EXPECT_GT(std::chrono::abs(read(kStream, Timestamp{0}) - read(StreamId{1}, Timestamp{0})), 1s);
}

TEST_F(Veils, AWrongDateDoesNotShow) {
  std::set<uint16_t> labels;
  for (uint64_t stream = 0; stream < 100; ++stream) {
    const Bytes aired = veiled(begin_direct(Kind::kHail, StreamId{stream}), kToday - days(1000));
    labels.insert(ByteReader(ByteView(aired).subspan(1)).get<uint16_t>());
  }
  EXPECT_GT(labels.size(), 95);
}

TEST_F(Veils, ACarReadsOthersForAsLongAsItsCredentialIsHonoured) {
  const Identity parked = car(1, kToday + days(90));
  const Identity renewed = car(2, kToday + days(400));
  for (const WallTime wall : {WallTime{}, kToday, parked.credential.expiry + kExpiryGrace}) {
    EXPECT_TRUE(reads(parked, renewed, wall));
    EXPECT_TRUE(reads(renewed, parked, wall));
  }
  EXPECT_FALSE(reads(parked, renewed, parked.credential.expiry + kExpiryGrace + days(1)));
  EXPECT_TRUE(reads(renewed, parked, kExpiryMax));
}

TEST_F(Veils, NobodyElseCanUseACarsGrant) {
  const Identity sender = car(1);
  Identity outsider = make_keys(Role::kCar, 2, entropy);
  EXPECT_FALSE(reads(outsider, sender)) << "with the city file";
  outsider.credential = sender.credential;
  EXPECT_FALSE(RadioKeys::of_car(outsider, fleet.trust())) << "with the list of credentials too";
  EXPECT_FALSE(fleet.issue(Role::kRelay, 0, entropy).credential.radio);
}

TEST_F(Veils, ARotationShutsOutARevokedCarAndNoOther) {
  for (int rotation = 0; rotation < 3; ++rotation) {
    const Identity thief = car(10 + rotation);
    Identity early = car(1);
    Identity late = car(2);
    fleet.revoke(Role::kCar, thief.credential.id);
    const Trust before = fleet.trust();
    for (int unfinished = 0; unfinished <= rotation; ++unfinished) {
      fleet.rotate_key(entropy);
      renew(early);
      EXPECT_TRUE(reads(late, before, early, fleet.trust()));
      EXPECT_TRUE(reads(early, fleet.trust(), late, before));
    }
    renew(late);
    const Trust during = fleet.trust();
    fleet.retire_old_keys();
    EXPECT_TRUE(reads(late, during, early, fleet.trust()));
    EXPECT_TRUE(reads(early, fleet.trust(), late, during));
    EXPECT_TRUE(reads(thief, before, late, during));
    EXPECT_FALSE(reads(thief, before, early, fleet.trust()));
  }
}

TEST_F(Veils, AFleetWithoutRadioKeysGetsThemByARotation) {
  fleet = Fleet(fleet.keys(), fleet.trust());
  const Trust before = fleet.trust();
  const Identity with_city_file = make_keys(Role::kCar, 9, entropy);
  Identity early = car(1);
  const Identity late = car(2);
  ASSERT_FALSE(early.credential.radio);
  EXPECT_TRUE(reads(early, late));

  fleet.rotate_key(entropy);
  const Bytes renewal = pack_renewal(fleet.renew(early.credential, kToday + days(100)));
  early.credential = unpack_renewal(renewal, early, fleet.trust()).value();
  EXPECT_TRUE(reads(early, late));
  EXPECT_TRUE(reads(late, before, early, fleet.trust()));
  fleet.retire_old_keys();
  EXPECT_TRUE(reads(car(3), early));
  EXPECT_FALSE(reads(with_city_file, before, early, fleet.trust()));
}

TEST_F(Veils, ARelayCanNeitherDropNorAlterAGrant) {
  const Identity held = car(1);
  const Bytes renewal = pack_renewal(fleet.renew(held.credential, kToday + days(120)));
  ASSERT_TRUE(unpack_renewal(renewal, held, fleet.trust()));
  EXPECT_FALSE(
      unpack_renewal(ByteView(renewal).first(renewal.size() - sizeof(RadioGrant)), held, fleet.trust()));
  for (size_t at = 0; at < renewal.size(); ++at) {
    Bytes altered = renewal;
    altered[at] ^= 1;
    EXPECT_FALSE(unpack_renewal(altered, held, fleet.trust())) << at;
  }
}

}  // namespace
}  // namespace sidelink::wire
