// Clause numbers are those of ITU-T H.264.
#include "media/syntax/h264_format.h"

#include <array>

#include "media/syntax/h264.h"

namespace sidelink::media::h264 {
namespace {

constexpr uint32_t kSideMax = 4096;  // macroblocks
constexpr uint32_t kReferencesMax = 32;
constexpr uint8_t kLevelKnownMax = 52;
constexpr uint32_t kMacroblocksKnownMax = 36'864;

struct Sps {
  SliceFormat format;
  PictureOrder order;
  bool plain = true;
  bool separate_planes = false;
  bool progressive = true;
};

void skip_scaling_lists(BitReader& in, int lists) {
  for (int list = 0; list < lists; ++list) {
    if (!in.get_flag()) continue;
    uint8_t scale = 8;
    for (int left = list < 6 ? 16 : 64; left > 0 && scale != 0; --left) {
      const uint32_t step = in.get_golomb();
      scale += step % 2 == 1 ? (step + 1) / 2 : -(step / 2);
    }
  }
}

// The start of 7.3.2.1.1
void read_profile(BitReader& in, Sps& sps) {
  constexpr std::array kSimple{66U, 77U, 88U};
  constexpr std::array kHigh{44U, 83U, 86U, 100U, 110U, 118U, 122U, 128U, 244U};
  const uint32_t profile = in.get(8);
  in.skip(16);        // constraints and level
  in.get_golomb(31);  // id
  if (std::ranges::count(kSimple, profile) > 0) return;
  if (std::ranges::count(kHigh, profile) == 0) in.reject();
  const uint32_t chroma = in.get_golomb(3);
  sps.separate_planes = chroma == 3 && in.get_flag();
  const uint32_t luma_bits_over_8 = in.get_golomb(6);
  const uint32_t chroma_bits_over_8 = in.get_golomb(6);
  const bool lossless = in.get_flag();
  sps.plain = profile == 100 && chroma == 1 && luma_bits_over_8 + chroma_bits_over_8 == 0 && !lossless;
  if (in.get_flag()) skip_scaling_lists(in, chroma == 3 ? 12 : 8);
}

// 7.3.2.1.1, up to the flag for direct prediction
std::optional<Sps> read_sps(BitReader& in) {
  Sps sps;
  SliceFormat& format = sps.format;
  read_profile(in, sps);
  format.frame_number_bits = static_cast<int>(in.get_golomb(12)) + 4;
  const uint32_t order_type = in.get_golomb(2);
  if (order_type == 0) format.order_bits = static_cast<int>(in.get_golomb(12)) + 4;
  if (order_type == 1) {
    format.order_deltas = !in.get_flag();
    in.skip_golombs(2);
    in.skip_golombs(in.get_golomb(255));
  }
  sps.order = {in.get_golomb(), order_type == 2};
  // Many encoders allow gaps in frame_num and make none, so a gap is always taken for a loss.
  in.skip(1);
  format.width = in.get_golomb(kSideMax) + 1;
  format.macroblocks = format.width * (in.get_golomb(kSideMax) + 1);
  sps.progressive = in.get_flag();
  if (!sps.progressive) {
    sps.plain = false;
    format.macroblocks *= 2;
    in.skip(1);  // whether frames may mix both kinds of macroblock
  }
  return in.ok() ? std::optional(sps) : std::nullopt;
}

void skip_cropping(BitReader& in) {
  in.skip(1);  // direct prediction
  if (in.get_flag()) in.skip_golombs(4);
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

std::optional<StreamForm> parse_form(ByteView sps) {
  BitReader in(sps);
  const std::optional<Sps> read = read_sps(in);
  if (!read) return std::nullopt;
  skip_cropping(in);
  const SliceFormat& format = read->format;
  return StreamForm{uint64_t{16} * format.width, uint64_t{16} * (format.macroblocks / format.width),
                    read->plain, 1U << format.frame_number_bits, read_video_signal(in)};
}

std::optional<PictureOrder> skip_to_usability(BitReader& sps) {
  const std::optional<Sps> read = read_sps(sps);
  if (!read) return std::nullopt;
  skip_cropping(sps);
  return sps.ok() ? std::optional(read->order) : std::nullopt;
}

bool suits_openh264(const StreamForm& form) {
  return form.plain && form.width * form.height / 256 <= kMacroblocksKnownMax;
}

Bytes with_known_level(ByteView sps) {
  constexpr size_t kLevelAt = 3;
  Bytes known(sps.begin(), sps.end());
  if (known.size() > kLevelAt) known[kLevelAt] = std::min(known[kLevelAt], kLevelKnownMax);
  return known;
}

std::optional<FrameCount> parse_frame_count(ByteView slice, ByteView sps) {
  BitReader sps_in(sps);
  const std::optional<Sps> read = read_sps(sps_in);
  if (!read) return std::nullopt;
  BitReader in(slice.first(std::min(slice.size(), kCountedWithinBytes)));
  in.skip_golombs(3);  // first macroblock, type and PPS
  if (read->separate_planes) in.skip(2);
  const int bits = read->format.frame_number_bits;
  const FrameCount count{in.get(bits), 1U << bits, !read->progressive && in.get_flag()};
  return in.ok() ? std::optional(count) : std::nullopt;
}

EntropyCoding parse_entropy_coding(ByteView pps) {
  BitReader in(pps);
  const uint32_t id = in.get_golomb();
  in.skip_golombs(1);  // the SPS's
  return {id, in.get_flag()};
}

std::optional<SliceFormat> parse_cavlc_format(ByteView sps, ByteView pps) {
  BitReader in(sps);
  std::optional<Sps> read = read_sps(in);
  if (!read || !read->plain || !read_pps(BitReader(pps), read->format)) return std::nullopt;
  return read->format;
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
