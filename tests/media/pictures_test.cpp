#include <gmock/gmock.h>
#include <sys/stat.h>

#include "lab/pictures/side_by_side.h"
#include "media/codec/jpeg.h"
#include "media/display/overlay.h"
#include "media/scratch.h"
#include "media/sources/movie_writer.h"
#include "media/sources/picture_source.h"

namespace sidelink::media {
namespace {

using lab::side_by_side;
using media::to_jpeg;
using testing::AllOf;
using testing::HasSubstr;

Picture grey(PictureSize size, uint8_t brightness) {
  Picture picture(size);
  std::fill(picture.row(0, 0), picture.row(1, 0), brightness);
  return picture;
}

int middle(const Picture& picture) { return picture.row(0, picture.height() / 2)[picture.width() / 2]; }

void write_ramp(const std::string& path, double fps) {
  MovieWriter movie(path, fps);
  for (int i = 0; i < 5; ++i) ASSERT_TRUE(movie.write(grey({128, 96}, 40 + 40 * i)));
  ASSERT_TRUE(movie.finish());
}

void expect_ramp(const std::string& path, const PictureFormat& format, PictureSize size, int repeats) {
  const auto source = open_pictures(path, format).value();
  for (int i = 0; i < 13 * repeats; ++i) {
    const Picture& picture = *source->read().value();
    ASSERT_EQ(picture.size(), size);
    EXPECT_NEAR(middle(picture), 40 + 40 * (i / repeats % 5), 3) << i;
  }
}

TEST(Pictures, AClipLoopsAtOurRateAndIsNeverEnlarged) {
  const Scratch scratch;
  const std::string path = scratch.path("-a b:$(c)|'d';%d.mp4");
  write_ramp(path, 15);
  expect_ramp(path, {}, {128, 96}, 2);
  expect_ramp(path, {.size = {64, 64}, .fps = 15}, {64, 48}, 1);
}

TEST(Pictures, APipeIsNoClip) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo(scratch.path("live.h264").c_str(), 0600), 0);
  EXPECT_THAT(open_pictures(scratch.path("live.h264"), {}).error().message, testing::HasSubstr("rtp port"));
}

TEST(Ffmpeg, ACommandThatReadsNothingIsGivenUp) {
  const auto ffmpeg = Ffmpeg::start({"-re", "-f", "lavfi", "-i", "nullsrc", "-f", "null", "-"}, {}).value();
  EXPECT_FALSE(ffmpeg->write(Bytes(1 << 24), 100ms));
}

TEST(Pictures, AClipWithWidePixelsKeepsItsShape) {
  const Scratch scratch;
  write_ramp(scratch.path("a.mp4"), 30);
  run_ffmpeg({"-i", scratch.path("a.mp4"), "-vf", "setsar=4/3", scratch.path("b.mp4")});
  expect_ramp(scratch.path("b.mp4"), {}, {128, 72}, 1);
}

TEST(Pictures, AClipInBt709IsConverted) {
  const Scratch scratch;
  run_ffmpeg({"-f", "lavfi", "-i",
              "color=lime:s=128x96,format=rgb24,scale=out_color_matrix=bt709,format=yuv420p", "-colorspace",
              "bt709", "-frames:v", "3", scratch.path("a.mp4")});
  EXPECT_NEAR(middle(*open_pictures(scratch.path("a.mp4"), {}).value()->read().value()), 145, 3) << "not 173";
}

TEST(Pictures, AClipThatCannotBeRewoundLoopsToo) {
  const Scratch scratch;
  write_ramp(scratch.path("a.mp4"), 25);
  run_ffmpeg({"-i", scratch.path("a.mp4"), "-bf", "0", scratch.path("a.h264")});
  expect_ramp(scratch.path("a.h264"), {.fps = 25}, {128, 96}, 1);
}

TEST(Pictures, AnErrorNamesTheSourceAndTheCause) {
  const Scratch scratch;
  const auto error = [](const std::string& name) { return open_pictures(name, {}).error().message; };
  EXPECT_THAT(error(scratch.path("none.mp4")), AllOf(HasSubstr("none.mp4: "), HasSubstr("No such file")));
  EXPECT_THAT(error(scratch.write("junk.mp4", Bytes(999, 7))), HasSubstr("Invalid data"));
  run_ffmpeg({"-f", "lavfi", "-i", "sine=d=0.1", scratch.path("sound.wav")});
  EXPECT_THAT(error(scratch.path("sound.wav")), HasSubstr("matches no streams"));
  EXPECT_THAT(open_pictures("road", {.size = {641, 360}}).error().message, HasSubstr("must be even"));

  MovieWriter movie(scratch.path("no/folder.mp4"), 30);
  const Result<> written = movie.write(grey({64, 64}, 99)).and_then([&] { return movie.finish(); });
  EXPECT_THAT(written.error().message, HasSubstr("No such file"));
}

TEST(Pictures, AStopEndsTheWaitForASilentSource) {
  const Scratch scratch;
  ASSERT_EQ(mkfifo(scratch.path("silent").c_str(), 0600), 0);
  std::stop_source stop;
  stop.request_stop();
  const std::string playlist = scratch.write("list", bytes_of("ffconcat version 1.0\nfile silent\n"));
  EXPECT_THAT(open_pictures(playlist, {}, stop.get_token()).error().message, HasSubstr("stopped"));
}

TEST(Pictures, TheRoadMovesAndRepeatsExactlyAtAnySize) {
  for (const PictureSize size : {PictureSize{16, 16}, PictureSize{18, 400}, PictureSize{320, 180}}) {
    const auto a = open_pictures("road", {.size = size, .fps = 1}).value();
    const auto b = open_pictures("road", {.size = size, .fps = 1}).value();
    for (uint64_t i = 0, previous = 0; i < 40; ++i) {
      const uint64_t hash = pixel_hash(*a->read().value());
      EXPECT_EQ(pixel_hash(*b->read().value()), hash);
      EXPECT_NE(std::exchange(previous, hash), hash);
    }
  }
}

TEST(SideBySide, KeepsEachViewsShapeAndSaysWhenOneIsLost) {
  const Picture square = grey({100, 100}, 200);
  const Picture both =
      side_by_side({{"Camera \xff", std::string(300, 'W'), &square}, {"Lost", ""}}, {320, 180});
  const int top = both.height() - 180;
  EXPECT_EQ(both.row(0, top + 90)[160], 200);
  EXPECT_EQ(both.row(0, top + 90)[60], 16) << "a bar beside it";
  const Picture lost = lost_view({320, 180});
  EXPECT_GT(std::ranges::count(lost.bytes(), 235), 500) << "letters";
  for (int y = 0; y < 180; ++y)
    ASSERT_TRUE(std::equal(lost.row(0, y), lost.row(0, y) + 320, both.row(0, top + y) + both.width() - 320));
}

TEST(Jpeg, KeepsBrightnessAsFfmpegReadsIt) {
  const Scratch scratch;
  const auto source = open_pictures(scratch.write("a.jpg", to_jpeg(grey({64, 48}, 220)).value()), {}).value();
  for (int i = 0; i < 3; ++i) EXPECT_NEAR(middle(*source->read().value()), 220, 2);
}

}  // namespace
}  // namespace sidelink::media
