// The built-in codec gives exact pixels whatever is lost, and refuses what is not its own.
#include <gtest/gtest.h>

#include "base/random.h"
#include "media/codec/reference_planner.h"
#include "media/codec/reference_store.h"
#include "media/codec/seams.h"
#include "media/codec/tile_format.h"
#include "media/sources/picture_source.h"
#include "media/tiled_stream.h"

namespace sidelink::media {
namespace {

// Neither side is a whole number of macroblocks.
const EncoderSettings kSmall{.format = {.size = {328, 186}}, .bitrate_mbps = 0.5};

const Picture& road_picture(size_t index) {
  static const std::vector<Picture> pictures = [] {
    const auto road = open_pictures("road", kSmall.format).value();
    std::vector<Picture> drawn;
    while (drawn.size() < 40) drawn.push_back(*road->read().value());
    return drawn;
  }();
  return pictures[index % pictures.size()];
}

// Gives the decoder about half of the frame's pieces, in any order.
void give_some_pieces(TileDecoder& decoder, const SentFrame& frame, SeededEntropy& entropy) {
  std::vector<SourceFrame> pieces = frame.pieces;
  for (size_t i = pieces.size(); i > 1; --i) std::swap(pieces[i - 1], pieces[entropy.next() % i]);
  pieces.resize(entropy.next() % (pieces.size() + 1));
  for (const SourceFrame& piece : pieces)
    ASSERT_TRUE(decoder.decode_piece(piece.number, piece.reference, piece.bytes));
}

// Each receiver has calm spells, bursts and silences. Now and then one starts afresh, the size wanted
// changes, or the horizon moves.
void expect_exact_pixels(uint64_t seed) {
  SeededEntropy entropy(seed);
  TiledStream stream(kSmall, kReceiversMax, seed % 4, -50);
  std::array<TileDecoder, kReceiversMax> decoders{TileDecoder(1), TileDecoder(2), TileDecoder(2)};
  std::array<uint64_t, kReceiversMax> loss_percent{};
  int shown = 0;
  size_t small_bytes = 0;
  for (size_t i = 0; i < 200; ++i) {
    if (const size_t receiver = entropy.next() % 200; receiver < kReceiversMax) {
      stream.audience.restart(receiver);
      decoders[receiver] = {};
    }
    if (entropy.next() % 15 == 0) small_bytes = std::array{0, 0, 0, 150, 300, 1100}[entropy.next() % 6];
    if (entropy.next() % 20 == 0) stream.horizon = {entropy.next() % 11 / 10.0, entropy.next() % 11 / 10.0};
    const SentFrame frame = stream.encode(road_picture(i), small_bytes);
    if (frame.pieces.empty()) continue;
    const DecodedFrame expected = stream.decode(frame);
    ASSERT_EQ(expected.window, whole_of(kSmall.format.size));
    ASSERT_GT(psnr_db(road_picture(i), *expected.picture, frame.encoded.coverage.window), 28)
        << "frame " << i;
    for (size_t receiver = 0; receiver < kReceiversMax; ++receiver) {
      if (entropy.next() % 30 == 0) loss_percent[receiver] = std::array{0, 8, 8, 50, 100}[entropy.next() % 5];
      give_some_pieces(decoders[receiver], frame, entropy);
      if (entropy.next() % 100 < loss_percent[receiver]) continue;
      ASSERT_TRUE(stream.audience.deliver(receiver, frame.number, frame.reference)) << "frame " << i;
      Picture& picture =
          *decoders[receiver].decode(frame.number, frame.reference, frame.bytes).value().picture;
      ASSERT_EQ(pixel_hash(picture), pixel_hash(*expected.picture)) << "frame " << i;
      std::ranges::fill(picture.bytes(), 200);  // as a screen draws its labels
      ++shown;
    }
  }
  EXPECT_GT(shown, 100);
}

TEST(TileCodec, EveryFrameThatIsShownHasThePixelsOfALossFreeDecode) {
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    expect_exact_pixels(seed);
  }
}

TEST(TileCodec, AWrongReferenceWouldShowOrBeRefusedAndAMissingOneIsRefused) {
  TiledStream stream(kSmall);
  TileDecoder misled;
  for (size_t n = 0; n < 7; ++n) {
    const SentFrame frame = stream.encode(road_picture(n));
    stream.acknowledge(frame);
    const uint64_t expected = pixel_hash(*stream.decode(frame).picture);
    if (n == 5) continue;
    if (n == 6) {
      EXPECT_FALSE(misled.decode(frame.number, frame.reference, frame.bytes));
    }
    const auto decoded = misled.decode(frame.number, n == 6 ? 4 : frame.reference, frame.bytes);
    EXPECT_EQ(decoded && pixel_hash(*decoded->picture) == expected, n < 5);
  }
}

TEST(TileCodec, AFrameThatLeavesPartOfTheViewOutGivesNoPicture) {
  const SentFrame frame = TiledStream(kSmall).encode(road_picture(0));
  TileDecoder decoder;
  EXPECT_FALSE(decoder.decode(0, {}, frame.pieces.front().bytes));
  EXPECT_TRUE(decoder.decode(1, {}, frame.bytes));
}

TEST(TileCodec, AnEarlyPieceOfAnotherStreamDoesNoHarm) {
  TiledStream stream(kSmall);
  TiledStream other(kSmall);
  const SentFrame frame = stream.encode(road_picture(0));
  const SentFrame stray = other.encode(road_picture(20));
  TileDecoder decoder;
  ASSERT_TRUE(decoder.decode_piece(0, {}, frame.pieces.front().bytes));
  ASSERT_TRUE(decoder.decode_piece(0, {}, stray.pieces.front().bytes));
  EXPECT_EQ(pixel_hash(*decoder.decode(0, {}, frame.bytes).value().picture),
            pixel_hash(*stream.decode(frame).picture));
}

TEST(TileCodec, LentCanvasesGetExactPixelsFromAnyBatchesAndAreThenLeftAlone) {
  SeededEntropy entropy(5);
  TiledStream stream(kSmall);
  TileDecoder decoder(2);
  std::vector<std::shared_ptr<Picture>> canvases;
  decoder.draw_on([&](PictureSize size) {
    return entropy.next() % 4 == 0 ? nullptr : canvases.emplace_back(std::make_shared<Picture>(size));
  });
  std::vector<std::pair<const Picture*, uint64_t>> shown;
  for (size_t i = 0; i < 40; ++i) {
    const SentFrame frame = stream.encode(road_picture(i));
    if (frame.pieces.empty()) continue;  // skipped for want of bytes
    stream.audience.deliver(0, frame.number, frame.reference);
    for (int batch = 0; batch < 2; ++batch) {
      std::vector<ByteView> pieces(entropy.next() % 4);  // some come twice
      for (ByteView& piece : pieces) piece = frame.pieces[entropy.next() % frame.pieces.size()].bytes;
      decoder.decode_pieces(frame.number, frame.reference, pieces);
    }
    const Picture* picture = decoder.decode(frame.number, frame.reference, frame.bytes).value().picture;
    ASSERT_EQ(pixel_hash(*picture), pixel_hash(*stream.decode(frame).picture)) << i;
    if (!canvases.empty() && picture == canvases.back().get())
      shown.emplace_back(picture, pixel_hash(*picture));
  }
  EXPECT_GT(shown.size(), 20U);
  for (const auto& [picture, hash] : shown) EXPECT_EQ(pixel_hash(*picture), hash);
}

TEST(TileCodec, PiecesSayTheirArea) {
  const SentFrame frame = TiledStream(kSmall).encode(road_picture(0));
  ASSERT_GT(frame.pieces.size(), 2U);
  double area = 0;
  for (const SourceFrame& piece : frame.pieces) {
    EXPECT_EQ(piece.more, &piece != &frame.pieces.back());
    area += area_of_piece(piece.bytes);
  }
  EXPECT_NEAR(area, frame.encoded.coverage.share(), 1e-9);
  EXPECT_EQ(area_of_piece(Bytes(9, 0xff)), 0);
}

TEST(TileCodec, TilesThatOverlapOrLeaveAHoleAreRefused) {
  const SentFrame frame = TiledStream(kSmall).encode(road_picture(0));
  const auto frame_of = [&](std::initializer_list<size_t> indices) {
    Bytes bytes;
    for (const size_t index : indices) ByteWriter(bytes).put_bytes(frame.pieces.at(index).bytes);
    return bytes;
  };
  EXPECT_TRUE(TileDecoder().decode_piece(0, {}, frame_of({1, 0})));
  EXPECT_FALSE(TileDecoder().decode_piece(0, {}, frame_of({0, 0})));
  EXPECT_FALSE(TileDecoder().decode_piece(0, {}, frame_of({1, 2})));
  EXPECT_FALSE(TileDecoder().decode(0, {}, {}));
  TilePiece misfit = read_pieces(frame.bytes)->front();
  misfit.tile.window.width -= kBlockSide;
  EXPECT_FALSE(TileDecoder().decode_piece(0, {}, write_piece(misfit))) << "it was coded at another size";
  misfit.tile.window.x = 18 * kBlockSide;
  EXPECT_FALSE(read_pieces(write_piece(misfit))) << "it lies beyond the picture";
}

TEST(TileCodec, DamagedFramesCrashNothingAndAKeyFrameMendsAll) {
  SeededEntropy entropy(1);
  TiledStream stream(kSmall);
  TileDecoder decoder(2);
  int refused = 0;
  for (size_t n = 0; n < 60; ++n) {
    const SentFrame frame = stream.encode(road_picture(n));
    if (n % 3 == 0) stream.acknowledge(frame);
    Bytes damaged = frame.bytes;
    damaged[entropy.next() % (n % 2 == 0 ? 24 : damaged.size())] = static_cast<uint8_t>(entropy.next());
    if (n % 5 == 0) damaged.resize(entropy.next() % damaged.size());
    refused += decoder.decode(frame.number, frame.reference, damaged) ? 0 : 1;
  }
  EXPECT_GT(refused, 12);
  stream.audience.restart(0);
  const SentFrame key = stream.encode(road_picture(0));
  EXPECT_EQ(pixel_hash(*decoder.decode(key.number, key.reference, key.bytes).value().picture),
            pixel_hash(*stream.decode(key).picture));
}

TEST(Seams, ASmallStepBecomesASlopeAndALargeOneStays) {
  Picture picture({32, 32});
  for (int y = 0; y < 32; ++y)
    for (int x = 0; x < 32; ++x) picture.row(0, y)[x] = y < 16 ? 100 : x < 16 ? 108 : 120;
  smooth_seam(picture, {0, 0, 32, 16}, {0, 16, 32, 16});
  for (int y = 1; y < 32; ++y) EXPECT_LE(picture.row(0, y)[0] - picture.row(0, y - 1)[0], 1);
  EXPECT_EQ(picture.row(0, 16)[31] - picture.row(0, 15)[31], 20);
  smooth_seam(picture, {16, 16, 16, 16}, {0, 16, 16, 16});
  for (int x = 1; x < 32; ++x) EXPECT_LE(picture.row(0, 24)[x] - picture.row(0, 24)[x - 1], 2);
}

// Plans frames for one receiver, and gives each one's distance from its reference, or 0 for a key frame.
template <typename Lost>
std::vector<FrameNumber> distances(size_t lag, FrameNumber count, Lost lost) {
  ReferencePlanner planner;
  Audience audience(1, lag);
  std::vector<FrameNumber> found;
  for (FrameNumber n = 0; n < count; ++n) {
    const std::optional<FrameNumber> reference = planner.choose(Instant{n * 33ms}, audience.state(n - 1));
    planner.sent(n, reference, Instant{n * 33ms});
    found.push_back(n - reference.value_or(n));
    if (!lost(n)) audience.deliver(0, n, reference);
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

TEST(ReferencePlanner, MovesOnWithSlowAcknowledgements) {
  for (size_t lag = 1; lag <= 8; ++lag) {
    const auto found = distances(lag, 40, [](FrameNumber) { return false; });
    for (size_t n = lag + 1; n < found.size(); ++n) EXPECT_EQ(found[n], lag + 1) << "frame " << n;
  }
}

TEST(ReferencePlanner, BeginsAgainAfterAGapOrOnRequest) {
  const ReferenceState content{.key_wanted = false, .newest = 0, .decoded = 1};
  ReferencePlanner planner;
  planner.sent(0, {}, {});
  EXPECT_EQ(planner.choose(Instant{200ms}, content), 0U);
  EXPECT_FALSE(ReferencePlanner(planner).choose(Instant{201ms}, content));
  EXPECT_FALSE(planner.choose(Instant{33ms}, {.key_wanted = true, .newest = 0, .decoded = 1}));
}

TEST(ReferenceStore, KeepsTheReferenceAndTheLastFewFrames) {
  ReferenceStore store;
  for (FrameNumber n = 0; n < 40; ++n) {
    store.draft({16, 16});
    store.keep(n, n == 0 ? std::nullopt : std::optional<FrameNumber>(0));
  }
  for (FrameNumber n = 0; n < 40; ++n)
    EXPECT_EQ(store.find(n) != nullptr, n == 0 || n >= 40 - kFramesKept) << n;
}

}  // namespace
}  // namespace sidelink::media
