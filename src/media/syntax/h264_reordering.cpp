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

// E.1.1. False if the SPS has no max_num_reorder_frames.
bool seek_reordering(BitReader& in) {
  if (!skip_to_usability(in) || !BitReader(in).get_flag()) return false;
  read_video_signal(in);
  if (in.get_flag()) in.skip_golombs(2);  // where the colour's samples lie
  if (in.get_flag()) {                    // timing
    in.skip(32);
    in.skip(33);
  }
  bool modelled = false;
  for (int model = 0; model < 2; ++model) {
    if (!in.get_flag()) continue;
    skip_buffer_model(in);
    modelled = true;
  }
  in.skip(modelled ? 2 : 1);
  if (!in.get_flag()) return false;
  in.skip(1);
  in.skip_golombs(4);  // limits on sizes and motion
  return in.ok();
}

}  // namespace

Bytes without_reordering(ByteView sps) {
  BitReader in(sps);
  const bool found = seek_reordering(in);
  const size_t begin = in.position();
  if (!found || in.get_golomb() == 0 || !in.has_more()) return {sps.begin(), sps.end()};

  std::vector<bool> bits;
  for (BitReader again(sps); again.position() < begin;) bits.push_back(again.get_flag());
  bits.push_back(true);  // a zero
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
