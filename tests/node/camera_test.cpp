#include <gmock/gmock.h>
#include <linux/videodev2.h>

#include "base/random.h"
#include "media/rtp/sdp.h"
#include "media/scratch.h"
#include "node/camera/live_camera.h"
#include "node/camera/rtsp_message.h"
#include "node/camera/v4l2_format.h"
#include "node/car/health/view_health.h"

namespace sidelink::node {
namespace {

using testing::HasSubstr;

// Red on the left and blue on the right, 64 by 48.
Bytes two_colours(const std::string& format) {
  const media::Scratch scratch;
  media::run_ffmpeg({"-f", "lavfi", "-i", "color=red:s=32x48,pad=64:48:0:0:blue", "-frames:v", "1",
                     "-pix_fmt", format, "-f", "rawvideo", scratch.path("a")});
  return scratch.read("a");
}

void expect_two_colours(const V4l2Mode& mode, const std::vector<V4l2Memory>& memory) {
  SCOPED_TRACE(name_of_format(mode.pixel_format));
  Bytes scratch;
  media::PictureFitter fitter({});
  const media::Picture& picture = *fitter.fit(lay_out(mode, memory, scratch).value()).value();
  ASSERT_EQ(picture.size(), (media::PictureSize{mode.width & ~1, 48}));
  for (int plane = 0; const auto& [red, blue] : {std::pair(81, 41), {90, 240}, {240, 110}}) {
    EXPECT_NEAR(picture.row(plane, 0)[0], red, 3);
    EXPECT_NEAR(picture.row(plane, picture.height(plane) - 1)[picture.width(plane) - 1], blue, 3);
    ++plane;
  }
}

TEST(V4l2Format, ReadsEachLayoutWithOrWithoutPadding) {
  struct Case {
    uint32_t code;
    const char* ffmpeg_name;
    int stride;
  };
  for (const Case& each : {Case{V4L2_PIX_FMT_YUV420, "yuv420p", 64},
                           {V4L2_PIX_FMT_NV12, "nv12", 64},
                           {V4L2_PIX_FMT_NV21, "nv21", 64},
                           {V4L2_PIX_FMT_NV24, "nv24", 64},
                           {V4L2_PIX_FMT_YUV422P, "yuv422p", 64},
                           {V4L2_PIX_FMT_YUYV, "yuyv422", 128},
                           {V4L2_PIX_FMT_YVYU, "yvyu422", 128},
                           {V4L2_PIX_FMT_UYVY, "uyvy422", 128},
                           {V4L2_PIX_FMT_RGB24, "rgb24", 192},
                           {V4L2_PIX_FMT_BGR24, "bgr24", 192},
                           {V4L2_PIX_FMT_XBGR32, "bgr0", 256},
                           {V4L2_PIX_FMT_XRGB32, "0rgb", 256},
                           {V4L2_PIX_FMT_RGBA32, "rgba", 256},
                           {V4L2_PIX_FMT_RGB565, "rgb565le", 128}}) {
    const Bytes bytes = two_colours(each.ffmpeg_name);
    expect_two_colours({each.code, 64, 48}, {{bytes, 0}});
    expect_two_colours({each.code, 50, 48}, {{bytes, each.stride}});
    expect_two_colours({each.code, 51, 48}, {{bytes, each.stride}});
    Bytes scratch;
    const std::vector<V4l2Memory> cut_short{{ByteView(bytes).first(bytes.size() - 1), each.stride}};
    EXPECT_FALSE(lay_out({each.code, 64, 48}, cut_short, scratch));
  }
  const Bytes planar = two_colours("yuv420p");
  const ByteView all = planar;
  expect_two_colours({V4L2_PIX_FMT_YVU420M, 64, 48},
                     {{all.first(3072), 64}, {all.last(768), 32}, {all.subspan(3072, 768), 32}});
}

TEST(V4l2Format, TheRateComesFirstThenThePixelsThenTheLeastWork) {
  const auto best = [](const std::vector<V4l2Mode>& modes) {
    const V4l2Mode mode = best_mode(modes, {});
    return fmt::format("{} {} {}", name_of_format(mode.pixel_format), mode.height, mode.fps);
  };
  const V4l2Mode slow{V4L2_PIX_FMT_YUYV, 1280, 720, 10};
  const V4l2Mode small{V4L2_PIX_FMT_YUYV, 640, 480, 30};
  const V4l2Mode large{V4L2_PIX_FMT_MJPEG, 1920, 1080, 30};
  const V4l2Mode jpeg{V4L2_PIX_FMT_MJPEG, 1280, 720, 30};
  EXPECT_EQ(best({slow, small}), "YUYV 480 30");
  EXPECT_EQ(best({slow, small, large, {V4L2_PIX_FMT_H264, 1280, 720, 30}}), "MJPG 1080 30");
  EXPECT_EQ(best({slow, small, large, jpeg}), "MJPG 720 30");
  EXPECT_EQ(best({jpeg, {V4L2_PIX_FMT_NV12, 1280, 720, 30}, {V4L2_PIX_FMT_GREY, 1280, 720, 30}}),
            "NV12 720 30");
  EXPECT_EQ(best({small, {V4L2_PIX_FMT_UYVY, 1280, 720, 25}}), "UYVY 720 25");
}

TEST(LiveCamera, AnErrorNamesTheCause) {
  const auto error = [](const std::string& source) { return open_live_camera(source, {}).error().message; };
  EXPECT_THAT(error("/dev/null"), HasSubstr("VIDIOC_QUERYCAP"));
  EXPECT_THAT(error("http://127.0.0.1/main"), HasSubstr("must start with rtsp://"));
  EXPECT_EQ(without_password("rtsp://me:p@ss/word@camera/main"), "rtsp://camera/main");
}

TEST(Rtsp, ReadsAddresses) {
  const RtspAddress address = parse_rtsp_address("rtsp://me:p%2F@:ss@[::1]:8554/live?channel=1").value();
  EXPECT_EQ(std::tie(address.url, address.host, address.port, address.user, address.password),
            std::tuple("rtsp://[::1]:8554/live?channel=1", "::1", "8554", "me", "p/@:ss"));
  EXPECT_EQ(parse_rtsp_address("rtsp://camera.local")->port, "554");
  EXPECT_FALSE(parse_rtsp_address("rtsp://camera/a\r\nPLAY"));
}

TEST(Rtsp, FindsATracksAddressInEachFormThatCamerasGive) {
  const auto track = [](const std::string& base, const std::string& control) {
    return join_url(resolve_base("rtsp://cam:8554/main", base), control);
  };
  for (const char* base : {"", "rtsp://cam:8554/main/", "cam:8554/main/", "/main"})
    for (const char* control : {"track1", "/track1", "/main/track1", "rtsp://cam:8554/main/track1"})
      EXPECT_EQ(track(base, control), "rtsp://cam:8554/main/track1") << base << " " << control;
  EXPECT_EQ(track("rtsp://cam:8554", "/main/track1"), "rtsp://cam:8554/main/track1");
  EXPECT_EQ(track("rtsp://cam/live?channel=1", "trackID=0"), "rtsp://cam/live?channel=1/trackID=0");
}

TEST(Rtsp, AMessageIsReadOnlyOnceWholeAndWithinBounds) {
  const std::string text = "RTSP/1.0 200 OK\r\nCSeq: 2\nCONTENT-length:  3 \r\n\r\nv=0";
  for (size_t size = 0; size < text.size(); ++size)
    EXPECT_FALSE(parse_rtsp_message(text.substr(0, size)).value());
  const RtspMessage message = *parse_rtsp_message(text + "$more").value();
  EXPECT_EQ(std::tie(message.status, message.body, message.size), std::tuple(200, "v=0", text.size()));
  EXPECT_FALSE(parse_rtsp_message("HTTP/1.1 400 Bad Request\r\n"));
  EXPECT_FALSE(parse_rtsp_message("RTSP/1.0 200 OK\r\nContent-Length: 99999999\r\n\r\n"));
  EXPECT_FALSE(parse_rtsp_message("RTSP/1.0 200 OK\r\n" + std::string(RtspMessage::kBytesMax, 'a')));
}

TEST(Rtsp, GarbledTextGivesAnAnswerOrAnError) {
  const std::string whole =
      "RTSP/1.0 401 No\r\nWWW-Authenticate: Digest realm=\"a\", nonce=\"b\", qop=auth\r\nContent-Length: "
      "78\r\n\r\n"
      "m=video 0 RTP/AVP 96\na=rtpmap:96 H264/90000\na=fmtp:96 sprop-sps=Z0I=\na=control:";
  int understood = 0;
  for (uint64_t seed = 0; seed < 20'000; ++seed) {
    SeededEntropy entropy(seed);
    std::string text = whole;
    for (int i = 0; i < 3; ++i) text[entropy.next() % text.size()] = whole[entropy.next() % whole.size()];
    const std::optional<RtspMessage> message = parse_rtsp_message(text).value_or(std::nullopt);
    if (!message) continue;
    ASSERT_LE(message->size, text.size()) << seed;
    const Result<std::string> answer = authorise(*message, {}, "PLAY", "rtsp://a", 1);
    ASSERT_EQ(answer.value_or("").find('\n'), std::string::npos) << seed;
    understood += answer && media::parse_sdp(message->body) ? 1 : 0;
  }
  EXPECT_GT(understood, 1000);
}

TEST(ViewHealth, NamesEachCauseAfterTwoSeconds) {
  const Instant now{10s};
  const Instant lately = now - 100ms;
  EXPECT_EQ(diagnose_view({now - 1900ms, lately}, {}, now), ViewTrouble::kNone);
  EXPECT_EQ(diagnose_view({}, {}, now), ViewTrouble::kNothingArrives);
  EXPECT_EQ(diagnose_view({}, {.video_at = lately}, now), ViewTrouble::kIncomplete);
  EXPECT_EQ(diagnose_view({}, {.video_at = lately, .key_wanted = true}, now), ViewTrouble::kNoKeyFrame);
  EXPECT_EQ(diagnose_view({{}, lately, ViewTrouble::kLate}, {.video_at = lately}, now), ViewTrouble::kLate);
  EXPECT_EQ(diagnose_view({{}, lately, ViewTrouble::kUndecoded}, {.video_at = lately}, now),
            ViewTrouble::kUndecoded);
}

// One picture every 33 ms for 3 s, with a key frame each `key_every`.
struct Drive {
  int every = 1;
  Duration age = 10ms;
  Duration encoding{};
  int key_every = 30;
  size_t key_bytes = 30'000;
  bool key_wanted = false;

  Diagnosis diagnose() const {
    SourceHealth health({.fps = 30}, {});
    for (int n = 0; n < 90; ++n) {
      const Instant now{n * 33ms};
      const SourceFrame frame{.reference = n % key_every == 0 ? std::nullopt : std::optional(1U),
                              .capture = now - age,
                              .bytes = Bytes(key_bytes)};
      if (n % every == 0) health.note_frame(frame, encoding, now);
      health.note_key_wanted(key_wanted && n % key_every > 1, now);
    }
    return health.diagnose(Instant{3s});
  }
};

TEST(SourceHealth, NamesEachCause) {
  EXPECT_EQ(Drive{}.diagnose().text, "");
  EXPECT_EQ(Drive{.key_bytes = 150'000}.diagnose().text, "") << "receivers get them, so the radio is faster";
  EXPECT_EQ(Drive{.key_wanted = true}.diagnose().text, "") << "the link loses them";
  EXPECT_THAT(Drive{.every = 100}.diagnose().text, HasSubstr("no picture"));
  EXPECT_THAT(Drive{.every = 2}.diagnose().text, HasSubstr("of 30 frames a second: the source"));
  EXPECT_THAT((Drive{.every = 2, .encoding = 40ms}.diagnose().text), HasSubstr("encoding one takes 40 ms"));
  EXPECT_EQ(Drive{.age = 48ms}.diagnose().trouble, SenderTrouble::kTooOld);
  EXPECT_EQ((Drive{.key_every = 100, .key_wanted = true}.diagnose().trouble), SenderTrouble::kNoKeyFrames);
  EXPECT_THAT((Drive{.key_bytes = 150'000, .key_wanted = true}.diagnose().text),
              HasSubstr("key frame of 150 kB"));
}

TEST(SourceHealth, ARemarkThatIsNoTroubleDoesNotHideAFrozenCamera) {
  SourceHealth health({.fps = 30}, {});
  health.note_problem({SenderTrouble::kNone, "pictures are skipped"}, Instant{1s});
  EXPECT_EQ(health.diagnose(Instant{1s}).text, "pictures are skipped");
  health.note_repeats(Instant{1s});
  EXPECT_EQ(health.diagnose(Instant{1s}).trouble, SenderTrouble::kRepeatedPictures);
}

TEST(RepeatFilter, ASentenceIsNewsOnceWhateverItsFigures) {
  RepeatFilter filter;
  EXPECT_TRUE(filter.is_news("packet 7 is missing", Instant{0s}));
  EXPECT_TRUE(filter.is_news("no picture", Instant{1s}));
  EXPECT_FALSE(filter.is_news("packet 812 is missing", Instant{2s}));
  EXPECT_TRUE(filter.is_news("packet 9 is missing", Instant{60s}));
}

}  // namespace
}  // namespace sidelink::node
