#include "media/codec/difficulty.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "media/codec/layout.h"
#include "media/vp8/simd.h"

namespace sidelink::media {
namespace {

constexpr int kRowsApart = 8;
constexpr int kSamples = kBlockSide * kBlockSide / kRowsApart;
constexpr int kPixelsApart = 2;  // for the differences within a picture
constexpr double kGradesPerDoubling = 4;

// A macroblock takes `least + scale * log2(1 + (gain * difference / step) ^ power)` bytes. The constants were
// fitted to seven clips, by day and by night.
struct Law {
  double least;
  double scale;
  double gain;
  double power;
};
constexpr Law kAlone{0.17, 23.3, 4.1, 1.56};
constexpr Law kPredicted{0.18, 28.7, 2.3, 1.77};
// Motion hides part of the difference from the reference, so a block's own detail counts too.
constexpr int kDetailPercent = 22;
constexpr int kChangeGradesMax = 1;  // a block that changed more than its detail is coded as if alone
constexpr double kHeaderBytes = 14;

using Costs = std::array<std::array<float, TileDifficulty::kGrades>, kQuantiserMax + 1>;

Costs costs_by(Law law) {
  Costs costs{};
  for (size_t quantiser = 0; quantiser < costs.size(); ++quantiser) {
    for (size_t grade = 0; grade < TileDifficulty::kGrades; ++grade) {
      const double difference = (std::exp2(static_cast<double>(grade) / kGradesPerDoubling) - 1) / kSamples;
      costs[quantiser][grade] = static_cast<float>(
          law.least +
          law.scale * std::log2(1 + std::pow(law.gain * difference / kSteps[quantiser], law.power)));
    }
  }
  return costs;
}

// Indexed by the sum of a block's sampled differences.
using Grades = std::array<uint8_t, 255 * kSamples + 1>;

Grades make_grades() {
  Grades grades{};
  for (size_t sum = 0; sum < grades.size(); ++sum)
    grades[sum] = static_cast<uint8_t>(std::lround(kGradesPerDoubling * std::log2(1 + sum)));
  return grades;
}

int difference(const uint8_t* a, const uint8_t* b, ptrdiff_t stride) {
  using vp8::U8x16;
  vp8::I32x4 sums{};
  for (int y = 0; y < kBlockSide; y += kRowsApart)
    sums += vp8::absolute_errors(vp8::load<U8x16>(a + y * stride), vp8::load<U8x16>(b + y * stride));
  return vp8::total(sums);
}

}  // namespace

double TileDifficulty::typical_bytes(int quantiser, bool key) const {
  static const Costs alone = costs_by(kAlone);
  static const Costs predicted = costs_by(kPredicted);
  const auto& counts = key ? alone_ : predicted_;
  const auto& costs = (key ? alone : predicted)[quantiser];
  // A frame asks this thousands of times, and one running sum would wait for each addition.
  using Four = float __attribute__((vector_size(16)));
  Four sums{};
#pragma GCC unroll 14
  for (size_t grade = 0; grade < kGrades; grade += 4) {
    Four some, theirs;
    std::memcpy(&some, &counts[grade], sizeof some);
    std::memcpy(&theirs, &costs[grade], sizeof theirs);
    sums += some * theirs;
  }
  return kHeaderBytes + sums[0] + sums[1] + sums[2] + sums[3];
}

void DifficultyMap::measure(const Picture& picture, const Picture* reference, int first_row, int end_row) {
  static const Grades grades = make_grades();
  const int width = picture.width();
  columns_ = blocks_in(width);
  blocks_.resize(static_cast<size_t>(columns_) * blocks_in(picture.height()));
  Block* block = blocks_.data() + static_cast<ptrdiff_t>(first_row / kBlockSide) * columns_;
  for (int top = first_row; top < end_row; top += kBlockSide) {
    const int y = std::min(top, picture.height() - kBlockSide) + kPixelsApart;
    const uint8_t* const row = picture.row(0, y);
    const uint8_t* const earlier = reference != nullptr ? reference->row(0, y) : row;
    // The rows that are sampled next, since the processor cannot foresee the jump to them.
    const ptrdiff_t ahead = top + 2 * kBlockSide <= picture.height() ? kBlockSide * width : 0;
    for (int left = 0; left < width; left += kBlockSide) {
      const int x = std::min(left, width - kBlockSide);
      const uint8_t* pixels = row + x;
      if (left % 64 == 0) {
        for (const ptrdiff_t next : {ahead, ahead + kRowsApart * width}) {
          __builtin_prefetch(pixels + next - kPixelsApart * width);
          __builtin_prefetch(pixels + next);
          __builtin_prefetch(earlier + x + next);
        }
      }
      const int sideways = difference(pixels, pixels + (x == 0 ? kPixelsApart : -kPixelsApart), width);
      const int alone = grades[(sideways + difference(pixels, pixels - kPixelsApart * width, width)) / 2];
      int change = alone + kChangeGradesMax;
      if (reference != nullptr)
        change = std::min<int>(change, grades[difference(pixels, earlier + x, width)]);
      const int predicted = (kDetailPercent * alone + (100 - kDetailPercent) * change + 50) / 100;
      *block++ = {static_cast<uint8_t>(alone), static_cast<uint8_t>(predicted)};
    }
  }
}

TileDifficulty DifficultyMap::of(Window tile) const {
  TileDifficulty counted;
  for (int row = tile.y / kBlockSide; row < blocks_in(tile.y + tile.height); ++row) {
    for (int column = tile.x / kBlockSide; column < blocks_in(tile.x + tile.width); ++column) {
      const Block block = blocks_[row * columns_ + column];
      ++counted.alone_[block.alone];
      ++counted.predicted_[block.predicted];
    }
  }
  return counted;
}

}  // namespace sidelink::media
