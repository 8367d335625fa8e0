// Clause and table numbers are those of ITU-T H.264.
#include "media/syntax/cavlc_slice.h"

#include <array>
#include <vector>

#include "media/syntax/cavlc_block.h"

namespace sidelink::media::h264 {
namespace {

// Table 9-4: a bit for each quarter of luma that has coefficients, plus 16 for chroma DC or 32 for all
// chroma.
constexpr std::array<uint8_t, 48> kIntraPatterns{
    47, 31, 15, 0,  23, 27, 29, 30, 7, 11, 13, 14, 39, 43, 45, 46, 16, 3,  5,  10, 12, 19, 21, 26,
    28, 35, 37, 42, 44, 1,  2,  4,  8, 17, 18, 20, 24, 6,  9,  22, 25, 32, 33, 34, 36, 40, 38, 41};
constexpr std::array<uint8_t, 48> kInterPatterns{
    0,  16, 1,  2,  4,  8,  32, 3,  5,  10, 12, 15, 47, 7,  11, 13, 14, 6,  9,  31, 35, 37, 42, 44,
    33, 34, 36, 40, 39, 43, 45, 46, 17, 18, 20, 24, 19, 21, 26, 28, 23, 27, 29, 30, 22, 25, 38, 41};
constexpr uint32_t kLuma = 15;
constexpr uint32_t kChromaDc = 16;
constexpr uint32_t kChromaAll = 32;

// Tables 7-11, 7-13 and 7-17. In a P slice the intra types follow the inter ones.
constexpr uint32_t kInterTypes = 5;
constexpr uint32_t kQuartered = 3;
constexpr uint32_t kQuarteredOnFirstReference = 4;
constexpr uint32_t kRaw = 25;
constexpr int kRawSamples = 384;
constexpr std::array<uint32_t, 4> kParts{1, 2, 2, 4};

// How many coefficients each block along one side of a macroblock has: four of luma, then two of each chroma.
using Edge = std::array<uint16_t, 8>;

// Marks a neighbouring block that lies outside the slice.
constexpr uint16_t kOutside = 64;

constexpr Edge edge_of(uint16_t count) { return {count, count, count, count, count, count, count, count}; }

class Walk {
 public:
  Walk(ByteView slice, const SliceFormat& format)
      : in_(slice),
        format_(format),
        header_(read_slice_header(in_, slice[0], format)),
        tops_(format.width, edge_of(kOutside)),
        next_(header_.first_macroblock),
        column_(next_ % format.width) {}

  bool reaches_the_end() {
    while (in_.has_more()) step();
    return in_.finished();
  }

 private:
  // 7.3.4
  void step() {
    const uint32_t skipped = header_.references > 0 ? in_.get_golomb(format_.macroblocks - next_) : 0;
    for (uint32_t i = 0; i < skipped; ++i) {
      left_ = tops_[column_] = {};
      advance();
    }
    if (skipped > 0 && !in_.has_more()) return;
    if (next_ == format_.macroblocks) return in_.reject();
    skip_macroblock();
    advance();
  }

  void advance() {
    ++next_;
    if (++column_ < format_.width) return;
    column_ = 0;
    left_ = edge_of(kOutside);
  }

  // 7.3.5
  void skip_macroblock() {
    const uint32_t inter_types = header_.references > 0 ? kInterTypes : 0;
    const uint32_t type = in_.get_golomb(inter_types + kRaw);
    if (type < inter_types) return skip_inter(type);
    if (type == inter_types) return skip_intra_blocks();
    if (type < inter_types + kRaw) return skip_intra_whole(type - inter_types - 1);
    in_.align();
    for (int i = 0; i < kRawSamples; ++i) in_.skip(8);
    left_ = tops_[column_] = edge_of(16);
  }

  void skip_inter(uint32_t type) {
    const uint32_t parts = kParts[std::min(type, kQuartered)];
    uint32_t vectors = 0;
    for (uint32_t i = 0; i < parts; ++i) vectors += type < kQuartered ? 1 : kParts[in_.get_golomb(3)];
    if (type != kQuarteredOnFirstReference && header_.references == 2) in_.skip(parts);
    if (type != kQuarteredOnFirstReference && header_.references > 2) in_.skip_golombs(parts);
    in_.skip_golombs(2 * vectors);
    const uint32_t pattern = kInterPatterns[in_.get_golomb(kInterPatterns.size() - 1)];
    if (format_.transform_8x8 && (pattern & kLuma) != 0 && vectors == parts) in_.skip(1);
    skip_residual(pattern, false);
  }

  void skip_intra_blocks() {
    for (int modes = format_.transform_8x8 && in_.get_flag() ? 4 : 16; modes > 0; --modes)
      in_.skip(in_.peek() >> 63 != 0 ? 1 : 4);
    in_.get_golomb(3);  // how chroma is predicted
    skip_residual(kIntraPatterns[in_.get_golomb(kIntraPatterns.size() - 1)], false);
  }

  void skip_intra_whole(uint32_t kind) {
    in_.get_golomb(3);  // how chroma is predicted
    skip_residual((kind >= 12 ? kLuma : 0) + kind / 4 % 3 * kChromaDc, true);
  }

  // 7.3.5.3. An 8 by 8 transform is coded as four blocks too.
  void skip_residual(uint32_t pattern, bool luma_dc_apart) {
    if (pattern != 0 || luma_dc_apart) in_.skip_golombs(1);  // quantiser
    if (luma_dc_apart) skip_block(in_, 16, context(0, 0));
    for (uint32_t quarter = 0; quarter < 4; ++quarter)
      skip_square((pattern >> quarter & 1) != 0, quarter % 2 * 2, quarter / 2 * 2, luma_dc_apart ? 15 : 16);
    for (int plane = 0; plane < 2 && pattern >= kChromaDc; ++plane) skip_block(in_, kChromaDcSize, 0);
    for (const uint32_t place : {4, 6}) skip_square(pattern >= kChromaAll, place, place, 15);
  }

  // Two blocks by two, from these places along the edges. Each block becomes the edge for the next.
  void skip_square(bool coded, uint32_t x, uint32_t y, uint32_t size) {
    Edge& top = tops_[column_];
    if (!coded) {
      top[x] = top[x + 1] = left_[y] = left_[y + 1] = 0;
      return;
    }
    for (const uint32_t row : {y, y + 1})
      for (const uint32_t column : {x, x + 1})
        top[column] = left_[row] = skip_block(in_, size, context(column, row));
  }

  // 9.2.1: the mean of the neighbours that are in the slice.
  uint32_t context(uint32_t x, uint32_t y) const {
    const uint32_t sum = tops_[column_][x] + left_[y];
    return sum < kOutside ? (sum + 1) / 2 : sum % kOutside;
  }

  BitReader in_;
  SliceFormat format_;
  SliceHeader header_;
  std::vector<Edge> tops_;
  Edge left_ = edge_of(kOutside);
  uint32_t next_;
  uint32_t column_;
};

}  // namespace

bool ends_with_its_unit(ByteView slice, const SliceFormat& format) {
  return Walk(slice, format).reaches_the_end();
}

}  // namespace sidelink::media::h264
