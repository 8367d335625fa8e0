// Frames of random modes, vectors and levels, which use far more of VP8's tables than any picture does. One
// wrong entry makes libvpx read something other than what was written, and so get other pixels than we do.
#include <gtest/gtest.h>

#include "base/random.h"
#include "media/codec/layout.h"
#include "media/codec/vp8_decoder.h"
#include "media/vp8/frame_writer.h"
#include "media/vp8_reader.h"

namespace sidelink::media::vp8 {
namespace {

class RandomFrames {
 public:
  ByteView write(const Header& header, bool with_levels) {
    grid_.resize(header.size);
    writer_.begin(header);
    for (Place place; place.row < grid_.rows(); ++place.row) {
      writer_.begin_row(place.row);
      for (place.column = 0; place.column < grid_.columns(); ++place.column) {
        Macroblock& block = grid_.at(place);
        if (header.key || below(5) == 0)
          block = {.mode = static_cast<Mode>(below(4)), .colour_mode = static_cast<Mode>(below(4))};
        else
          block = {.motion = motion(place), .mode = Mode::kInter};
        Levels levels{};
        if (with_levels && below(5) != 0) block.coded = fill(levels, kAcSteps.at(header.quantiser_index));
        writer_.add(grid_, place, levels);
      }
    }
    return writer_.finish().value();
  }

 private:
  int below(int end) { return static_cast<int>(entropy_.next() % end); }
  int signed_at_random(int size) { return below(2) == 0 ? size : -size; }

  Motion motion(Place place) {
    const NearMotion near(grid_, place);
    const auto part = [&](int best) { return best + signed_at_random(below(2 << below(10))); };
    const int x = part(near.best.x);
    const Motion fresh = motion_of(x, part(near.best.y));
    // The fixed vector lets neighbours agree that could not have copied each other.
    const std::array choices{Motion{}, near.nearest, near.near, motion_of(5, -3), fresh};
    return choices.at(std::min(below(7), 4));
  }

  // Each token is about as likely as any other, as far as the block's sum stays within 16 bits.
  uint32_t fill(Levels& levels, int step) {
    constexpr int kSumMax = 9000;
    uint32_t coded = 0;
    for (const TokenBlock& block : TokenContexts::kBlocks) {
      if (block.index != Levels::kY2 && below(3) != 0) continue;
      int room = kSumMax / (block.index == Levels::kY2 ? 2 * step : step);
      // Some begin late, so that their last coefficients have room to be large.
      const bool late = below(3) == 0;
      const int end = late ? 16 : below(17);
      for (int i = late ? 12 + below(4) : block.first; i < end; ++i) {
        const Category& category = kCategories.at(below(6));
        const int large = category.least + below(1 << std::min(category.bits, 1 + below(11)));
        const int size = below(2) == 0 ? large : below(2 + 3 * below(2));
        if (size == 0 || size > room) continue;
        room -= size;
        levels.blocks.at(block.index).at(kZigzag.at(i)) = static_cast<int16_t>(signed_at_random(size));
        levels.ends.at(block.index) = static_cast<uint8_t>(i + 1);
        coded |= 1U << block.index;
      }
    }
    return coded;
  }

  SeededEntropy entropy_{1};
  Grid grid_;
  FrameWriter writer_;
};

// The frames are small, since a large one replaces the default probabilities with its own.
TEST(Vp8, LibvpxAgreesOnEveryTokenVectorQuantiserAndFilterLevel) {
  RandomFrames frames;
  Decoder decoder;
  Vp8Decoder libvpx;
  for (const PictureSize size : {PictureSize{16, 16}, {32, 32}, {64, 48}}) {
    Picture last(size);
    for (int n = 0; n < 4000; ++n) {
      // Only fine steps leave room for the largest levels.
      const int quantiser_index = n % 3 == 0 ? n / 3 % kQuantiserIndices : n % 4;
      const ByteView frame = frames.write({n % 7 == 0, size, quantiser_index, n / 5 % 64}, n % 11 != 10);
      const Image reference(last);
      ASSERT_TRUE(decoder.decode(frame, size, &reference)) << size.width << ", frame " << n;
      decoder.canvas().copy_to(last, whole_of(size));
      const Result<const Picture*> theirs = libvpx.decode(frame);
      ASSERT_TRUE(theirs && pixel_hash(**theirs) == pixel_hash(last)) << size.width << ", frame " << n;
    }
  }
}

}  // namespace
}  // namespace sidelink::media::vp8
