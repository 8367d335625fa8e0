#include "media/decoding/rtp_decoder.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/random.h"
#include "media/h264_camera.h"
#include "media/picture/jpeg.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using Indices = std::vector<size_t>;

constexpr size_t kSettling = 2;  // frames whose age cannot yet be known

struct Film {
  CameraCodec codec;
  std::vector<Units> frames;
  std::vector<Bytes> pictures;  // as ffmpeg decodes the undamaged stream, in I420
};

// Forty frames of 256 by 144, of which every tenth is a key frame.
Film shoot(CameraCodec codec, const std::string& options, const std::string& filter = "format=yuv420p") {
  const Scratch scratch;
  const bool h264 = codec == CameraCodec::kH264;
  const std::string path = scratch.path(h264 ? "a.h264" : "a.hevc");
  run_ffmpeg(
      {"-f", "lavfi", "-i", "testsrc2=s=256x144:r=30,noise=alls=20:allf=t," + filter, "-frames:v", "40",
       "-preset", "veryfast", "-tune", "zerolatency", "-threads", "1", h264 ? "-x264-params" : "-x265-params",
       "aud=1:keyint=10:scenecut=0:repeat-headers=1:" + std::string(h264 ? "" : "log-level=none:pools=1:") +
           options,
       path});
  run_ffmpeg({"-i", path, "-vf", "scale=out_range=tv,format=yuv420p", scratch.path("a.yuv")});
  Film film{codec};
  const Bytes stream = scratch.read(h264 ? "a.h264" : "a.hevc");
  for (const ByteView unit : h264::split_units(stream)) {
    if (h264 ? h264::type_of(unit[0]) == h264::UnitType::kDelimiter : h265::type_of(unit[0]) == 35)
      film.frames.emplace_back();
    else if (!film.frames.empty())
      film.frames.back().emplace_back(unit.begin(), unit.end());
  }
  const Bytes pixels = scratch.read("a.yuv");
  for (ByteReader in(pixels); in.remaining() > 0;) {
    const ByteView picture = in.get_bytes(pixels.size() / 40);
    film.pictures.emplace_back(picture.begin(), picture.end());
  }
  return film;
}

std::vector<Sent> send(const Film& film, Markers markers = Markers::kRight) {
  return H264Camera{.markers = markers, .h265 = film.codec == CameraCodec::kH265}.send(film.frames);
}

struct Outcome {
  Indices shown;
  std::vector<Picture> pictures;
  std::vector<std::string> problems;
  size_t key_requests = 0;
};

// The ffmpeg command answers in its own time, so with `last` this goes on until that frame's picture has
// come.
Outcome decode(const VideoDescription& video, const std::vector<Sent>& sent,
               std::optional<size_t> last = {}) {
  RtpDecoder decoder(video, {}, {}, 1);
  Outcome outcome;
  const auto collect = [&](Instant now) {
    if (const std::optional<TimedPicture> timed = decoder.take_picture()) {
      outcome.shown.push_back((timed->capture - Instant{} + 5ms) / H264Camera::kInterval);
      outcome.pictures.push_back(*timed->picture);
    }
    if (std::string problem = decoder.take_problem(); !problem.empty()) outcome.problems.push_back(problem);
    outcome.key_requests += decoder.take_key_request(now) ? 1 : 0;
  };
  for (const Sent& packet : sent) {
    decoder.on_datagram(packet.datagram, packet.at);
    collect(packet.at);
  }
  for (int tries = 0; last && tries < 1000 && (outcome.shown.empty() || outcome.shown.back() != last);
       ++tries) {
    std::this_thread::sleep_for(10ms);
    collect(sent.back().at);
  }
  return outcome;
}

// Which frames were shown. A picture that is not its own frame's fails the test.
Indices shown(const Outcome& outcome, const Film& film, int tolerance = 0) {
  for (size_t i = 0; i < outcome.shown.size(); ++i)
    EXPECT_TRUE(std::ranges::equal(outcome.pictures[i].bytes(), film.pictures.at(outcome.shown[i]),
                                   [&](int a, int b) { return std::abs(a - b) <= tolerance; }))
        << "frame " << outcome.shown[i];
  return outcome.shown;
}

Indices all_but(size_t first = 0, size_t end = 0) {
  Indices indices;
  for (size_t i = kSettling; i < 40; ++i)
    if (i < first || i >= end) indices.push_back(i);
  return indices;
}

class EitherCodec : public testing::TestWithParam<CameraCodec> {
 protected:
  // libde265 filters colour at the edges of slices a little otherwise than ffmpeg does.
  static Film sliced() {
    return shoot(GetParam(), GetParam() == CameraCodec::kH264 ? "slices=3" : "slices=3:sao=0");
  }
  static Outcome decode(const std::vector<Sent>& sent) { return media::decode({GetParam()}, sent); }
};
INSTANTIATE_TEST_SUITE_P(RtpDecoder, EitherCodec, testing::Values(CameraCodec::kH264, CameraCodec::kH265),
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
  for (const char* filter : {"format=yuv422p", "format=yuv420p10le"}) {
    const Film film = shoot(GetParam(), "ref=1", filter);
    const Outcome outcome = media::decode({GetParam()}, send(film), 39);
    EXPECT_THAT(shown(outcome, film), Contains(39)) << filter;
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

TEST(RtpDecoder, IntraRefreshIsJoinedOnceThePictureIsRight) {
  Film film = shoot(CameraCodec::kH264, "intra-refresh=1:ref=1");
  for (size_t i = 0; i < 5; ++i) film.frames[i].clear();
  const Outcome outcome = decode({}, send(film), 39);
  EXPECT_THAT(shown(outcome, film), Contains(39));
  EXPECT_THAT(outcome.problems, testing::Each(HasSubstr("waiting for a key frame")));
  EXPECT_GT(outcome.shown.at(0), 10U);
}

TEST(RtpDecoder, OfAStreamWithBFramesTheOthersAreShown) {
  const Outcome outcome = decode({}, send(shoot(CameraCodec::kH264, "bframes=1:b-adapt=0:b-pyramid=none")));
  EXPECT_THAT(outcome.shown, testing::SizeIs(testing::Ge(18U)));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("B-frames")));
}

TEST(RtpDecoder, Mpeg4IsJoinedAtAKeyFrameWithTheHeadersOfItsSdp) {
  const Scratch scratch;
  run_ffmpeg({"-f", "lavfi", "-i", "testsrc2=s=256x144:r=30", "-frames:v", "40", "-g", "10", "-f", "m4v",
              scratch.path("a")});
  run_ffmpeg({"-i", scratch.path("a"), "-fps_mode", "passthrough", scratch.path("a.yuv")});
  const Bytes stream = scratch.read("a");
  const Bytes pixels = scratch.read("a.yuv");
  Film film;
  std::vector<Sent> sent;
  Bytes headers;
  for (const ByteView unit : h264::split_units(stream)) {
    const auto frame = static_cast<uint32_t>(film.pictures.size());
    Bytes payload{0, 0, 1};
    ByteWriter(payload).put_bytes(unit);
    if (unit[0] != 0xb6 && frame == 0) ByteWriter(headers).put_bytes(payload);
    if (unit[0] != 0xb6) continue;
    const ByteView picture = ByteView(pixels).subspan(frame * pixels.size() / 40, pixels.size() / 40);
    film.pictures.emplace_back(picture.begin(), picture.end());
    if (frame > 3 && frame != 23)
      sent.push_back({frame, Instant{frame * H264Camera::kInterval},
                      write_rtp({true, 96, static_cast<uint16_t>(frame), 3000 * frame, 1, payload})});
  }
  const std::string config = absl::BytesToHexString(std::string(headers.begin(), headers.end()));
  const auto video = parse_sdp("m=video 0 RTP/AVP 96\na=rtpmap:96 MP4V-ES/90000\na=fmtp:96 config=" + config);
  EXPECT_THAT(shown(decode(video.value(), sent, 39), film), Contains(39));
}

TEST(Rtp, RecognisesEachCodec) {
  for (const CameraCodec codec : {CameraCodec::kH264, CameraCodec::kH265}) {
    const std::vector<Sent> sent = send(shoot(codec, "slices=3"));
    EXPECT_EQ(recognise_codec(sent[0].datagram), codec);
    for (const Sent& packet : sent) EXPECT_EQ(recognise_codec(packet.datagram).value_or(codec), codec);
  }
}

TEST(Sdp, FindsTheVideoAmongOtherMedia) {
  const auto video = parse_sdp(
      "v=0\r\na=control:*\r\nm=audio 0 RTP/AVP 8\r\na=control:sound\r\nm=video 0 RTP/AVP 98\r\n"
      "a=rtpmap:98 h265/90000\r\na=fmtp:98 sprop-vps=QAEM; sprop-sps=AAAAAUIBAQ==\r\na=control:track1\r\n");
  EXPECT_EQ(video->codec, CameraCodec::kH265);
  EXPECT_EQ(video->control, "track1");
  EXPECT_EQ(video->parameter_sets, (Units{{0x40, 1, 12}, {0x42, 1, 1}}));
  EXPECT_EQ(parse_sdp("m=video 0 RTP/AVP 26")->codec, CameraCodec::kJpeg);
  EXPECT_THAT(parse_sdp("m=video 0 RTP/AVP 96\na=rtpmap:96 AV1/90000").error().message, HasSubstr("is AV1"));
}

Bytes jpeg_of(const std::string& format, const std::string& size = "256x144") {
  const Scratch scratch;
  run_ffmpeg({"-f", "lavfi", "-i", "testsrc=s=" + size, "-frames:v", "1", "-pix_fmt", format, "-huffman",
              "default", scratch.path("a.jpg")});
  return scratch.read("a.jpg");
}

TEST(JpegDecoder, ReadsWhatWebcamsSendAndRefusesWhatIsCutShort) {
  JpegDecoder decoder({});
  EXPECT_EQ(decoder.decode(jpeg_of("yuvj444p", "255x143")).value()->size(), (PictureSize{254, 142}));
  for (const char* format : {"yuvj420p", "yuvj422p"}) {
    const Bytes whole = jpeg_of(format);
    const uint64_t expected = pixel_hash(*decoder.decode(whole).value());
    Bytes bare = whole;
    const auto tables = std::ranges::search(bare, Bytes{0xff, 0xc4}).begin();
    bare.erase(tables, tables + 2 + tables[2] * 256 + tables[3]);
    bare.insert(bare.end() - 2, 100, 0);
    bare.resize(bare.size() + 999);
    EXPECT_EQ(pixel_hash(*decoder.decode(bare).value()), expected) << "no Huffman tables, and padded";

    Bytes holed = whole;
    holed.erase(holed.end() - 1500, holed.end() - 500);
    for (const Bytes& damaged : {holed, Bytes(whole.begin(), whole.end() - 500), Bytes(500, 7), Bytes{}}) {
      EXPECT_FALSE(decoder.decode(damaged));
      EXPECT_EQ(pixel_hash(*decoder.decode(whole).value()), expected);
    }
  }
}

// As RFC 2435 has it: the quality stands for the standard tables.
std::vector<Sent> send_jpeg(ByteView file, uint8_t quality) {
  const ByteView scan(std::ranges::search(file, Bytes{0xff, 0xda}).begin() + 14, file.end() - 2);
  std::vector<Sent> sent;
  for (uint32_t frame = 0; frame < 40; ++frame)
    for (ByteReader in(scan); in.remaining() > 0;) {
      Bytes payload;
      ByteWriter out(payload);
      out.put(static_cast<uint32_t>(scan.size() - in.remaining()));
      out.put_bytes(Bytes{1, quality, 256 / 8, 144 / 8});
      out.put_bytes(in.get_bytes(std::min<size_t>(in.remaining(), 900)));
      sent.push_back({frame, Instant{frame * H264Camera::kInterval},
                      write_rtp({in.finished(), kJpegPayloadType, static_cast<uint16_t>(sent.size()),
                                 3000 * frame, 1, payload})});
    }
  return sent;
}

TEST(RtpDecoder, ALostPacketCostsJpegOnlyItsOwnPicture) {
  JpegDecoder reference({});
  const Bytes file = to_jpeg(*reference.decode(jpeg_of("yuvj420p")).value(), 70).value();
  const ByteView pixels = reference.decode(file).value()->bytes();
  const Film film{.pictures = std::vector(40, Bytes(pixels.begin(), pixels.end()))};
  const std::vector<Sent> whole = send_jpeg(file, 70);
  for (size_t lost = 0; lost < whole.size(); ++lost) {
    if (whole[lost].frame != 13) continue;
    std::vector<Sent> sent = whole;
    sent.erase(sent.begin() + lost);
    EXPECT_EQ(shown(decode({CameraCodec::kJpeg}, sent), film), all_but(13, 14));
  }
  for (uint64_t seed = 0; seed < 50; ++seed) {
    SeededEntropy entropy(seed);
    std::vector<Sent> sent = whole;
    for (Sent& packet : sent)
      if (packet.frame < 39 && entropy.next() % 4 == 0)
        packet.datagram[12 + entropy.next() % 10] = entropy.next();
    EXPECT_TRUE(
        std::ranges::equal(decode({CameraCodec::kJpeg}, sent).pictures.back().bytes(), film.pictures[0]))
        << seed;
  }
}

}  // namespace
}  // namespace sidelink::media
