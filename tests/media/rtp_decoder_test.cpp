#include "media/decoding/rtp_decoder.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "media/film.h"
#include "media/rtp/recognition.h"
#include "media/syntax/h265.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class EitherCodec : public testing::TestWithParam<CameraCodec> {
 protected:
  // H.265 with both slices and SAO is refused.
  static Film sliced() {
    return shoot(GetParam(), GetParam() == CameraCodec::kH264 ? "slices=3" : "slices=3:sao=0");
  }
  static Outcome decode(const std::vector<Sent>& sent) { return media::decode({GetParam()}, sent); }
};
INSTANTIATE_TEST_SUITE_P(RtpDecoder, EitherCodec, testing::ValuesIn(nal_codecs()),
                         [](const auto& each) { return each.index == 0 ? "h264" : "h265"; });

TEST_P(EitherCodec, EachPictureComesWithItsLastPacketWhateverTheMarkers) {
  for (const Film& film : {shoot(GetParam(), "ref=3"), sliced()})
    for (const Markers markers : {Markers::kRight, Markers::kNone, Markers::kEveryUnit}) {
      const Outcome outcome = decode(send(film, markers));
      EXPECT_EQ(shown(outcome, film), all_but());
      EXPECT_THAT(outcome.problems, IsEmpty());
      EXPECT_EQ(outcome.key_requests, 0U);
    }
}

TEST_P(EitherCodec, AnyLostPacketWithholdsPicturesUntilAKeyFrame) {
  const Film film = sliced();
  const std::vector<Sent> whole = send(film);
  for (size_t lost = 0; lost < whole.size(); ++lost) {
    if (whole[lost].frame != 13) continue;
    std::vector<Sent> sent = whole;
    sent.erase(sent.begin() + lost);
    const Outcome outcome = decode(sent);
    EXPECT_EQ(shown(outcome, film), all_but(13, 20));
    EXPECT_THAT(outcome.problems, Contains(HasSubstr("is missing")));
    EXPECT_GT(outcome.key_requests, 0U);
  }
}

TEST_P(EitherCodec, WhatTheCameraItselfLeavesOutIsNoticed) {
  const Film whole = sliced();
  for (int kept = 0; kept < 7; ++kept) {  // a bit for each slice
    Film film = whole;
    film.frames[13].clear();
    for (int i = 0; i < 3; ++i)
      if ((kept >> i & 1) != 0) film.frames[13].push_back(whole.frames[13].at(i));
    const Outcome outcome = decode(send(film));
    EXPECT_EQ(shown(outcome, film), all_but(13, 20)) << kept;
    EXPECT_FALSE(outcome.problems.empty()) << kept;
  }
}

TEST_P(EitherCodec, PacketsThatOvertakeOrRepeatCostNothing) {
  const Film film = sliced();
  std::vector<Sent> sent = send(film);
  for (size_t i = 5; i + 3 < sent.size(); i += 7)
    if (sent[i].frame == sent[i + 2].frame) std::swap(sent[i].datagram, sent[i + 2].datagram);
  for (size_t i = 3; i < sent.size(); i += 11) sent.insert(sent.begin() + i, Sent(sent[i]));
  EXPECT_EQ(shown(decode(sent), film), all_but());
}

TEST_P(EitherCodec, ParameterSetsMayComeOutOfBandOrGluedToASlice) {
  Film film = shoot(GetParam(), "slices=1");
  Film glued = film;
  for (Units& frame : glued.frames) {
    const Bytes all = annex_b(frame);
    frame = {Bytes(all.begin() + 4, all.end())};
  }
  EXPECT_EQ(shown(decode(send(glued)), film), all_but());

  const VideoDescription video{GetParam(), Units(film.frames[10].begin(), film.frames[10].end() - 1)};
  for (Units& frame : film.frames) frame = {frame.back()};
  EXPECT_EQ(shown(media::decode(video, send(film)), film), all_but());
  EXPECT_THAT(decode(send(film)).problems, Contains(HasSubstr("give its SDP")));
}

// The index of a key frame's PPS among its units.
size_t pps_in(const Film& film) { return film.codec == CameraCodec::kH264 ? 1 : 2; }

TEST_P(EitherCodec, AKeyFrameIsWithheldIfItsChangedPpsMayHaveBeenLost) {
  const bool h264 = GetParam() == CameraCodec::kH264;
  Film film = shoot(GetParam(), h264 ? "cabac=0:qp=30" : "cbqpoffs=0");
  const Film later = shoot(GetParam(), h264 ? "cabac=0:qp=22" : "cbqpoffs=6");
  ASSERT_NE(film.frames[10][pps_in(film)], later.frames[10][pps_in(film)]);
  std::copy(later.frames.begin() + 10, later.frames.end(), film.frames.begin() + 10);
  std::copy(later.pictures.begin() + 10, later.pictures.end(), film.pictures.begin() + 10);
  std::vector<Sent> sent = send(film);
  EXPECT_EQ(shown(decode(sent), film), all_but());
  sent.erase(std::ranges::find(sent, 10U, &Sent::frame) + pps_in(film));
  EXPECT_EQ(shown(decode(sent), film), all_but(10, 20));
}

TEST_P(EitherCodec, AGarbledSetThatNothingNamesDoesNoHarm) {
  Film film = shoot(GetParam(), "ref=1");
  Bytes garbled = film.frames[10][pps_in(film)];
  garbled[pps_in(film)] ^= 0x80;
  film.frames[10].insert(film.frames[10].begin(), garbled);
  std::vector<Sent> sent = send(film);
  sent.erase(std::ranges::find(sent, 15U, &Sent::frame));
  const Indices indices = shown(decode(sent), film);
  EXPECT_THAT(indices, testing::IsSupersetOf({20, 30, 39}));
}

TEST(RtpDecoder, AnUnusedSpsDoesNotHideTheCamerasOwn) {
  Film film = shoot(CameraCodec::kH264, "ref=1");
  const Bytes other = shoot(CameraCodec::kH264, "sps-id=1", "scale=128:72").frames[0][0];
  for (size_t key = 0; key < 40; key += 10) film.frames[key].insert(film.frames[key].begin() + 1, other);
  EXPECT_EQ(shown(decode({}, send(film)), film), all_but());
}

TEST(RtpDecoder, AFrameThatEndsInFillerIsWholeForTheFfmpegCommandToo) {
  Film film = shoot(CameraCodec::kH264, "ref=1", "format=yuv422p");
  for (Units& frame : film.frames) frame.push_back({12, 0xff, 0x80});
  const Outcome outcome = decode({}, send(film), 39);
  EXPECT_THAT(shown(outcome, film), Contains(39));
  EXPECT_THAT(outcome.problems, IsEmpty());
}

TEST_P(EitherCodec, ABurstOfOldFramesAtTheStartIsNotShown) {
  const Film film = sliced();
  std::vector<Sent> sent = send(film);
  for (Sent& packet : sent) packet.at = std::max(packet.at, Instant{20 * H264Camera::kInterval});
  EXPECT_EQ(shown(decode(sent), film), all_but(0, 20 + kSettling));
}

TEST_P(EitherCodec, PicturesHaveTheirRightShapeAndRange) {
  EXPECT_EQ(decode(send(shoot(GetParam(), "ref=1", "setsar=4/3"))).pictures.at(0).size(),
            (PictureSize{256, 108}));
  EXPECT_EQ(decode(send(shoot(GetParam(), "ref=1", "setsar=5/8"))).pictures.at(0).size(),
            (PictureSize{160, 144}));
  for (const char* filter : {"format=yuvj420p", "crop=250:130"}) {
    const Film film = shoot(GetParam(), "ref=1", filter);
    EXPECT_EQ(shown(decode(send(film)), film, 2), all_but()) << filter;
  }
}

TEST_P(EitherCodec, FollowsAChangeOfSize) {
  Film film = sliced();
  const Film small = shoot(GetParam(), "ref=1", "scale=128:72");
  std::copy(small.frames.begin() + 20, small.frames.end(), film.frames.begin() + 20);
  std::copy(small.pictures.begin() + 20, small.pictures.end(), film.pictures.begin() + 20);
  EXPECT_EQ(shown(decode(send(film)), film), all_but());
}

TEST_P(EitherCodec, UnusualFormsKeepTheirCaptureTimes) {
  for (const char* filter : {"format=yuv422p", "format=yuv420p10le", "format=yuv444p12le", "format=gray"}) {
    const Film film = shoot(GetParam(), "ref=1", std::string("gblur=sigma=12,") + filter);
    const Outcome outcome = media::decode({GetParam()}, send(film), 39);
    // We bring H.265 to 8-bit 4:2:0 ourselves, which rounds otherwise than ffmpeg does.
    EXPECT_THAT(shown(outcome, film, GetParam() == CameraCodec::kH265 ? 4 : 0), Contains(39)) << filter;
    EXPECT_THAT(outcome.problems, IsEmpty());
  }
}

TEST_P(EitherCodec, RecoversAfterGarbledDatagrams) {
  const Film film = sliced();
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SeededEntropy entropy(seed);
    std::vector<Sent> sent = send(film);
    for (Sent& packet : sent)
      if (packet.frame % 10 != 0 && packet.frame < 28 && entropy.next() % 8 == 0)
        packet.datagram[12 + entropy.next() % (packet.datagram.size() - 12)] ^= entropy.next();
    const Outcome outcome = decode(sent);
    ASSERT_FALSE(outcome.pictures.empty());
    EXPECT_TRUE(std::ranges::equal(outcome.pictures.back().bytes(), film.pictures.back())) << seed;
  }
}

TEST_P(EitherCodec, Bt709IsConverted) {
  for (const std::string format : {"yuv420p", "yuv422p"}) {
    const std::string green =
        "drawbox=c=lime:t=fill,format=rgb24,scale=out_color_matrix=bt709,format=" + format;
    const Film film = shoot(GetParam(), "colormatrix=bt709", green);
    ASSERT_NEAR(film.pictures.back()[0], 173, 2) << "as BT.709 has green";
    const Picture picture = media::decode({GetParam()}, send(film), 39).pictures.back();
    for (int plane = 0; const int sample : {145, 54, 34})
      EXPECT_NEAR(picture.row(plane++, 9)[9], sample, 3) << format;
  }
}

TEST(RtpDecoder, ALevelThatOpenH264DoesNotKnowIsDecoded) {
  Film film = shoot(CameraCodec::kH264, "ref=1");
  for (size_t key = 0; key < 40; key += 10) film.frames[key][0][3] = 62;
  EXPECT_EQ(shown(decode({}, send(film)), film), all_but());
}

TEST(RtpDecoder, IntraRefreshIsJoinedOnceThePictureIsRight) {
  Film film = shoot(CameraCodec::kH264, "intra-refresh=1:ref=1");
  for (size_t i = 0; i < 5; ++i) film.frames[i].clear();
  const Outcome outcome = decode({}, send(film), 39);
  EXPECT_THAT(shown(outcome, film), Contains(39));
  EXPECT_THAT(outcome.problems, testing::Each(HasSubstr("waiting for a key frame")));
  EXPECT_GT(outcome.shown.at(0), 10U);
}

TEST(RtpDecoder, IntraRefreshThatIsJoinedAtFrameNumberZeroShowsNoDamage) {
  Film film = shoot(CameraCodec::kH264, "intra-refresh=1:ref=1:keyint=8");
  for (size_t i = 0; i < 12; ++i) film.frames[i].clear();
  const Outcome outcome = decode({}, send(film), 39);
  EXPECT_THAT(shown(outcome, film), Contains(39));
}

TEST(RtpDecoder, OfAStreamWithBFramesTheOthersAreShown) {
  const Outcome outcome = decode({}, send(shoot(CameraCodec::kH264, "bframes=1:b-adapt=0:b-pyramid=none")));
  EXPECT_THAT(outcome.shown, testing::SizeIs(testing::Ge(18U)));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("B-frames")));
}

// So such a frame need not be withheld. Its picture is wrong only if the camera has also altered the slice.
TEST(RtpDecoder, BytesAfterTheEndOfACabacSliceChangeNoPixel) {
  Film film = shoot(CameraCodec::kH264, "ref=1:cabac=1");
  const Outcome whole = decode({}, send(film));
  ASSERT_THAT(whole.shown, testing::Not(IsEmpty()));
  SeededEntropy entropy(1);
  for (auto& frame : film.frames) {
    for (uint64_t left = 1 + entropy.next() % 40; left > 0; --left)
      frame.back().push_back(entropy.next() | 4);
  }
  const Outcome outcome = decode({}, send(film));
  EXPECT_EQ(outcome.shown, whole.shown);
  for (size_t i = 0; i < outcome.shown.size(); ++i)
    EXPECT_TRUE(std::ranges::equal(outcome.pictures[i].bytes(), film.pictures[outcome.shown[i]])) << i;
}

TEST(KnownBug, BytesThatAreAlteredInsideTheCameraAndStillDecodeAreShown) {
  const Film whole = shoot(CameraCodec::kH264, "ref=1:cabac=0");
  int wrong = 0;
  for (size_t back = 100; back < 120; ++back) {
    Film film = whole;
    film.frames[39].back().rbegin()[back] ^= 1;
    const Outcome outcome = decode({}, send(film));
    wrong +=
        outcome.shown.back() == 39 && !std::ranges::equal(outcome.pictures.back().bytes(), film.pictures[39]);
  }
  known_bug([&] { EXPECT_EQ(wrong, 0); });
}

TEST(RtpDecoder, H265WithSlicesAndSaoIsRefusedForItsWrongColours) {
  if (!decodes_h265()) GTEST_SKIP() << "built without libde265";
  const Outcome outcome = decode({CameraCodec::kH265}, send(shoot(CameraCodec::kH265, "slices=3")));
  EXPECT_THAT(outcome.shown, IsEmpty());
  EXPECT_THAT(outcome.problems,
              testing::AllOf(testing::Not(IsEmpty()), testing::Each(HasSubstr("turn SAO off"))));
}

// Each is the start of a key frame's first packet, and then that of another packet.
TEST(RtpDecoder, ACodecThatWeDoNotTakeIsRefusedUnderItsOwnName) {
  const std::vector<std::tuple<std::string, uint8_t, Bytes, Bytes>> codecs{
      {"VP8", 96, {0x10, 0x50, 0x42, 0, 0x9d, 0x01, 0x2a}, {0x10, 0x31}},
      {"VP8", 97, {0x90, 0x80, 0x80, 0, 0x50, 0x42, 0, 0x9d, 0x01, 0x2a}, {0x80, 0x80}},
      {"VP9", 96, {0x08, 0x82, 0x49, 0x83, 0x42}, {0x4c, 0x86}},
      {"AV1", 96, {0x28, 0x0b, 0x08, 0, 0}, {0x10, 0x30}},
      {"MPEG-4 without its SDP", 96, {0, 0, 1, 0xb0}, {0x7c, 0x85}},
      {"H.263", 96, {0x04, 0, 0x80, 0x02}, {0, 0}},
      {"MPEG-TS", 33, {0x47}, {0x47}}};
  for (const auto& [name, type, key, other] : codecs) {
    std::vector<Sent> sent;
    for (uint16_t n = 0; n < 20; ++n) {
      Bytes payload = n == 0 ? key : other;
      payload.resize(100, 0x55);
      sent.push_back({n, Instant{n * 33ms}, write_rtp({true, type, n, n * 3000U, 7, payload})});
    }
    EXPECT_EQ(decode({}, sent).problems,
              std::vector(20, "the video is " + name + ": set the camera to H.264, H.265 or MJPEG"));
  }
}

TEST(KnownBug, H265WithIntraRefreshIsNeverJoined) {
  if (!decodes_h265()) GTEST_SKIP() << "built without libde265";
  Film film = shoot(CameraCodec::kH265, "intra-refresh=1:ref=1");
  ASSERT_THAT(decode({CameraCodec::kH265}, send(film)).shown, Contains(39));
  for (size_t i = 0; i < 5; ++i) film.frames[i].clear();
  const Outcome outcome = decode({CameraCodec::kH265}, send(film));
  known_bug([&] { EXPECT_THAT(outcome.shown, Contains(39)); });
}

TEST(Rtp, RecognisesEachCodec) {
  for (const CameraCodec codec : {CameraCodec::kH264, CameraCodec::kH265}) {
    const std::vector<Sent> sent = send(shoot(codec, "slices=3"));
    EXPECT_EQ(recognise_codec(sent[0].datagram), codec);
    for (const Sent& packet : sent) EXPECT_EQ(recognise_codec(packet.datagram).value_or(codec), codec);
  }
}

TEST(Sdp, ItsClockIsTheTimestamps) {
  const Film film = shoot(CameraCodec::kH264, "ref=1");
  const auto video = parse_sdp("m=video 0 RTP/AVP 96\na=rtpmap:96 H264/30000");
  const Outcome outcome = decode(*video, H264Camera{.ticks_per_frame = 1000}.send(film.frames));
  EXPECT_EQ(shown(outcome, film), all_but());
}

TEST(Sdp, TheParameterSetsOfAnotherFormatOnOfferAreLeftOut) {
  const auto sets = [](const std::string& types) {
    return parse_sdp("m=video 0 RTP/AVP " + types +
                     "\na=fmtp:96 sprop-parameter-sets=Z0I=\na=fmtp:97 sprop-parameter-sets=Z2Q=")
        ->parameter_sets;
  };
  EXPECT_EQ(sets("96 97"), (Units{{0x67, 0x42}}));
  EXPECT_EQ(sets("97 96"), (Units{{0x67, 0x64}}));
  EXPECT_EQ(sets("98 97"), (Units{{0x67, 0x42}})) << "a number that is not on offer is the camera's mistake";
}

TEST(Sdp, VlcIsRefusedByName) {
  const std::string video = "\nm=video 0 RTP/AVP 96";
  EXPECT_THAT(check_sender(*parse_sdp("a=tool:vlc 3.0.20" + video)).error().message, HasSubstr("VLC"));
  EXPECT_TRUE(check_sender(*parse_sdp("a=tool:GStreamer" + video)));
}

TEST(Sdp, FindsTheVideoAmongOtherMedia) {
  const auto video = parse_sdp(
      "v=0\r\na=control:*\r\nm=audio 0 RTP/AVP 8\r\na=control:sound\r\nm=video 0 RTP/AVP 98\r\n"
      "a=rtpmap:98 h265/90000\r\na=fmtp:98 sprop-vps=QAEM; sprop-sps=AAAAAUIBAQ==\r\na=control:track1\r\n");
  EXPECT_EQ(video->codec, CameraCodec::kH265);
  EXPECT_EQ(video->control, "track1");
  EXPECT_EQ(video->payload_type, 98);
  EXPECT_EQ(video->parameter_sets, (Units{{0x40, 1, 12}, {0x42, 1, 1}}));
  EXPECT_EQ(parse_sdp("m=video 0 RTP/AVP 26")->codec, CameraCodec::kJpeg);
  EXPECT_THAT(parse_sdp("m=video 0 RTP/AVP 96\na=rtpmap:96 AV1/90000").error().message, HasSubstr("is AV1"));
}

}  // namespace
}  // namespace sidelink::media
