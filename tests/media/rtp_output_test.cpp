#include "media/rtp/rtp_output.h"

#include <gmock/gmock.h>

#include "media/codec/plain_vp8_encoder.h"
#include "media/codec/vp8_decoder.h"
#include "media/display/overlay.h"
#include "media/h264_camera.h"
#include "media/rtp/depacketiser.h"
#include "media/rtp/lost_view.h"
#include "media/sources/picture_source.h"
#include "media/syntax/h264_reordering.h"

namespace sidelink::media {
namespace {

using testing::IsEmpty;

class RtpOutputTest : public testing::Test {
 protected:
  // Frame n is due at 33 n + 50 ms, and every tenth is a key frame.
  bool offer(FrameNumber n, const Units& units, Duration age = 20ms) {
    return output
        .on_frame({.codec = Codec::kH264,
                   .number = n,
                   .reference = n % 10 == 0 ? std::nullopt : std::optional(n - 1),
                   .deadline = Instant{n * 33ms + 50ms},
                   .bytes = annex_b(units)},
                  Instant{n * 33ms + age})
        .value();
  }

  // What a player has been sent since the last call.
  std::vector<Units> played() {
    std::vector<Units> frames;
    bool ended = true;
    for (const Bytes& datagram : output.take_datagrams()) {
      const RtpPacket packet = parse_rtp(datagram).value();
      EXPECT_LE(datagram.size(), 1200U);
      EXPECT_EQ(packet.sequence, sequence++);
      EXPECT_EQ(packet.timestamp > timestamp, ended);
      timestamp = packet.timestamp;
      if (std::exchange(ended, packet.marker)) frames.emplace_back();
      const std::vector<ByteView> units = depacketiser.push(packet.payload).value();
      for (const ByteView unit : units) frames.back().emplace_back(unit.begin(), unit.end());
    }
    EXPECT_TRUE(ended);
    return frames;
  }

  static Units unit(uint8_t fill, size_t size = 9) { return {Bytes(size, fill)}; }

  RtpOutput output{Codec::kH264, 1};
  Depacketiser depacketiser;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
};

TEST_F(RtpOutputTest, UnitsOfEverySizeAroundAPacketArriveExactly) {
  for (FrameNumber n = 0; n < 2500; ++n) {
    const Units units{Bytes(5, 0x06), Bytes(n + 1, 0x65)};
    ASSERT_TRUE(offer(n, units));
    ASSERT_EQ(played(), std::vector<Units>{units});
  }
}

TEST_F(RtpOutputTest, NoTimestampIsLaterThanItsDeadlineEvenJustAfterALostView) {
  for (FrameNumber n = 0; n < 500; n += 10) {
    const Duration age = n * 100us;
    output.blank();
    output.tick(Instant{n * 33ms + age});
    ASSERT_EQ(played().size(), 1U);
    EXPECT_EQ(timestamp % 4, 1U);
    ASSERT_TRUE(offer(n, unit(0x65), age));
    played();
    EXPECT_EQ(timestamp, 90 * (n * 33 + 50));
  }
}

TEST_F(RtpOutputTest, ATimestampSaysThatItsFrameIsUnverified) {
  const ReceivedFrame frame{.codec = Codec::kH264,
                            .deadline = Instant{50ms},
                            .bytes = annex_b(unit(0x65)),
                            .coverage = {.still = true}};
  output.note_labelling_player({});
  ASSERT_TRUE(output.on_frame(frame, {}).value());
  played();
  EXPECT_EQ(timestamp, 90U * 50 - 2);
}

TEST_F(RtpOutputTest, UnverifiedFramesGoOutOnlyWhileALabellingPlayerAsks) {
  const auto sent_of = [&](FrameNumber from, FrameNumber to) {
    for (FrameNumber n = from; n < to; ++n) {
      const ReceivedFrame frame{.codec = Codec::kH264,
                                .number = n,
                                .deadline = Instant{n * 33ms + 50ms},
                                .bytes = annex_b(unit(0x65)),
                                .coverage = {.still = true}};
      EXPECT_TRUE(output.on_frame(frame, Instant{n * 33ms}).has_value());
    }
    return played().size();
  };
  EXPECT_EQ(sent_of(0, 100), 0U);
  output.note_labelling_player(Instant{100 * 33ms});
  EXPECT_EQ(sent_of(100, 200), 25U);
  output.note_labelling_player(Instant{200 * 33ms});
  EXPECT_EQ(sent_of(300, 400), 8U);  // after a stall of the car's
}

TEST_F(RtpOutputTest, TellsTheTimeOnlyForAWholeQuestionAboutItself) {
  const Bytes question{0x80, 204, 0, 6, 0, 0, 0, 1, 'T', 'I', 'M', 'E', 1, 2,
                       3,    4,   5, 6, 7, 8, 0, 0, 0,   0,   0,   0,   0, 0};
  Bytes answer = question;
  answer[0] = 0x81;
  answer[23] = 7;
  answer[27] = 91;  // rounded up
  EXPECT_EQ(output.tell_time(question, 7, Instant{1ms}), answer);
  for (size_t place = 0; place < question.size(); ++place) {
    Bytes altered = question;
    altered[place] ^= 1;
    EXPECT_EQ(output.tell_time(altered, 7, {}).has_value(), place >= 12);
    EXPECT_FALSE(output.tell_time(ByteView(question).first(place), 7, {}));
  }
}

TEST_F(RtpOutputTest, ALateReferenceNeverGoesOutAndAKeyFrameIsAskedForAtOnce) {
  offer(0, unit(0x65));
  played();
  EXPECT_FALSE(output.needs_key());
  EXPECT_FALSE(offer(1, unit(0x41), 51ms));
  EXPECT_TRUE(output.needs_key());
  EXPECT_FALSE(offer(2, unit(0x41)));
  EXPECT_FALSE(offer(10, unit(0x65), 51ms));
  EXPECT_FALSE(offer(11, unit(0x41)));
  EXPECT_THAT(played(), IsEmpty());
  EXPECT_TRUE(offer(20, unit(0x65)));
  EXPECT_EQ(played(), std::vector<Units>{unit(0x65)});
  EXPECT_FALSE(output.needs_key());
}

TEST_F(RtpOutputTest, ALateFrameThatNothingNeedsCostsOnlyItself) {
  offer(0, unit(0x65));
  played();
  EXPECT_FALSE(offer(1, unit(0x01), 51ms));
  EXPECT_FALSE(output.needs_key());
  EXPECT_TRUE(offer(2, unit(0x41)));
  EXPECT_EQ(played(), std::vector<Units>{unit(0x41)});
}

TEST_F(RtpOutputTest, ALostViewIsCoveredUntilAKeyFrame) {
  offer(0, unit(1));
  played();
  ASSERT_EQ(output.next_wakeup(), Instant{204ms});
  for (int i = 0; i < 2; ++i) output.tick(output.next_wakeup());
  Bytes stream;
  for (const Units& frame : played()) ByteWriter(stream).put_bytes(annex_b(frame));
  EXPECT_EQ(decode_h264(stream), std::vector(2, pixel_hash(lost_view({256, 144}))));

  EXPECT_FALSE(offer(9, unit(2)));
  EXPECT_TRUE(output.needs_key());
  EXPECT_THAT(played(), IsEmpty());
  EXPECT_TRUE(offer(10, unit(3)));
  EXPECT_EQ(played(), std::vector<Units>{unit(3)});
  EXPECT_EQ(output.next_wakeup(), Instant{534ms});
}

TEST_F(RtpOutputTest, APlayerIsNotToldToHoldPicturesBack) {
  const auto reordering = [](ByteView stream) {
    const Scratch scratch;
    const std::string command =
        fmt::format("ffprobe -v error -show_entries stream=has_b_frames -of csv=p=0 {} >{}",
                    scratch.write("a.h264", stream), scratch.path("said"));
    EXPECT_EQ(std::system(command.c_str()), 0);
    return scratch.read("said").at(0) - '0';
  };
  FrameNumber number = 0;
  for (const char* more :
       {"", ":nal-hrd=vbr:crf=24:vbv-maxrate=9000:vbv-bufsize=900:sar=13/7:colorprim=bt709"}) {
    const Units key = encode_h264(std::string("bframes=3:b-pyramid=normal") + more).front();
    ASSERT_EQ(reordering(annex_b(key)), 2);
    ASSERT_TRUE(offer(number += 10, key));
    const Bytes sent = annex_b(played().at(0));
    EXPECT_EQ(reordering(sent), 0);
    EXPECT_EQ(decode_h264(sent), decode_h264(annex_b(key)));
  }
}

// The expected bits are spelled out from E.1.1 of H.264.
TEST(Reordering, AnSpsWithNoRestrictionsIsMadeToSayThatThereIsNone) {
  // Main, 16 by 16, with pic_order_cnt_type 0 and one reference
  const auto sps = [](std::string_view usability) {
    Bytes unit{0x67, 0x4d, 0x00, 0x1e};
    int count = 0;
    for (const char bit : fmt::format("1 1 1 1 010 0 1 1 1 1 0 {} 1", usability)) {
      if (bit == ' ') continue;
      if (count % 8 == 0) unit.push_back(0);
      unit.back() |= (bit - '0') << (7 - count++ % 8);
    }
    return unit;
  };
  const Bytes plain = sps("1 00000000 1 1 1 1 000010000 000010000 1 010");
  EXPECT_EQ(h264::without_reordering(sps("0")), plain);
  EXPECT_EQ(h264::without_reordering(sps("1 00000000 0")), plain);
  EXPECT_EQ(h264::without_reordering(plain), plain);
  EXPECT_EQ(h264::without_reordering(sps("1 1 00000001 0000000 0")),
            sps("1 1 00000001 0000000 1 1 1 1 000010000 000010000 1 010"));
  for (const char* malformed : {"", "1 000", "0 0110"})
    EXPECT_EQ(h264::without_reordering(sps(malformed)), sps(malformed)) << malformed;
}

TEST(Reordering, AnSpsWhosePicturesHaveNoOrderOfTheirOwnIsLeftAsItIs) {
  const Bytes sps{0x67, 0x42, 0xc0, 0x1f, 0xda, 0x79};  // pic_order_cnt_type 2, and no VUI
  EXPECT_EQ(h264::without_reordering(sps), sps);
}

TEST_F(RtpOutputTest, AFrameInAnotherCodecIsAnError) {
  EXPECT_THAT(output.on_frame({.codec = Codec::kVp8}, {}).error().message, testing::HasSubstr("sends VP8"));
}

ReceivedFrame as_received(const PlainVp8Frame& frame, FrameNumber n, Instant capture) {
  return {.codec = Codec::kVp8,
          .number = n,
          .reference = frame.key ? std::nullopt : std::optional(n - 1),
          .deadline = capture + kFrameDeadline,
          .bytes = frame.bytes};
}

// Frame n is due at 33 n + 50 ms, and refers to the one before it.
class Vp8OutputTest : public testing::Test {
 protected:
  // The hash of the frame's picture.
  uint64_t offer(FrameNumber n, Duration age) {
    Picture picture({64, 48});
    std::ranges::fill(picture.bytes(), 20 * n);
    const PlainVp8Frame frame = encoder.encode(picture, n < 2).value();
    EXPECT_EQ(frame.key, n < 2);
    const Instant capture{n * 33ms};
    const ReceivedFrame received = as_received(frame, n, capture);
    EXPECT_EQ(output.on_frame(received, capture + age).value(), age <= kFrameDeadline);
    return pixel_hash(*loss_free.decode(frame.bytes).value());
  }

  // The pictures that libvpx gives for what has been sent since the last call.
  std::vector<uint64_t> drawn() {
    std::vector<uint64_t> hashes;
    Bytes frame;
    for (const Bytes& datagram : output.take_datagrams()) {
      const RtpPacket packet = parse_rtp(datagram).value();
      ByteWriter(frame).put_bytes(packet.payload.subspan(1));
      if (!packet.marker) continue;
      if (const auto picture = player.decode(std::exchange(frame, {})))
        hashes.push_back(pixel_hash(**picture));
    }
    return hashes;
  }

  PlainVp8Encoder encoder;
  RtpOutput output{Codec::kVp8, 1};
  Vp8Decoder loss_free;
  Vp8Decoder player;
};

TEST_F(Vp8OutputTest, LateFramesAreDecodedAndNotDrawn) {
  std::vector<uint64_t> fresh{offer(0, 20ms)};
  offer(1, 51ms);
  offer(2, 51ms);
  fresh.push_back(offer(3, 20ms));
  EXPECT_EQ(drawn(), fresh);
  EXPECT_FALSE(output.needs_key());
}

TEST_F(Vp8OutputTest, AFrameSentAgainAsAKeyFrameIsNotDrawnButLetsAPlayerStart) {
  for (FrameNumber n = 0; n < 3; ++n) offer(n, 20ms);
  output.take_datagrams();
  const PlainVp8Frame key = encoder.encode(Picture({64, 48}), true).value();
  loss_free.decode(key.bytes).value();
  const ReceivedFrame again{
      .codec = Codec::kVp8, .number = 2, .deadline = Instant{116ms}, .bytes = key.bytes};
  EXPECT_FALSE(output.on_frame(again, Instant{95ms}).value());
  const std::vector<uint64_t> fresh{offer(3, 20ms)};
  EXPECT_EQ(drawn(), fresh);
}

TEST_F(Vp8OutputTest, ALateKeyFrameBehindALostViewIsNotUndone) {
  offer(0, 20ms);
  output.tick(Instant{204ms});
  EXPECT_EQ(drawn().size(), 2U);
  offer(1, 220ms);
  output.tick(Instant{264ms});
  EXPECT_THAT(drawn(), IsEmpty());
  EXPECT_EQ(output.next_wakeup(), Instant{303ms});
}

// One of GStreamer's decoders is libvpx, and the other is FFmpeg's own.
TEST_F(Vp8OutputTest, BothOfAStockPlayersDecodersGetTheSamePixels) {
  constexpr PictureSize kSize{328, 186};
  const auto road = open_pictures("road", {kSize}).value();
  Picture picture;
  Bytes stream;  // as in RFC 4571
  Bytes expected;
  for (FrameNumber n = 0; n < 40; ++n) {
    if (n % 10 < 7) picture = *road->read().value();  // or else it stands still, and a frame has no tokens
    const PlainVp8Frame frame = encoder.encode(picture, n == 25).value();
    ByteWriter(expected).put_bytes(loss_free.decode(frame.bytes).value()->bytes());
    const Instant capture{n * 33ms};
    const ReceivedFrame received = as_received(frame, n, capture);
    ASSERT_TRUE(output.on_frame(received, capture + 20ms).value());
    for (const Bytes& datagram : output.take_datagrams()) {
      ByteWriter(stream).put(static_cast<uint16_t>(datagram.size()));
      ByteWriter(stream).put_bytes(datagram);
    }
  }
  for (const std::string decoder : {"vp8dec", "avdec_vp8"}) {
    const Scratch scratch;
    const std::string command = fmt::format(
        "gst-launch-1.0 -q filesrc location='{}' ! application/x-rtp-stream,media=video,clock-rate=90000,"
        "encoding-name=VP8 ! rtpstreamdepay ! rtpvp8depay ! {} ! filesink location='{}'",
        scratch.write("a.rtp", stream), decoder, scratch.path("a.yuv"));
    ASSERT_EQ(std::system(command.c_str()), 0) << command;
    const Bytes played = scratch.read("a.yuv");
    EXPECT_EQ(played.size(), expected.size()) << decoder;
    EXPECT_EQ(content_hash(played), content_hash(expected)) << decoder;
  }
}

TEST(LostView, IsSentBeforeTheFirstFrameAndAsSoonAsTheViewIsBlanked) {
  const Instant now{1h};
  RtpOutput output(Codec::kVp8, 1);
  output.tick(now);
  EXPECT_FALSE(output.take_datagrams().empty());
  const ReceivedFrame key{
      .codec = Codec::kVp8, .deadline = now + 40ms, .bytes = lost_view_frame(Codec::kVp8, false)};
  ASSERT_TRUE(output.on_frame(key, now).value());
  output.take_datagrams();
  output.blank();
  output.tick(now + 1ms);
  EXPECT_FALSE(output.take_datagrams().empty());
}

TEST(LostView, DecodesAsVp8) {
  Vp8Decoder decoder;
  const Picture& picture = *decoder.decode(lost_view_frame(Codec::kVp8, false)).value();
  EXPECT_GT(std::count_if(picture.row(0, 0), picture.row(1, 0), [](uint8_t y) { return y > 200; }), 200);
}

TEST_F(RtpOutputTest, NothingIsBuiltOnAFrameThatNeverLeftAndTheViewIsLostFromTheOneBefore) {
  ASSERT_TRUE(offer(0, unit(0x65)));
  const Instant lost_at = output.next_wakeup();
  ASSERT_TRUE(offer(1, unit(0x41)));
  output.note_unsent();
  EXPECT_TRUE(output.needs_key());
  EXPECT_FALSE(offer(2, unit(0x41)));
  EXPECT_EQ(output.next_wakeup(), lost_at);
  EXPECT_TRUE(offer(10, unit(0x65)));
}

}  // namespace
}  // namespace sidelink::media
