// Clause numbers are those of ITU-T H.264.
#include "media/syntax/h264_format.h"

#include <array>

#include "media/syntax/h264.h"

namespace sidelink::media::h264 {
namespace {

constexpr uint32_t kSideMax = 1024;  // macroblocks
constexpr uint32_t kReferencesMax = 32;

void skip_scaling_lists(BitReader& in) {
  for (int list = 0; list < 8; ++list) {
    if (!in.get_flag()) continue;
    uint8_t scale = 8;
    for (int left = list < 6 ? 16 : 64; left > 0 && scale != 0; --left) {
      const uint32_t step = in.get_golomb();
      scale += step % 2 == 1 ? (step + 1) / 2 : -(step / 2);
    }
  }
}

// 7.3.2.1.1
bool read_sps(BitReader& in, SliceFormat& format) {
  const uint32_t profile = in.get(8);
  in.skip(16);         // constraints and level
  in.skip_golombs(1);  // id
  if (profile == 100) {
    // 4:2:0, 8 bits of luma and of chroma, not lossless
    if (in.get_golomb() != 1 || in.get_golomb() != 0 || in.get_golomb() != 0 || in.get_flag()) return false;
    if (in.get_flag()) skip_scaling_lists(in);
  } else if (profile != 66 && profile != 77 && profile != 88) {
    return false;
  }
  format.frame_number_bits = static_cast<int>(in.get_golomb(12)) + 4;
  const uint32_t order_type = in.get_golomb(2);
  if (order_type == 0) format.order_bits = static_cast<int>(in.get_golomb(12)) + 4;
  if (order_type == 1) {
    format.order_deltas = !in.get_flag();
    in.skip_golombs(2);
    in.skip_golombs(in.get_golomb(255));
  }
  in.skip_golombs(1);  // the most references
  format.frame_number_gaps = in.get_flag();
  format.width = in.get_golomb(kSideMax) + 1;
  format.macroblocks = format.width * (in.get_golomb(kSideMax) + 1);
  return in.get_flag() && in.ok();  // progressive
}

// 7.3.2.2
bool read_pps(BitReader in, SliceFormat& format) {
  in.skip_golombs(2);               // its id, and the SPS's
  if (in.get_flag()) return false;  // CABAC
  format.bottom_field_order = in.get_flag();
  if (in.get_golomb() != 0) return false;  // slice groups
  format.references = in.get_golomb(kReferencesMax - 1) + 1;
  in.skip_golombs(1);  // those of B slices
  format.weighted = in.get_flag();
  in.skip(2);          // weights in B slices
  in.skip_golombs(3);  // quantisers
  format.deblocking_control = in.get_flag();
  in.skip(1);  // constrained prediction
  format.redundant_pictures = in.get_flag();
  format.transform_8x8 = in.has_more() && in.get_flag();
  return in.ok();
}

// 7.3.3.1 and 7.3.3.2. Gives the number of references.
uint32_t skip_reference_list(BitReader& in, const SliceFormat& format) {
  constexpr uint32_t kEndOfChanges = 3;
  const uint32_t references = in.get_flag() ? in.get_golomb(kReferencesMax - 1) + 1 : format.references;
  if (in.get_flag())
    while (in.get_golomb(kEndOfChanges) != kEndOfChanges && in.ok()) in.skip_golombs(1);
  if (!format.weighted) return references;
  in.skip_golombs(2);  // denominators
  for (uint32_t i = 0; i < references; ++i) {
    if (in.get_flag()) in.skip_golombs(2);  // luma
    if (in.get_flag()) in.skip_golombs(4);  // chroma
  }
  return references;
}

// 7.3.3.3
void skip_reference_marking(BitReader& in, bool key) {
  constexpr std::array<uint32_t, 7> kOperands{0, 1, 1, 2, 1, 0, 1};
  if (key) return in.skip(2);
  if (!in.get_flag()) return;
  while (const uint32_t operation = in.get_golomb(kOperands.size() - 1))
    in.skip_golombs(kOperands[operation]);
}

}  // namespace

std::optional<VideoSignal> parse_plain_signal(ByteView sps) {
  BitReader in(sps);
  if (SliceFormat unused; !read_sps(in, unused)) return std::nullopt;
  in.skip(1);                             // direct prediction
  if (in.get_flag()) in.skip_golombs(4);  // cropping
  return read_video_signal(in);
}

std::optional<FrameCount> parse_frame_count(ByteView slice, ByteView sps) {
  SliceFormat format;
  if (BitReader in(sps); !read_sps(in, format)) return std::nullopt;
  BitReader in(slice.first(std::min<size_t>(slice.size(), 48)));
  in.skip_golombs(3);  // first macroblock, type and PPS
  return FrameCount{in.get(format.frame_number_bits), 1U << format.frame_number_bits,
                    format.frame_number_gaps};
}

std::optional<SliceFormat> parse_cavlc_format(ByteView sps, ByteView pps) {
  SliceFormat format;
  BitReader in(sps);
  if (!read_sps(in, format) || !read_pps(BitReader(pps), format)) return std::nullopt;
  return format;
}

// 7.3.3
SliceHeader read_slice_header(BitReader& in, uint8_t unit_header, const SliceFormat& format) {
  constexpr uint32_t kPredicted = 0;
  constexpr uint32_t kIntra = 2;
  const bool key = type_of(unit_header) == UnitType::kKeySlice;
  SliceHeader header{.first_macroblock = in.get_golomb(format.macroblocks - 1)};
  const uint32_t type = in.get_golomb(9) % 5;
  if (type != kPredicted && type != kIntra) in.reject();
  in.skip_golombs(1);  // PPS
  in.skip(format.frame_number_bits);
  if (key) in.skip_golombs(1);  // its id
  in.skip(format.order_bits);
  if (format.order_deltas) in.skip_golombs(1);
  if (format.bottom_field_order && (format.order_bits > 0 || format.order_deltas)) in.skip_golombs(1);
  if (format.redundant_pictures) in.get_golomb(0);
  if (type == kPredicted) header.references = skip_reference_list(in, format);
  if (is_reference(unit_header)) skip_reference_marking(in, key);
  in.skip_golombs(1);  // quantiser
  if (format.deblocking_control && in.get_golomb(2) != 1) in.skip_golombs(2);
  return header;
}

}  // namespace sidelink::media::h264
