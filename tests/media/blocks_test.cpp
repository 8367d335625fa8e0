// The built-in codec's tiles: both ends get the same pixels with any vectors, and no bytes do harm.
#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "media/blocks/decoder.h"
#include "media/blocks/encoder.h"
#include "media/codec/layout.h"
#include "media/codec/quantiser.h"
#include "media/codec/tile_decoder.h"
#include "media/codec/tile_format.h"
#include "media/hard_pictures.h"
#include "media/sources/picture_source.h"
#include "media/vp8/encoder.h"

namespace sidelink::media::blocks {
namespace {

// Two that differ, on a processor with AVX2.
std::array<const Kernels*, 2> all_kernels() { return {&kNarrowKernels, &best_kernels()}; }

template <typename AnyCanvas>
Picture picture_of(const AnyCanvas& canvas, PictureSize size) {
  Picture picture(size);
  canvas.copy_to(picture, whole_of(size));
  return picture;
}

// Whole pictures as one tile each, every one predicted from the last.
class Chain {
 public:
  explicit Chain(PictureSize size) : last_(size) { legacy_.resize(size); }

  const Basis& basis(bool key) {
    legacy_.hand_on(tile(), 1, basis_);
    basis_.image = key ? Image() : Image(last_);
    return basis_;
  }

  const Picture& keep(const Canvas& canvas) {
    legacy_.note(tile(), 1, canvas.grid(), canvas.model());
    return last_ = picture_of(canvas, last_.size());
  }

 private:
  Tile tile() const { return {whole_of(last_.size())}; }

  Picture last_;
  Legacy legacy_;
  Basis basis_;
};

TEST(Blocks, EncodersAndDecodersOfEveryWidthAgreeOnBytesAndPixels) {
  SeededEntropy entropy(1);
  Encoder narrow(kNarrowKernels), best;
  for (const PictureSize size : {PictureSize{320, 192}, {16, 16}, {330, 18}, {34, 186}}) {
    const auto road = open_pictures("road", {{320, 192}}).value();
    Chain chain(size);
    for (int n = 0; n < 130; ++n) {
      SCOPED_TRACE(testing::Message() << size.width << " by " << size.height << ", frame " << n);
      Picture picture(size);
      scale(*road->read().value(), picture);
      picture = hard_picture(picture, n, entropy);
      const Basis& basis = chain.basis(n % 19 == 0);
      Tuning tuning{kSteps[n * 27 % 65 % kSteps.size()], 4 + n % 13};
      if (n % 2 == 0) tuning.step_for = [&](int row, size_t) { return tuning.step * (3 - row / 2 % 3) / 3; };
      const ByteView tile = best.encode(Image(picture), size, basis, tuning);
      ASSERT_TRUE(std::ranges::equal(tile, narrow.encode(Image(picture), size, basis, tuning)));
      const Picture built = picture_of(best.reconstruct(), size);
      for (const Kernels* kernels : all_kernels()) {
        Decoder decoder(*kernels);
        ASSERT_TRUE(decoder.decode(tile, size, basis));
        ASSERT_EQ(pixel_hash(picture_of(decoder.canvas(), size)), pixel_hash(built));
      }
      EXPECT_GT(psnr_db(picture, built), 52 - 20 * std::log10(std::max(4, tuning.step)));
      chain.keep(best.reconstruct());
    }
  }
}

// Tiles that no encoder would write: any modes, any motion, and levels that overflow.
class WildTiles {
 public:
  Bytes write(PictureSize size, const Basis& basis) {
    Bytes bytes(1 << 20);
    RangeWriter writer(bytes.data());
    const int largest = below(kStepMax - 1);
    const int step = kStepMin + largest / (1 + below(20));
    canvas_.begin(size, code_header(writer, {!basis.image.exists(), step}), basis);
    for (Place place; place.row < canvas_.grid().rows(); ++place.row) {
      if (place.row > 0)
        canvas_.begin_row(
            code_step(writer, canvas_.step(), below(2) == 0 ? canvas_.step() : below(kStepMax + 1)));
      for (place.column = 0; place.column < canvas_.grid().columns(); ++place.column) {
        const Surroundings around = canvas_.surroundings(basis, place);
        Macroblock block = prediction(around);
        Ends ends{};
        Levels levels{};
        if (below(3) != 0) fill(block, ends, levels);
        code_prediction(writer, canvas_.model(), around, block);
        code_pattern(writer, canvas_.model(), around, block);
        if (block.coded != 0) code_levels(writer, canvas_.model(), around, block, ends, levels);
        canvas_.put(place, block, {});
      }
    }
    return {bytes.data(), bytes.data() + writer.finish()};
  }

 private:
  int below(int end) { return static_cast<int>(entropy_.next() % end); }
  int any_size(int bits) {
    const int sign = 2 * below(2) - 1;
    return sign * below(1 << below(bits + 1));
  }

  Macroblock prediction(const Surroundings& around) {
    const auto mode = static_cast<Mode>(around.key ? 2 + below(4) : below(6));
    if (is_intra(mode)) return {.mode = mode};
    const int x = any_size(11);
    return {.motion = motion_of(x, any_size(11)),
            .mode = mode,
            .candidate = static_cast<uint8_t>(below(around.candidates.count)),
            .smooth = below(2) == 0};
  }

  void fill(Macroblock& block, Ends& ends, Levels& levels) {
    block.coded = static_cast<uint8_t>(1 + below(63));
    block.finer = static_cast<uint8_t>(below(kFinerMax + 1));
    if ((block.coded & kBrightnessBlocks) != 0) {
      block.split = below(2) == 0;
      if (!block.split) block.coded |= kBrightnessBlocks;
    }
    const int bits = below(8) == 0 ? 13 : 3;
    for (int index = 0; index < kBlocks; ++index) {
      ends[index] = 1 + below(kLevels);
      for (int rank = 1; rank <= ends[index]; ++rank)
        levels[first_sample_of(index) + kScan.spots[rank].place] =
            static_cast<int16_t>(any_size(bits) | (rank == ends[index]));
    }
  }

  SeededEntropy entropy_{1};
  Canvas canvas_{kNarrowKernels};
};

// The hash is the format. If it changes, cars of the last release get other pixels, so the wire's version
// must rise. The same test runs on ARM64.
TEST(Blocks, AnyTileHasTheSamePixelsOnEveryProcessor) {
  for (const Kernels* kernels : all_kernels()) {
    WildTiles tiles;
    Decoder decoder(*kernels);
    uint64_t hash = 0;
    for (const PictureSize size : {PictureSize{16, 16}, {50, 34}, {112, 80}}) {
      Chain chain(size);
      for (int n = 0; n < 200; ++n) {
        const Basis& basis = chain.basis(n % 9 == 0);
        ASSERT_TRUE(decoder.decode(tiles.write(size, basis), size, basis)) << size.width << ", tile " << n;
        hash = mix(hash ^ pixel_hash(chain.keep(decoder.canvas())));
      }
    }
    EXPECT_EQ(hash, 12232037081224767653U);
  }
}

TEST(Blocks, DamagedTilesAreRefusedOrDecodedWithinBounds) {
  constexpr PictureSize kSize{66, 50};
  const Picture first = *open_pictures("road", {kSize}).value()->read().value();
  SeededEntropy entropy(1);
  Encoder encoder;
  Decoder decoder;
  Chain chain(kSize);
  int refused = 0;
  for (int n = 0; n < 3000; ++n) {
    const Picture picture = rolled(first, n % 9, n % 5);
    const Basis& basis = chain.basis(n % 4 == 0);
    const ByteView sound = encoder.encode(Image(picture), kSize, basis, {kSteps[n % 40]});
    EXPECT_EQ(decoder.decode(sound, kSize, {}).has_value(), n % 4 == 0);
    Bytes damaged(sound.begin(), sound.end());
    damaged.resize(damaged.size() + 8);
    EXPECT_FALSE(decoder.decode(damaged, kSize, basis)) << "bytes are left over";
    damaged.resize(n % 3 == 0 ? sound.size() / 2 : n % 3 == 1 ? sound.size() : 4000);
    const size_t at = entropy.next() % std::min(damaged.size(), sound.size());
    entropy.fill(std::span(damaged).subspan(at, n % 2 == 0 ? 1 : damaged.size() - at));
    damaged.shrink_to_fit();  // so that a sanitizer sees a read past its end
    refused += decoder.decode(damaged, kSize, basis) ? 0 : 1;
    chain.keep(encoder.reconstruct());
  }
  EXPECT_GT(refused, 2500);
}

// The start of a tile's code may be another valid code, so the piece's own length has to catch this.
TEST(Blocks, APieceThatIsCutShortAnywhereIsRefused) {
  constexpr PictureSize kSize{48, 32};
  const Picture first = *open_pictures("road", {kSize}).value()->read().value();
  Encoder encoder;
  for (int n = 0; n < 20; ++n) {
    const Picture picture = rolled(first, n, 0);
    const ByteView tile = encoder.encode(Image(picture), kSize, {}, {kSteps[3 * n]});
    const Bytes piece = write_piece({kSize, {whole_of(kSize)}, tile});
    ASSERT_TRUE(TileDecoder(1).decode(0, {}, piece));
    // Copies, so that a sanitizer sees a read past their ends.
    for (size_t bytes = 0; bytes < piece.size(); ++bytes)
      ASSERT_FALSE(TileDecoder(1).decode(0, {}, Bytes(piece.data(), piece.data() + bytes))) << bytes;
  }
}

TEST(Blocks, AFewBytesForAHugeTileAreRefusedWithinItsFirstRows) {
  constexpr PictureSize kSize{4096, 2048};
  SeededEntropy entropy(1);
  Decoder decoder;
  for (size_t size = 0; size < 16; ++size) {
    Bytes bytes(size);
    entropy.fill(bytes);
    if (size > 0) bytes[0] |= 0xc0;  // a key frame
    ASSERT_FALSE(decoder.decode(bytes, kSize, {}));
    if (size > 0) {
      EXPECT_FALSE(is_intra(decoder.canvas().grid().at({0, 8}).mode)) << "it was never read";
    }
  }
}

TEST(Blocks, TheRangeCoderReadsBackWhatItWroteAndKnowsItsEnd) {
  SeededEntropy entropy(1);
  for (size_t count = 0; count < 2000; ++count) {
    std::vector<uint64_t> draws(count);
    for (uint64_t& draw : draws) draw = entropy.next();
    const auto code_all = [&](auto& coder) {
      std::array<Chance, 3> chances{128, 32768, 65407};
      std::vector<uint32_t> values;
      for (const uint64_t draw : draws) {
        // Long runs of ones make long carries.
        const bool bit = draw % (count % 3 == 0 ? 2 : 200) != 0;
        const int bits = 1 + static_cast<int>(draw >> 20 & 15);
        Chance& chance = chances[(draw >> 30) % 3];
        const uint32_t number = (count % 3 == 0 ? draw >> 40 : UINT16_MAX) & ((1U << bits) - 1);
        values.push_back((draw >> 10) % 3 == 0   ? coder.code(chance, bit)
                         : (draw >> 10) % 3 == 1 ? coder.branch(chance, bit)
                                                 : coder.code_even(bits, number));
      }
      return values;
    };
    Bytes bytes(2 * count + 8);
    RangeWriter writer(bytes.data());
    const std::vector<uint32_t> written = code_all(writer);
    RangeReader reader(ByteView(bytes).first(writer.finish()));
    ASSERT_EQ(code_all(reader), written) << count;
    EXPECT_TRUE(reader.ended());
    for (int i = 0; i < 2; ++i) reader.code_even(16);
    EXPECT_TRUE(reader.overran());
  }
}

TEST(Blocks, AnyMotionPredictsFromTheNearestPixels) {
  constexpr std::array<std::array<double, 4>, 4> kCubic{
      {{0, 64, 0, 0}, {-6, 56, 16, -2}, {-6, 38, 38, -6}, {-2, 16, 56, -6}}};
  SeededEntropy entropy(1);
  for (const PictureSize size : {PictureSize{34, 18}, {16, 16}, {96, 64}}) {
    Picture picture(size);
    entropy.fill(picture.bytes());
    const auto at = [&](int plane, int x, int y) -> double {
      return picture.row(
          plane, std::clamp(y, 0, picture.height(plane) - 1))[std::clamp(x, 0, picture.width(plane) - 1)];
    };
    for (int n = 0; n < 1500; ++n) {
      const int reach = n % 10 == 0 ? kFarthest : 200;
      const auto part = [&] { return static_cast<int>(entropy.next() % (2 * reach)) - reach; };
      const Motion motion = motion_of(part(), part());
      const Place place{n % 3, n / 3 % 2};
      Pixels pixels;
      Image(picture).move_brightness(*all_kernels()[n % 2], place, motion, false, pixels);
      Image(picture).move_colour(*all_kernels()[n % 2], place, motion, pixels);
      for (int i = 0; i < kColourFirst; ++i) {
        const int x = kSide * place.column + i % kSide + (motion.x >> 2);
        const int y = kSide * place.row + i / kSide + (motion.y >> 2);
        double sum = 0;
        for (int tap = 0; tap < 16; ++tap)
          sum += kCubic[motion.x & 3][tap % 4] * kCubic[motion.y & 3][tap / 4] *
                 at(0, x + tap % 4 - 1, y + tap / 4 - 1);
        ASSERT_NEAR(pixels[i], sum / 4096, 0.6);
      }
      for (int i = 0; i < kPairSamples; ++i) {
        const int x = kHalf * place.column + i % kHalf + (motion.x >> 3);
        const auto across = [&](int y) {
          const int plane = 1 + i % kSide / kHalf;
          return std::lerp(at(plane, x, y), at(plane, x + 1, y), (motion.x & 7) / 8.0);
        };
        const int y = kHalf * place.row + i / kSide + (motion.y >> 3);
        ASSERT_NEAR(pixels[kColourFirst + i], std::lerp(across(y), across(y + 1), (motion.y & 7) / 8.0), 0.6);
      }
    }
  }
}

// Of an orthonormal DCT.
double basis_function(int length, int frequency, int sample) {
  return std::sqrt((frequency == 0 ? 1.0 : 2.0) / length) *
         std::cos(std::numbers::pi * (2 * sample + 1) * frequency / (2 * length));
}

TEST(Blocks, TheTransformsAreDctsEvenOfTheLargestErrors) {
  SeededEntropy entropy(1);
  for (int n = 0; n < 400; ++n) {
    const Kernels& kernels = *all_kernels()[n % 2];
    const int length = n / 2 % 2 == 0 ? kSide : kHalf;
    Pixels source, prediction{};
    for (int i = 0; i < kSamples; ++i) {
      const double wave = basis_function(length, n / 4 % 8, i % length) *
                          basis_function(length, n / 32 % 8, i / kSide % length);
      source[i] = static_cast<int16_t>(n < 256 ? std::copysign(350, wave)
                                               : static_cast<double>(entropy.next() % 511) - 255);
    }
    Levels coefficients;
    (length == kSide ? kernels.transform_whole : kernels.transform_pair)(source.data(), prediction.data(), {},
                                                                         coefficients.data());
    std::array<double, kColourFirst> restored{};
    for (int k = 0; k < kLevels; ++k) {
      const auto wave = [&](int i) {
        return basis_function(length, k / kHalf, i % length) * basis_function(length, k % kHalf, i / length);
      };
      int16_t& coefficient = coefficients[k / kHalf * kSide + k % kHalf];
      double sum = 0;
      for (int i = 0; i < length * length; ++i) sum += wave(i) * source[i / length * kSide + i % length];
      ASSERT_NEAR(coefficient / 4.0, sum, 2) << n;
      for (int i = 0; i < length * length; ++i) restored[i] += wave(i) * coefficient / 4;
    }
    (length == kSide ? kernels.add_whole : kernels.add_pair)(coefficients.data(), 1, prediction.data());
    for (int i = 0; i < length * length; ++i)
      ASSERT_NEAR(prediction[i / length * kSide + i % length], restored[i], 0.9) << n;
  }
}

// It is 4 by 7 pixels, and takes every place among four macroblocks. Then it goes.
TEST(Blocks, AFarMotorcycleShowsAndGoesAtTheCoarsestStepWhereverItStands) {
  constexpr PictureSize kSize{64, 64};
  Picture empty(kSize);
  std::ranges::fill(empty.bytes(), 100);
  Encoder encoder;
  for (int n = 0; n < 4 * kSide * kSide; ++n) {
    const auto each_pixel = [&](auto use) {
      for (int i = 0; i < 28; ++i) use(22 + n % kSide + i % 4, 20 + n / kSide % kSide + i / 4);
    };
    // Half of the tiles begin at a step that needs no guard.
    const Tuning coarsest{.step = n < 2 * kSide * kSide ? 177 : 10,
                          .step_for = [](int, size_t) { return 177; }};
    Picture painted = empty;
    const int contrast = n / (kSide * kSide) % 2 == 0 ? 40 : -40;
    each_pixel([&](int x, int y) { painted.row(0, y)[x] += contrast; });
    Chain chain(kSize);
    for (const bool first : {true, false, false}) {
      for (const Picture* picture : {&painted, &empty}) {
        encoder.encode(Image(*picture), kSize, chain.basis(first && picture == &painted), coarsest);
        const Picture& shown = chain.keep(encoder.reconstruct());
        double seen = 0;
        each_pixel([&](int x, int y) { seen += (shown.row(0, y)[x] - 100) / 28.0; });
        ASSERT_EQ(seen / contrast > 0.5, picture == &painted) << n << ": " << seen;
      }
    }
  }
}

// With half the promised contrast, it is barely over the guard's limit.
TEST(Blocks, AFaintMotorcycleMostlyShowsToo) {
  constexpr PictureSize kSize{64, 64};
  Encoder encoder;
  int shown = 0;
  for (int n = 0; n < kSide * kSide; ++n) {
    const auto each_pixel = [&](auto use) {
      for (int i = 0; i < 28; ++i) use(22 + n % kSide + i % 4, 20 + n / kSide + i / 4);
    };
    Picture picture(kSize);
    std::ranges::fill(picture.bytes(), 128);
    each_pixel([&](int x, int y) { picture.row(0, y)[x] += 20; });
    encoder.encode(Image(picture), kSize, {}, {149});
    const Picture made = picture_of(encoder.reconstruct(), kSize);
    int seen = 0;
    each_pixel([&](int x, int y) { seen += made.row(0, y)[x] - 128; });
    shown += seen > 28 * 12 ? 1 : 0;
  }
  EXPECT_GT(shown, kSide * kSide / 2);
}

// A level or two mend each patch that the noise happens to shift. Coding all of it would take three times as
// much.
TEST(Blocks, TheGuardTakesFewBytesForNoiseThatTheStepDrops) {
  Picture noise({320, 160});
  SeededEntropy(1).fill(noise.bytes());
  for (uint8_t& sample : noise.bytes()) sample = static_cast<uint8_t>(88 + sample * 81 / 256);
  EXPECT_LT(Encoder().encode(Image(noise), noise.size(), {}, {158}).size(), 1'500U);
}

// Each row of a picture of two macroblocks, after a kernel of the loop filter.
std::vector<int> filtered_row(const Kernels& kernels, const std::vector<int>& row, bool calmed) {
  Picture picture({2 * kSide, kSide});
  for (int y = 0; y < kSide; ++y) std::ranges::copy(row, picture.row(0, y));
  const std::array<int, kEdgesAtOnce> places{kSide, kSide, kSide, kSide};
  std::array<uint8_t, kSide> limits{};
  limits.fill(24);
  if (calmed)
    kernels.calm(picture.row(0, 0), picture.width(), places.data(), 1, 6);
  else
    kernels.filter_left_of(picture.row(0, 0), picture.width(), {places.data(), limits.data(), 1}, 27);
  return {picture.row(0, 4), picture.row(0, 4) + picture.width()};
}

TEST(Blocks, TheLoopFilterTakesOutSmallStepsAndRipplesAndKeepsLargeOnes) {
  const auto row_of = [](auto level_at) {
    std::vector<int> row(size_t{2} * kSide);
    for (int x = 0; x < 2 * kSide; ++x) row[x] = level_at(x);
    return row;
  };
  for (const Kernels* kernels : all_kernels()) {
    for (const int base : {0, 120, 245}) {
      const auto sloped = filtered_row(*kernels, row_of([&](int x) { return base + x / kSide * 10; }), false);
      EXPECT_TRUE(std::ranges::is_sorted(sloped));
      EXPECT_LE(sloped[kSide] - sloped[kSide - 1], 2);
      const auto calm = filtered_row(*kernels, row_of([&](int x) { return base + x / 2 % 2 * 6; }), true);
      for (int x = kSide + 2; x < 2 * kSide - 2; ++x) EXPECT_NEAR(calm[x], base + 3, 1) << x;
    }
    for (const int height : {100, 255}) {
      const auto edge = row_of([&](int x) { return x / kSide * height; });
      const auto stripes = row_of([&](int x) { return x / 2 % 2 * height; });
      EXPECT_EQ(filtered_row(*kernels, edge, false), edge);
      EXPECT_EQ(filtered_row(*kernels, stripes, true), stripes);
    }
  }
}

TEST(Blocks, ARoadIsSharperThanInVp8WithAQuarterMoreBytes) {
  constexpr PictureSize kSize{1280, 720};
  const auto road = open_pictures("road", {kSize}).value();
  Encoder encoder;
  vp8::Encoder old_encoder;
  Chain chain(kSize);
  Picture old_last(kSize);
  size_t bytes = 0, old_bytes = 0;
  double sharpness = 0;
  for (int n = 0; n < 12; ++n) {
    const Picture& picture = *road->read().value();
    const vp8::Image reference(old_last);
    bytes += encoder.encode(Image(picture), kSize, chain.basis(n == 0), {27}).size();
    old_bytes += old_encoder.encode(vp8::Image(picture), n == 0 ? nullptr : &reference, 30).value().size();
    old_last = picture_of(old_encoder.canvas(), kSize);
    sharpness += psnr_db(picture, chain.keep(encoder.reconstruct())) - psnr_db(picture, old_last);
  }
  EXPECT_GT(sharpness, 0);
  EXPECT_LT(bytes * 5 / 4, old_bytes);
}

}  // namespace
}  // namespace sidelink::media::blocks
