// Clause numbers are those of ITU-T H.264.
#include "media/syntax/h264_reordering.h"

#include <vector>

#include "media/syntax/h264_format.h"

namespace sidelink::media::h264 {
namespace {

// E.1.2
void skip_buffer_model(BitReader& in) {
  const uint32_t schedules = in.get_golomb(31) + 1;
  in.skip(8);
  for (uint32_t each = 0; each < schedules; ++each) {
    in.skip_golombs(2);
    in.skip(1);
  }
  in.skip(20);
}

// E.1.1, from the flag before a VUI to the end of its timing
bool read_fixed_rate(BitReader& in) {
  read_video_signal(in);
  if (in.get_flag()) in.skip_golombs(2);  // where the colour's samples lie
  if (!in.get_flag()) return false;
  in.skip(32);
  in.skip(32);
  return in.get_flag();
}

// The same, to the flag before its restrictions
void skip_to_restrictions(BitReader& in) {
  read_fixed_rate(in);
  bool modelled = false;
  for (int model = 0; model < 2; ++model) {
    if (!in.get_flag()) continue;
    skip_buffer_model(in);
    modelled = true;
  }
  in.skip(modelled ? 2 : 1);
}

void put_golomb(std::vector<bool>& bits, uint32_t value) {
  const auto width = static_cast<int>(std::bit_width(value + 1));
  bits.resize(bits.size() + width - 1);
  for (int bit = width - 1; bit >= 0; --bit) bits.push_back(((value + 1) >> bit & 1) != 0);
}

}  // namespace

bool has_fixed_rate(ByteView sps) {
  BitReader in(sps);
  return skip_to_usability(in) && BitReader(in).get_flag() && read_fixed_rate(in);
}

// With no restrictions, a decoder may hold back as many pictures as its buffer takes (E.2.1). So they are
// added, unless its pictures have no order of their own.
Bytes without_reordering(ByteView sps) {
  constexpr size_t kFlagsBeforeRestrictions = 8;
  BitReader in(sps);
  const std::optional<PictureOrder> order = skip_to_usability(in);
  const bool has_usability = BitReader(in).get_flag();
  if (has_usability) skip_to_restrictions(in);
  size_t kept = in.position();
  const bool restricted = in.get_flag();
  if (restricted) {
    in.skip(1);
    in.skip_golombs(4);  // limits on sizes and motion
    kept = in.position();
  }
  const bool amendable = restricted ? in.get_golomb() != 0 && in.has_more() : in.finished();
  if (!order || !amendable || (!restricted && order->as_decoded)) return {sps.begin(), sps.end()};

  std::vector<bool> bits;
  for (BitReader again(sps); again.position() < kept;) bits.push_back(again.get_flag());
  if (!has_usability) {
    bits.push_back(true);
    bits.resize(bits.size() + kFlagsBeforeRestrictions);
  }
  if (!restricted) {
    bits.insert(bits.end(), {true, true});  // There are restrictions, and motion may leave the picture.
    for (const uint32_t no_limit : {0, 0, 15, 15}) put_golomb(bits, no_limit);
  }
  put_golomb(bits, 0);                                   // max_num_reorder_frames
  if (!restricted) put_golomb(bits, order->references);  // max_dec_frame_buffering
  while (in.has_more()) bits.push_back(in.get_flag());
  bits.push_back(true);  // the end
  bits.resize((bits.size() + 7) / 8 * 8);

  Bytes unit{sps[0]};
  for (size_t at = 0; at < bits.size(); at += 8) {
    uint8_t byte = 0;
    for (size_t bit = 0; bit < 8; ++bit) byte = byte << 1 | (bits[at + bit] ? 1 : 0);
    if (byte <= 3 && unit.size() > 2 && unit.back() == 0 && unit[unit.size() - 2] == 0) unit.push_back(3);
    unit.push_back(byte);
  }
  return unit;
}

}  // namespace sidelink::media::h264
