// What a receiver, or a recording of one, cannot do to a stream.
#include <gmock/gmock.h>

#include "car/common/counter.h"
#include "join_by_hand.h"

namespace sidelink::test {
namespace {

using testing::IsEmpty;
using wire::Kind;

constexpr CarId kRogue{9};

struct RogueReceiver : testing::Test {
  RogueReceiver() { street.run(2s); }
  Street street;
};

TEST_F(RogueReceiver, CannotShowTheOthersAFrameOfItsOwn) {
  const wire::Welcome known = join_by_hand(street, kRogue);
  wire::Sealer stream_key(known.stream_key);
  wire::FrameTagger own_key(known.tag_key);
  const wire::PacketHeader header{
      .frame = street.camera.next, .count = 1, .capture = wire::timestamp_of(street.now()), .piece_start = 0};
  Bytes frame;
  ByteWriter piece(frame);
  wire::put_piece(piece, {.last = true, .video = Bytes(100, 0xee)}, 1);
  piece.put_bytes(own_key.tag({header.frame, header.capture, 0, 0}, frame));
  Bytes datagram = wire::begin_direct(Kind::kVideo, street.car(kSender).own_stream().value());
  const size_t start = datagram.size();
  ByteWriter out(datagram);
  wire::put_packet_header(out, header);
  out.put_bytes(frame);
  stream_key.seal(datagram, start, wire::kPacketHeaderBytes, wire::nonce_of(header));

  const size_t shown = street.frames_shown(kNear);
  street.inject({Datagram::Path::kDirect, Street::address_of(kSender), {}, datagram});
  street.run(1s);
  EXPECT_EQ(street.outcome().frames_wrong, 0);
  EXPECT_EQ(street.car(kNear).counters()[car::Counter::kUnauthentic], 1);
  EXPECT_GE(street.frames_shown(kNear) - shown, 28);
}

TEST_F(RogueReceiver, CannotChangeOnePacketOfAGenuineFrame) {
  wire::Sealer stream_key(join_by_hand(street, kRogue).stream_key);
  street.before_delivery = [&](Datagram& datagram) {
    if (datagram.kind() != Kind::kVideo) return;
    const wire::DirectDatagram parsed = wire::parse_direct(datagram.bytes).value();
    const wire::PacketHeader header = wire::parse_packet(parsed.body).value();
    if (header.index != 1) return;
    const size_t start = parsed.header.size();
    datagram.bytes.resize(datagram.bytes.size() - wire::kTagBytes);
    stream_key.seal(datagram.bytes, start, wire::kPacketHeaderBytes, wire::nonce_of(header));
  };
  street.run(100ms);
  const size_t shown = street.frames_shown(kNear);
  street.run(1s);
  EXPECT_EQ(street.outcome().frames_wrong, 0);
  EXPECT_EQ(street.frames_shown(kNear), shown);
}

TEST_F(RogueReceiver, LosesThePictureWithinFiveSecondsOfTheRelaysRevokingIt) {
  for (uint32_t other = 100; other < 103; ++other) street.fleet.revoke(wire::Role::kCar, other);
  street.fleet.revoke(wire::Role::kCar, raw(kFar));
  street.publish();
  street.run(4s);
  const size_t shown_near = street.frames_shown(kNear);
  const size_t shown_far = street.frames_shown(kFar);
  street.run(1s);
  EXPECT_EQ(street.frames_shown(kFar), shown_far);
  EXPECT_GE(street.frames_shown(kNear), shown_near + 25);
}

TEST_F(RogueReceiver, AJoinThatWasAnsweredIsNeverWelcomedAnew) {
  const Datagram join = prepare_join(street, kRogue).datagram;
  const Bytes welcome = street.inject(join).at(0).bytes;
  for (int replay = 0; replay < 40; ++replay) {
    street.run(500ms);
    for (const Datagram& answer : street.inject(join)) EXPECT_EQ(answer.bytes, welcome);
  }
  EXPECT_THAT(street.inject(join), IsEmpty());
}

TEST_F(RogueReceiver, AJoinWithTheLaterStampOfAnotherGetsNoWelcome) {
  const Datagram join = prepare_join(street, kRogue).datagram;
  const Bytes later = prepare_join(street, kRogue).datagram.bytes;
  Datagram mixed = join;
  std::ranges::copy(ByteView(later).last(wire::kJoinStampBytes), mixed.bytes.end() - wire::kJoinStampBytes);
  EXPECT_THAT(street.inject(mixed), IsEmpty());
  EXPECT_EQ(street.inject(join).at(0).kind(), Kind::kWelcome);
}

TEST_F(RogueReceiver, AJoinThatWasHeldBackGetsNoWelcome) {
  const Datagram join = prepare_join(street, kRogue).datagram;
  street.run(wire::kOfferSignedFor + wire::kJoinAcceptedFor + 200ms);
  EXPECT_THAT(street.inject(join), IsEmpty());
}

}  // namespace
}  // namespace sidelink::test
