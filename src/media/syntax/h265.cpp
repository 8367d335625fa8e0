// Clause numbers are those of ITU-T H.265.
#include "media/syntax/h265.h"

namespace sidelink::media::h265 {
namespace {

using h264::BitReader;

// 7.3.3
void skip_profiles(BitReader& in, uint32_t sub_layers) {
  const auto skip_bytes = [&in](uint32_t count) {
    while (count-- > 0) in.skip(8);
  };
  skip_bytes(12);
  uint32_t more = 0;
  for (uint32_t i = 0; i < 8 && sub_layers > 0; ++i) {
    const uint32_t present = in.get(2);
    if (i < sub_layers) more += 11 * (present >> 1) + (present & 1);
  }
  skip_bytes(more);
}

// 7.3.4
void skip_scaling_lists(BitReader& in) {
  for (int size = 0; size < 4; ++size)
    for (int matrix = 0; matrix < (size == 3 ? 2 : 6); ++matrix)
      in.skip_golombs(in.get_flag() ? (size == 0 ? 16 : 64) + (size > 1 ? 1 : 0) : 1);
}

// 7.3.7
void skip_reference_sets(BitReader& in) {
  uint32_t pictures = 0;
  for (uint32_t set = 0, sets = in.get_golomb(64); set < sets; ++set) {
    if (set > 0 && in.get_flag()) {  // built on the set before
      in.skip(1);
      in.skip_golombs(1);
      uint32_t kept = 0;
      for (uint32_t i = 0; i <= pictures; ++i) kept += in.get_flag() || in.get_flag() ? 1 : 0;
      pictures = kept;
      continue;
    }
    pictures = in.get_golomb(16);
    pictures += in.get_golomb(16);
    for (uint32_t i = 0; i < pictures; ++i) {
      in.skip_golombs(1);
      in.skip(1);
    }
  }
}

}  // namespace

// 7.3.6.1
SliceStart parse_slice(ByteView unit) {
  BitReader in(unit.first(std::min<size_t>(unit.size(), 16)));
  in.skip(8);  // the header's second byte
  const bool first = in.get_flag();
  if (is_key(unit[0])) in.skip(1);  // whether earlier pictures are still output
  const uint32_t pps = in.get_golomb();
  return {.first = first, .bidirectional = first && !is_key(unit[0]) && in.get_golomb() == 0, .pps = pps};
}

// 7.3.2.3.1 and 7.3.6.1
uint32_t parse_order_count(ByteView slice, ByteView pps, const StreamForm& form) {
  BitReader set(pps);
  set.skip(8);          // the header's second byte
  set.skip_golombs(2);  // its id, and the SPS's
  set.skip(1);          // dependent slices
  const bool has_output_flag = set.get_flag();
  const auto extra_bits = static_cast<int>(set.get(3));
  BitReader in(slice.first(std::min<size_t>(slice.size(), 16)));
  in.skip(9);          // the header's second byte, and that this slice is the first
  in.skip_golombs(1);  // PPS
  in.skip(extra_bits);
  in.skip_golombs(1);  // type
  in.skip(has_output_flag ? 1 : 0);
  return in.get(std::countr_zero(form.count_modulus));
}

uint32_t skip_to_sps_id(BitReader& in) {
  const uint32_t sub_layers = in.get(3);
  in.skip(1);
  skip_profiles(in, sub_layers);
  return sub_layers;
}

// 7.3.2.2
std::optional<StreamForm> parse_form(ByteView sps) {
  BitReader in(sps);
  in.skip(12);  // the header's second byte, and the VPS
  const uint32_t sub_layers = skip_to_sps_id(in);
  in.get_golomb(15);  // id
  const uint32_t chroma = in.get_golomb(3);
  if (chroma == 3 && in.get_flag()) in.reject();  // planes that are coded apart, which no profile allows
  StreamForm form{.width = in.get_golomb(), .height = in.get_golomb()};
  if (in.get_flag()) in.skip_golombs(4);  // cropping
  const uint32_t luma_bits_over_8 = in.get_golomb(8);
  form.plain = in.get_golomb(8) + luma_bits_over_8 == 0 && chroma == 1;
  const int order_bits = static_cast<int>(in.get_golomb(12)) + 4;
  form.count_modulus = 1U << order_bits;
  in.skip_golombs(3 * (in.get_flag() ? sub_layers + 1 : 1));  // buffering
  in.skip_golombs(6);                                         // block sizes
  if (in.get_flag() && in.get_flag()) skip_scaling_lists(in);
  in.skip(1);
  form.sao = in.get_flag();
  if (in.get_flag()) {  // raw samples
    in.skip(8);
    in.skip_golombs(2);
    in.skip(1);
  }
  skip_reference_sets(in);
  for (uint32_t long_term = in.get_flag() ? in.get_golomb(32) : 0; long_term > 0; --long_term)
    in.skip(order_bits + 1);
  in.skip(2);
  if (!in.ok()) return std::nullopt;
  form.signal = read_video_signal(in);
  return form;
}

}  // namespace sidelink::media::h265
