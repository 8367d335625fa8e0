#include "car/loss/assembler.h"

#include <gmock/gmock.h>

#include <set>

#include "car/sending/packetizer.h"

namespace sidelink::car {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Outcome = Assembler::Outcome;

constexpr FrameNumber kFirst = UINT32_MAX - 20;
constexpr Instant kBegin{Duration{UINT32_MAX} - 1s};
constexpr CarId kReceiver{2};

Bytes bytes_in(ByteView video, size_t begin, size_t end) {
  const ByteView part = video.subspan(begin, end - begin);
  return {part.begin(), part.end()};
}

// Frames are named by their place after the first, and are captured 20 ms apart.
class AssemblerTest : public testing::Test {
 protected:
  struct Packet {
    wire::PacketHeader header;
    Bytes bytes;
  };

  static Instant capture(uint32_t place) { return kBegin + place * 20ms; }

  static Bytes content(uint32_t place, uint16_t count) {
    Bytes bytes((count - 1) * wire::kPayloadBytesMax + kPacketVideoBytes -
                place % 3 * (kPacketVideoBytes - 1) / 2);
    SeededEntropy(place).fill(bytes);
    return bytes;
  }

  // The packets of a frame that is cut at those offsets.
  std::vector<Packet> packets(uint32_t place, const Bytes& video, std::vector<size_t> cuts = {},
                              uint16_t reference_distance = 0, CarId receiver = kReceiver) {
    SourceFrame piece{.number = kFirst + place, .capture = capture(place), .coverage = coverage};
    if (reference_distance > 0) piece.reference = piece.number - reference_distance;
    packetizer.begin(piece, std::array{receiver});
    cuts.insert(cuts.begin(), 0);
    cuts.push_back(video.size());
    std::vector<Packet> made;
    for (size_t i = 1; i < cuts.size(); ++i) {
      piece.bytes = bytes_in(video, cuts[i - 1], cuts[i]);
      piece.more = i + 1 < cuts.size();
      const SealedPackets sealed = packetizer.add(piece);
      for (const ByteView bytes : sealed.packets)
        made.push_back({wire::parse_packet(bytes).value(), Bytes(bytes.begin(), bytes.end())});
    }
    return made;
  }

  Packet packet(uint32_t place, uint16_t index, uint16_t count, uint16_t reference_distance = 0) {
    return packets(place, content(place, count), {}, reference_distance).at(index);
  }

  wire::Welcome welcome() {
    wire::Welcome made;
    packetizer.add_keys(kReceiver, made);
    return made;
  }

  std::vector<int> pieces_handed_over() {
    std::vector<int> indexes;
    for (const ReceivedPiece& piece : std::exchange(context.output.pieces, {}))
      indexes.push_back(piece.index);
    return indexes;
  }

  Outcome add(const Packet& made) { return assembler.add(made.header, made.bytes, key, false); }

  std::vector<uint32_t> deliver(Instant now) {
    look_again_at = assembler.deliver(0us, 0us, now);
    std::vector<uint32_t> places;
    for (ReceivedFrame& frame : std::exchange(context.output.frames, {})) {
      places.push_back(frame.number - kFirst);
      frames.push_back(std::move(frame));
    }
    return places;
  }

  SeededEntropy entropy{1};
  Context context{.entropy = entropy};
  SenderClock clock{{wire::timestamp_of(kBegin), wire::timestamp_of(kBegin)}};
  Coverage coverage;
  Packetizer packetizer{entropy};
  wire::Sealer key{welcome().stream_key};
  Assembler assembler{context, CarId{1}, StreamId{1}, welcome(), kFirst, clock};
  std::vector<ReceivedFrame> frames;
  Instant look_again_at;
};

TEST_F(AssemblerTest, FramesGoOnWhileAKeyFrameThatWasOnlyAskedForIsAwaited) {
  add(packet(0, 0, 1));
  EXPECT_THAT(deliver(capture(0)), ElementsAre(0));
  assembler.ask_for_key_frame();
  add(packet(1, 0, 1, 1));
  EXPECT_THAT(deliver(capture(1)), ElementsAre(1));
  EXPECT_TRUE(assembler.key_wanted());
  add(packet(2, 0, 1));
  EXPECT_THAT(deliver(capture(2)), ElementsAre(2));
  EXPECT_FALSE(assembler.key_wanted());
}

// Frame 0 is late, and with a decoder of 8 ms frame 1 must be begun 62 ms after frame 0's capture.
struct LateFrame : AssemblerTest {
  static wire::Welcome acknowledged(wire::Welcome welcome) {
    welcome.codec = Codec::kTiles;
    return welcome;
  }

  std::vector<uint32_t> arrive(const std::optional<Packet>& made, Duration at) {
    if (made) late.add(made->header, made->bytes, key, false);
    look_again_at = late.deliver(8ms, 20ms, capture(0) + at);
    std::vector<uint32_t> places;
    for (const ReceivedFrame& frame : std::exchange(context.output.frames, {}))
      places.push_back(frame.number - kFirst);
    return places;
  }

  Assembler late{context, CarId{1}, StreamId{1}, acknowledged(welcome()), kFirst, clock};
};

TEST_F(LateFrame, IsDecodedAtOnceIfThatHoldsUpNoOther) {
  EXPECT_THAT(arrive(packet(0, 0, 1), 51ms), ElementsAre(0));
}

TEST_F(LateFrame, MakesWayForOneThatCanBeShown) {
  EXPECT_THAT(arrive(packet(0, 0, 1), 57ms), IsEmpty());
  EXPECT_THAT(arrive(packet(1, 0, 1), 58ms), ElementsAre(1));
}

TEST_F(LateFrame, MakesWayAlsoIfOnlyASlowerDecodeThanUsualWouldHoldThatOneUp) {
  EXPECT_THAT(arrive(packet(0, 0, 1), 53ms), IsEmpty());
}

TEST_F(LateFrame, IsDecodedOnceTheNextCouldNotBeShownEither) {
  EXPECT_THAT(arrive(packet(0, 0, 1), 57ms), IsEmpty());
  EXPECT_NEAR(to_ms(look_again_at - capture(0)), 62, 0.1);
  EXPECT_THAT(arrive({}, look_again_at - capture(0)), ElementsAre(0));
}

TEST_F(LateFrame, IsDecodedAsSoonAsTheNextRefersToIt) {
  EXPECT_THAT(arrive(packet(0, 0, 1), 57ms), IsEmpty());
  EXPECT_THAT(arrive(packet(1, 0, 2, 1), 58ms), ElementsAre(0));
}

TEST_F(AssemblerTest, CopiesAndPacketsOfFramesHandedOverAreUnwanted) {
  EXPECT_EQ(add(packet(0, 1, 2)), Outcome::kNew);
  EXPECT_EQ(add(packet(0, 1, 2)), Outcome::kUnwanted);
  EXPECT_THAT(deliver(capture(0)), IsEmpty());
  EXPECT_EQ(add(packet(0, 0, 2)), Outcome::kNew);
  EXPECT_THAT(deliver(capture(0)), ElementsAre(0));
  EXPECT_EQ(add(packet(0, 0, 2)), Outcome::kUnwanted);
}

TEST_F(AssemblerTest, ADamagedPacketLeavesNoTrace) {
  Packet damaged = packet(0, 0, 2);
  damaged.bytes[100] ^= 1;
  EXPECT_EQ(add(damaged), Outcome::kForged);
  EXPECT_EQ(assembler.find(kFirst), nullptr);
  add(packet(0, 1, 2));
  EXPECT_EQ(add(damaged), Outcome::kForged);
  EXPECT_EQ(add(packet(0, 2, 3)), Outcome::kForged);
  add(packet(0, 0, 2));
  ASSERT_THAT(deliver(capture(0)), ElementsAre(0));
  EXPECT_EQ(frames[0].bytes, content(0, 2));
}

TEST_F(AssemblerTest, AWholeFrameWaitsForAnEarlierOnesRepair) {
  add(packet(0, 0, 2));
  add(packet(1, 0, 1));
  EXPECT_THAT(deliver(capture(1)), IsEmpty());
  add(packet(0, 1, 2));
  EXPECT_THAT(deliver(capture(0) + 45ms), ElementsAre(0, 1));
}

TEST_F(AssemblerTest, TheWaitEndsInTimeForTheWholeFrame) {
  add(packet(0, 0, 2));
  add(packet(1, 0, 1));
  deliver(capture(1));
  EXPECT_LE(look_again_at, capture(0) + kFrameDeadline);
  EXPECT_THAT(deliver(look_again_at), ElementsAre(1));
  EXPECT_EQ(add(packet(0, 1, 2)), Outcome::kUnwanted);
  EXPECT_EQ(context.counters[Counter::kFramesIncomplete], 1);
}

TEST_F(AssemblerTest, AFrameWithoutItsReferenceIsWithheldAndAKeyFrameIsWanted) {
  add(packet(0, 0, 1));
  deliver(capture(0));
  EXPECT_FALSE(assembler.key_wanted());
  add(packet(2, 0, 1, 1));
  EXPECT_THAT(deliver(capture(2)), IsEmpty());
  EXPECT_TRUE(assembler.key_wanted());
  add(packet(3, 0, 1, 3));
  EXPECT_THAT(deliver(capture(3)), ElementsAre(3));
  EXPECT_EQ(assembler.decoded()->mask, 0b1001);
}

TEST_F(AssemblerTest, ALateReferenceIsStillHandedOverForTheFramesThatNeedIt) {
  add(packet(0, 0, 2));
  add(packet(1, 0, 1, 1));
  EXPECT_THAT(deliver(capture(0) + 55ms), IsEmpty());
  add(packet(0, 1, 2));
  ASSERT_THAT(deliver(capture(0) + 60ms), ElementsAre(0, 1));
  EXPECT_LT(frames[0].deadline, capture(0) + 60ms);
}

TEST_F(AssemblerTest, ABacklogOfLateFramesIsNotDecodedUnlessTheyFormAChain) {
  wire::Welcome acknowledged = welcome();
  acknowledged.codec = Codec::kTiles;
  Assembler waking{context, CarId{1}, StreamId{1}, acknowledged, kFirst, clock};
  for (uint32_t place = 0; place < 50; ++place) {
    const Packet made = packet(place, 0, 1);
    add(made);
    waking.add(made.header, made.bytes, key, false);
  }
  EXPECT_EQ(deliver(capture(50)).size(), 50);
  waking.deliver(0us, 0us, capture(50));
  EXPECT_EQ(context.output.frames.size(), 7);
  EXPECT_EQ(context.output.frames.back().number, kFirst + 49);
}

TEST_F(AssemblerTest, NothingBuildsOnAFrameThatFailedToDecode) {
  add(packet(0, 0, 1));
  deliver(capture(0));
  assembler.note_decode_failed();
  add(packet(1, 0, 1, 1));
  EXPECT_THAT(deliver(capture(1)), IsEmpty());
  EXPECT_FALSE(assembler.decoded());
}

TEST_F(AssemblerTest, ItHoldsABoundedNumberOfFrames) {
  for (uint32_t place = 0; place < 1000; ++place) add(packet(place, 0, 2));
  EXPECT_EQ(assembler.find(kFirst + 900), nullptr);
  EXPECT_NE(assembler.find(kFirst + 999), nullptr);
}

TEST_F(AssemblerTest, PiecesBeyondALostPacketAreHandedOverWhileItIsAwaited) {
  coverage = {1280, 720, {0, 320, 1280, 96}, Narrowing::kLoss};
  const std::vector<Packet> all = packets(0, content(0, 9), {2500, 5000, 7500});
  for (const Packet& each : all)
    if (each.header.index != 3) add(each);
  EXPECT_THAT(deliver(capture(0)), IsEmpty());
  EXPECT_THAT(pieces_handed_over(), ElementsAre(0, 2, 3));
  add(all[3]);
  ASSERT_THAT(deliver(capture(0)), ElementsAre(0));
  EXPECT_THAT(pieces_handed_over(), IsEmpty());
  EXPECT_EQ(frames[0].bytes, content(0, 9));
  EXPECT_THAT(frames[0].piece_ends, ElementsAre(2500, 5000, 7500, frames[0].bytes.size()));
  EXPECT_EQ(frames[0].coverage, coverage);
}

TEST_F(AssemblerTest, AFrameWhoseLastPieceNeverCameIsNotWhole) {
  for (const Packet& each : packets(0, content(0, 6), {2500, 5000}))
    if (each.header.more) add(each);
  EXPECT_THAT(deliver(capture(0)), IsEmpty());
  EXPECT_THAT(deliver(capture(20)), IsEmpty());
}

TEST_F(AssemblerTest, PiecesWaitForAnEarlierFrameThatMayYetBeShown) {
  add(packet(0, 0, 2));
  const std::vector<Packet> next = packets(1, content(1, 4), {1000});
  add(next[0]);
  deliver(capture(1));
  EXPECT_THAT(pieces_handed_over(), IsEmpty());
  deliver(look_again_at);
  EXPECT_THAT(pieces_handed_over(), ElementsAre(0));
  EXPECT_EQ(add(packet(0, 1, 2)), Outcome::kUnwanted);
}

// Another receiver has the stream's key, and makes good tags only for itself.
TEST_F(AssemblerTest, APieceWithoutOurTagReachesNoDecoder) {
  const std::vector<Packet> forged = packets(0, content(0, 6), {2500, 5000}, 0, CarId{9});
  for (const Packet& each : forged) {
    EXPECT_EQ(add(each), each.header.is_last() ? Outcome::kForged : Outcome::kNew);
    EXPECT_THAT(deliver(capture(0)), IsEmpty());
    EXPECT_THAT(pieces_handed_over(), IsEmpty());
  }
}

TEST_F(AssemblerTest, AWelcomeVouchesForAFrameThatWentOutJustBeforeIt) {
  const std::vector<Packet> all = packets(0, content(0, 6), {2500, 5000}, 0, CarId{9});
  Assembler joiner{context, CarId{1}, StreamId{1}, welcome(), kFirst, clock};
  for (const Packet& each : all) EXPECT_EQ(joiner.add(each.header, each.bytes, key, false), Outcome::kNew);
  joiner.deliver(0us, 0us, capture(0));
  EXPECT_EQ(context.output.frames.at(0).bytes, content(0, 6));
}

struct Shuffled : AssemblerTest, testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seed, Shuffled, testing::Range<uint64_t>(0, 20));

TEST_P(Shuffled, FramesComeWholeInOrderAfterTheirReferencesAndNoneInTimeIsHeldBack) {
  constexpr uint32_t kFrames = 200;
  SeededEntropy draw(GetParam());
  std::multimap<Instant, Packet> arrivals;
  std::vector<uint16_t> counts;
  std::vector<uint32_t> owed;  // they stand alone, and all their packets come within 30 ms
  for (uint32_t place = 0; place < kFrames; ++place) {
    const auto count = counts.emplace_back(1 + draw.next() % 4);
    const auto distance = static_cast<uint16_t>(draw.next() % 2 * (draw.next() % 4));
    bool prompt = distance == 0;
    for (uint16_t index = 0; index < count; ++index) {
      const Duration delay = draw.next() % (draw.next() % 8 == 0 ? 250 : 20) * 1ms;
      prompt = prompt && delay < 30ms;
      for (const Duration again : {0ms, 9ms})
        arrivals.emplace(capture(place) + delay + again, packet(place, index, count, distance));
    }
    if (prompt) owed.push_back(place);
  }
  // The loss detector holds a place for each frame, so that a quick one cannot pass it unseen.
  std::vector<uint32_t> in_time;
  for (Instant now = kBegin; now < capture(kFrames + 20); now += 1ms) {
    if ((now - kBegin) % 20ms == 0us)
      assembler.expect(kFirst + (now - kBegin) / 20ms, wire::timestamp_of(now));
    for (auto [each, end] = arrivals.equal_range(now); each != end; ++each)
      ASSERT_NE(add(each->second), Outcome::kForged);
    for (const uint32_t place : deliver(now)) {
      if (now <= capture(place) + kFrameDeadline) in_time.push_back(place);
    }
    ASSERT_GT(look_again_at, now);
  }
  EXPECT_THAT(in_time, testing::IsSupersetOf(owed));
  for (auto frame = frames.begin(); frame != frames.end(); ++frame) {
    const uint32_t place = frame->number - kFirst;
    ASSERT_EQ(frame->bytes, content(place, counts[place]));
    ASSERT_LE(frame->deadline, capture(place) + kFrameDeadline);
    ASSERT_TRUE(frame == frames.begin() || place > (frame - 1)->number - kFirst);
    ASSERT_TRUE(!frame->reference ||
                std::ranges::find(frames.begin(), frame, *frame->reference, &ReceivedFrame::number) != frame);
  }
}

TEST_P(Shuffled, EachPieceIsHandedOverOnceAndIntactWhereverTheFrameIsCut) {
  SeededEntropy draw(GetParam());
  for (uint32_t place = 0; place < 20; ++place) {
    const Bytes video = content(place, 1 + draw.next() % 12);
    std::vector<size_t> cuts(draw.next() % (place % 4 == 0 ? kPiecesMax : 8));
    for (size_t& cut : cuts) cut = draw.next() % (video.size() + 1);
    std::ranges::sort(cuts);
    std::vector<Packet> all = packets(place, video, cuts);
    for (size_t i = all.size(); i > 1; --i) std::swap(all[i - 1], all[draw.next() % i]);
    cuts.insert(cuts.begin(), 0);
    cuts.push_back(video.size());
    std::set<uint8_t> seen;
    for (const Packet& each : all) {
      ASSERT_EQ(add(each), Outcome::kNew);
      ASSERT_EQ(deliver(capture(place)).size(), &each == &all.back() ? 1 : 0);
      for (const ReceivedPiece& piece : std::exchange(context.output.pieces, {})) {
        ASSERT_TRUE(seen.insert(piece.index).second);
        ASSERT_EQ(piece.bytes, bytes_in(video, cuts[piece.index], cuts[piece.index + 1]));
      }
    }
    ASSERT_EQ(frames.back().bytes, video);
  }
}

TEST_F(AssemblerTest, AWholeFrameWaitsForAReferenceOfWhichNothingHasArrived) {
  add(packet(1, 0, 1, 1));
  EXPECT_THAT(deliver(capture(1)), IsEmpty());
  add(packet(0, 0, 1));
  EXPECT_THAT(deliver(capture(0) + 48ms), ElementsAre(0, 1));
}

}  // namespace
}  // namespace sidelink::car
