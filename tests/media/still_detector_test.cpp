#include "media/picture/still_detector.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "media/display/drawing.h"
#include "media/scratch.h"
#include "media/sources/picture_source.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSize{640, 360};

Instant at(size_t frame) { return Instant{frame * 33'334us}; }

std::vector<Picture> film(const std::string& source, size_t frames) {
  const auto pictures = open_pictures(source, {.size = kSize}).value();
  std::vector<Picture> all;
  while (all.size() < frames) all.push_back(*pictures->read().value());
  return all;
}

// For each picture, whether it is called still.
std::string judge(const std::vector<Picture>& pictures) {
  StillDetector detector;
  std::string verdicts;
  for (const Picture& picture : pictures) {
    detector.see(picture, at(verdicts.size()));
    verdicts += detector.still() ? 's' : '.';
  }
  return verdicts;
}

TEST(StillDetector, AFrozenSensorIsSeenThroughItsEncodersRefinements) {
  const Scratch scratch;
  const std::string raw = scratch.write("road.yuv", film("road", 1)[0].bytes());
  for (const auto& [preset, rate] : {std::pair{"ultrafast", "1M"}, {"veryfast", "500k"}}) {
    const std::string coded = scratch.path(std::string(preset) + ".mp4");
    run_ffmpeg(
        {"-s",       "640x360", "-r",       "30",          "-i",       raw,  "-vf",  "noise=alls=6,loop=89:1",
         "-preset",  preset,    "-tune",    "zerolatency", "-threads", "1",  "-b:v", rate,
         "-maxrate", rate,      "-bufsize", "100k",        "-g",       "30", coded});
    const std::vector<Picture> pictures = film(coded, 90);
    EXPECT_NE(pixel_hash(pictures[30]), pixel_hash(pictures[29]));
    EXPECT_EQ(judge(pictures).substr(10), std::string(80, 's')) << preset;
    StillDetector detector;
    for (size_t n = 0; n < pictures.size(); ++n) detector.see(pictures[n], at(n));
    EXPECT_FALSE(detector.noisy()) << preset;
  }
}

TEST(StillDetector, ALoopIsStillAndATickingClockDoesNotHideIt) {
  const std::vector<Picture> road = film("road", 120);
  for (const size_t loop : {1, 4, 32}) {
    std::vector<Picture> pictures = road;
    for (size_t n = 40; n < 100; ++n) {
      pictures[n] = road[40 - loop + (n - 40) % loop];
      fill(pictures[n], {0, 0, 200, 24}, {static_cast<uint8_t>(n * 37), 128, 128});
    }
    const std::string verdicts = judge(pictures);
    EXPECT_EQ(verdicts.substr(0, 40), std::string(40, '.'));
    EXPECT_EQ(verdicts.substr(45, 55), std::string(55, 's')) << loop;
    EXPECT_EQ(verdicts.substr(109), std::string(11, '.')) << loop;
  }
}

TEST(StillDetector, ALivingSensorsStillSceneIsNoisy) {
  const Picture scene = film("road", 1)[0];
  SeededEntropy entropy(1);
  StillDetector detector;
  for (size_t n = 0; n < 30; ++n) {
    Picture picture = scene;
    for (uint8_t& sample : picture.bytes()) sample ^= entropy.next() % 2;
    detector.see(picture, at(n));
  }
  EXPECT_TRUE(detector.still() && detector.noisy());
}

TEST(StillDetector, ADimRoadThatGoesByIsNotStill) {
  std::vector<Picture> pictures = film("road", 90);
  for (Picture& picture : pictures)
    for (uint8_t& sample : picture.bytes()) sample /= 12;
  EXPECT_EQ(judge(pictures), std::string(90, '.'));
}

TEST(StillDetector, OneOddPictureDoesNotLiftTheDoubt) {
  const std::vector<Picture> road = film("road", 20);
  std::vector<Picture> pictures(30, road[0]);
  pictures[20] = road[19];
  EXPECT_EQ(judge(pictures).substr(6), std::string(24, 's'));
}

TEST(RepeatDetector, OneStuckBufferIsNeverForgotten) {
  const std::vector<Picture> road = film("road", 100);
  RepeatDetector detector;
  for (size_t n = 0; n < 100; ++n)
    EXPECT_EQ(detector.frozen(road[n % 4 == 0 ? 0 : n], at(n)), n > 0 && n % 4 == 0) << n;
}

TEST(RepeatDetector, AnOlderPictureIsFrozenAtOnceAndTheLastAfter200Ms) {
  const std::vector<Picture> road = film("road", 41);
  for (const size_t loop : {1, 4, 32}) {
    RepeatDetector detector;
    for (size_t n = 0; n < 100; ++n)
      EXPECT_EQ(detector.frozen(road[n < 40 ? n : 40 - loop + (n - 40) % loop], at(n)),
                n >= 45 || (n >= 40 && (n - 39) % loop != 0))
          << loop << " " << n;
    EXPECT_FALSE(detector.frozen(road[40], at(100)));
  }
}

}  // namespace
}  // namespace sidelink::media
