// What a recording, a forger or a member with altered software can still do. docs/known-issues.md lists each.
#include "base/file.h"
#include "join_by_hand.h"
#include "relay/waiting_room.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"
#include "wire/city_file.h"

namespace sidelink::test {
namespace {

using wire::Kind;

TEST(KnownBugOfSecurity, RecordedOffersDoNotMakeAnEmptyChannelFull) {
  Plan plan;
  plan.camera.on = false;
  plan.camera.fixed_bytes_per_s = 727'000;
  Street street(plan);
  std::vector<wire::Identity> recorded;
  for (uint32_t id = 100; id < 110; ++id)
    recorded.push_back(street.fleet.issue(wire::Role::kCar, id, street.entropy));
  for (uint32_t number = 0; number < 50; ++number) {
    for (const wire::Identity& identity : recorded) {
      const wire::Offer offer{.stream = StreamId{identity.credential.id},
                              .number = number,
                              .claim = {wire::Standing::kSending, 1s, {0.0926, 0.32, 33'333us}}};
      street.inject(
          {Datagram::Path::kDirect, Street::address_of(CarId{100}), {}, wire::sign_offer(offer, identity)});
    }
    street.camera.on = number >= 10;
    street.run(100ms);
  }
  known_bug([&] { EXPECT_GT(street.frames_shown(kNear), 60); });
  street.run(30s);
  EXPECT_GT(street.frames_shown(kNear), 60);
}

// How many are left of car 0's one try, after 40,000 others from that many hosts, or with none from its own.
size_t left_after_a_flood(uint32_t hosts) {
  const Instant now{1h};
  relay::WaitingRoom room(1);
  for (uint32_t car = 0; car < 40'000; ++car) {
    Bytes datagram(26);
    ByteWriter(datagram).put(car);
    const uint32_t host = car == 0 || hosts == 0 ? 0 : 1 + car % hosts;
    Address from{.port = static_cast<uint16_t>(car)};
    from.ip[0] = static_cast<uint8_t>(host >> 8);
    from.ip[1] = static_cast<uint8_t>(host);
    room.keep({.stream = StreamId{1}, .car = CarId{car}}, datagram, from, now + car * 1us);
  }
  EXPECT_EQ(room.take(StreamId{1}, CarId{39'999}, now + 40ms).size(), 1);
  return room.take(StreamId{1}, CarId{0}, now + 40ms).size();
}

TEST(WaitingRoom, ForgedTriesFromAFewHostsDoNotPushOutARealOne) {
  for (const uint32_t hosts : {1, 7}) EXPECT_EQ(left_after_a_flood(hosts), 1) << hosts;
}

// These are tries that cannot prove themselves: their car runs 0.5.0, or has been neither met nor listed.
TEST(KnownBugOfSecurity, ForgedTriesFromManyHostsDoNotPushOutARealOne) {
  const size_t left = left_after_a_flood(40'000);
  known_bug([&] { EXPECT_EQ(left, 1); });
}

TEST(KnownBugOfSecurity, ForgedTriesFromTheReceiversOwnAddressDoNotPushOutARealOne) {
  const size_t left = left_after_a_flood(0);
  known_bug([&] { EXPECT_EQ(left, 1); });
}

// It sends its own packet under the stream's key, just before the genuine one.
TEST(KnownBugOfSecurity, AReceiverCannotSpoilTheOthersFrames) {
  Street street;
  street.run(2s);
  wire::Sealer stream_key(join_by_hand(street, CarId{9}).stream_key);
  street.before_delivery = [&](Datagram& genuine) {
    if (genuine.kind() != Kind::kVideo) return;
    const wire::DirectDatagram parsed = wire::parse_direct(genuine.bytes).value();
    const wire::PacketHeader header = wire::parse_packet(parsed.body).value();
    if (header.index != 1) return;
    Datagram own = genuine;
    own.bytes.erase(own.bytes.end() - wire::kTagBytes, own.bytes.end());
    stream_key.seal(own.bytes, parsed.header.size(), wire::kPacketHeaderBytes, wire::nonce_of(header));
    street.car(kNear).on_direct(own.bytes, street.now(), street.now());
  };
  const size_t near = street.frames_shown(kNear), far = street.frames_shown(kFar);
  street.run(1s);
  EXPECT_GT(street.frames_shown(kFar) - far, 20);
  known_bug([&] { EXPECT_GT(street.frames_shown(kNear) - near, 20); });
}

}  // namespace
}  // namespace sidelink::test
