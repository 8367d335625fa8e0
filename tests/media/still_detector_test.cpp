#include "media/picture/still_detector.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

#include "base/random.h"
#include "media/display/drawing.h"
#include "media/scratch.h"
#include "media/sources/picture_source.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSize{640, 360};

Instant at(size_t frame) { return Instant{frame * 33'334us}; }

std::vector<Picture> film(const std::string& source, size_t frames, double fps = 30) {
  const auto pictures = open_pictures(source, {.size = kSize, .fps = fps}).value();
  std::vector<Picture> all;
  while (all.size() < frames) all.push_back(*pictures->read().value());
  return all;
}

// At a quarter of the speed, and lit only by headlights.
std::vector<Picture> unlit_road(size_t frames) {
  std::vector<Picture> pictures = film("road", frames, 120);
  for (int y = 0; y < kSize.height; ++y) {
    for (int x = 0; x < kSize.width; ++x) {
      const double across = (x - 320) / (30 + 0.9 * std::max(y - 200, 0));
      const double light = 0.015 + 0.5 * std::exp(-std::pow(across, 2) - std::pow((y - 300) / 60.0, 2));
      for (Picture& picture : pictures)
        picture.row(0, y)[x] = static_cast<uint8_t>(16 + picture.row(0, y)[x] * light);
    }
  }
  return pictures;
}

// Gives each sample the brightness that `light` makes of it, from the picture's number and its place.
std::vector<Picture> lit(std::vector<Picture> pictures,
                         const std::function<double(int, int, int, double)>& light) {
  for (int n = 0; Picture & picture : pictures) {
    for (int y = 0; y < kSize.height; ++y)
      for (int x = 0; x < kSize.width; ++x)
        picture.row(0, y)[x] = static_cast<uint8_t>(std::min(light(n, x, y, picture.row(0, y)[x]), 255.0));
    ++n;
  }
  return pictures;
}

// Lamps that flicker at 100 Hz, as a rolling shutter sees them.
std::vector<Picture> banded(std::vector<Picture> pictures, double depth) {
  std::vector<double> gains(kSize.height);
  for (int y = 0; y < kSize.height; ++y) gains[y] = 1 + depth * std::sin(2 * std::numbers::pi * y / 120);
  return lit(std::move(pictures),
             [&](int n, int, int y, double sample) { return sample * gains[(y + 40 * n) % gains.size()]; });
}

// As a noisy camera's encoder gives them. After the last, its sensor goes round so many of its buffers.
std::vector<Picture> encoded(const std::vector<Picture>& pictures, const std::string& rate, size_t loop = 0) {
  const Scratch scratch;
  Bytes raw;
  for (const Picture& picture : pictures)
    raw.insert(raw.end(), picture.bytes().begin(), picture.bytes().end());
  const std::string filter =
      fmt::format("noise=alls=4:allf=t,loop=-1:{}:{},setpts=N/30/TB", loop, pictures.size() - loop);
  const std::string coded = scratch.path("coded.mp4");
  run_ffmpeg({"-s",       "640x360",     "-r",        "30",  "-i",      scratch.write("road.yuv", raw),
              "-vf",      filter,        "-frames:v", "120", "-preset", "ultrafast",
              "-tune",    "zerolatency", "-threads",  "1",   "-b:v",    rate,
              "-maxrate", rate,          "-bufsize",  "50k", "-g",      "30",
              coded});
  return film(coded, 120);
}

// For each picture, whether it is called still, or to have gone back.
std::string judge(const std::vector<Picture>& pictures, bool with_jumps = false) {
  StillDetector detector;
  std::string verdicts;
  for (const Picture& picture : pictures) {
    detector.see(picture, at(verdicts.size()));
    verdicts += detector.still() ? 's' : (with_jumps && detector.went_back() ? 'b' : '.');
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

TEST(StillDetector, ALoopIsSeenThroughItsEncodersNoise) {
  for (const size_t loop : {4, 16})
    EXPECT_EQ(judge(encoded(film("road", 40), "250k", loop)).substr(56), std::string(64, 's')) << loop;
}

TEST(StillDetector, ASlowUnlitRoadIsStillOnlyOnceItsCameraHangs) {
  std::vector<Picture> road = unlit_road(120);
  EXPECT_EQ(judge(road), std::string(120, '.'));
  EXPECT_EQ(judge(encoded(road, "1M")), std::string(120, '.'));
  road.resize(40);
  for (const size_t loop : {1, 4})
    EXPECT_EQ(judge(encoded(road, "1M", loop)).substr(50), std::string(70, 's'));
}

TEST(StillDetector, AStuckBufferIsSeenThroughItsEncodersNoise) {
  std::vector<Picture> road = film("road", 120);
  for (size_t n = 20; n < road.size(); n += 10) road[n] = road[10];
  StillDetector detector;
  for (size_t n = 0; const Picture& picture : encoded(road, "1M")) {
    detector.see(picture, at(n));
    EXPECT_EQ(detector.went_back(), n >= 20 && n % 10 == 0) << n;
    ++n;
  }
}

TEST(StillDetector, ARoadGoesByUnderLampsThatFlicker) {
  const std::vector<Picture> road = film("road", 120, 90);
  for (const double depth : {0.05, 0.3}) {
    const std::vector<Picture> pictures = banded(road, depth);
    EXPECT_EQ(judge(pictures, true), std::string(120, '.')) << depth;
    EXPECT_EQ(judge(encoded(pictures, "1M"), true), std::string(120, '.')) << depth;
  }
}

double strobe(int n, int x, int, double sample) { return sample + (n % 5 == 0 ? x / 16.0 : 0); }
double wiper(int n, int x, int y, double sample) {
  return std::abs(x + y / 4 - 50 * std::abs(n % 24 - 12) - 60) < 30 ? 16 : sample;
}

TEST(StillDetector, AnUnlitRoadGoesByUnderAStrobeOrAWiper) {
  const std::vector<Picture> road = unlit_road(120);
  EXPECT_EQ(judge(lit(road, strobe)), std::string(120, '.'));
  EXPECT_EQ(judge(lit(road, wiper)).substr(45), std::string(75, '.'));
}

TEST(KnownBug, ASlowUnlitRoadLosesSomePicturesUnderAWiper) {
  const std::string verdicts = judge(lit(unlit_road(120), wiper), true);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(120, '.')); });
}

TEST(StillDetector, ACameraThatHangsUnderLampsThatFlickerIsStill) {
  const std::vector<Picture> road = banded(film("road", 40), 0.1);
  for (const size_t loop : {1, 3, 4, 16})
    EXPECT_EQ(judge(encoded(road, "1M", loop)).substr(50), std::string(70, 's')) << loop;
}

TEST(StillDetector, PicturesThatHaveNothingInCommonAreNoLoop) {
  SeededEntropy entropy(1);
  std::vector<Picture> pictures(120, Picture({224, 128}));
  for (Picture& picture : pictures)
    for (uint8_t& sample : picture.bytes()) sample = static_cast<uint8_t>(96 + entropy.next() % 64);
  EXPECT_EQ(judge(pictures, true), std::string(120, '.'));
}

TEST(StillDetector, SomeoneWhoCrossesAStillSceneIsNotTakenForPrint) {
  std::vector<Picture> pictures(120, film("road", 1)[0]);
  for (uint16_t x = 40; Picture & picture : pictures) fill(picture, {x += 2, 170, 10, 30}, {235, 128, 128});
  EXPECT_EQ(judge(pictures), std::string(120, '.'));
}

TEST(KnownBug, ALongLoopIsMissedBehindAStarvedEncoder) {
  std::vector<Picture> road = film("road", 40);
  const std::string verdicts = judge(encoded(road, "40k", 30));
  known_bug([&] { EXPECT_EQ(verdicts.substr(70), std::string(50, 's')); });
}

TEST(KnownBug, ALoopOfOver32PicturesThatIsEncodedAnewPassesForLive) {
  const std::string verdicts = judge(encoded(film("road", 50), "1M", 50), true);
  known_bug([&] { EXPECT_EQ(verdicts.find('.', 70), std::string::npos); });
}

TEST(KnownBug, ACompressedBufferFromLongAgoPassesForNew) {
  std::vector<Picture> road = film("road", 61);
  road.back() = road.front();
  const std::string verdicts = judge(road, true);
  known_bug([&] { EXPECT_NE(verdicts.back(), '.'); });
}

TEST(KnownBug, ARoadThatIsTooFaintIsStillAlthoughItGoesBy) {
  std::vector<Picture> road = unlit_road(120);
  for (Picture& picture : road)
    for (uint8_t& sample : picture.bytes()) sample /= 4;
  const std::string verdicts = judge(road);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(120, '.')); });
}

TEST(RepeatDetector, ABufferFromLongAgoIsOld) {
  const std::vector<Picture> road = film("road", 40);
  RepeatDetector detector;
  for (size_t n = 0; n < road.size(); ++n) EXPECT_FALSE(detector.frozen(road[n], at(n)));
  for (size_t n = 40; const size_t old : {0, 0, 1, 2})
    EXPECT_TRUE(detector.frozen(road[old], at(n++))) << old;
}

TEST(RepeatDetector, ARecordingThatIsPlayedAgainAndAgainIsWithheldOnlyAtFirst) {
  const std::vector<Picture> road = film("road", 100);
  RepeatDetector detector;
  for (size_t n = 0; n < 350; ++n) EXPECT_EQ(detector.frozen(road[n % 100], at(n)), n >= 100 && n < 132) << n;
}

TEST(RepeatDetector, EveryPictureOfALongLoopIsOldAndNoNewOneIs) {
  const std::vector<Picture> road = film("road", 42);
  RepeatDetector detector;
  size_t given = 0;
  const auto old = [&](size_t n) {
    detector.frozen(road[n], at(given++));
    return detector.old();
  };
  for (size_t n = 0; n < 200; ++n) EXPECT_EQ(old(n % 40), n >= 40) << n;
  EXPECT_TRUE(old(39)) << "a picture of the loop that comes twice";
  for (const size_t n : {40, 40, 3, 40, 41}) EXPECT_EQ(old(n), n == 3) << n;
}

TEST(StillDetector, ACounterInTheMiddleOfThePictureHidesNoFreeze) {
  std::vector<Picture> pictures(30, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (int bit = 0; bit < 5; ++bit)
      fill(pictures[n], {static_cast<uint16_t>(40 + 24 * bit), 96, 24, 24},
           {static_cast<uint8_t>(n >> bit & 1 ? 235 : 16), 128, 128});
  EXPECT_EQ(judge(pictures).substr(10), std::string(20, 's'));
}

// A frozen road, with a binary counter at each of these places.
std::vector<Picture> with_counters(std::initializer_list<std::pair<int, int>> places, uint16_t height) {
  std::vector<Picture> pictures(90, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (size_t step = 1; const auto& [x, y] : places) {
      for (int bit = 0; bit < 7; ++bit)
        fill(pictures[n], {static_cast<uint16_t>(x + 16 * bit), static_cast<uint16_t>(y), 16, height},
             {static_cast<uint8_t>(n * step >> bit & 1 ? 235 : 16), 128, 128});
      step += 36;
    }
  return pictures;
}

TEST(StillDetector, ALongOrATallLineOfPrintHidesNoFreeze) {
  EXPECT_EQ(judge(with_counters({{40, 200}, {480, 200}}, 24)).substr(30), std::string(60, 's'));
  EXPECT_EQ(judge(with_counters({{200, 120}}, 72)).substr(30), std::string(60, 's'));
}

TEST(StillDetector, CountersOnTwoLinesHideNoFreeze) {
  EXPECT_EQ(judge(with_counters({{40, 80}, {480, 240}}, 24)).substr(30), std::string(60, 's'));
}

// A frozen road, with a number at each end of a line. They change once in so many pictures.
std::vector<Picture> with_numbers(size_t every) {
  SeededEntropy entropy(1);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); n += every) {
    for (const uint16_t x : {40, 56, 72, 560, 576, 592})
      fill(pictures[n], {x, 240, 16, 16}, {static_cast<uint8_t>(100 + entropy.next() % 48), 128, 128});
    std::fill_n(pictures.begin() + static_cast<ptrdiff_t>(n) + 1, every - 1, pictures[n]);
  }
  return pictures;
}

TEST(StillDetector, NumbersThatChangeTenTimesASecondAtBothEndsOfALineHideNoFreeze) {
  EXPECT_EQ(judge(with_numbers(3)).substr(60), std::string(90, 's'));
}

TEST(KnownBug, ASlowCounterHidesAFreezeUntilItIsKnownForPrint) {
  const std::string verdicts = judge(with_numbers(5));
  known_bug([&] { EXPECT_EQ(verdicts.substr(15), std::string(135, 's')); });
}

TEST(StillDetector, ALampThatFlickersHidesNoTrafficAtItsHeight) {
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n) {
    fill(pictures[n], {static_cast<uint16_t>(20 + 3 * n), 166, 80, 28}, {235, 128, 128});
    fill(pictures[n], {312, 170, 8, 8}, {static_cast<uint8_t>(n % 3 == 0 ? 16 : 180), 128, 128});
  }
  EXPECT_EQ(judge(pictures), std::string(150, '.'));
}

TEST(StillDetector, ATrainThatPassesIsNotTakenForPrint) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> panels(200);
  for (uint8_t& shade : panels) shade = entropy.next() % 2 == 0 ? 40 : 190;
  for (const uint16_t height : {8, 24}) {
    std::vector<Picture> pictures(150, film("road", 1)[0]);
    for (size_t n = 0; n < pictures.size(); ++n)
      for (uint16_t x = 0; x < kSize.width; x += 2)
        fill(pictures[n], {x, 160, 2, height}, {panels[(x + 12 * n) / 16], 128, 128});
    EXPECT_EQ(judge(pictures), std::string(150, '.')) << height;
  }
}

// Dashes of 3 m, one in each `cycle`. Their track goes `slant` pixels to the left for each that it goes down.
std::vector<Picture> dashes_in_the_dark(int cycle, int slant) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> worn(100);
  for (uint8_t& shade : worn) shade = static_cast<uint8_t>(100 + entropy.next() % 120);
  std::vector<Picture> pictures(200, Picture(kSize));
  for (int n = 0; Picture & picture : pictures) {
    fill(picture, {0, 0, 640, 360}, {20, 128, 128});
    for (uint16_t y = 224; y < 304; ++y) {
      const int way = 820 * n + n * n / 3 + 1'000'000 / (y - 180);  // millimetres, from 25 to 29 m/s
      std::fill_n(picture.row(0, y) + 140 + y, 8, 120);
      const int x = 320 - slant * (y - 180);
      if (way % cycle < 3000) std::fill_n(picture.row(0, y) + x, 8, worn[way / cycle]);
    }
    ++n;
  }
  return pictures;
}

TEST(StillDetector, DashesThatGoByQuicklyInTheDarkAreNotTakenForPrint) {
  EXPECT_EQ(judge(dashes_in_the_dark(12'000, 1)), std::string(200, '.'));
}

TEST(StillDetector, CloseDashesAreNotTakenForPrintEvenStraightAhead) {
  for (const int slant : {0, 1})
    EXPECT_EQ(judge(dashes_in_the_dark(5000, slant)), std::string(200, '.')) << slant;
}

TEST(StillDetector, NorAreDashesBesideALampThatFlickers) {
  std::vector<Picture> pictures = dashes_in_the_dark(12'000, 1);
  for (size_t n = 0; n < pictures.size(); n += 3) fill(pictures[n], {312, 184, 8, 8}, {180, 128, 128});
  EXPECT_EQ(judge(pictures), std::string(200, '.'));
}

// A middle lane in headlamps, with dashes of 6 m in 18 on both sides. The pace is in metres for each picture.
std::vector<Picture> middle_lane_in_the_dark(double pace) {
  SeededEntropy entropy(1);
  std::vector<int> worn(100);
  for (int& shade : worn) shade = static_cast<int>(140 + entropy.next() % 80);
  std::vector<Picture> pictures(400, Picture(kSize));
  for (int n = 0; Picture & picture : pictures) {
    fill(picture, {0, 0, 640, 360}, {20, 128, 128});
    for (int y = 190; y < kSize.height; ++y) {
      const double ahead = 650.0 / (y - 180), light = std::min(400 / (ahead * ahead), 1.0);
      const int way = static_cast<int>(1000 * (ahead + pace * n + 0.0001 * n * n));
      if (way % 18'000 >= 6000) continue;
      const auto shade = static_cast<uint8_t>(20 + light * worn[way / 18'000]);
      const int aside = static_cast<int>(875 / ahead), wide = 1 + static_cast<int>(75 / ahead);
      for (const int x : {320 - aside - wide, 320 + aside}) std::fill_n(picture.row(0, y) + x, wide, shade);
    }
    ++n;
  }
  return pictures;
}

TEST(StillDetector, NorAreDashesOnBothSidesAtTownSpeed) {
  for (const double pace : {0.35, 0.45, 0.55})
    EXPECT_EQ(judge(middle_lane_in_the_dark(pace)), std::string(400, '.')) << pace;
}

// A frozen road with a block of dots, which are drawn anew once in so many pictures.
std::vector<Picture> with_block(int across, int down, size_t every) {
  SeededEntropy entropy(1);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); n += every) {
    for (int dot = 0; dot < across * down; ++dot) {
      const Box place{static_cast<uint16_t>(80 + 8 * (dot % across)),
                      static_cast<uint16_t>(96 + 8 * (dot / across)), 8, 8};
      fill(pictures[n], place, {static_cast<uint8_t>(16 + entropy.next() % 220), 128, 128});
    }
    std::fill_n(pictures.begin() + static_cast<ptrdiff_t>(n) + 1, every - 1, pictures[n]);
  }
  return pictures;
}

TEST(StillDetector, ABlockOfPrintHidesNoFreezeAtAnyPace) {
  for (const size_t every : {1, 3, 5})
    for (const int down : {8, 20})
      EXPECT_EQ(judge(with_block(4, down, every)).substr(75), std::string(75, 's')) << every << " " << down;
}

TEST(KnownBug, PrintWhoseChangesAreSpreadOverTwoPicturesHidesAFreeze) {
  std::vector<Picture> pictures = with_block(4, 8, 3);
  for (size_t n = 3; n + 1 < pictures.size(); n += 3)
    std::ranges::transform(pictures[n - 1].bytes(), pictures[n + 1].bytes(), pictures[n].bytes().begin(),
                           [](uint8_t before, uint8_t after) { return std::midpoint(before, after); });
  const std::string verdicts = judge(pictures);
  known_bug([&] { EXPECT_EQ(verdicts.substr(75), std::string(75, 's')); });
}

// People walk both ways through an opening in a still scene, by so many pixels in each picture.
std::vector<Picture> people_who_cross(int opening, int pace) {
  SeededEntropy entropy(1);
  std::vector<Picture> pictures(240, film("road", 1)[0]);
  for (int person = 0; person < 40; ++person) {
    const auto coat = static_cast<uint8_t>(20 + entropy.next() % 210);
    const int start = 64 * (person / 2) + static_cast<int>(entropy.next() % 24) - opening;
    for (int n = 0; Picture & picture : pictures) {
      const int walked = pace * n++ - start;
      const int x = person % 2 == 0 ? walked : opening - walked;
      const int left = std::max(x, 0), end = std::min(x + 16, opening);
      for (int y = 150; y < 230 && left < end; ++y)
        std::fill_n(picture.row(0, y) + 200 + left, end - left, y < 190 ? coat : 30);
    }
  }
  return pictures;
}

TEST(StillDetector, PeopleWhoCrossBetweenTwoVehiclesAreNotTakenForPrint) {
  for (const int opening : {80, 240})
    for (const int pace : {2, 4})
      EXPECT_EQ(judge(people_who_cross(opening, pace)), std::string(240, '.')) << opening << " " << pace;
}

TEST(KnownBug, PeopleWhoCrossANarrowOpeningBeforeASlowCameraAreTakenForPrint) {
  const std::string verdicts = judge(people_who_cross(80, 12));
  known_bug([&] { EXPECT_EQ(verdicts, std::string(240, '.')); });
}

TEST(KnownBug, VeryLargePrintHidesAFreeze) {
  const std::string verdicts = judge(with_block(14, 14, 1));
  known_bug([&] { EXPECT_EQ(verdicts.substr(75), std::string(75, 's')); });
}

TEST(KnownBug, PrintThatScrollsHidesAFreeze) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> letters(200);
  for (uint8_t& shade : letters) shade = static_cast<uint8_t>(16 + entropy.next() % 220);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (uint16_t x = 80; x < 560; x += 2)
      fill(pictures[n], {x, 96, 2, 16}, {letters[(x + 2 * n) / 8], 128, 128});
  const std::string verdicts = judge(pictures);
  known_bug([&] { EXPECT_EQ(verdicts.substr(75), std::string(75, 's')); });
}

TEST(KnownBug, ATrainThatIsSeenThroughAGapIsTakenForPrint) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> panels(200);
  for (uint8_t& shade : panels) shade = static_cast<uint8_t>(16 + entropy.next() % 220);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (uint16_t x = 280; x < 344; x += 2)
      fill(pictures[n], {x, 160, 2, 32}, {panels[(x + 12 * n) / 16], 128, 128});
  const std::string verdicts = judge(pictures);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(150, '.')); });
}

TEST(StillDetector, OneOddPictureDoesNotLiftTheDoubt) {
  const std::vector<Picture> road = film("road", 20);
  std::vector<Picture> pictures(30, road[0]);
  pictures[20] = road[19];
  EXPECT_EQ(judge(pictures).substr(6), std::string(24, 's'));
}

TEST(RepeatDetector, APrintedCounterDoesNotMakeAPictureNew) {
  Picture picture = film("road", 1)[0];
  RepeatDetector detector;
  for (uint8_t n = 0; n < 20; ++n) {
    fill(picture, {0, 0, 200, 24}, {n, n, n});
    fill(picture, {400, 330, 200, 24}, {n, n, n});
    EXPECT_EQ(detector.frozen(picture, at(n)), n >= 6) << +n;
  }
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
