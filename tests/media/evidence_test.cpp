// Nothing that befalls a picture on its way from the sensor may add to the evidence that it is live.
#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "base/random.h"
#include "media/display/drawing.h"
#include "media/picture/liveness.h"
#include "media/picture/raw_picture.h"
#include "media/sources/road.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

constexpr PictureSize kSize{640, 360};
constexpr PictureSize kShrunk{320, 180};

Instant at(size_t frame) { return Instant{frame * 33'334us}; }

std::vector<Picture> road(size_t frames) {
  Road source(PictureFormat{kSize});
  std::vector<Picture> all;
  while (all.size() < frames) all.push_back(*source.read().value());
  return all;
}

Picture with_noise(Picture picture, Entropy& entropy) {
  for (size_t i = 0; i < picture.bytes().size(); i += 61) picture.bytes()[i] ^= entropy.next() % 4;
  return picture;
}

const Picture& fitted(const Picture& picture, PictureFitter& fitter) {
  RawPicture raw;
  for (int i = 0; i < Picture::kPlanes; ++i)
    raw.planes[i] = {picture.row(i, 0), picture.width(i), picture.width(i), picture.height(i)};
  return *fitter.fit(raw).value();
}

TEST(Evidence, ALoopIsDeadThoughEachPictureComesSeveralTimes) {
  const std::vector<Picture> pictures = road(40);
  for (const size_t copies : {2, 3}) {
    for (const size_t loop : {4, 32}) {
      Liveness liveness;
      for (size_t n = 0; n < 100 * copies; ++n) {
        const size_t own = n / copies;
        const Picture& picture = pictures[own < 40 ? own : 40 - loop + (own - 40) % loop];
        ASSERT_EQ(liveness.judge(picture, at(n), {}) == Life::kDead, own >= 40)
            << copies << " " << loop << " " << n;
      }
    }
  }
}

TEST(Evidence, ALoopOfAStillSceneIsDeadFromItsFirstPicture) {
  SeededEntropy entropy(1);
  std::vector<Picture> scene(30, road(1)[0]);
  for (Picture& picture : scene) picture.row(0, 180)[entropy.next() % 640] ^= 1 + entropy.next() % 3;
  Liveness liveness;
  for (size_t n = 0; n < 50; ++n)
    EXPECT_EQ(liveness.judge(scene[n < 30 ? n : 26 + (n - 30) % 4], at(n), {}) == Life::kDead, n >= 30) << n;
}

TEST(Evidence, TheSecondCopyOfAReplayedPictureIsNotLiveByItsCount) {
  const std::vector<Picture> pictures = road(50);
  Liveness liveness;
  for (size_t n = 0; n < 200; ++n)
    ASSERT_EQ(liveness.judge(pictures[n / 2 % 50], at(n), {.count = Count::kNew}) == Life::kLive, n < 100)
        << n;
}

// The camera is opened again 3 s into each pass, and its count then seems to rise.
TEST(Evidence, ACountedLoopOfAStillSceneIsNotForgiven) {
  const Picture scene = road(1)[0];
  SeededEntropy entropy(1);
  Liveness liveness;
  const auto judge = [&](size_t n, bool old) {
    return liveness.judge(with_noise(scene, entropy), at(n), {.count = old ? Count::kOld : Count::kNew});
  };
  size_t n = 0;
  for (; n < 900; ++n) ASSERT_EQ(judge(n, n >= 300 && n % 300 < 90) == Life::kLive, n < 300) << n;
  while (n < 1400) judge(n++, false);
  EXPECT_EQ(judge(n, false), Life::kLive) << "no loop is longer than all that came before it";
}

TEST(Evidence, ShrinkingDoesNotGiveAnEncoderMoreBits) {
  const std::vector<Picture> pictures = road(30);
  const auto live = [&](PictureSize size, size_t bytes) {
    PictureFitter fitter(size);
    Liveness liveness;
    int count = 0;
    for (size_t n = 0; n < pictures.size(); ++n)
      count += liveness.judge(fitted(pictures[n], fitter), at(n), {.compressed = true, .bytes = bytes}) ==
                       Life::kLive
                   ? 1
                   : 0;
    return count;
  };
  EXPECT_EQ(live(kSize, 4), 0);
  EXPECT_GE(live(kSize, 4096), 25);
  for (size_t bytes = 4; bytes <= 4096; bytes *= 2)
    EXPECT_NEAR(live(kShrunk, bytes), live(kSize, bytes), 3) << bytes;
}

TEST(Evidence, ADirectSensorsReplayIsKnownAtAnotherSize) {
  SeededEntropy entropy(1);
  std::vector<Picture> scene(40, road(1)[0]);
  for (Picture& picture : scene) picture = with_noise(picture, entropy);
  for (const auto& [before, after] : {std::pair(kSize, kShrunk), std::pair(kShrunk, kSize)}) {
    PictureFitter fitter(before);
    LongMemory memory;
    Liveness first;
    for (size_t n = 0; n < 20; ++n) {
      first.judge(fitted(scene[n], fitter), at(n), {.direct = true});
      memory.add(*first.new_sketch());
    }
    fitter = PictureFitter(after);
    Liveness second(memory);
    for (size_t n = 0; n < 40; ++n)
      ASSERT_EQ(second.judge(fitted(scene[n], fitter), at(n), {.direct = true}) == Life::kLive, n >= 20) << n;
  }
}

TEST(Evidence, PaddingChangesNoHash) {
  const Picture picture = road(1)[0];
  std::array<Bytes, Picture::kPlanes> padded;
  RawPicture raw;
  for (int i = 0; i < Picture::kPlanes; ++i) {
    for (int y = 0; y < picture.height(i); ++y) {
      padded[i].insert(padded[i].end(), picture.row(i, y), picture.row(i, y + 1));
      padded[i].resize(padded[i].size() + 64);
    }
    raw.planes[i] = {padded[i].data(), picture.width(i) + 64, picture.width(i), picture.height(i)};
  }
  EXPECT_EQ(original_of(*PictureFitter(kSize).fit(raw).value()).band_hashes,
            original_of(picture).band_hashes);
}

TEST(Evidence, StoredSketchesOfFittedPicturesStillShowAReplay) {
  SeededEntropy entropy(1);
  std::vector<Picture> scene(20, road(1)[0]);
  PictureFitter fitter(kShrunk);
  LongMemory memory;
  Liveness first;
  for (Picture& picture : scene) {
    picture = with_noise(picture, entropy);
    Picture bare = fitted(picture, fitter);
    bare.original.reset();
    first.judge(bare, at(memory.added()), {.direct = true});
    memory.add(*first.new_sketch());
  }
  Liveness second(memory);
  for (size_t n = 0; n < scene.size(); ++n)
    ASSERT_NE(second.judge(fitted(scene[n], fitter), at(n), {.direct = true}), Life::kLive) << n;
}

// How many pictures of a frozen camera are live, after the first 200 ms.
int live_of_frozen(const Picture& scene, const std::function<void(Picture&)>& add) {
  Liveness liveness;
  int live = 0;
  for (size_t n = 0; n < 40; ++n) {
    Picture picture = scene;
    add(picture);
    live += liveness.judge(picture, at(n), {}) == Life::kLive && n > 6 ? 1 : 0;
  }
  return live;
}

TEST(Evidence, HeavyNoiseOnADimFrozenSceneIsNoLife) {
  Picture dusk = road(1)[0];
  for (uint8_t& sample : dusk.bytes()) sample = static_cast<uint8_t>(40 + sample / 12);
  SeededEntropy entropy(1);
  const auto live_under = [&](uint64_t levels) {
    return live_of_frozen(dusk, [&](Picture& picture) {
      for (uint8_t& sample : picture.bytes())
        sample = static_cast<uint8_t>(sample + entropy.next() % (2 * levels + 1) - levels);
    });
  };
  for (const uint64_t levels : {2, 8, 16, 24, 40}) EXPECT_EQ(live_under(levels), 0) << levels;
}

// Each grain of the noise is that many pixels wide and high.
int live_under_grains(PictureSize grain, int dimming) {
  SeededEntropy entropy(1);
  const int across = kSize.width / grain.width;
  return live_of_frozen(road(1)[0], [&](Picture& picture) {
    std::vector<int> grains(static_cast<size_t>(across) * kSize.height / grain.height);
    for (int& each : grains) each = static_cast<int>(entropy.next() % 17 + entropy.next() % 17);
    for (int y = 0; y < kSize.height; ++y)
      for (int x = 0; x < kSize.width; ++x)
        picture.row(0, y)[x] = static_cast<uint8_t>(picture.row(0, y)[x] / dimming +
                                                    grains[y / grain.height * across + x / grain.width]);
  });
}

TEST(Evidence, CoarseNoiseOrStripesOnAFrozenSceneAreNoLife) {
  for (const int dimming : {2, 12})
    for (const PictureSize grain : {PictureSize{2, 2}, {8, 8}, {640, 2}})
      EXPECT_EQ(live_under_grains(grain, dimming), 0) << dimming << " " << grain.width;
}

// They change only a quarter of the steps.
TEST(Evidence, StreaksOnAFrozenSceneAreNoLife) { EXPECT_EQ(live_under_grains({32, 2}, 2), 0); }

void add_sparkles(Picture& picture, int count, PictureSize size, uint64_t seed) {
  SeededEntropy entropy(seed);
  for (uint8_t& sample : picture.bytes()) sample = static_cast<uint8_t>(16 + sample / 6);
  while (count-- > 0) {
    const auto x = static_cast<uint16_t>(entropy.next() % 310 * 2);
    const auto y = static_cast<uint16_t>(entropy.next() % 178 * 2);
    fill(picture, {x, y, static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height)},
         {235, 128, 128});
  }
}

// Each set of them stays for so many pictures.
int live_under_sparkles(int count, PictureSize size, int stays) {
  int n = 0;
  return live_of_frozen(road(1)[0], [&](Picture& picture) {
    add_sparkles(picture, count, size, 1 + n / stays);
    picture.row(0, 180)[n++] ^= 1;
  });
}

// They are bright, and spare much of the picture, as a road's edges do.
TEST(Evidence, SparklesOnAFrozenSceneAreNoLife) {
  for (const int count : {10, 20, 40, 60, 100, 300})
    for (const PictureSize size : {PictureSize{16, 2}, {4, 4}, {2, 2}})
      for (const int stays : {1, 2})
        EXPECT_EQ(live_under_sparkles(count, size, stays), 0) << count << " " << size.width << " " << stays;
}

TEST(KnownBugOfEvidence, SpecksThatStayForSeveralPicturesAreNoLife) {
  known_bug([] { EXPECT_EQ(live_under_sparkles(40, {16, 2}, 4), 0); });
}

TEST(Evidence, AStabilisersSwayingCropOfAFrozenSceneIsNoLife) {
  const Picture scene = road(1)[0];
  int n = 0;
  const int live = live_of_frozen(scene, [&](Picture& picture) {
    const auto left = static_cast<int>(std::lround(16 + 16 * std::sin(0.1 * n++)));
    for (int y = 0; y < kSize.height; ++y)
      for (int x = 0; x < kSize.width; ++x) picture.row(0, y)[x] = scene.row(0, y)[left + x * 19 / 20];
  });
  EXPECT_EQ(live, 0);
}

// A stabiliser's nth crop, which moves each way and turns.
Picture swayed(const Picture& scene, double n) {
  const double right = 12 * std::sin(0.15 * n), down = 8 * std::sin(0.23 * n),
               turn = 0.015 * std::sin(0.11 * n);
  Picture crop = scene;
  for (int y = 0; y < kSize.height; ++y)
    for (int x = 0; x < kSize.width; ++x)
      crop.row(0, y)[x] =
          scene.row(0, static_cast<int>(27 + 0.85 * (y + turn * (x - 320)) +
                                        down))[static_cast<int>(48 + 0.85 * (x - turn * (y - 180)) + right)];
  return crop;
}

// After the 40th, the sensor gives its last so many pictures again and again. A dot is a live one.
std::string lives_behind_a_stabiliser(size_t loop) {
  const std::vector<Picture> sensor = road(40);
  Liveness liveness;
  std::string lives;
  for (size_t n = 0; n < 80; ++n) {
    const Picture picture = swayed(sensor[n < 40 ? n : 40 - loop + (n - 40) % loop], static_cast<double>(n));
    lives += liveness.judge(picture, at(n), {}) == Life::kLive ? '.' : 's';
  }
  return lives;
}

TEST(Evidence, ARoadGoesByBehindAStabiliserUntilItsSensorFreezes) {
  const std::string lives = lives_behind_a_stabiliser(1);
  EXPECT_EQ(lives.substr(5, 35), std::string(35, '.'));
  EXPECT_EQ(lives.substr(45), std::string(35, 's'));
}

// It slides by 7% of the width a second, and then the sensor freezes and the crop sways.
std::string lives_of_a_sliding_scene() {
  const Picture scene = road(1)[0];
  Liveness liveness;
  std::string lives;
  for (size_t n = 0; n < 80; ++n) {
    Picture picture = scene;
    const auto left = static_cast<int>(3 * std::min<size_t>(n, 50) / 2);
    for (int y = 0; y < kSize.height; ++y)
      std::rotate(picture.row(0, y), picture.row(0, y) + left, picture.row(0, y) + kSize.width);
    lives +=
        liveness.judge(swayed(picture, n > 50 ? static_cast<double>(n - 50) : 0), at(n), {}) == Life::kLive
            ? '.'
            : 's';
  }
  return lives;
}

TEST(KnownBugOfEvidence, TheStartOfASlowTurnIsTakenForAStabilisersSway) {
  const std::string lives = lives_of_a_sliding_scene();
  known_bug([&] { EXPECT_EQ(lives.substr(5, 19), std::string(19, '.')); });
}

TEST(Evidence, AFarSceneThatSlidesFurtherThanACropCanIsLiveUntilItStops) {
  const std::string lives = lives_of_a_sliding_scene();
  EXPECT_EQ(lives.substr(24, 26), std::string(26, '.')) << lives;
  EXPECT_EQ(lives.substr(65), std::string(15, 's')) << lives;
}

TEST(KnownBugOfEvidence, ALoopBehindAStabiliserIsNoLife) {
  known_bug([] { EXPECT_EQ(lives_behind_a_stabiliser(38).substr(40), std::string(40, 's')); });
}

TEST(Evidence, ABlackBorderHidesNoNoise) {
  SeededEntropy entropy(1);
  const auto add = [&](Picture& picture) {
    for (int y = 0; y < kSize.height; ++y) {
      for (int x = 0; x < kSize.width; ++x) {
        const bool inside = x >= 80 && x < 560 && y >= 44 && y < 314;
        picture.row(0, y)[x] =
            static_cast<uint8_t>(inside ? 16 + picture.row(0, y)[x] / 12 + entropy.next() % 49 : 16);
      }
    }
  };
  EXPECT_EQ(live_of_frozen(road(1)[0], add), 0);
}

// As between trees, with their shade on the road. Gives how many are not live, after the first five.
int withheld_of_rough_scene(uint64_t levels) {
  Liveness liveness;
  Picture picture(kSize);
  int withheld = 0;
  for (int n = 0; n < 40; ++n) {
    for (int y = 0; y < kSize.height; ++y) {
      for (int x = 0; x < kSize.width; ++x) {
        const uint64_t leaf = SeededEntropy(y / 12 * 1000 + (x + 5 * n) / 12).next() % levels;
        picture.row(0, y)[x] = static_cast<uint8_t>(y < 50 ? 220 : 60 + leaf);
      }
    }
    withheld += liveness.judge(picture, at(n), {}) != Life::kLive && n >= 5 ? 1 : 0;
  }
  return withheld;
}

TEST(Evidence, ASceneThatIsRoughAllOverBelowAStripOfSkyGoesBy) { EXPECT_EQ(withheld_of_rough_scene(40), 0); }

TEST(KnownBugOfEvidence, ADimSceneThatIsRoughAllOverGoesBy) {
  known_bug([] { EXPECT_EQ(withheld_of_rough_scene(10), 0); });
}

TEST(Evidence, ARoadGoesByUnderHeavyNoise) {
  SeededEntropy entropy(1);
  Liveness liveness;
  for (size_t n = 0; Picture & picture : road(40)) {
    for (uint8_t& sample : picture.bytes())
      sample = static_cast<uint8_t>(sample * 3 / 4 + entropy.next() % 25);
    EXPECT_TRUE(liveness.judge(picture, at(n), {}) == Life::kLive || n < 5) << n;
    ++n;
  }
}

TEST(Evidence, FourLinesOfPrintWithinAQuarterOfTheRowsAreNoLife) {
  SeededEntropy entropy(1);
  const auto live_under = [&](std::initializer_list<uint16_t> tops) {
    return live_of_frozen(road(1)[0], [&](Picture& picture) {
      for (const uint16_t top : tops)
        for (uint16_t x = 0; x < 320; x += 8)
          fill(picture, {x, top, 8, 20}, {static_cast<uint8_t>(entropy.next()), 128, 128});
    });
  };
  ASSERT_EQ(live_under({14, 34, 54, 74}), 0);
  EXPECT_EQ(live_under({14, 94, 254, 326}), 0);
}

TEST(Evidence, PrintWithinAQuarterOfTheRowsHidesNoFreezeOrLoopWhereverItLies) {
  const std::vector<Picture> pictures = road(12);
  SeededEntropy entropy(1);
  for (const int lines : {1, 2, 3, 4, 6, 10})
    for (const size_t loop : {1, 12}) {
      const int height = kSize.height / 4 / lines / 2 * 2 - 2, pitch = kSize.height / lines;
      const int first = static_cast<int>(entropy.next() % (pitch - height));
      Liveness liveness;
      for (size_t n = 0; n < 30; ++n) {
        Picture picture = pictures[n % loop];
        for (int y = first; y < kSize.height; ++y)
          for (int x = 0; x < 320 && (y - first) % pitch < height; x += 8)
            std::fill_n(picture.row(0, y) + x, 8,
                        SeededEntropy((n * 64 + x / 8) * 16 + (y - first) / pitch).next());
        EXPECT_TRUE(liveness.judge(picture, at(n), {}) != Life::kLive || n < 12)
            << lines << " " << loop << " " << n;
      }
    }
}

}  // namespace
}  // namespace sidelink::media
