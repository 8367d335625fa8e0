// What the parts of the built-in codec share. A tile is coded as rows of macroblocks of 16 by 16 pixels. Each
// has one prediction, and levels for what that leaves: one DCT of 16 or four of 8 for the brightness, and one
// of 8 for each colour. syntax.h has the order of the bits.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#include "media/blocks/kernels/kernels.h"
#include "media/picture/picture.h"

namespace sidelink::media::blocks {

// Coders lie side by side, one for each thread, and must not share a pair of cache lines.
inline constexpr size_t kThreadsApart = 128;

// The quickest that this processor can run.
const Kernels& best_kernels();
Result<> check_processor();

struct alignas(32) Pixels : std::array<int16_t, kSamples> {};
// Coefficients, or levels, which are quantised ones. Each transform's lie where its pixels do.
struct alignas(32) Levels : std::array<int16_t, kSamples> {};

// For a multiple of 16 bytes. GCC would use a string instruction, which takes longer to start than this to
// end.
[[gnu::always_inline]] inline void clear(void* first, size_t bytes) {
  using Sixteen = uint8_t __attribute__((vector_size(16), aligned(1), may_alias));
#pragma GCC unroll 48
  for (size_t i = 0; i < bytes / sizeof(Sixteen); ++i) static_cast<volatile Sixteen*>(first)[i] = Sixteen{};
}

// Of a macroblock, counted in macroblocks.
struct Place {
  int column = 0;
  int row = 0;
};

// From that of the first macroblock.
constexpr Corner<uint8_t> corner_at(const Corner<uint8_t>& first, Place place) {
  const ptrdiff_t colour = kHalf * (place.row * (first.stride >> 1) + place.column);
  return {first.brightness + kSide * (place.row * first.stride + place.column), first.blue + colour,
          first.red + colour, first.stride};
}

// Where a macroblock lies in the reference, in quarters of a pixel.
struct alignas(4) Motion {
  int16_t x = 0;
  int16_t y = 0;

  bool operator==(Motion other) const {
    return std::bit_cast<uint32_t>(*this) == std::bit_cast<uint32_t>(other);
  }
};

inline constexpr int kFarthest = 2047;

// The nearest that is allowed.
constexpr Motion motion_of(int x, int y) {
  const auto part = [](int value) { return static_cast<int16_t>(std::clamp(value, -kFarthest, kFarthest)); };
  return {part(x), part(y)};
}

constexpr bool is_intra(Mode mode) { return mode >= Mode::kSloped; }

// A macroblock's step may be finer than its tile's, by a factor of about 1.5 each time.
inline constexpr int kFinerMax = 3;

// Bits of Macroblock::coded. The four before them are the quarters of the brightness, in reading order.
inline constexpr int kBlue = 4;
inline constexpr int kBlocks = 6;
inline constexpr unsigned kBrightnessBlocks = 15;

struct Macroblock {
  Motion motion;  // an intra macroblock has its first candidate's, for its neighbours to inherit
  Mode mode = Mode::kInherited;
  uint8_t candidate = 0;  // from which the motion is inherited, or moved
  bool smooth = false;    // its prediction loses noise and detail
  uint8_t coded = 0;      // a bit for each block with levels. A whole transform sets all four or none
  bool split = false;     // four transforms of 8
  uint8_t finer = 0;
  uint8_t busy = 0;        // from 0 to 2, by how many levels its brightness has
  uint8_t rough_bits = 0;  // only for an encoder: what its prediction cost
};

// For each coded block, the count of its levels up to the last that is not zero, in the order of its scan.
using Ends = std::array<int, kBlocks>;

constexpr int first_sample_of(int block) { return block / 2 * kHalf * kSide + block % 2 * kHalf; }

// A tile's macroblocks, within a border of ones that have no motion and no levels.
class Grid {
 public:
  void resize(PictureSize size) {
    columns_ = (size.width + kSide - 1) / kSide;
    rows_ = (size.height + kSide - 1) / kSide;
    blocks_.assign(static_cast<size_t>(columns_ + 1) * (rows_ + 1) + 1, {});
  }

  int columns() const { return columns_; }
  int rows() const { return rows_; }

  Macroblock& at(Place place) { return blocks_[(place.row + 1) * (columns_ + 1) + place.column + 1]; }
  const Macroblock& at(Place place) const {
    return blocks_[(place.row + 1) * (columns_ + 1) + place.column + 1];
  }
  const Macroblock& left_of(Place place) const { return at({place.column - 1, place.row}); }
  const Macroblock& above(Place place) const { return at({place.column, place.row - 1}); }

 private:
  int columns_ = 0;
  int rows_ = 0;
  std::vector<Macroblock> blocks_;
};

// Steps are in halves of an orthonormal coefficient.
inline constexpr int kStepBits = 9;
inline constexpr int kStepMin = 2;
inline constexpr int kStepMax = (1 << kStepBits) - 1;

// In the kernels' units.
constexpr int level_step(int step, int finer) {
  constexpr std::array<int, kFinerMax + 1> kSixteenths{32, 21, 14, 9};
  return std::max(2 * kStepMin, (step * kSixteenths[finer] + 8) / 16);
}

}  // namespace sidelink::media::blocks
