// Clause numbers are those of ITU-T H.264.
#include "media/syntax/h264_format.h"

#include <array>

namespace sidelink::media::h264 {
namespace {

constexpr uint32_t kSideMax = 4096;  // macroblocks
constexpr uint8_t kLevelKnownMax = 52;
constexpr uint32_t kMacroblocksKnownMax = 36'864;

struct Sps {
  uint32_t width = 0;  // in macroblocks
  uint32_t height = 0;
  int frame_number_bits = 0;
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
  read_profile(in, sps);
  sps.frame_number_bits = static_cast<int>(in.get_golomb(12)) + 4;
  const uint32_t order_type = in.get_golomb(2);
  if (order_type == 0) in.get_golomb(12);  // the bits of the order count
  if (order_type == 1) {
    in.skip(1);
    in.skip_golombs(2);
    in.skip_golombs(in.get_golomb(255));
  }
  in.skip_golombs(1);  // the most references
  // Many encoders allow gaps in frame_num and make none, so a gap is always taken for a loss.
  in.skip(1);
  sps.width = in.get_golomb(kSideMax) + 1;
  sps.height = in.get_golomb(kSideMax) + 1;
  sps.progressive = in.get_flag();
  if (!sps.progressive) {
    sps.plain = false;
    sps.height *= 2;
    in.skip(1);  // whether frames may mix both kinds of macroblock
  }
  return in.ok() ? std::optional(sps) : std::nullopt;
}

void skip_cropping(BitReader& in) {
  in.skip(1);  // direct prediction
  if (in.get_flag()) in.skip_golombs(4);
}

}  // namespace

std::optional<StreamForm> parse_form(ByteView sps) {
  BitReader in(sps);
  const std::optional<Sps> read = read_sps(in);
  if (!read) return std::nullopt;
  skip_cropping(in);
  return StreamForm{uint64_t{16} * read->width, uint64_t{16} * read->height, read->plain,
                    1U << read->frame_number_bits, read_video_signal(in)};
}

bool skip_to_usability(BitReader& sps) {
  if (!read_sps(sps)) return false;
  skip_cropping(sps);
  return sps.ok();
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
  const int bits = read->frame_number_bits;
  const FrameCount count{in.get(bits), 1U << bits, !read->progressive && in.get_flag()};
  return in.ok() ? std::optional(count) : std::nullopt;
}

EntropyCoding parse_entropy_coding(ByteView pps) {
  BitReader in(pps);
  const uint32_t id = in.get_golomb();
  in.skip_golombs(1);  // the SPS's
  return {id, in.get_flag()};
}

}  // namespace sidelink::media::h264
