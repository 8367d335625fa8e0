// Damage that is done inside a camera, and so leaves no gap in the numbers of its packets.
#include <gmock/gmock.h>

#include "media/film.h"

namespace sidelink::media {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct Form {
  const char* name;
  CameraCodec codec;
  const char* options;
  const char* filter;
};

// One for each decoder and each of its ways.
class EachForm : public testing::TestWithParam<Form> {
 protected:
  void SetUp() override {
    if (GetParam().codec == CameraCodec::kH265 && !decodes_h265()) GTEST_SKIP() << "built without libde265";
  }

  static Film film_with(const std::string& options) {
    // H.265 with both slices and SAO is refused.
    const bool no_sao = GetParam().codec == CameraCodec::kH265 && options.find("slices") != std::string::npos;
    return shoot(GetParam().codec, GetParam().options + ((no_sao ? ":sao=0:" : ":") + options),
                 GetParam().filter);
  }

  // Frames from `first` to `end` are not shown, the last is, and all are as if there had been no damage.
  static void expect_withheld(const Film& whole, const Film& damaged, size_t first, size_t end) {
    expect_withheld(whole, send(damaged), first, end);
  }
  static void expect_withheld(const Film& whole, const std::vector<Sent>& damaged, size_t first, size_t end) {
    const Outcome outcome = decode({GetParam().codec}, damaged, 39);
    EXPECT_THAT(outcome.shown, testing::Each(testing::AnyOf(testing::Lt(first), testing::Ge(end))));
    ASSERT_THAT(outcome.shown, Contains(39));
    EXPECT_FALSE(outcome.problems.empty());
    EXPECT_TRUE(std::ranges::equal(outcome.pictures.back().bytes(),
                                   decode({GetParam().codec}, send(whole), 39).pictures.back().bytes()));
  }

  static Film without(Film film, size_t first, size_t end) {
    std::fill(film.frames.begin() + first, film.frames.begin() + end, Units{});
    return film;
  }
};
INSTANTIATE_TEST_SUITE_P(
    Damage, EachForm,
    testing::Values(Form{"h264", CameraCodec::kH264, "ref=1", "format=yuv420p"},
                    Form{"h264_422", CameraCodec::kH264, "ref=1", "format=yuv422p"},
                    Form{"h264_interlaced", CameraCodec::kH264, "ref=1:interlaced=1", "format=yuv420p"},
                    Form{"h265", CameraCodec::kH265, "open-gop=0:log2-max-poc-lsb=4:ref=1", "format=yuv420p"},
                    Form{"h265_10_bits", CameraCodec::kH265, "open-gop=0", "format=yuv420p10le"}),
    [](const auto& each) { return each.param.name; });

TEST_P(EachForm, AFrameIsLeftOut) {
  const Film film = film_with("keyint=30");
  expect_withheld(film, without(film, 13, 14), 13, 30);
}

TEST_P(EachForm, AWholeCycleOfTheCountIsLeftOut) {
  const Film film = film_with("keyint=30");
  expect_withheld(film, without(film, 8, 24), 8, 30);
}

TEST_P(EachForm, AKeyFrameIsLeftOutJustWhereTheCountWraps) {
  for (const size_t every : {17, 18}) {
    const Film film = film_with(fmt::format("keyint={}", every));
    expect_withheld(film, without(film, every, every + 1), every, 2 * every);
  }
}

TEST_P(EachForm, ASliceIsLeftOutOrCutShort) {
  const Film whole = film_with("keyint=30:slices=3");
  for (size_t back = 1; back <= 3; ++back) {
    SCOPED_TRACE(back);
    const size_t slice = whole.frames[13].size() - back;
    Film film = whole;
    film.frames[13].at(slice).resize(whole.frames[13][slice].size() * back / 4);
    expect_withheld(whole, film, 13, 30);
    film.frames[13].erase(film.frames[13].begin() + slice);
    expect_withheld(whole, film, 13, 30);
  }
}

TEST_P(EachForm, NoPictureIsWrongIfASliceLacksOnlyItsLastBytes) {
  const Film whole = film_with("keyint=30");
  const Outcome sound = decode({GetParam().codec}, send(whole), 39);
  for (size_t cut = 1; cut <= 8; ++cut) {
    Film film = whole;
    Bytes& slice = film.frames[12 + cut].back();
    slice.resize(slice.size() - cut);
    const Outcome outcome = decode({GetParam().codec}, send(film), 39);
    EXPECT_THAT(outcome.shown, Contains(39));
    for (size_t i = 0; i < outcome.shown.size(); ++i) {
      const auto same = std::ranges::find(sound.shown, outcome.shown[i]);
      if (same == sound.shown.end()) continue;
      ASSERT_EQ(pixel_hash(outcome.pictures[i]), pixel_hash(sound.pictures[same - sound.shown.begin()]))
          << "frame " << outcome.shown[i] << ", after a cut of " << cut;
    }
  }
}

TEST_P(EachForm, SlicesOfTwoFramesMakeNoPicture) {
  for (const size_t every : {1, 10}) {
    const Film whole = film_with(fmt::format("keyint={}:slices=2", every));
    for (const size_t first : {13, 19}) {
      SCOPED_TRACE(testing::Message() << "frame " << first << ", with a key frame every " << every);
      H264Camera camera{.payload_max = 60'000, .h265 = whole.codec == CameraCodec::kH265};
      expect_withheld(whole, spliced(camera.send(whole.frames), first), first, first + 2);
    }
  }
}

TEST_P(EachForm, AFrameThatNeverEndsIsGivenUp) {
  const Film film = film_with("slices=3");
  NalDecoder decoder(GetParam().codec, {});
  const auto push = [&](ByteView unit) {
    return decoder.push(unit, false, [](bool) { return FrameTime{}; }).has_value();
  };
  const Units& key = film.frames[0];
  for (const Bytes& unit : std::span(key).first(key.size() - 2)) ASSERT_TRUE(push(unit));
  // Its PPS, with a tail that changes each time.
  Bytes set = key[GetParam().codec == CameraCodec::kH264 ? 1 : 2];
  set.resize(4000, 1);
  for (size_t bytes = 0; bytes < 50'000'000 && !decoder.needs_key(); bytes += set.size()) {
    set.back() ^= 2;
    push(set);
  }
  EXPECT_TRUE(decoder.needs_key());
}

TEST(Damage, FramesThatTheSensorSkipsCostNothing) {
  const Film film = shoot(CameraCodec::kH264, "keyint=40");
  Film uneven{film.codec};
  for (size_t i = 0; i < 40; ++i) {
    uneven.frames.push_back(film.frames[i]);
    if (i % 2 == 0) uneven.frames.emplace_back();
  }
  EXPECT_THAT(decode({}, send(uneven)).shown, testing::SizeIs(40 - kSettling));
}

TEST(Damage, IntraRefreshIsWithheldAfterAGapUntilItHasHealed) {
  Film film = shoot(CameraCodec::kH264, "intra-refresh=1:ref=1:keyint=8");
  for (const size_t gone : {0, 1, 2, 19}) film.frames[gone].clear();
  const Outcome outcome = decode({}, send(film), 39);
  EXPECT_THAT(shown(outcome, film), Contains(39));
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("left out a frame")));
}

TEST(Damage, AnH265PictureThatIsTooLargeNeverReachesTheDecoder) {
  Film film = shoot(CameraCodec::kH265, "ref=1");
  // An SPS for pictures of 32767 by 32767, and then the smallest value of each other field.
  Bytes sps{h265::kSps << 1, 1, 1, 1, 0x60, 1, 1, 1, 0x90, 1, 1, 1, 1, 1, 93};
  const std::string side = std::string(15, '0') + "1" + std::string(15, '0');
  const std::string bits = "1010" + side + side + "0111111111111100001000001" + std::string(7, '0');
  for (size_t at = 0; at + 8 <= bits.size(); at += 8) {
    const auto byte = static_cast<uint8_t>(std::stoi(bits.substr(at, 8), nullptr, 2));
    if (byte <= 3 && sps.back() == 0 && sps[sps.size() - 2] == 0) sps.push_back(3);
    sps.push_back(byte);
  }
  for (Units& frame : film.frames)
    std::ranges::replace_if(
        frame, [](const Bytes& unit) { return h265::type_of(unit[0]) == h265::kSps; }, sps);
  const Outcome outcome = decode({CameraCodec::kH265}, send(film));
  EXPECT_THAT(outcome.shown, IsEmpty());
  EXPECT_THAT(outcome.problems, Contains(HasSubstr("32767x32767")));
}

TEST(Damage, H265IsRefusedByNameInABuildThatCannotCheckIt) {
  const Outcome outcome = decode({CameraCodec::kH265}, send(shoot(CameraCodec::kH265, "ref=1")));
  EXPECT_EQ(outcome.shown.empty(), !decodes_h265());
  EXPECT_EQ(testing::Value(outcome.problems, Contains(HasSubstr("without libde265"))), !decodes_h265());
}

class Mpeg4 : public testing::Test {
 protected:
  void SetUp() override {
    const Scratch scratch;
    run_ffmpeg({"-f", "lavfi", "-i", "testsrc2=s=256x144:r=30", "-frames:v", "40", "-g", "10", "-ps", "200",
                "-f", "m4v", scratch.path("a")});
    run_ffmpeg({"-i", scratch.path("a"), "-fps_mode", "passthrough", scratch.path("a.yuv")});
    const Bytes stream = scratch.read("a");
    const Bytes pixels = scratch.read("a.yuv");
    std::string headers;
    for (const ByteView unit : h264::split_units(stream)) {
      Bytes payload{0, 0, 1};
      ByteWriter(payload).put_bytes(unit);
      if (unit[0] != 0xb6 && film_.frames.empty()) headers.append(payload.begin(), payload.end());
      if (unit[0] != 0xb6) continue;
      const ByteView picture =
          ByteView(pixels).subspan(film_.frames.size() * pixels.size() / 40, pixels.size() / 40);
      film_.pictures.emplace_back(picture.begin(), picture.end());
      film_.frames.push_back({payload});
    }
    video_ = *parse_sdp("m=video 0 RTP/AVP 96\na=rtpmap:96 MP4V-ES/90000\na=fmtp:96 config=" +
                        absl::BytesToHexString(headers));
  }

  Indices shown_of(const Film& film) const {
    return shown(decode(video_, H264Camera{.payload_max = 60'000}.send(film.frames), 39), film);
  }

  Film film_;
  VideoDescription video_;
};

TEST_F(Mpeg4, IsJoinedAtAKeyFrameWithTheHeadersOfItsSdpAndAfterAFrameIsLeftOut) {
  for (const size_t gone : {0, 1, 2, 3, 23}) film_.frames[gone].clear();
  EXPECT_THAT(shown_of(film_), Contains(39));
}

TEST_F(Mpeg4, APictureOfOver16MegapixelsIsNotDecoded) {
  const Scratch scratch;
  run_ffmpeg({"-f", "lavfi", "-i", "color=s=4608x4096", "-frames:v", "1", "-f", "m4v", scratch.path("a")});
  const Bytes frame = scratch.read("a");
  Mpeg4Decoder decoder({}, {});
  Result<> pushed = decoder.push({.marker = true, .payload = frame}, [](bool) { return FrameTime{}; });
  // The command answers in its own time, and its failure is told with a later frame.
  for (int tries = 0; pushed && tries < 300; ++tries) {
    std::this_thread::sleep_for(100ms);
    ASSERT_FALSE(decoder.take());
    pushed = decoder.push({.marker = true, .payload = frame}, [](bool) { return FrameTime{}; });
  }
  ASSERT_FALSE(pushed);
  EXPECT_THAT(pushed.error().message, HasSubstr("x4096"));
}

TEST_F(Mpeg4, AFrameThatIsCutShortIsWithheld) {
  const Bytes& whole = film_.frames[23][0];
  const auto resync = static_cast<size_t>(
      std::ranges::search(ByteView(whole).subspan(4), Bytes{0, 0}).begin().base() - whole.data());
  ASSERT_LT(resync, whole.size());
  for (const size_t kept : {resync, whole.size() / 2, whole.size() - 9}) {
    Film film = film_;
    film.frames[23][0].resize(kept);
    EXPECT_THAT(shown_of(film), Contains(39)) << kept;
  }
}

}  // namespace
}  // namespace sidelink::media
