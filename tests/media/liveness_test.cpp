#include "media/picture/liveness.h"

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

constexpr Provenance kAmplyCompressed{.compressed = true, .bytes = 4000};

// A letter for each picture: a dot if it is live, or else Unknown, Old, Still or Dead.
std::string lives(const std::vector<Picture>& pictures, const Provenance& from, LongMemory earlier = {}) {
  Liveness liveness(std::move(earlier));
  std::string all;
  for (const Picture& picture : pictures)
    all += ".UOSD"[static_cast<int>(liveness.judge(picture, at(all.size()), from))];
  return all;
}

// The same with an s for each that is not live. Up to three at the start may be unknown.
std::string judge(const std::vector<Picture>& pictures, size_t kbps = 1000) {
  std::string all = lives(pictures, {.compressed = true, .bytes = kbps * 1000 / 8 / 30});
  const size_t first = std::min<size_t>(all.find_first_not_of('U'), 3);
  for (size_t n = 0; n < all.size(); ++n) all[n] = n < first || all[n] == '.' ? '.' : 's';
  return all;
}

std::vector<Picture> with_noise(std::vector<Picture> pictures) {
  SeededEntropy entropy(1);
  for (Picture& picture : pictures)
    for (size_t i = 0; i < picture.bytes().size(); i += 61) picture.bytes()[i] ^= entropy.next() % 2;
  return pictures;
}

// For scenes whose edges cannot prove it.
void expect_live_by_its_noise(const std::vector<Picture>& pictures) {
  EXPECT_EQ(lives(with_noise(pictures), {.direct = true}).substr(1), std::string(pictures.size() - 1, '.'));
}

TEST(Liveness, AFrozenSensorIsSeenThroughItsEncodersRefinements) {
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
  }
}

// The encoder has no bits left for the scene, and draws it in blocks that come and go.
TEST(Liveness, HeavyNoiseAheadOfAnEncoderIsNoLife) {
  const auto dusk = [](int, int, int, double sample) { return 16 + sample / 5; };
  SeededEntropy entropy(1);
  for (const uint64_t levels : {16, 24, 32}) {
    const auto noisy = [&](int, int, int, double sample) {
      return sample + static_cast<double>(entropy.next() % levels + entropy.next() % levels);
    };
    const std::vector<Picture> frozen(120, lit(film("road", 1), dusk)[0]);
    EXPECT_EQ(judge(encoded(lit(frozen, noisy), "1M")).substr(6), std::string(114, 's')) << levels;
  }
}

TEST(Liveness, ALoopIsStillAndATickingClockDoesNotHideIt) {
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

TEST(Liveness, FreshNoiseIsEvidenceOnlyFromASensorThatIsWiredDirectly) {
  const std::vector<Picture> scene = with_noise(std::vector(30, film("road", 1)[0]));
  EXPECT_EQ(lives(scene, {.direct = true}).substr(1), std::string(29, '.'));
  EXPECT_EQ(lives(scene, {}).substr(5), std::string(25, 'S')) << "as over an analogue link";
  EXPECT_EQ(lives(scene, {.compressed = true, .direct = true}).substr(5), std::string(25, 'S'));
}

TEST(Liveness, PrintIsNotTakenForADirectSensorsNoise) {
  std::vector<Picture> scene(30, film("road", 1)[0]);
  for (uint8_t shade = 0; Picture & picture : scene) fill(picture, {0, 120, 640, 64}, {shade += 8, 128, 128});
  EXPECT_EQ(lives(scene, {.direct = true}).substr(5), std::string(25, 'S'));
}

TEST(Liveness, TheSensorsCountGoesBeforeThePixels) {
  EXPECT_EQ(lives(with_noise(std::vector(9, film("road", 1)[0])), {.count = Count::kNew}), ".........");
  EXPECT_EQ(lives(film("road", 9), {.count = Count::kOld}), "DDDDDDDDD");
}

// A camera whose count has stood is opened again, and any count then seems new.
TEST(Liveness, AfterAFreezeTheCountProvesNothingUntilThePixelsHave) {
  const std::vector<Picture> road = film("road", 20);
  const std::vector<Picture> frozen = with_noise(std::vector(130, road[0]));
  Liveness liveness;
  Instant now{};
  const auto judge = [&](const Picture& picture, Count count) {
    return liveness.judge(picture, now += 33ms, {.count = count});
  };
  for (int n = 0; n < 100; ++n) judge(frozen[n], n < 10 ? Count::kNew : Count::kOld);
  for (int n = 100; n < 120; ++n) ASSERT_NE(judge(frozen[n], Count::kNew), Life::kLive);
  for (const Picture& picture : road) judge(picture, Count::kNew);
  for (int n = 120; n < 130; ++n) ASSERT_EQ(judge(frozen[n], Count::kNew), Life::kLive);
}

TEST(Liveness, AFlashCostsOnlyItsOwnPictures) {
  std::vector<Picture> road = film("road", 40);
  road[20] = road[21] = Picture(kSize);
  EXPECT_EQ(lives(road, kAmplyCompressed).substr(10), "..........UU..................");
}

TEST(Liveness, NoStalePictureIsLiveInAnyOrderOrUnderAnyPrint) {
  const std::vector<Picture> road = film("road", 300);
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SeededEntropy entropy(seed);
    const auto below = [&](size_t bound) { return static_cast<uint16_t>(entropy.next() % bound); };
    const uint16_t print_y = below(280);
    Liveness liveness;
    for (size_t n = 0, fresh = 0, shown = 0; n < 400 && fresh < road.size(); ++n) {
      const bool healthy = n < 130 || n % 40 < 15;
      shown = healthy ? fresh++ : below(8) == 0 || shown + 8 >= fresh ? below(fresh - 7) : shown + seed % 2;
      Picture picture = road[shown];
      for (uint16_t x = 0; x < 640; x += 16)
        fill(picture, {x, print_y, 16, 72}, {static_cast<uint8_t>(below(256)), 128, 128});
      const Life life = liveness.judge(picture, at(n), kAmplyCompressed);
      if (!healthy || (n > 6 && n % 40 > 5)) {
        EXPECT_EQ(life == Life::kLive, healthy) << "seed " << seed << ", picture " << n;
      }
    }
  }
}

TEST(Liveness, ADimRoadThatGoesByIsNotStill) {
  std::vector<Picture> pictures = film("road", 90);
  for (Picture& picture : pictures)
    for (uint8_t& sample : picture.bytes()) sample /= 12;
  EXPECT_EQ(judge(pictures), std::string(90, '.'));
}

TEST(Liveness, ALoopIsSeenThroughItsEncodersNoise) {
  for (const size_t loop : {4, 16})
    EXPECT_EQ(judge(encoded(film("road", 40), "250k", loop), 250).substr(56), std::string(64, 's')) << loop;
}

TEST(Liveness, ACameraThatHangsOnASlowUnlitRoadIsFound) {
  std::vector<Picture> road = unlit_road(120);
  expect_live_by_its_noise(road);
  road.resize(40);
  for (const size_t loop : {1, 4})
    EXPECT_EQ(judge(encoded(road, "1M", loop)).substr(50), std::string(70, 's'));
}

TEST(KnownBug, EdgesDoNotProveEveryPictureOfASlowUnlitRoad) {
  const std::vector<Picture> road = unlit_road(120);
  const std::string verdicts = judge(road) + judge(encoded(road, "1M"));
  known_bug([&] { EXPECT_EQ(verdicts, std::string(240, '.')); });
}

std::string verdicts_with_a_stuck_buffer() {
  std::vector<Picture> road = film("road", 120);
  for (size_t n = 20; n < road.size(); n += 10) road[n] = road[10];
  return judge(encoded(road, "1M"));
}

TEST(Liveness, AStuckBufferCostsNoHealthyPictureAfterIt) {
  const std::string verdicts = verdicts_with_a_stuck_buffer();
  EXPECT_EQ(std::ranges::count(verdicts, 's'), 10);
}

TEST(Liveness, AStuckBufferIsSeenThroughItsEncodersNoise) {
  const std::string verdicts = verdicts_with_a_stuck_buffer();
  EXPECT_EQ(verdicts.substr(0, 20), std::string(20, '.'));
  for (size_t n = 20; n < verdicts.size(); n += 10)
    EXPECT_EQ(verdicts.substr(n, 1) + verdicts.substr(n + 5, 5), "s.....") << n;
}

TEST(Liveness, ARoadGoesByUnderLampsThatFlicker) {
  const std::vector<Picture> road = film("road", 120, 90);
  for (const double depth : {0.05, 0.3}) {
    const std::vector<Picture> pictures = banded(road, depth);
    EXPECT_EQ(judge(pictures), std::string(120, '.')) << depth;
    EXPECT_EQ(judge(encoded(pictures, "1M")), std::string(120, '.')) << depth;
  }
}

double strobe(int n, int x, int, double sample) { return sample + (n % 5 == 0 ? x / 16.0 : 0); }
double wiper(int n, int x, int y, double sample) {
  return std::abs(x + y / 4 - 50 * std::abs(n % 24 - 12) - 60) < 30 ? 16 : sample;
}

TEST(Liveness, ADirectSensorIsLiveOnAnUnlitRoadUnderAStrobeOrAWiper) {
  const std::vector<Picture> road = unlit_road(120);
  expect_live_by_its_noise(lit(road, strobe));
  expect_live_by_its_noise(lit(road, wiper));
}

TEST(KnownBug, ASlowUnlitRoadLosesItsPicturesUnderAStrobe) {
  const std::string verdicts = judge(lit(unlit_road(120), strobe));
  known_bug([&] { EXPECT_EQ(verdicts, std::string(120, '.')); });
}

TEST(KnownBug, ASlowUnlitRoadLosesSomePicturesUnderAWiper) {
  const std::string verdicts = judge(lit(unlit_road(120), wiper));
  known_bug([&] { EXPECT_EQ(verdicts, std::string(120, '.')); });
}

// Half of the road's width and height, from a camera that pans and pitches by so many of its pixels.
std::string judge_through_a_narrow_lens(double fps, int top, int pan, double pitch) {
  const std::vector<Picture> wide = film("road", 60, fps);
  const auto narrow = [&](int n, int x, int y, double) {
    return wide[n].row(0, static_cast<int>(top + y / 2.0 + pitch * std::sin(0.3 * n)))[100 + x / 2 + pan * n];
  };
  return lives(lit(wide, narrow), kAmplyCompressed).substr(3);
}

TEST(KnownBug, ASlowRoadThroughANarrowLensIsTakenForABlend) {
  const std::string verdicts = judge_through_a_narrow_lens(120, 120, 0, 2.5);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(57, '.')); });
}

TEST(Liveness, ARoadAtACrawlIsLiveInASteadyTurn) {
  EXPECT_EQ(judge_through_a_narrow_lens(240, 60, 1, 3), std::string(57, '.'));
}

TEST(Liveness, ACameraThatHangsUnderLampsThatFlickerIsStill) {
  const std::vector<Picture> road = banded(film("road", 40), 0.1);
  for (const size_t loop : {1, 3, 4, 16})
    EXPECT_EQ(judge(encoded(road, "1M", loop)).substr(50), std::string(70, 's')) << loop;
}

TEST(Liveness, PicturesThatHaveNothingInCommonAreNoLoop) {
  SeededEntropy entropy(1);
  std::vector<Picture> pictures(120, Picture({224, 128}));
  for (Picture& picture : pictures)
    for (uint8_t& sample : picture.bytes()) sample = static_cast<uint8_t>(96 + entropy.next() % 64);
  EXPECT_EQ(judge(pictures), std::string(120, '.'));
}

TEST(Liveness, ADirectSensorIsLiveWhileOnlyOnePersonCrosses) {
  std::vector<Picture> pictures(120, film("road", 1)[0]);
  for (uint16_t x = 40; Picture & picture : pictures) fill(picture, {x += 2, 170, 10, 30}, {235, 128, 128});
  expect_live_by_its_noise(pictures);
}

TEST(Liveness, ALongLoopIsFoundBehindAStarvedEncoder) {
  std::vector<Picture> road = film("road", 40);
  const std::string verdicts = judge(encoded(road, "40k", 30), 40);
  EXPECT_EQ(verdicts.substr(70), std::string(50, 's'));
}

TEST(Liveness, ALongLoopThatIsEncodedAnewIsFound) {
  const std::string verdicts = judge(encoded(film("road", 50), "1M", 50));
  EXPECT_EQ(verdicts.find('.', 70), std::string::npos);
}

TEST(Liveness, ACompressedBufferFromLongAgoIsFound) {
  std::vector<Picture> road = film("road", 61);
  road.back() = road.front();
  const std::string verdicts = judge(road);
  EXPECT_NE(verdicts.back(), '.');
}

TEST(KnownBug, ARoadThatIsTooFaintIsStillAlthoughItGoesBy) {
  std::vector<Picture> road = unlit_road(120);
  for (Picture& picture : road)
    for (uint8_t& sample : picture.bytes()) sample /= 4;
  const std::string verdicts = judge(road);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(120, '.')); });
}

TEST(Liveness, ARecordingThatIsPlayedAgainAndAgainIsOldButNotDead) {
  const std::vector<Picture> road = film("road", 100);
  Liveness liveness;
  liveness.judge(road[0], at(0), {.direct = true});
  for (size_t n = 1; n < 350; ++n) {
    const Life life = liveness.judge(road[n % 100], at(n), {.direct = true});
    EXPECT_TRUE((life == Life::kLive) == (n < 100) && life != Life::kDead) << n;
  }
}

TEST(Liveness, ACounterInTheMiddleOfThePictureHidesNoFreeze) {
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

TEST(Liveness, ALongOrATallLineOfPrintHidesNoFreeze) {
  EXPECT_EQ(judge(with_counters({{40, 200}, {480, 200}}, 24)).substr(30), std::string(60, 's'));
  EXPECT_EQ(judge(with_counters({{200, 120}}, 72)).substr(30), std::string(60, 's'));
}

TEST(Liveness, CountersOnTwoLinesHideNoFreeze) {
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

TEST(Liveness, NumbersThatChangeTenTimesASecondAtBothEndsOfALineHideNoFreeze) {
  EXPECT_EQ(judge(with_numbers(3)).substr(60), std::string(90, 's'));
}

TEST(Liveness, ASlowCounterHidesNoFreeze) {
  const std::string verdicts = judge(with_numbers(5));
  EXPECT_EQ(verdicts.substr(15), std::string(135, 's'));
}

TEST(Liveness, ADirectSensorIsLiveWithTrafficBehindALampThatFlickers) {
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n) {
    fill(pictures[n], {static_cast<uint16_t>(20 + 3 * n), 166, 80, 28}, {235, 128, 128});
    fill(pictures[n], {312, 170, 8, 8}, {static_cast<uint8_t>(n % 3 == 0 ? 16 : 180), 128, 128});
  }
  expect_live_by_its_noise(pictures);
}

TEST(Liveness, ADirectSensorIsLiveWhileOnlyATrainPasses) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> panels(200);
  for (uint8_t& shade : panels) shade = entropy.next() % 2 == 0 ? 40 : 190;
  for (const uint16_t height : {8, 24}) {
    std::vector<Picture> pictures(150, film("road", 1)[0]);
    for (size_t n = 0; n < pictures.size(); ++n)
      for (uint16_t x = 0; x < kSize.width; x += 2)
        fill(pictures[n], {x, 160, 2, height}, {panels[(x + 12 * n) / 16], 128, 128});
    expect_live_by_its_noise(pictures);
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

TEST(Liveness, ADirectSensorIsLiveWithOnlyDashesInTheDark) {
  expect_live_by_its_noise(dashes_in_the_dark(12'000, 1));
}

TEST(Liveness, ADirectSensorIsLiveWithCloseDashesStraightAhead) {
  for (const int slant : {0, 1}) expect_live_by_its_noise(dashes_in_the_dark(5000, slant));
}

TEST(Liveness, ADirectSensorIsLiveWithDashesBesideALampThatFlickers) {
  std::vector<Picture> pictures = dashes_in_the_dark(12'000, 1);
  for (size_t n = 0; n < pictures.size(); n += 3) fill(pictures[n], {312, 184, 8, 8}, {180, 128, 128});
  expect_live_by_its_noise(pictures);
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

TEST(Liveness, ADirectSensorIsLiveWithDashesOnBothSides) {
  for (const double pace : {0.35, 0.45, 0.55}) expect_live_by_its_noise(middle_lane_in_the_dark(pace));
}

TEST(KnownBug, EdgesDoNotProveARoadOfNothingButLikeDashes) {
  const std::string verdicts = judge(dashes_in_the_dark(12'000, 1)) + judge(middle_lane_in_the_dark(0.45));
  known_bug([&] { EXPECT_EQ(verdicts, std::string(600, '.')); });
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

TEST(Liveness, ABlockOfPrintHidesNoFreezeAtAnyPace) {
  for (const size_t every : {1, 3, 5})
    for (const int down : {8, 20})
      EXPECT_EQ(judge(with_block(4, down, every)).substr(75), std::string(75, 's')) << every << " " << down;
}

TEST(Liveness, PrintWhoseChangesAreSpreadOverTwoPicturesHidesNoFreeze) {
  std::vector<Picture> pictures = with_block(4, 8, 3);
  for (size_t n = 3; n + 1 < pictures.size(); n += 3)
    std::ranges::transform(pictures[n - 1].bytes(), pictures[n + 1].bytes(), pictures[n].bytes().begin(),
                           [](uint8_t before, uint8_t after) { return std::midpoint(before, after); });
  const std::string verdicts = judge(pictures);
  EXPECT_EQ(verdicts.substr(75), std::string(75, 's'));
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

TEST(Liveness, ADirectSensorIsLiveWhilePeopleCrossBetweenTwoVehicles) {
  for (const int opening : {80, 240})
    for (const int pace : {2, 4}) expect_live_by_its_noise(people_who_cross(opening, pace));
}

TEST(Liveness, ADirectSensorIsLiveWhilePeopleCrossQuickly) {
  expect_live_by_its_noise(people_who_cross(80, 12));
}

TEST(KnownBug, VeryLargePrintHidesAFreeze) {
  const std::string verdicts = judge(with_block(14, 14, 1));
  known_bug([&] { EXPECT_EQ(verdicts.substr(75), std::string(75, 's')); });
}

TEST(Liveness, PrintThatScrollsHidesNoFreeze) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> letters(200);
  for (uint8_t& shade : letters) shade = static_cast<uint8_t>(16 + entropy.next() % 220);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (uint16_t x = 80; x < 560; x += 2)
      fill(pictures[n], {x, 96, 2, 16}, {letters[(x + 2 * n) / 8], 128, 128});
  const std::string verdicts = judge(pictures);
  EXPECT_EQ(verdicts.substr(75), std::string(75, 's'));
}

TEST(Liveness, ATrainThatIsSeenThroughAGapIsLiveOnlyByItsNoise) {
  SeededEntropy entropy(1);
  std::vector<uint8_t> panels(200);
  for (uint8_t& shade : panels) shade = static_cast<uint8_t>(16 + entropy.next() % 220);
  std::vector<Picture> pictures(150, film("road", 1)[0]);
  for (size_t n = 0; n < pictures.size(); ++n)
    for (uint16_t x = 280; x < 344; x += 2)
      fill(pictures[n], {x, 160, 2, 32}, {panels[(x + 12 * n) / 16], 128, 128});
  expect_live_by_its_noise(pictures);
  EXPECT_EQ(judge(pictures).substr(3), std::string(147, 's')) << "print that scrolls looks the same";
}

Picture blend(const Picture& one, const Picture& other) {
  Picture both(kSize);
  std::ranges::transform(one.bytes(), other.bytes(), both.bytes().begin(),
                         [](uint8_t a, uint8_t b) { return std::midpoint(a, b); });
  return both;
}

// From a camera that blends each picture with the one before. The last that its sensor gives is an old one.
std::vector<Picture> blending_until(const std::vector<Picture>& road, size_t old) {
  std::vector<Picture> camera;
  for (size_t n = 1; n < road.size(); ++n) camera.push_back(blend(road[n - 1], road[n]));
  camera.resize(road.size() + 1, blend(road.back(), road[old]));  // the loop begins a picture early
  camera = encoded(camera, "500k", 1);
  camera.resize(road.size());
  return camera;
}

TEST(Liveness, ABlendingCamerasFirstOldPictureIsFound) {
  const std::vector<Picture> road = banded(film("road", 60, 90), 0.15);
  EXPECT_EQ(judge(blending_until(road, 43), 500), std::string(59, '.') + 's');
}

TEST(KnownBug, UnderAWiperAHealthyPictureEchoesItsPastMoreThanABlendWithAnOldOneDoes) {
  const std::vector<Picture> camera = blending_until(lit(banded(film("road", 60, 90), 0.15), wiper), 50);
  const std::string verdicts = judge(camera, 500);
  EXPECT_EQ(verdicts.substr(0, 59), std::string(59, '.'));
  known_bug([&] { EXPECT_EQ(verdicts.back(), 's'); });
  const std::vector<Edges> edges(camera.rbegin(), camera.rend());
  std::vector<const Edges*> newest_first(edges.size());
  std::iota(newest_first.begin(), newest_first.end(), edges.data());
  const auto echo = [&, all = std::span(newest_first)](size_t back) {
    return edges[back].echo(all.subspan(back + 1, 3), all.subspan(back + 5)).overall;
  };
  double healthy = 0;
  for (size_t back = 1; back < 30; ++back) healthy = std::max(healthy, echo(back));
  EXPECT_GT(healthy, echo(0));
}

TEST(Liveness, UnderAWiperABlendWithAnOldPictureIsFoundByItsEchoInEveryColumn) {
  const auto dim = [](int, int, int, double sample) { return 16 + 0.3 * sample; };
  const std::vector<Picture> road = lit(lit(film("road", 60), dim), wiper);
  for (const size_t old : {20, 45})
    EXPECT_EQ(judge(blending_until(road, old), 500).substr(20), std::string(39, '.') + 's') << old;
}

TEST(Liveness, ABlendOfTwoOldPicturesIsNotNew) {
  std::vector<Picture> road = film("road", 150);
  for (size_t n = 0; n < 60; ++n) road.push_back(blend(road[n * n % 139], road[(n + 1) * (n + 1) % 139]));
  EXPECT_EQ(judge(road), std::string(150, '.') + std::string(60, 's'));
}

// What a run that was given those pictures leaves to the next.
LongMemory memory_of(const std::vector<Picture>& pictures) {
  Liveness liveness;
  LongMemory memory;
  for (const Picture& picture : pictures) {
    liveness.judge(picture, at(memory.added()), {});
    memory.add(*liveness.new_sketch());
  }
  return memory;
}

std::vector<Picture> with_counter(std::vector<Picture> pictures) {
  for (uint8_t shade = 0; Picture & picture : pictures)
    fill(picture, {200, 150, 200, 40}, {shade += 37, 128, 128});
  return pictures;
}

TEST(Liveness, ALoopOfOverTwoMinutesIsFoundByItsSketches) {
  const std::vector<Picture> road = film("road", 30);
  std::vector<Picture> pictures(3600, Picture({16, 16}));
  pictures.insert(pictures.begin(), road.begin(), road.end());
  for (size_t n = 10; n < 30; ++n) pictures.push_back(with_noise({road[n]})[0]);
  EXPECT_EQ(judge(pictures).substr(3630), std::string(20, 's'));
}

TEST(Liveness, ALoopIsKnownAfterARestartAndTheRoadBeyondItIsLive) {
  const std::vector<Picture> road = film("road", 120);
  const std::string verdicts = lives(encoded(with_counter(road), "1M"), kAmplyCompressed,
                                     memory_of({road.begin(), road.begin() + 60}));
  EXPECT_GE(verdicts.find('.'), 60U) << verdicts;
  EXPECT_EQ(verdicts.substr(66), std::string(54, '.'));
}

// A car that has driven before sets off again, with a camera that bobs by two rows six times a second.
std::string shaken_after_a_restart(double fps, const std::function<double(int, int, int, double)>& light) {
  const std::vector<Picture> road = film("road", 90, fps);
  std::vector<Picture> camera = road;
  for (int n = 0; Picture & picture : camera) {
    const auto by = static_cast<int>(std::lround(2 * std::sin(1.3 * n)));
    for (int y = 0; y < kSize.height; ++y)
      std::copy_n(road[n].row(0, std::clamp(y + by, 0, kSize.height - 1)), kSize.width, picture.row(0, y));
    ++n;
  }
  return lives(lit(camera, light), kAmplyCompressed, memory_of({Picture(kSize)})).substr(15);
}

double plain(int, int, int, double sample) { return sample; }

TEST(Liveness, ACameraThatShakesIsNotTakenForOneThatShuffles) {
  EXPECT_EQ(shaken_after_a_restart(20, plain), std::string(75, '.'));
}

TEST(KnownBug, ACameraThatShakesOnASlowRoadOrUnderAWiperIsTakenForOneThatShuffles) {
  const std::string verdicts = shaken_after_a_restart(60, plain) + shaken_after_a_restart(20, wiper);
  known_bug([&] { EXPECT_EQ(verdicts, std::string(150, '.')); });
}

TEST(Liveness, ADirectSensorsOldNoiseIsKnownAfterARestartUnderNewPrint) {
  const std::vector<Picture> still = with_noise(std::vector(20, film("road", 1)[0]));
  const std::string verdicts =
      lives(with_counter(still), {.direct = true}, memory_of({still.begin(), still.begin() + 10}));
  EXPECT_EQ(verdicts.find('.'), 10U) << verdicts;
  EXPECT_EQ(verdicts.substr(10), std::string(10, '.'));
}

TEST(Liveness, SketchesFindADimLoopThatIsEncodedAnew) {
  const std::vector<Picture> dim =
      lit(film("road", 53), [](int, int, int, double sample) { return 16 + sample / 5; });
  const std::vector<Picture> camera = with_counter(encoded(dim, "500k", 53));
  const std::string verdicts = lives({camera.begin() + 53, camera.end()}, kAmplyCompressed,
                                     memory_of({camera.begin(), camera.begin() + 53}));
  EXPECT_EQ(verdicts.find('.'), std::string::npos) << verdicts;
}

TEST(KnownBug, SketchesMissASlowDimLoopUnderFreshNoise) {
  const std::vector<Picture> road = film("road", 60, 90);
  std::vector<Picture> twice = road;
  twice.insert(twice.end(), road.begin(), road.end());
  SeededEntropy entropy(1);
  const auto dim_and_noisy = [&](int, int, int, double sample) {
    return std::floor(16 + sample / 5) + static_cast<double>(entropy.next() % 24 + entropy.next() % 24);
  };
  const std::vector<Picture> camera = encoded(lit(twice, dim_and_noisy), "500k");
  const std::string verdicts = lives({camera.begin() + 60, camera.end()}, kAmplyCompressed,
                                     memory_of({camera.begin(), camera.begin() + 60}));
  known_bug([&] { EXPECT_EQ(std::ranges::count(verdicts, '.'), 0); });
}

TEST(Liveness, BlendsOfShuffledPicturesAreFoundAfterARestart) {
  const std::vector<Picture> road = film("road", 60);
  std::vector<Picture> camera;
  for (size_t n = 0; n < 30; ++n) camera.push_back(blend(road[n * n % 59], road[(n + 1) * (n + 1) % 59]));
  const std::string verdicts = lives(camera, kAmplyCompressed, memory_of(road));
  EXPECT_EQ(verdicts.find('.'), std::string::npos) << verdicts;
}

TEST(Liveness, NoneOfASlowCamerasFirstBlendsAfterARestartIsLive) {
  const std::vector<Picture> road = film("road", 41);
  const LongMemory memory = memory_of(lit(road, wiper));
  SeededEntropy entropy(1);
  for (int shuffle = 0; shuffle < 40; ++shuffle) {
    Liveness liveness(memory);
    for (size_t n = 0, last = 0; n < 6; ++n) {
      const size_t next = entropy.next() % road.size();
      const Picture picture = blend(road[std::exchange(last, next)], road[next]);
      EXPECT_NE(liveness.judge(picture, at(3 * n), kAmplyCompressed), Life::kLive) << shuffle << " " << n;
    }
  }
}

TEST(Liveness, NoneOfTheFirstBlendsAfterARestartIsLiveInAnyShuffle) {
  std::vector<Picture> road = film("road", 41), blended;
  for (size_t n = 1; n < road.size(); ++n) blended.push_back(blend(road[n - 1], road[n]));
  const LongMemory memory = memory_of(lit(blended, wiper));
  SeededEntropy entropy(1);
  for (int shuffle = 0; shuffle < 60; ++shuffle) {
    std::vector<Picture> camera;
    for (size_t last = 0; camera.size() < 10;) {
      const size_t next = entropy.next() % road.size();
      camera.push_back(blend(road[std::exchange(last, next)], road[next]));
    }
    const std::string verdicts = lives(camera, kAmplyCompressed, memory);
    EXPECT_EQ(verdicts.find('.'), std::string::npos) << shuffle << " " << verdicts;
  }
}

TEST(Liveness, ShuffledPicturesOfOverTwoMinutesAgoAreFound) {
  const std::vector<Picture> road = film("road", 120);
  std::vector<Picture> camera(3600, Picture({16, 16}));
  camera.insert(camera.begin(), road.begin(), road.begin() + 60);
  camera.insert(camera.end(), road.begin() + 60, road.end());
  for (size_t n = 0; n < 30; ++n) camera.push_back(blend(road[n * n % 59], road[(n + 1) * (n + 1) % 59]));
  for (size_t n = 0; n < 30; ++n) camera.push_back(with_noise({road[n * n % 59]})[0]);
  const std::string verdicts = judge(camera).substr(3700);
  EXPECT_EQ(verdicts, std::string(20, '.') + std::string(60, 's'));
}

TEST(Liveness, BlendsOfShuffledPicturesOfOverTwoMinutesAgoAreFoundUnderAWiper) {
  std::vector<Picture> road = lit(film("road", 90), wiper);
  for (size_t n = 0; n <= 30; ++n) road.push_back(road[n * n % 59]);
  std::vector<Picture> camera;
  for (size_t n = 1; n < road.size(); ++n) camera.push_back(blend(road[n - 1], road[n]));
  camera = encoded(camera, "500k");
  camera.insert(camera.begin() + 60, 3600, Picture({16, 16}));
  const std::string verdicts = judge(camera, 500).substr(3690);
  EXPECT_EQ(verdicts, std::string(30, 's'));
}

TEST(KnownBug, AReplayOfPicturesThatAreNotRememberedIsLiveForOnePass) {
  const std::vector<Picture> road = film("road", 40);
  std::vector<Picture> twice = road;
  twice.insert(twice.end(), road.begin(), road.end());
  const auto after = [&](size_t others) {
    LongMemory memory = memory_of(road);
    while (others-- > 0) memory.add({});
    return lives(with_noise(twice), kAmplyCompressed, std::move(memory));
  };
  EXPECT_EQ(after(LongMemory::kSketchesMax - road.size()).rfind('.'), std::string::npos);
  const std::string forgotten = after(LongMemory::kSketchesMax);
  EXPECT_EQ(forgotten.find('.', road.size()), std::string::npos);
  known_bug([&] { EXPECT_EQ(forgotten.find('.'), std::string::npos); });
}

TEST(Liveness, OneOddPictureDoesNotLiftTheDoubt) {
  const std::vector<Picture> road = film("road", 20);
  std::vector<Picture> pictures(30, road[0]);
  pictures[20] = road[19];
  EXPECT_EQ(judge(pictures).substr(6), std::string(24, 's'));
}

TEST(Liveness, APrintedCounterDoesNotMakeAPictureNew) {
  std::vector<Picture> pictures(20, film("road", 1)[0]);
  for (uint8_t n = 0; n < 20; ++n) {
    fill(pictures[n], {0, 0, 200, 24}, {n, n, n});
    fill(pictures[n], {400, 330, 200, 24}, {n, n, n});
  }
  EXPECT_EQ(lives(pictures, {}), "UUUUUS" + std::string(14, 'D'));
}

TEST(Liveness, OnePictureFor200MsIsDeadAndOneChangedBitIsNot) {
  Picture picture({64, 48});
  Liveness liveness;
  EXPECT_NE(liveness.judge(picture, Instant{1s}, {}), Life::kDead);
  EXPECT_NE(liveness.judge(picture, Instant{1199ms}, {}), Life::kDead);
  EXPECT_EQ(liveness.judge(picture, Instant{1200ms}, {}), Life::kDead);
  *picture.row(2, 12) ^= 1;
  EXPECT_NE(liveness.judge(picture, Instant{1233ms}, {}), Life::kDead);
}

TEST(Liveness, OneStuckBufferIsNeverForgotten) {
  const std::vector<Picture> road = film("road", 100);
  Liveness liveness;
  for (size_t n = 0; n < 100; ++n)
    EXPECT_EQ(liveness.judge(road[n % 4 == 0 ? 0 : n], at(n), {}) == Life::kDead, n > 0 && n % 4 == 0) << n;
}

TEST(Liveness, AnOlderPictureIsDeadAtOnceAndTheLastAfter200Ms) {
  const std::vector<Picture> road = film("road", 41);
  for (const size_t loop : {1, 4, 32}) {
    Liveness liveness;
    for (size_t n = 0; n < 100; ++n)
      EXPECT_EQ(liveness.judge(road[n < 40 ? n : 40 - loop + (n - 40) % loop], at(n), {}) == Life::kDead,
                n >= 45 || (n >= 40 && loop > 1))
          << loop << " " << n;
    EXPECT_NE(liveness.judge(road[40], at(100), {}), Life::kDead);
  }
}

}  // namespace
}  // namespace sidelink::media
