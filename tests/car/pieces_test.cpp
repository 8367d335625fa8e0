// Frames that are sent while they are still being encoded.
#include "car/common/counter.h"
#include "car/sending/packetizer.h"
#include "car/sending/piece_order.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using testing::HasSubstr;

// The radio takes 1 ms for a piece, so it pauses after each.
const std::vector<Duration> kUsualTimes{0ms, 3ms, 6ms, 9ms, 12ms};
constexpr uint16_t kFirstOfLastPiece = 16;

struct Pieces : TripTest {
  void begin_in_pieces() {
    Plan plan = Trip::plan();
    plan.camera.piece_times = [](FrameNumber) { return kUsualTimes; };
    begin(plan);
  }

  void encode_one_frame_in(FrameNumber frame, const std::vector<Duration>& times) {
    trip->camera.piece_times = [=](FrameNumber each) { return each == frame ? times : kUsualTimes; };
  }

  // Gives how long after the frame's capture the near car first asked for any of it.
  Duration expect_rescue(uint16_t first, uint16_t last) {
    begin_in_pieces();
    const FrameNumber frame = trip->run_to_next_frame();
    const Instant capture = trip->next_capture();
    lose(frame, first, last);
    EXPECT_EQ(trip->run_counting_missed(500ms), 0);
    EXPECT_EQ(trip->packets_repaired(kNear, frame).size(), last - first + 1);
    EXPECT_THAT(trip->frames_asked(kNear), ElementsAre(frame));
    return trip->asked.at(0).at - capture;
  }
};

TEST_F(Pieces, PausesBetweenThemAreNotTakenForLoss) {
  begin_in_pieces();
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
  EXPECT_THAT(trip->asked, IsEmpty());
}

TEST_F(Pieces, AnEarlyLossIsAskedForBeforeTheFrameIsEncoded) {
  EXPECT_LT(expect_rescue(1, 2), kUsualTimes.back());
}

TEST_F(Pieces, ALostLastPacketIsAskedForWithoutWaitingOutAPause) {
  EXPECT_LT(expect_rescue(kPackets - 1, kPackets - 1), kUsualTimes.back() + 5ms);
}

TEST_F(Pieces, ALostEndIsAskedForThoughNoPacketToldTheCount) {
  EXPECT_LT(expect_rescue(kFirstOfLastPiece - 1, kPackets - 1), kUsualTimes.back() + 5ms);
  EXPECT_TRUE(trip->asked.at(0).request.rest);
}

TEST_F(Pieces, AWholeFrameOfThemIsRescued) { expect_rescue(0, kPackets - 1); }

TEST_F(Pieces, AnEncoderThatStallsCostsNoRepair) {
  begin_in_pieces();
  for (Duration stall = 1ms; stall < 20ms; stall += 1ms) {
    encode_one_frame_in(trip->run_to_next_frame(), {0ms, 3ms, 6ms, 9ms, 12ms + stall});
    EXPECT_EQ(trip->run_counting_missed(1s), 0) << to_ms(stall);
    EXPECT_THAT(trip->repairs, IsEmpty()) << to_ms(stall);
  }
}

TEST_F(Pieces, AFrameThatIsNeverFinishedIsNotShownAndTheStreamGoesOn) {
  begin_in_pieces();
  const std::optional<StreamId> stream = trip->car(kSender).own_stream();
  const FrameNumber frame = trip->run_to_next_frame();
  encode_one_frame_in(frame, {0ms, 3ms, 6ms, 9ms, 1s});
  trip->run(1s);
  EXPECT_THAT(trip->missed(kNear, frame, frame + 20), ElementsAre(frame));
  EXPECT_THAT(trip->repairs, IsEmpty());
  EXPECT_EQ(trip->car(kSender).own_stream(), stream);
}

TEST_F(Pieces, ACarThatJoinsInTheMiddleOfAFrameMissesNoneAfterIt) {
  for (Duration into = 0ms; into < 33ms; into += 4ms) {
    begin_in_pieces();
    const CarId late{4};
    trip->add_car(late, kSender, SiteId{0});
    trip->extra_delay = [=](const Datagram& datagram) { return datagram.kind() == Kind::kJoin ? into : 0us; };
    while (trip->car(late).watch_state(kSender) != car::WatchState::kWatching) trip->run(1ms);
    EXPECT_EQ(trip->run_counting_missed(300ms, {late}), 0) << to_ms(into);
    EXPECT_EQ(trip->car(late).counters()[car::Counter::kUnauthentic], 0) << to_ms(into);
  }
}

TEST(Packetizer, AFramesFirstPacketDoesNotLeaveAloneUnlessItIsTheLast) {
  SeededEntropy entropy(1);
  car::Packetizer packetizer(entropy);
  SourceFrame piece{.bytes = Bytes(1900), .more = true};
  packetizer.begin(piece, {});
  EXPECT_EQ(packetizer.add(piece).packets.size(), 0);
  EXPECT_EQ(packetizer.add(piece).packets.size(), 3);
  EXPECT_EQ(packetizer.add(piece).packets.size(), 1);
  piece = {.number = 1, .bytes = Bytes(kPacketVideoBytes)};
  packetizer.begin(piece, {});
  EXPECT_EQ(packetizer.add(piece).packets.size(), 1);
}

TEST(PieceOrder, RefusesTheRestOfAFrameOnceItHasRefusedAPiece) {
  car::PieceOrder order;
  SourceFrame piece{.number = 7, .bytes = {1}, .more = true};
  EXPECT_THAT(order.admit(piece, false, {}).error().message, HasSubstr("before streaming began"));
  piece.more = false;
  EXPECT_THAT(order.admit(piece, true, {}).error().message, HasSubstr("an earlier piece of frame 7"));
  ++piece.number;
  EXPECT_EQ(order.admit(piece, true, {}).value(), 0);
}

TEST(PieceOrder, HoldsAFrameToItsLimitsAndToOneCapture) {
  car::PieceOrder order;
  SourceFrame piece{.bytes = {1}, .more = true};
  for (size_t index = 0; index < kPiecesMax; ++index) ASSERT_EQ(order.admit(piece, true, {}).value(), index);
  EXPECT_THAT(order.admit(piece, true, {}).error().message, HasSubstr("more than 256 pieces"));

  piece = {.number = 1, .bytes = Bytes(kFrameBytesMax / 2 + 1), .more = true};
  EXPECT_TRUE(order.admit(piece, true, {}));
  EXPECT_THAT(order.admit(piece, true, {}).error().message, HasSubstr("1000002 bytes"));

  piece = {.number = 2, .bytes = {1}, .more = true};
  EXPECT_TRUE(order.admit(piece, true, {}));
  piece.capture -= 1ms;
  EXPECT_THAT(order.admit(piece, true, {}).error().message, HasSubstr("differ in their capture time"));
}

}  // namespace
}  // namespace sidelink::test
