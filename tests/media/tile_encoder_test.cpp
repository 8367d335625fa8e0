// The built-in encoder keeps its rate, its floor and its sharpness, and gives up detail when it must.
#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <numeric>

#include "base/random.h"
#include "media/codec/encoding_pace.h"
#include "media/codec/plain_vp8_encoder.h"
#include "media/codec/vp8_decoder.h"
#include "media/display/overlay.h"
#include "media/hard_pictures.h"
#include "media/road_users.h"
#include "media/sources/picture_source.h"
#include "media/tiled_stream.h"
#include "support/known_bug.h"

namespace sidelink::media {
namespace {

const EncoderSettings kSmall{.format = {.size = {320, 180}}, .bitrate_mbps = 0.4};
constexpr double kSmallUsualBytes = 0.4e6 / 8 / 30;

std::unique_ptr<PictureSource> road(const EncoderSettings& settings) {
  return open_pictures("road", settings.format).value();
}

// Divides the brightness, and adds noise of up to so many grey levels either way.
Picture spoilt(Picture picture, int divisor, int noise, SeededEntropy& entropy) {
  Bytes draws(picture.width());
  for (int y = 0; y < picture.height(); ++y) {
    entropy.fill(draws);
    uint8_t* row = picture.row(0, y);
    for (int x = 0; x < picture.width(); ++x)
      row[x] = std::clamp(16 + (row[x] - 16) / divisor + draws[x] * (2 * noise + 1) / 256 - noise, 0, 255);
  }
  return picture;
}

SentFrame send(TiledStream& stream, const Picture& picture, size_t small_bytes = 0) {
  SentFrame frame = stream.encode(picture, small_bytes);
  if (!frame.encoded.empty) stream.acknowledge(frame);
  return frame;
}

TEST(TileEncoder, TheSameInputGivesTheSameBytesOnOneThreadOrTwo) {
  EncoderSettings one = kSmall, two = kSmall;
  one.threads = 1;
  two.threads = 2;
  const auto pictures = road(kSmall);
  TiledStream a(one), b(two);
  a.area_max = b.area_max = 0.9;  // so small a picture gets a second thread only on a slow computer
  for (size_t n = 0; n < 40; ++n) {
    const Picture& picture = *pictures->read().value();
    ASSERT_EQ(send(a, picture, n / 10 % 2 * 300).bytes, send(b, picture, n / 10 % 2 * 300).bytes);
  }
}

TEST(TileEncoder, KeepsItsRateWhateverTheCameraRateAndAcknowledgements) {
  for (const Duration interval : {20ms, 33ms, 40ms}) {
    for (const bool acknowledged : {false, true}) {
      const auto pictures = road(kSmall);
      TiledStream stream(kSmall);
      stream.horizon = Horizon{};
      stream.interval = interval;
      size_t bytes = 0;
      for (int n = 0; n < 120; ++n) {
        const SentFrame frame = stream.encode(*pictures->read().value());
        if (acknowledged && !frame.pieces.empty()) stream.acknowledge(frame);
        if (n >= 40) bytes += frame.bytes.size();
      }
      EXPECT_NEAR(static_cast<double>(bytes) * 8e-6 / to_seconds(80 * interval), 0.4, 0.03)
          << to_ms(interval) << acknowledged;
    }
  }
}

struct Spending {
  double worst_second = 0;  // as a share of the rate
  int skipped = 0;
  Duration longest_gap{};
};

// Encodes seven seconds, with the gap before each picture that `gap_at` gives for the time.
Spending spending_with(const std::function<Duration(Duration)>& gap_at,
                       const EncoderSettings& settings = kSmall) {
  const auto pictures = road(settings);
  TiledStream stream(settings);
  stream.horizon = Horizon{};
  Spending spending;
  std::vector<std::pair<Duration, size_t>> sent;
  for (Duration time{}; time < 7s; time += stream.interval) {
    stream.interval = gap_at(time);
    const size_t bytes = send(stream, *pictures->read().value()).bytes.size();
    if (bytes == 0) ++spending.skipped;
    if (bytes > 0) sent.emplace_back(time + stream.interval, bytes);
  }
  for (auto first = sent.begin(); first != sent.end(); ++first) {
    double bytes = 0;
    for (auto each = first; each != sent.end() && each->first < first->first + 1s; ++each)
      bytes += static_cast<double>(each->second);
    spending.worst_second = std::max(spending.worst_second, bytes * 8e-6 / settings.bitrate_mbps);
    if (first->first > 1s)
      spending.longest_gap = std::max(spending.longest_gap, first->first - first[-1].first);
  }
  return spending;
}

TEST(TileEncoder, NoSecondHasATenthTooMuchWhenTheCameraSpeedsUp) {
  for (const Duration slow : {100ms, 67ms, 42ms}) {
    const auto gap_at = [&](Duration time) { return time > 1s && time < 5s ? slow : 33'334us; };
    EXPECT_LE(spending_with(gap_at).worst_second, 1.1) << to_ms(slow);
  }
}

TEST(TileEncoder, NoSecondHasATenthTooMuchAfterShortStalls) {
  for (const int every : {2, 3, 5, 8}) {
    int count = 0;
    const Spending spending = spending_with([&](Duration time) {
      return time > 1s && ++count % every == 0 && count <= 2 * every ? 166'670us : 33'334us;
    });
    EXPECT_LE(spending.worst_second, 1.1) << every;
    EXPECT_LE(spending.skipped, 3) << every;
  }
}

TEST(TileEncoder, NoSecondHasATenthTooMuchWhileASlowCameraChangesItsRate) {
  for (const Duration quick : {67ms, 80ms}) {
    const Spending spending =
        spending_with([&](Duration time) { return time / 1s % 2 == 0 ? 100ms : quick; });
    EXPECT_LE(spending.worst_second, 1.1) << to_ms(quick);
    EXPECT_LT(spending.longest_gap, 180ms) << to_ms(quick);
  }
}

TEST(TileEncoder, ACameraThatOnlyJittersLosesNoPicture) {
  for (const Duration interval : {33'334us, 66'667us, 100'000us, 133'333us}) {
    SeededEntropy entropy(1);
    Duration late{};
    const Spending spending = spending_with([&](Duration) {
      const Duration before = std::exchange(late, Duration(entropy.next() % 25'000));
      return interval + late - before;
    });
    EXPECT_EQ(spending.skipped, 0) << to_ms(interval);
  }
}

// There a single picture that is skipped would lose the view.
TEST(TileEncoder, NorDoesASlowOneWithAHighFloor) {
  for (const Duration interval : {100ms, 125ms}) {
    SeededEntropy entropy(1);
    EncoderSettings settings = kSmall;
    settings.format.fps = 10;
    settings.bitrate_mbps = 0.2;
    settings.floor_share = 0.9;
    Duration late{};
    const auto gap_at = [&](Duration) {
      const Duration before = std::exchange(late, Duration(entropy.next() % 25'000));
      return interval + late - before;
    };
    EXPECT_EQ(spending_with(gap_at, settings).skipped, 0) << to_ms(interval);
  }
}

TEST(TileEncoder, NoSecondOvershootsAtACameraThatIsTooSlowToSkipAPicture) {
  for (const Duration slow : {125ms, 150ms}) {
    for (const Duration spell : {1s, 2s}) {
      const Spending spending =
          spending_with([&](Duration time) { return time / spell % 2 == 0 ? slow : 80ms; });
      EXPECT_LE(spending.worst_second, 1.1);
      EXPECT_LT(spending.longest_gap, 180ms) << "the view would be lost";
    }
  }
}

TEST(TileEncoder, NoSecondOfAStreamThatIsTooThinForItsPicturesOvershootsItsRate) {
  for (const double rate : {0.1, 0.3, 0.5}) {
    for (const int noise : {2, 24}) {
      SCOPED_TRACE(testing::Message() << rate << " Mbps with noise of " << noise);
      SeededEntropy entropy(1);
      const EncoderSettings thin{.format = {.size = {640, 360}}, .bitrate_mbps = rate};
      const auto pictures = road(thin);
      TiledStream stream(thin);
      std::vector<size_t> sizes;
      while (sizes.size() < 90)
        sizes.push_back(send(stream, spoilt(*pictures->read().value(), 1, noise, entropy)).bytes.size());
      for (auto first = sizes.begin(); first + 30 <= sizes.end(); ++first)
        ASSERT_LE(static_cast<double>(std::reduce(first, first + 30)) * 8e-6, 1.1 * rate);
      // Where the rate can pay for a picture every 200 ms, the stream does not end.
      if (rate >= 0.3 && noise == 2) {
        EXPECT_TRUE(std::ranges::search_n(sizes, 5, size_t{0}).empty());
      }
    }
  }
}

// The grain is on odd rows, which the estimate of a picture's size does not sample.
TEST(TileEncoder, NoSecondOvershootsWhenGrainThatTheEstimateMissesSetsIn) {
  SeededEntropy entropy(1);
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  std::vector<size_t> sizes;
  while (sizes.size() < 60) {
    Picture picture = *pictures->read().value();
    const Picture grainy = spoilt(picture, 1, sizes.size() < 45 ? 0 : 100, entropy);
    for (int y = 1; y < picture.height(); y += 2)
      std::copy_n(grainy.row(0, y), picture.width(), picture.row(0, y));
    sizes.push_back(send(stream, picture).bytes.size());
  }
  const auto share_from = [&](int first) {
    return static_cast<double>(std::reduce(sizes.begin() + first, sizes.begin() + first + 30)) /
           (30 * kSmallUsualBytes);
  };
  for (int first = 0; first <= 30; ++first) EXPECT_LE(share_from(first), 1.1) << first;
}

// Grain in the lower rows alone is met only after the frame's first tiles have left.
TEST(TileEncoder, NoSecondOvershootsWhateverTheGrainAndTheCameraDoAndEveryFinishedFrameDecodes) {
  int unfinished = 0;
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SeededEntropy entropy(seed);
    const auto pictures = road(kSmall);
    TiledStream stream(kSmall);
    std::deque<std::pair<Duration, size_t>> second;
    int noise = 0, top = 0;
    for (Duration time{}; time < 6s;) {
      if (entropy.next() % 12 == 0) {
        stream.interval = 16ms + Duration(entropy.next() % (seed * 20'000));
        noise = static_cast<int>(entropy.next() % 3 * 50);
        top = static_cast<int>(entropy.next() % 150) | 1;
      }
      Picture picture = *pictures->read().value();
      const Picture grainy = spoilt(picture, 1, noise, entropy);
      for (int y = top; y < picture.height(); y += 2)
        std::copy_n(grainy.row(0, y), picture.width(), picture.row(0, y));
      const SentFrame frame = send(stream, picture);
      if (!frame.pieces.empty()) stream.decode(frame);
      unfinished += frame.pieces.empty() && !frame.bytes.empty() ? 1 : 0;
      second.emplace_back(time += stream.interval, frame.bytes.size());
      while (time - second.front().first >= 1s) second.pop_front();
      double bytes = 0;
      for (const auto& each : second) bytes += static_cast<double>(each.second);
      ASSERT_LE(bytes * 8e-6, 1.1 * kSmall.bitrate_mbps) << seed;
    }
  }
  EXPECT_GT(unfinished, 0);
}

TEST(TileEncoder, SkipsPicturesForAFullChannelButKeepsTheStreamGoing) {
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.skip_wanted = true;
  for (int n = 0; n < 30; ++n)
    EXPECT_EQ(send(stream, *pictures->read().value()).pieces.empty(), n % 5 != 0) << n;
}

// Frames that borrow bytes bring the second near its ceiling, where pictures are skipped.
TEST(TileEncoder, APictureThatFreezesBorrowsNoBytesToSharpenItself) {
  for (const auto& [moving, still] : {std::pair{20, 60}, {10, 15}, {30, 15}}) {
    const auto pictures = road({});
    TiledStream stream({});
    if (moving == 20) stream.horizon = Horizon{0.5, 0.52};
    for (int n = 0; n < moving; ++n) send(stream, *pictures->read().value());
    const Picture frozen = *pictures->read().value();
    for (int n = 0; n < still; ++n)
      EXPECT_LT(send(stream, frozen).bytes.size(), 22'000U) << moving << ", " << n;
  }
}

TEST(TileEncoder, RepeatedPicturesDoNotChangeTheRate) {
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  const Picture* picture = nullptr;
  size_t bytes = 0;
  for (int n = 0; n < 180; ++n) {
    if (n % 6 != 5) picture = pictures->read().value();
    bytes += send(stream, *picture).bytes.size();
  }
  EXPECT_NEAR(static_cast<double>(bytes) * 8e-6 / 6, 0.4, 0.012);
}

TEST(TileEncoder, ShrinksAtOnceAndComesBackWithNoKeyFrameAndNoHugeOne) {
  const auto pictures = road({});
  TiledStream stream({});
  stream.horizon = Horizon{0.5, 0.52};
  for (int n = 0; n < 45; ++n) {
    SCOPED_TRACE(testing::Message() << "frame " << n);
    const bool small = n >= 5 && n < 35;
    const Picture& picture = *pictures->read().value();
    const SentFrame frame = stream.encode(picture, small ? kSmallestFrameBytes : 0);
    if (!small || n % 12 == 0) stream.acknowledge(frame);
    const Picture& shown = *stream.decode(frame).picture;
    const Coverage& coverage = frame.encoded.coverage;
    EXPECT_EQ(frame.reference.has_value(), n > 0);
    EXPECT_GT(psnr_db(picture, shown, coverage.window), small ? 31 : 35);
    EXPECT_GT(psnr_db(picture, shown), 25);
    EXPECT_LE(frame.bytes.size(), small ? kSmallestFrameBytes * 105 / 100 : 28'000);
    EXPECT_GT(frame.bytes.size(), small ? kSmallestFrameBytes / 2 : 8'000);
    EXPECT_EQ(coverage.cause, small ? Narrowing::kLoss : Narrowing::kNone);
    EXPECT_EQ(coverage.window, (small ? Window{0, 304, 1280, 160} : whole_of({})));
  }
}

// The road jumps about, so that no tile's size can be foreseen. A twin is asked for next to nothing, and so
// shows how small each frame could have been.
TEST(TileEncoder, NoFrameIsOverItsLimitIfATruePictureFitsUnderIt) {
  SeededEntropy entropy(1);
  const auto pictures = road({});
  TiledStream stream({}), twin({});
  stream.horizon = twin.horizon = Horizon{0.5, 0.52};
  int near_the_limit = 0;
  for (int n = 0; n < 120; ++n) {
    const Picture picture =
        spoilt(rolled(*pictures->read().value(), n % 3 * 40, n % 7 * 30), 1, n % 5 * 3, entropy);
    const size_t least = twin.encode(picture, 100).bytes.size();
    const size_t limit = least + 20;
    ASSERT_LE(limit, kSmallestFrameBytes * 5 / 4) << "only the smallest frames have no leeway";
    const size_t bytes = stream.encode(picture, limit + n % 4 * 100).bytes.size();
    EXPECT_LE(bytes, limit + n % 4 * 100) << n;
    near_the_limit += bytes > least ? 1 : 0;
  }
  EXPECT_GT(near_the_limit, 30);
}

// Grain in those rows, but for the ones that the encoder samples to foresee its tiles' sizes.
Picture with_unforeseen_grain(Picture picture, Window rows, int noise, SeededEntropy& entropy) {
  const Picture grainy = spoilt(picture, 1, noise, entropy);
  for (int y = rows.y; y < bottom_of(rows); ++y)
    if (y % 8 != 0 && y % 8 != 2) std::copy_n(grainy.row(0, y), picture.width(), picture.row(0, y));
  return picture;
}

// After some clean pictures comes one whose near road, sky or band takes many times what is expected.
TEST(TileEncoder, NorIsALargerFrameThatMeetsGrainAfterItsFirstTiles) {
  const Window band = band_of({}, {0.52, 0.52});
  const Window below{0, static_cast<uint16_t>(bottom_of(band)), 1280,
                     static_cast<uint16_t>(720 - bottom_of(band))};
  const Window above{0, 0, 1280, band.y};
  SeededEntropy entropy(1);
  const auto pictures = road({});
  std::vector<Picture> clean;
  while (clean.size() < 6) clean.push_back(*pictures->read().value());
  struct Case {
    size_t limit;
    Window rows;
    int noise;
  };
  for (const auto [limit, rows, noise] : {Case{6'000, below, 70},
                                          {7'700, below, 70},
                                          {7'700, above, 120},
                                          {12'000, above, 70},
                                          {12'000, below, 70}}) {
    SCOPED_TRACE(testing::Message() << limit << " bytes, from row " << rows.y);
    TiledStream stream({}), twin({});
    stream.horizon = twin.horizon = Horizon{0.5, 0.52};
    stream.cause = Narrowing::kSharedChannel;
    for (size_t n = 0; n < clean.size(); ++n) {
      const Picture picture = n == 3 ? with_unforeseen_grain(clean[n], rows, noise, entropy) : clean[n];
      ASSERT_LT(send(twin, picture, 100).bytes.size(), limit) << "a true picture fits";
      const SentFrame frame = send(stream, picture, limit);
      ASSERT_FALSE(frame.pieces.empty()) << n;
      EXPECT_LE(frame.bytes.size(), limit) << n;
      EXPECT_GT(psnr_db(picture, *stream.decode(frame).picture, band), 33) << n;
      EXPECT_EQ(frame.pieces.back().coverage.whole(), limit > 8'000 && n < 3) << n;
    }
  }
}

// As for the smallest frames above. Nothing is acknowledged, so that both have the same reference.
TEST(TileEncoder, NorIsAReducedFrameOfAnySizeOnASharedChannel) {
  SeededEntropy entropy(1);
  const auto pictures = road({});
  TiledStream stream({}), twin({});
  stream.horizon = twin.horizon = Horizon{0.5, 0.52};
  stream.cause = Narrowing::kSharedChannel;
  int large = 0;
  for (int n = 0; n < 24; ++n) {
    const Picture picture =
        with_unforeseen_grain(*pictures->read().value(), whole_of({}), 10 + n % 8 * 4, entropy);
    const size_t least = twin.encode(picture, 100).bytes.size();
    const size_t limit = std::max<size_t>(least + 20, 5'600);
    const SentFrame frame = stream.encode(picture, limit);
    if (frame.encoded.coverage.whole()) continue;
    EXPECT_LE(frame.bytes.size(), limit) << n;
    EXPECT_TRUE(stream.decode(frame).picture);
    large += frame.bytes.size() > 4'000 ? 1 : 0;
  }
  EXPECT_GT(large, 12);
}

// The grain comes and goes, so that the band's size cannot be foreseen.
TEST(TileEncoder, ASmallFrameKeepsItsLimitWithoutBeingEncodedAgain) {
  SeededEntropy entropy(1);
  const auto pictures = road({});
  TiledStream stream({});
  stream.horizon = Horizon{0.5, 0.52};
  int retried = 0;
  size_t bytes = 0;
  for (int n = 0; n < 100; ++n) {
    const Picture picture = spoilt(rolled(*pictures->read().value(), n % 3 * 40, 0), 1, n % 5 * 3, entropy);
    const EncodedFrame frame = send(stream, picture, kSmallestFrameBytes).encoded;
    EXPECT_LE(frame.bytes, kSmallestFrameBytes) << n;
    retried += frame.retries > 0 ? 1 : 0;
    bytes += frame.bytes;
  }
  EXPECT_LE(retried, 10);  // 76 with one step for a tile
  EXPECT_GT(bytes, 75 * kSmallestFrameBytes);
}

TEST(TileEncoder, APictureThatIsTooHardIsReducedOrLargerButNeverCoarser) {
  SeededEntropy entropy(1);
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.horizon = Horizon{};
  for (int n = 0; n < 30; ++n) {
    const Picture picture = spoilt(*pictures->read().value(), 1, 60, entropy);
    const SentFrame frame = send(stream, picture, n < 20 ? 0 : 60);
    if (frame.pieces.empty()) continue;
    EXPECT_GT(psnr_db(picture, *stream.decode(frame).picture, frame.encoded.coverage.window), 24) << n;
    EXPECT_EQ(frame.encoded.coverage.cause, n < 20 ? Narrowing::kHardPicture : Narrowing::kLoss);
    EXPECT_GT(frame.bytes.size(), 1'000U);
  }
}

TEST(TileEncoder, AStreamTooThinForTruePicturesSkipsSomeAndKeepsItsRate) {
  SeededEntropy entropy(1);
  const EncoderSettings thin{.format = {.size = {640, 360}}, .bitrate_mbps = 0.5};
  const auto pictures = road(thin);
  TiledStream stream(thin);
  stream.horizon = Horizon{};
  std::vector<size_t> sizes;
  while (sizes.size() < 120)
    sizes.push_back(send(stream, spoilt(*pictures->read().value(), 1, 32, entropy)).bytes.size());
  EXPECT_GT(std::ranges::count(sizes, 0), 20);
  EXPECT_TRUE(std::ranges::search_n(sizes, 5, 0).empty()) << "the stream would end";
  for (auto first = sizes.begin() + 5; first + 30 <= sizes.end(); ++first)
    EXPECT_NEAR(static_cast<double>(std::reduce(first, first + 30)) * 8e-6, 0.47, 0.08);
}

TEST(TileEncoder, APictureAtTheEdgeOfWhatFitsDoesNotFlicker) {
  SeededEntropy entropy(1);
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.horizon = Horizon{};
  int changes = 0;
  bool whole = true;
  for (int n = 0; n < 600; ++n) {
    const Picture picture = spoilt(*pictures->read().value(), 1, n / 10 % 2 == 0 ? 2 : 30, entropy);
    const SentFrame frame = send(stream, picture, 1'200);
    const bool now_whole = frame.pieces.empty() ? whole : frame.encoded.coverage.whole();
    changes += std::exchange(whole, now_whole) != now_whole ? 1 : 0;
  }
  EXPECT_EQ(changes, 1);
}

// Each spell of noise is followed by so many calm pictures. Says how many of the last of those were reduced.
int reduced_after_spells_of_noise(const std::vector<int>& calm_spells) {
  SeededEntropy entropy(1);
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.horizon = Horizon{};
  const auto is_reduced = [&](int noise) {
    const SentFrame frame = send(stream, spoilt(*pictures->read().value(), 1, noise, entropy));
    return frame.pieces.empty() || !frame.encoded.coverage.whole();
  };
  int reduced = 0;
  for (const int calm : calm_spells) {
    reduced = 0;
    for (int n = 0; n < 10; ++n) reduced += is_reduced(60) ? 1 : 0;
    EXPECT_GT(std::exchange(reduced, 0), 0);
    for (int n = 0; n < calm; ++n) reduced += is_reduced(2) ? 1 : 0;
  }
  return reduced;
}

TEST(TileEncoder, TheWholePictureReturnsWithinSecondsHoweverOftenItWasTooHard) {
  EXPECT_LT(reduced_after_spells_of_noise({70, 100, 160, 280, 280}), 150);
}

TEST(TileEncoder, HardPicturesOfLongAgoDoNotDelayTheWholePicture) {
  EXPECT_LT(reduced_after_spells_of_noise({70, 100, 400, 150}), 60);
}

TEST(TileEncoder, SmallFramesOfASlowCameraKeepTheLeastRate) {
  for (const double fps : {10, 12, 15}) {
    const EncoderSettings settings{.format = {.size = {640, 360}, .fps = fps}, .bitrate_mbps = 2};
    const auto pictures = road(settings);
    TiledStream stream(settings);
    stream.least_bytes_per_s = 62'500;
    const size_t wanted = std::max(kSmallestFrameBytes, static_cast<size_t>(stream.least_bytes_per_s / fps));
    double bytes = 0;
    for (int n = 0; n < 60; ++n)
      bytes += static_cast<double>(send(stream, *pictures->read().value(), wanted).encoded.bytes);
    EXPECT_GE(bytes / 60 * fps, stream.least_bytes_per_s) << fps;
    EXPECT_LT(bytes / 60, 1.06 * static_cast<double>(wanted)) << fps;
  }
}

TEST(TileEncoder, TheWholePictureReturnsAtOnceIfThatIsWanted) {
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.horizon = Horizon{};
  stream.whole_wanted = true;
  for (int n = 0; n < 15; ++n) {
    stream.area_max = n == 10 ? 0.5 : 1;
    EXPECT_EQ(send(stream, *pictures->read().value()).encoded.coverage.whole(), n != 10) << n;
  }
}

TEST(TileEncoder, ASlowComputerReducesThePictureUntilItIsQuickAgain) {
  const auto pictures = road(kSmall);
  TiledStream stream(kSmall);
  stream.horizon = Horizon{};
  EncodingPace pace;
  for (int n = 0; n < 100; ++n) {
    const double whole_ms = n == 5 || (n >= 10 && n < 40) ? 45 : 6;
    stream.area_max = pace.area_max(20ms);
    const SentFrame frame = send(stream, *pictures->read().value());
    const Coverage coverage = frame.encoded.coverage;
    const Duration taken = from_ms(whole_ms * (0.05 + 0.95 * coverage.share()));
    pace.learn(coverage.share(), taken);
    EXPECT_GE(frame.bytes.size(), kSmallUsualBytes / 4);
    if (n >= 13 && n < 40) {
      EXPECT_EQ(coverage.cause, Narrowing::kSlowComputer) << n;
      EXPECT_LE(taken, 20ms) << n;
    } else if ((n > 2 && n < 10) || n > 75) {
      EXPECT_TRUE(coverage.whole()) << n;
    }
  }
}

TEST(TileEncoder, AStillOrFadingPictureKeepsTheFloorUntilItIsEmpty) {
  SeededEntropy entropy(1);
  for (const double floor_share : {0.25, 0.5}) {
    const EncoderSettings settings{
        .format = {.size = {640, 360}}, .bitrate_mbps = 1.5, .floor_share = floor_share};
    const Picture still = *road(settings)->read().value();
    TiledStream stream(settings);
    const double floor = stream.encoder().info().floor_bytes_per_s / 30;
    ASSERT_DOUBLE_EQ(floor, floor_share * 1.5e6 / 8 / 30);
    for (int n = 0; n < 50; ++n) {
      const Picture picture = n < 45 ? spoilt(still, n < 20 ? 1 : n - 18, 0, entropy) : Picture(still.size());
      const SentFrame frame = send(stream, picture, n % 16 == 15 ? kPacketVideoBytes : 0);
      if (n < 25 || n >= 45) {
        EXPECT_EQ(frame.encoded.empty, n >= 45) << n;
      }
      if (frame.encoded.empty) {
        EXPECT_TRUE(frame.pieces.empty());
      } else if (n % 16 != 15) {
        EXPECT_GE(frame.bytes.size(), floor) << n;
      }
    }
    EXPECT_LE(send(stream, still).bytes.size(), 2 * 1.5e6 / 8 / 30) << "the light comes back";
  }
}

TEST(TileEncoder, ASmallPictureKeepsTheFloorThatItDeclaresAndADarkRoadIsNotWithheld) {
  SeededEntropy entropy(1);
  EXPECT_EQ(TiledStream({}).encoder().info().floor_bytes_per_s, EncoderSettings{}.floor_bytes_per_s());
  for (const double mbps : {1, 4}) {
    const EncoderSettings settings{.format = {.size = {224, 128}}, .bitrate_mbps = mbps};
    const Picture still = *road(settings)->read().value();
    TiledStream stream(settings);
    const double floor = stream.encoder().info().floor_bytes_per_s / 30;
    EXPECT_GT(floor, kPacketVideoBytes) << "a lower one pays for next to no repairs";
    for (const Picture& picture : {still, spoilt(still, 4, 1, entropy)})
      for (int n = 0; n < 30; ++n) EXPECT_GE(send(stream, picture).bytes.size(), floor) << n;
  }
}

TEST(TileEncoder, APictureSmallerThanItsSettingsSaidKeepsTheirFloorIfItCan) {
  const Picture still = *road({.format = {.size = {480, 270}}})->read().value();
  TiledStream stream({});
  const double floor = stream.encoder().info().floor_bytes_per_s / 30;
  for (int n = 0; n < 30; ++n) EXPECT_GE(send(stream, still).bytes.size(), floor) << n;
}

// Trees of many faint colours, as far as an encoder is concerned.
Picture mottled(Picture picture, SeededEntropy& entropy) {
  for (int plane = 1; plane < Picture::kPlanes; ++plane)
    for (int y = 0; y < picture.height(plane); ++y)
      for (int x = 0; x < picture.width(plane); ++x)
        picture.row(plane, y)[x] += static_cast<int>(std::lround(8 * std::sin(0.11 * x * plane + 0.07 * y)));
  return spoilt(std::move(picture), 1, 8, entropy);
}

// The mean distance between two pictures' colours.
double colour_error(const Picture& a, const Picture& b) {
  const size_t first = static_cast<size_t>(a.width()) * a.height();
  double sum = 0;
  for (size_t i = first; i < a.bytes().size(); ++i) sum += std::abs(a.bytes()[i] - b.bytes()[i]);
  return sum / static_cast<double>(a.bytes().size() - first);
}

TEST(TileEncoder, AStillSceneRegainsItsColourAfterAReducedSpellAndKeepsItsSize) {
  SeededEntropy entropy(1);
  const EncoderSettings settings{.format = {.size = {640, 360}}, .bitrate_mbps = 1};
  const Picture still = mottled(*road(settings)->read().value(), entropy);
  for (const size_t share : {0, 2'500}) {
    TiledStream stream(settings);
    stream.horizon = Horizon{};
    PlainVp8Encoder plain;
    Vp8Decoder player;
    size_t bytes = 0;
    for (int n = 0; n < 100; ++n) {
      SCOPED_TRACE(testing::Message() << "frame " << n << " with a share of " << share);
      const SentFrame frame = send(stream, still, n < 10 ? 300 : share);
      EXPECT_LE(frame.bytes.size(), share == 0 || n == 0 ? 7'500 : kSmallestFrameBytes);
      if (n >= 10) bytes += frame.bytes.size();
      Picture& shown = *stream.decode(frame).picture;
      draw_overlay(shown, {frame.encoded.coverage});
      const Picture& played = *player.decode(plain.encode(shown, false)->bytes).value();
      if (n < 60 || share != 0) continue;
      EXPECT_LT(colour_error(still, shown), 1.5);
      EXPECT_LT(colour_error(still, played), 2.25) << "half of the plain encoder's step for colour";
    }
    EXPECT_LE(bytes / 90, share == 0 ? 4'200 : share);
  }
}

TEST(TileEncoder, BlacknessAndBarsAreEmptyAtOnceAndInABurstToo) {
  const Picture black(PictureSize{});
  Picture bars = black;
  for (int y = 0; y < bars.height(); ++y)
    for (int x = 0; x < bars.width(); ++x) bars.row(0, y)[x] = 235 - x / 183 * 30;
  const auto pictures = road({});
  TiledStream stream({});
  for (const size_t small_bytes : {size_t{0}, kSmallestFrameBytes}) {
    for (const Picture* empty : std::array<const Picture*, 2>{&black, &bars}) {
      EXPECT_FALSE(send(stream, *pictures->read().value(), small_bytes).encoded.empty);
      EXPECT_TRUE(send(stream, *empty, small_bytes).encoded.empty);
    }
  }
}

TEST(TileEncoder, ADarkNightWithALittleNoiseIsNotEmpty) {
  SeededEntropy entropy(1);
  const Picture night = spoilt(*road({})->read().value(), 30, 2, entropy);
  EXPECT_FALSE(TiledStream({}).encode(night).encoded.empty);
}

TEST(TileEncoder, ADarkRoadIsNoEmptierWhenItsCameraSlowsDown) {
  SeededEntropy entropy(1);
  const EncoderSettings settings{.format = {.size = {224, 128}}};
  const Picture night = spoilt(*road(settings)->read().value(), 30, 0, entropy);
  TiledStream stream(settings);
  ASSERT_FALSE(send(stream, night).encoded.empty);
  stream.interval = 150ms;
  for (int n = 0; n < 60; ++n) ASSERT_FALSE(send(stream, night).encoded.empty) << n;
}

TEST(TileEncoder, FollowsAChangeOfSizeAndRefusesNonsense) {
  SeededEntropy entropy(1);
  TiledStream stream(kSmall);
  for (const PictureSize size : {PictureSize{320, 180}, {50, 34}, {16, 16}, {18, 600}, {1920, 1080}}) {
    const SentFrame frame = send(stream, spoilt(Picture(size), 1, 10, entropy));
    EXPECT_FALSE(frame.reference);
    EXPECT_EQ(stream.decode(frame).picture->size(), size);
  }
  const auto encoder = TileEncoder::create(kSmall).value();
  EXPECT_FALSE(encoder->encode(Picture({2, 2}), {}, {}));
  EXPECT_FALSE(encoder->encode(Picture({32, 32}), {.horizon = Horizon{0.5, 57}}, {}));
  EXPECT_FALSE(TileEncoder::create({.bitrate_mbps = 0}));
}

// The whole of this is bench/far_cars, which takes real clips.
TEST(Driver, SeesEveryRoadUserByDayByNightAndInRainAndThroughAPlayerToo) {
  struct Weather {
    int divisor;
    int noise;
  };
  SeededEntropy entropy(1);
  const auto pictures = road({});
  TiledStream stream({});
  RoadUsers users(40, 1);
  PlainVp8Encoder plain;
  Vp8Decoder player;
  Sightings direct, played;
  for (const Weather weather : {Weather{1, 0}, {4, 5}, {1, 14}}) {
    for (int n = 0; n < 36; ++n) {
      Picture picture = spoilt(*pictures->read().value(), weather.divisor, weather.noise, entropy);
      stream.horizon = Horizon{0.5, 0.48 + n * 0.002};
      users.paint(picture, stream.horizon->y);
      const SentFrame frame = stream.encode(picture, n < 4 ? 0 : kSmallestFrameBytes);
      if (n < 4 || entropy.next() % 40 > static_cast<uint64_t>(n))
        stream.acknowledge(frame);  // 10 to 90% are lost
      Picture& shown = *stream.decode(frame).picture;
      draw_overlay(shown, {frame.encoded.coverage});
      users.look(picture, shown, direct);
      users.look(picture, *player.decode(plain.encode(shown, false)->bytes).value(), played);
    }
  }
  for (const Sightings& sightings : {direct, played}) {
    EXPECT_GT(std::ranges::min(sightings.seen), 100);
    EXPECT_GT(sightings.gone, 30);
    EXPECT_TRUE(sightings.keep_the_promise())
        << testing::PrintToString(std::tuple{sightings.faded, sightings.seen, sightings.lingering});
  }
}

TEST(KnownBug, FaintRoadUsersFadeFromSmallFrames) {
  SeededEntropy entropy(1);
  const auto pictures = road({});
  TiledStream stream({});
  stream.horizon = Horizon{0.5, 0.52};
  RoadUsers users(20, 1);
  Sightings sightings;
  for (int n = 0; n < 36; ++n) {
    Picture picture = spoilt(*pictures->read().value(), 1, 14, entropy);
    users.paint(picture, stream.horizon->y);
    users.look(picture, *stream.decode(stream.encode(picture, kSmallestFrameBytes)).picture, sightings);
  }
  known_bug([&] { EXPECT_TRUE(sightings.keep_the_promise()); });
}

TEST(Driver, SeesALightThatChangesOnlyItsColourAtOnceAndThroughAPlayerToo) {
  constexpr int kRedder = 40;
  const Picture still = *road({})->read().value();
  for (const size_t small_bytes : {size_t{0}, kSmallestFrameBytes}) {
    // In samples of colour, which are two pixels wide. A small frame is sure to keep only a light as large as
    // a far car.
    const int side = small_bytes == 0 ? 2 : 4;
    const auto each_sample = [&](int light, auto use) {
      for (int i = 0; i < side * side; ++i) use(285 + 19 * light + i % side, 178 + 3 * light + i / side);
    };
    TiledStream stream({});
    stream.horizon = Horizon{};
    PlainVp8Encoder plain;
    Vp8Decoder player;
    for (int n = 0; n < 12; ++n) {
      const bool lit = n / 3 % 2 == 1;
      Picture picture = still;
      for (int light = 0; lit && light < 4; ++light)
        each_sample(light, [&](int x, int y) { picture.row(2, y)[x] += kRedder; });
      const Picture* shown = stream.decode(send(stream, picture, small_bytes)).picture;
      for (const Picture* seen : {shown, player.decode(plain.encode(*shown, false)->bytes).value()}) {
        for (int light = 0; light < 4; ++light) {
          int redder = 0;
          each_sample(light, [&](int x, int y) { redder += seen->row(2, y)[x] - still.row(2, y)[x]; });
          EXPECT_EQ(redder > side * side * kRedder / 2, lit) << "frame " << n << ", light " << light;
        }
      }
    }
  }
}

// No frame is acknowledged, so each is a key frame, and as coarse as a frame may be.
TEST(Driver, SeesALightThatDiffersOnlyInColourInASmallKeyFrame) {
  constexpr int kRedder = 40;
  constexpr int kSide = 4;  // in samples of colour
  constexpr int kFrames = 96;
  constexpr int kLights = 4;
  const auto pictures = road({});
  TiledStream stream({});
  stream.horizon = Horizon{};
  int faint = 0;
  for (int n = 0; n < kFrames; ++n) {
    const auto each_sample = [&](int light, auto use) {
      for (int i = 0; i < kSide * kSide; ++i)
        use(286 + 18 * light + n % 4 + i % kSide, 175 + 2 * light + n / 4 % 4 + i / kSide);
    };
    const Picture unlit = *pictures->read().value();
    Picture picture = unlit;
    for (int light = 0; light < kLights; ++light)
      each_sample(light, [&](int x, int y) { picture.row(2, y)[x] += kRedder; });
    const SentFrame frame = stream.encode(picture, kSmallestFrameBytes);
    ASSERT_FALSE(frame.reference);
    const Picture& shown = *stream.decode(frame).picture;
    for (int light = 0; light < kLights; ++light) {
      int redder = 0;
      each_sample(light, [&](int x, int y) { redder += shown.row(2, y)[x] - unlit.row(2, y)[x]; });
      faint += redder <= kSide * kSide * kRedder / 2;
    }
  }
  EXPECT_LT(faint, kFrames * kLights * 3 / 100);
}

TEST(Driver, WouldNoticeABlurredOrAFrozenPicture) {
  const Picture clean = *road({})->read().value();
  RoadUsers users(40, 1);
  Sightings blurred, frozen;
  Picture last = clean;
  for (int n = 0; n < 40; ++n) {
    Picture picture = clean;
    users.paint(picture, 0.5);
    Picture reduced({80, 44}), enlarged(picture.size());
    scale(picture, reduced);
    scale(reduced, enlarged);
    users.look(picture, enlarged, blurred);
    users.look(picture, last, frozen);
    last = picture;
  }
  EXPECT_LT(blurred.kept_share(1), 0.8);
  EXPECT_GT(frozen.lingering, 3);
}

TEST(PlainVp8, IsOneChainThatFollowsTheSizeAndGivesKeyFramesOnRequest) {
  const auto pictures = road(kSmall);
  PlainVp8Encoder encoder;
  Vp8Decoder player;
  for (int n = 0; n < 8; ++n) {
    const Picture picture = n < 6 ? *pictures->read().value() : Picture({50, 34});
    const PlainVp8Frame frame = encoder.encode(picture, n == 3).value();
    EXPECT_EQ(frame.key, n % 3 == 0);
    EXPECT_EQ(Vp8Decoder().decode(frame.bytes).has_value(), frame.key);
    EXPECT_GT(psnr_db(picture, *player.decode(frame.bytes).value()), 33);
  }
  EXPECT_FALSE(encoder.encode(Picture({2, 2}), false));
  EXPECT_FALSE(player.decode({}));
  EXPECT_FALSE(player.decode(Bytes(100, 0xfe)));
}

TEST(PlainVp8, WhatWasPreparedNeverOutlivesAPictureThatTurnsOutOtherwise) {
  constexpr PictureSize kSize{328, 186};
  const auto pictures = road({.format = {kSize}});
  const Picture other = lost_view(kSize);
  SeededEntropy entropy(1);
  PlainVp8Encoder one_thread(1), two_threads(2);
  const auto prepare = [&](const Picture& picture, Window tile) {
    one_thread.prepare(picture, tile);
    two_threads.prepare(picture, tile);
  };
  Vp8Decoder player;
  for (int n = 0; n < 40; ++n) {
    Picture picture = *pictures->read().value();
    std::vector<Window> tiles;
    for (const Tile tile : cut_into_tiles(kSize, band_of(kSize, {}), kFull)) tiles.push_back(tile.window);
    for (size_t left = tiles.size(); left > n % 2U; --left) {
      std::swap(tiles[entropy.next() % left], tiles[left - 1]);
      if (entropy.next() % 3 == 0) prepare(other, tiles[entropy.next() % tiles.size()]);
      prepare(picture, tiles[left - 1]);
    }
    if (n % 7 == 6) continue;  // the frame is never whole
    const Window spot{static_cast<uint16_t>(8 * n), static_cast<uint16_t>(24 + 4 * n), 2, 2};
    fill(picture, {spot.x, spot.y, 8, 8}, {kWhite});
    draw_overlay(picture, {.caption = fmt::format("car {}", n)});
    const Bytes bytes = two_threads.encode(picture, n == 22).value().bytes;
    EXPECT_EQ(one_thread.encode(picture, n == 22).value().bytes, bytes) << n;
    const Picture& played = *player.decode(bytes).value();
    EXPECT_GT(psnr_db(picture, played), 34) << n;
    EXPECT_GT(psnr_db(picture, played, spot), 24) << n;
  }
}

}  // namespace
}  // namespace sidelink::media
