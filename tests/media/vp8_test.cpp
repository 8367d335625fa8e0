#include <gtest/gtest.h>

#include "base/random.h"
#include "media/audience.h"
#include "media/codec/encoded_source.h"
#include "media/codec/reference_planner.h"
#include "media/codec/vp8_decoder.h"

namespace sidelink::media {
namespace {

const EncoderSettings kSmall{.format = {.size = {320, 180}}, .bitrate_mbps = 0.4};

uint64_t decode(Vp8Decoder& decoder, const SourceFrame& frame) {
  return pixel_hash(*decoder.decode(frame.bytes).value());
}

ReferenceState asking(ReferenceState receivers, size_t small_bytes) {
  receivers.bytes_wanted = small_bytes;
  receivers.small = small_bytes != 0;
  return receivers;
}

// Each receiver has calm spells, bursts and silences. Now and then one starts afresh, or the size wanted
// changes.
void expect_exact_pixels(uint64_t seed) {
  SeededEntropy entropy(seed);
  const size_t lag = seed % 4;
  const FrameNumber first = -50;
  const auto source = open_encoded("road", kSmall, first).value();
  Audience audience(kReceiversMax, lag);
  Vp8Decoder loss_free;
  std::array<Vp8Decoder, kReceiversMax> decoders;
  std::array<uint64_t, kReceiversMax> loss_percent{};
  int shown = 0;
  size_t small_bytes = 0;
  for (FrameNumber i = 0; i < 200; ++i) {
    if (const size_t receiver = entropy.next() % 200; receiver < kReceiversMax) {
      audience.restart(receiver);
      decoders[receiver] = {};
    }
    if (entropy.next() % 25 == 0) small_bytes = std::array{0, 0, 150, 300, 1120}[entropy.next() % 5];
    const SourceFrame frame =
        source->next(Instant{i * 33ms}, asking(audience.state(first + i - 1), small_bytes)).value();
    const uint64_t expected = decode(loss_free, frame);
    for (size_t receiver = 0; receiver < kReceiversMax; ++receiver) {
      if (entropy.next() % 30 == 0) loss_percent[receiver] = std::array{0, 8, 8, 50, 100}[entropy.next() % 5];

      if (entropy.next() % 100 < loss_percent[receiver]) continue;
      if (!audience.deliver(receiver, frame.number, frame.reference)) {
        ASSERT_GT(lag, 0U) << "with prompt acknowledgements, a frame that arrives can be used";
        continue;
      }
      ASSERT_EQ(decode(decoders[receiver], frame), expected) << "frame " << i;
      ++shown;
    }
  }
  EXPECT_GT(shown, 100);
}

TEST(Vp8, EveryFrameThatIsShownHasThePixelsOfALossFreeDecode) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    expect_exact_pixels(seed * 4 + (seed < 6 ? 0 : seed % 4));
  }
}

TEST(Vp8, AMissingReferenceWouldShowInThePixels) {
  const auto source = open_encoded("road", kSmall).value();
  Vp8Decoder loss_free, lossy;
  for (FrameNumber n = 0; n < 7; ++n) {
    const auto frame =
        source->next(Instant{n * 33ms}, {.key_wanted = false, .newest = n - 1, .decoded = ~0ULL});
    const uint64_t expected = decode(loss_free, *frame);
    if (n != 5) {
      EXPECT_EQ(decode(lossy, *frame) == expected, n < 5);
    }
  }
}

TEST(Vp8, TheSameInputGivesTheSameBytes) {
  const auto a = open_encoded("road", kSmall).value();
  const auto b = open_encoded("road", kSmall).value();
  for (FrameNumber n = 0; n < 60; ++n) {
    const ReferenceState receivers{.key_wanted = false, .newest = n - 1, .decoded = ~0ULL};
    ASSERT_EQ(a->next(Instant{n * 33ms}, receivers)->bytes, b->next(Instant{n * 33ms}, receivers)->bytes);
  }
}

TEST(Vp8, KeepsItsRateWhateverTheCameraRateAndAcknowledgements) {
  for (const Duration interval : {20ms, 33ms, 40ms}) {
    for (const uint64_t decoded : {0ULL, ~0ULL}) {
      const auto source = open_encoded("road", kSmall).value();
      size_t bytes = 0;
      for (FrameNumber n = 0; n < 120; ++n) {
        const auto frame =
            source->next(Instant{n * interval}, {.key_wanted = false, .newest = n - 1, .decoded = decoded});
        if (n >= 40) bytes += frame->bytes.size();
      }
      EXPECT_NEAR(static_cast<double>(bytes) * 8e-6 / to_seconds(80 * interval), 0.4, 0.06);
    }
  }
}

TEST(Vp8, GoesDownToOnePacketAtOnceAndComesBackWithoutAHugeFrame) {
  const auto pictures = open_pictures("road", {}).value();
  const auto encoder = Vp8Encoder::create({}).value();
  Vp8Decoder decoder;
  Audience audience(1, 0);
  for (FrameNumber n = 0; n < 60; ++n) {
    SCOPED_TRACE(testing::Message() << "frame " << n);
    const bool small = n >= 10 && n < 50;
    const Picture& picture = *pictures->read().value();
    const SourceFrame frame = encoder
                                  ->encode(picture, Instant{n * 33'333us},
                                           asking(audience.state(n - 1), small ? kSmallestFrameBytes : 0))
                                  .value();
    if (!small || n % 12 == 0) audience.deliver(0, n, frame.reference);
    const Picture& shown = *decoder.decode(frame.bytes).value();
    ASSERT_EQ(shown.size(), picture.size());
    EXPECT_GT(psnr_db(picture, shown), small ? 26 : 35);
    EXPECT_LE(frame.bytes.size(), small ? kSmallestFrameBytes : 28'000);
    EXPECT_GT(frame.bytes.size(), small ? kSmallestFrameBytes / 2 : 8'000);
  }
}

TEST(Vp8, EvenNoiseFitsOnePacket) {
  SeededEntropy entropy(1);
  for (const PictureSize size : {PictureSize{1280, 720}, PictureSize{1920, 1080}, PictureSize{50, 34}}) {
    const auto encoder = Vp8Encoder::create({.format = {size}}).value();
    Vp8Decoder decoder;
    Picture picture(size);
    for (FrameNumber n = 0; n < 3; ++n) {
      for (size_t i = 0; i < picture.bytes().size(); i += 40)
        std::ranges::fill(picture.bytes().subspan(i, std::min<size_t>(40, picture.bytes().size() - i)),
                          static_cast<uint8_t>(entropy.next()));
      const ReferenceState content{.key_wanted = false, .newest = n - 1, .decoded = ~0ULL};
      const SourceFrame frame =
          encoder->encode(picture, Instant{n * 33ms}, asking(content, kSmallestFrameBytes)).value();
      EXPECT_LE(frame.bytes.size(), kSmallestFrameBytes);
      EXPECT_EQ(decoder.decode(frame.bytes).value()->size(), size);
    }
  }
}

TEST(Vp8, RepeatedPicturesDoNotChangeTheRate) {
  const auto pictures = open_pictures("road", kSmall.format).value();
  const auto encoder = Vp8Encoder::create(kSmall).value();
  const Picture* picture = nullptr;
  size_t bytes = 0;
  for (FrameNumber n = 0; n < 180; ++n) {
    if (n % 6 != 5) picture = pictures->read().value();
    const ReferenceState content{.key_wanted = false, .newest = n - 1, .decoded = ~0ULL};
    bytes += encoder->encode(*picture, Instant{n * 33'333us}, content)->bytes.size();
  }
  EXPECT_NEAR(static_cast<double>(bytes) * 8e-6 / 6, 0.4, 0.012);
}

TEST(Vp8, KeyFramesOfANoisyPictureSettleAtTheirSize) {
  const auto encoder = Vp8Encoder::create({.format = kSmall.format, .bitrate_mbps = 0.25}).value();
  SeededEntropy entropy(1);
  Picture picture(kSmall.format.size);
  for (FrameNumber n = 0; n < 40; ++n) {
    for (uint8_t& sample : picture.bytes()) sample = 60 + entropy.next() % 19;
    const size_t bytes = encoder->encode(picture, Instant{n * 33'333us}, {})->bytes.size();
    if (n >= 20) {
      EXPECT_NEAR(bytes, 1042, 400) << n;
    }
  }
}

TEST(Vp8, APictureAfterALongDarknessIsNotHuge) {
  const auto pictures = open_pictures("road", kSmall.format).value();
  const auto encoder = Vp8Encoder::create(kSmall).value();
  const Picture dark(kSmall.format.size);
  for (FrameNumber n = 0; n < 40; ++n) {
    const ReferenceState content{.key_wanted = false, .newest = n - 1, .decoded = ~0ULL};
    const Picture& picture = n < 30 ? dark : *pictures->read().value();
    EXPECT_LE(encoder->encode(picture, Instant{n * 33'333us}, content)->bytes.size(), 2.2 * 1667) << n;
  }
}

TEST(Vp8, FollowsAChangeOfSizeAndRefusesNonsense) {
  const auto encoder = Vp8Encoder::create(kSmall).value();
  Vp8Decoder decoder;
  const ReferenceState content{.key_wanted = false, .decoded = ~0ULL};
  for (const PictureSize size : {PictureSize{320, 180}, PictureSize{50, 34}}) {
    const SourceFrame frame = encoder->encode(Picture(size), {}, content).value();
    EXPECT_FALSE(frame.reference);
    EXPECT_EQ(decoder.decode(frame.bytes).value()->size(), size);
  }
  EXPECT_FALSE(encoder->encode(Picture({2, 2}), {}, content));
  EXPECT_FALSE(Vp8Encoder::create({.bitrate_mbps = 0}));
  EXPECT_FALSE(decoder.decode({}));
  EXPECT_FALSE(decoder.decode(Bytes(100, 0xfe)));
  EXPECT_FALSE(Vp8Decoder().decode(Bytes(100, 0x11))) << "no key frame came first";
}

// Plans frames for one receiver, and gives each one's distance from its reference, or 0 for a key frame.
template <typename Lost>
std::vector<FrameNumber> distances(size_t lag, FrameNumber count, Lost lost) {
  ReferencePlanner planner;
  Audience audience(1, lag);
  std::vector<FrameNumber> found;
  for (FrameNumber n = 0; n < count; ++n) {
    const ReferencePlan plan = planner.plan(n, audience.state(n - 1));
    found.push_back(n - plan.reference.value_or(n));
    if (!lost(n)) audience.deliver(0, n, plan.reference);
  }
  return found;
}

TEST(ReferencePlanner, RepeatsALostKeyFrameAndReachesBackPastLostFrames) {
  EXPECT_EQ(distances(0, 9, [](FrameNumber n) { return n == 0 || (n >= 3 && n <= 5); }),
            (std::vector<FrameNumber>{0, 0, 1, 1, 2, 3, 4, 1, 1}));
}

TEST(ReferencePlanner, FallsBackOnKeyFramesForAReceiverThatStaysSilent) {
  const auto found = distances(0, 103, [](FrameNumber n) { return n >= 1 && n < 100; });
  EXPECT_EQ(found[64], 64U);
  for (size_t n = 65; n <= 100; ++n) EXPECT_EQ(found[n], 0U) << n;
  EXPECT_EQ(found[101], 1U);
}

TEST(ReferencePlanner, MovesOnHoweverSlowTheAcknowledgements) {
  for (size_t lag = 1; lag <= 8; ++lag) {
    const auto found = distances(lag, 100, [](FrameNumber) { return false; });
    for (size_t n = 20; n < found.size(); ++n) {
      EXPECT_GT(found[n], 0U) << "lag " << lag << ", frame " << n;
      EXPECT_LE(found[n], 2 * lag + 1) << "lag " << lag << ", frame " << n;
    }
  }
}

}  // namespace
}  // namespace sidelink::media
