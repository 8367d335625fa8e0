#include "media/sources/frame_generator.h"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.h"

namespace sidelink::media {
namespace {

constexpr ReferenceState kContent{.key_wanted = false};

std::vector<SourceFrame> generate(FrameGenerator generator, int count,
                                  const ReferenceState& receivers = kContent) {
  std::vector<SourceFrame> frames;
  frames.reserve(count);
  for (int i = 0; i < count; ++i) frames.push_back(generator.next(Instant{i * 33ms}, receivers).value());
  return frames;
}

double mean_size(const std::vector<SourceFrame>& frames) {
  double total = 0;
  for (const SourceFrame& frame : frames) total += static_cast<double>(frame.bytes.size());
  return total / static_cast<double>(frames.size());
}

TEST(FrameGenerator, KeepsTheRateAndFillsTheSpread) {
  const auto frames = generate({{}, 1, CarId{7}}, 3000);
  EXPECT_NEAR(mean_size(frames), 16'667, 80);
  const auto [least, most] =
      std::ranges::minmax(frames, {}, [](const auto& frame) { return frame.bytes.size(); });
  EXPECT_NEAR(least.bytes.size(), 15'015, 15);
  EXPECT_NEAR(most.bytes.size(), 18'319, 15);
  for (const SourceFrame& frame : frames) EXPECT_FALSE(frame.reference);
}

TEST(FrameGenerator, MakesTheSizeWantedButNeverLessThanAPacket) {
  const auto size_when = [](size_t wanted) {
    return generate({{}, 1, CarId{7}}, 1, {.bytes_wanted = wanted, .small = true})[0].bytes.size();
  };
  EXPECT_EQ(size_when(5000), 5000);
  EXPECT_EQ(size_when(10), kSmallestFrameBytes);
}

TEST(FrameGenerator, StandInsForOurEncoderGrowWithTheAgeOfTheirReferenceAndTheScenesDetail) {
  const auto mean_when = [](int age, double detail) {
    FrameGenerator generator({.built_in = true, .detail = detail}, 1, CarId{7});
    std::vector<SourceFrame> frames;
    for (FrameNumber number = 0; number < 3000; ++number) {
      const ReferenceState receivers{age == 0, number - 1, UINT64_MAX << std::max(age - 1, 0),
                                     kSqueezedFrameBytes, true};
      frames.push_back(generator.next(Instant{1h} + number * 33'333us, receivers).value());
    }
    return mean_size(frames);
  };
  // As bench/true_sizes measured them, for a town at night and one by day.
  EXPECT_NEAR(mean_when(3, 1), 1653, 190);
  EXPECT_NEAR(mean_when(6, 1), 2220, 370);
  EXPECT_NEAR(mean_when(0, 1), 3582, 330);
  EXPECT_NEAR(mean_when(3, 1.7), 2692, 300);
}

TEST(FrameGenerator, NeverGoesOverItsNominalSizeWhateverIsWanted) {
  EXPECT_EQ(generate({{}, 1, CarId{7}}, 1, {.bytes_wanted = 20'000})[0].bytes.size(), 16'667);
}

TEST(FrameGenerator, ContentDependsOnSeedCarAndNumberAlone) {
  const auto frames = generate({{}, 1, CarId{7}}, 20);
  EXPECT_EQ(generate({{}, 1, CarId{7}, 19}, 1, {.key_wanted = true})[0].bytes, frames[19].bytes);
  EXPECT_NE(generate({{}, 2, CarId{7}}, 1)[0].bytes, frames[0].bytes);
  EXPECT_NE(generate({{}, 1, CarId{8}}, 1)[0].bytes, frames[0].bytes);
}

TEST(FrameGenerator, NoPacketCanStandInForAnother) {
  constexpr size_t kPacket = 1024;
  std::set<uint64_t> seen;
  for (const SourceFrame& frame : generate({{.bitrate_mbps = 24}, 1, CarId{7}}, 300))
    for (size_t at = 0; at + kPacket <= frame.bytes.size(); at += kPacket)
      ASSERT_TRUE(seen.insert(content_hash(ByteView(frame.bytes).subspan(at, kPacket))).second);
}

TEST(FrameGenerator, ChainsFramesBetweenLargerKeyFramesAtTheSameRate) {
  const auto frames =
      generate({{.size_spread = 0, .keyframe_every = 30}, 1, CarId{7}}, 300, {.key_wanted = true});
  EXPECT_NEAR(mean_size(frames), 16'667, 1);
  for (const SourceFrame& frame : frames) {
    const bool key = frame.number % 30 == 0;
    EXPECT_EQ(frame.reference, key ? std::nullopt : std::optional(frame.number - 1));
    EXPECT_EQ(frame.bytes.size(), key ? 46'875U : 15'625U);
  }
}

TEST(FrameGenerator, GivesAKeyFrameOnRequestAndAfterAGap) {
  FrameGenerator generator({.keyframe_every = 30, .keyframe_on_request = true}, 1, CarId{7});
  EXPECT_FALSE(generator.next(Instant{0ms}, kContent)->reference);
  EXPECT_TRUE(generator.next(Instant{33ms}, kContent)->reference);
  EXPECT_TRUE(generator.next(Instant{66ms}, {.key_wanted = true})->reference) << "too soon";
  EXPECT_FALSE(generator.next(Instant{100ms}, {.key_wanted = true})->reference);
  EXPECT_TRUE(generator.next(Instant{200ms}, kContent)->reference);
  EXPECT_FALSE(generator.next(Instant{401ms}, kContent)->reference);
}

}  // namespace
}  // namespace sidelink::media
