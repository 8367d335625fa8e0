// Our VP8 encoder and decoder agree with each other, and with libvpx, on every pixel.
#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"
#include "media/codec/layout.h"
#include "media/codec/vp8_decoder.h"
#include "media/hard_pictures.h"
#include "media/sources/picture_source.h"
#include "media/vp8/bool_coder.h"
#include "media/vp8/encoder.h"
#include "media/vp8_reader.h"

namespace sidelink::media::vp8 {
namespace {

Picture picture_of(const Canvas& canvas, PictureSize size) {
  Picture picture(size);
  canvas.copy_to(picture, whole_of(size));
  return picture;
}

TEST(Vp8, EncoderDecoderAndLibvpxGetTheSamePixels) {
  SeededEntropy entropy(1);
  Encoder encoder;
  Decoder decoder;
  for (const PictureSize size : {PictureSize{320, 192}, {16, 16}, {330, 18}, {34, 186}}) {
    const auto road = open_pictures("road", {{320, 192}}).value();
    Vp8Decoder libvpx;
    // Whole macroblocks, since that is what libvpx predicts from.
    const PictureSize padded{kSide * blocks_in(size.width), kSide * blocks_in(size.height)};
    Picture last(padded);
    for (int n = 0; n < 130; ++n) {
      SCOPED_TRACE(testing::Message() << size.width << " by " << size.height << ", frame " << n);
      Picture picture(size);
      scale(*road->read().value(), picture);
      picture = hard_picture(picture, n, entropy);
      const Image reference(last);
      const Tuning tuning{kAcSteps[n * 27 % kAcSteps.size()], 4 + n % 13, n % 2 == 0, n % 5 != 0};
      const ByteView frame =
          encoder.encode(Image(picture), n % 19 == 0 ? nullptr : &reference, tuning).value();
      ASSERT_TRUE(decoder.decode(frame, size, &reference));
      const Picture built = picture_of(encoder.reconstruct(), size);
      ASSERT_EQ(pixel_hash(picture_of(decoder.canvas(), size)), pixel_hash(built));
      ASSERT_EQ(pixel_hash(*libvpx.decode(frame).value()), pixel_hash(built));
      EXPECT_GT(psnr_db(picture, built), 52 - 20 * std::log10(tuning.step));
      last = picture_of(encoder.reconstruct(), padded);
    }
  }
}

TEST(Vp8, AnyVectorPredictsFromTheNearestPixels) {
  SeededEntropy entropy(1);
  Picture picture({34, 18});
  entropy.fill(picture.bytes());
  const auto expected = [&](int plane, int x, int y) {  // in eighths of a pixel
    const auto at = [&](int column, int row) {
      return picture.row(
          plane,
          std::clamp(row, 0, picture.height(plane) - 1))[std::clamp(column, 0, picture.width(plane) - 1)];
    };
    const auto between = [](int a, int b, int eighths) { return (a * (8 - eighths) + b * eighths + 4) / 8; };
    const auto along = [&](int row) { return between(at(x >> 3, row), at((x >> 3) + 1, row), x & 7); };
    return between(along(y >> 3), along((y >> 3) + 1), y & 7);
  };
  for (int n = 0; n < 4000; ++n) {
    const int reach = n % 10 == 0 ? 32768 : 170;
    const auto part = [&] { return static_cast<int>(entropy.next() % (2 * reach)) - reach; };
    const Motion motion = motion_of(part(), part());
    const Place place{n % 3, n % 2};
    Pixels pixels;
    predict_brightness(Image(picture), place, motion, pixels);
    predict_colour(Image(picture), place, motion, pixels);
    for (int x = 0; x < kSide; ++x) {
      for (int y = 0; y < kSide; ++y)
        ASSERT_EQ(pixels[y][x], expected(0, 8 * (16 * place.column + x) + 2 * motion.x,
                                         8 * (16 * place.row + y) + 2 * motion.y));
      for (int y = 0; y < kSide / 2; ++y)
        ASSERT_EQ(pixels[kSide + y][x], expected(1 + x / 8, 8 * (8 * place.column + x % 8) + motion.x,
                                                 8 * (8 * place.row + y) + motion.y));
    }
  }
}

TEST(Vp8, TheArithmeticCoderReadsBackWhatItWroteAndKnowsItsEnd) {
  SeededEntropy entropy(1);
  for (size_t count = 0; count < 400; ++count) {
    std::vector<std::pair<uint32_t, bool>> decisions;
    while (decisions.size() < count)  // long runs of ones make long carries
      decisions.emplace_back(1 + entropy.next() % 255, entropy.next() % (count % 3 == 0 ? 2 : 40) != 0);
    Bytes bytes(BoolWriter::bytes_max(count));
    BoolWriter writer(bytes.data());
    for (const auto& [probability, bit] : decisions) writer.put(probability, bit);
    BoolReader reader(ByteView(bytes.data(), writer.finish()));
    for (const auto& [probability, bit] : decisions) ASSERT_EQ(reader.get(probability), bit) << count;
    EXPECT_FALSE(reader.overran());
    for (int i = 0; i < 24; ++i) reader.get_signed(1);
    EXPECT_TRUE(reader.overran());
  }
}

}  // namespace
}  // namespace sidelink::media::vp8
