#include "media/rtp/lost_view.h"

#include <bit>

#include "media/codec/plain_vp8_encoder.h"
#include "media/display/overlay.h"
#include "media/syntax/h264.h"

namespace sidelink::media {
namespace {

// Small, because in H.264 it is not compressed: raw macroblocks are the one form that needs no encoder.
constexpr PictureSize kSize{256, 144};
constexpr int kMacroblock = 16;

// Writes one NAL unit, bit by bit.
class UnitWriter {
 public:
  explicit UnitWriter(h264::UnitType type) { put(0x60 | static_cast<uint8_t>(type), 8); }

  void put(uint32_t value, int count) {
    while (count-- > 0) {
      recent_ = recent_ << 1 | (value >> count & 1);
      if (++used_ % 8 == 0) bytes_.push_back(static_cast<uint8_t>(recent_));
    }
  }

  void put_golomb(std::initializer_list<uint32_t> values) {
    for (const uint32_t value : values) put(value + 1, 2 * static_cast<int>(std::bit_width(value + 1)) - 1);
  }

  void align() { put(0, -used_ & 7); }

  // No sample is 0, and no header has two zero bytes in a row, so nothing needs escaping.
  void put_samples(ByteView samples) { ByteWriter(bytes_).put_bytes(samples); }

  void finish(Bytes& frame) {
    put(1, 1);
    align();
    h264::append_unit(frame, bytes_);
  }

 private:
  Bytes bytes_;
  uint32_t recent_ = 0;
  int used_ = 0;
};

void append_parameter_sets(Bytes& frame) {
  UnitWriter sps(h264::UnitType::kSps);
  sps.put(0x42c01f, 24);         // constrained baseline, level 3.1
  sps.put_golomb({0, 0, 2, 1});  // id, 4-bit frame numbers, shown in decoding order, one reference
  sps.put(0, 1);                 // no gaps in frame numbers
  sps.put_golomb({kSize.width / kMacroblock - 1, kSize.height / kMacroblock - 1});
  sps.put(0b1100, 4);  // progressive, direct 8x8, no cropping, no usability information
  sps.finish(frame);

  UnitWriter pps(h264::UnitType::kPps);
  pps.put_golomb({0, 0});     // its id, and the SPS's
  pps.put(0, 2);              // CAVLC, no field order
  pps.put_golomb({0, 0, 0});  // one slice group, one reference in each list
  pps.put(0, 3);              // no weighted prediction
  pps.put_golomb({0, 0, 0});  // default quantisers
  pps.put(0, 3);              // no deblocking control, constrained prediction or redundant pictures
  pps.finish(frame);
}

Bytes in_h264(const Picture& picture, bool odd) {
  constexpr uint32_t kIntraSlice = 7;
  constexpr uint32_t kRawMacroblock = 25;
  constexpr uint32_t kIdUnusual = 200;  // so as to differ from the camera's key frame before or after
  Bytes frame;
  append_parameter_sets(frame);
  UnitWriter slice(h264::UnitType::kKeySlice);
  slice.put_golomb({0, kIntraSlice, 0});  // first macroblock, type, PPS
  slice.put(0, 4);                        // frame number
  slice.put_golomb({kIdUnusual + (odd ? 1 : 0)});
  slice.put(0, 2);        // ordinary reference marking
  slice.put_golomb({0});  // default quantiser
  for (int y = 0; y < picture.height() / kMacroblock; ++y) {
    for (int x = 0; x < picture.width() / kMacroblock; ++x) {
      slice.put_golomb({kRawMacroblock});
      slice.align();
      for (int plane = 0; plane < Picture::kPlanes; ++plane) {
        const int side = plane == 0 ? kMacroblock : kMacroblock / 2;
        for (int line = 0; line < side; ++line)
          slice.put_samples({picture.row(plane, y * side + line) + x * side, static_cast<size_t>(side)});
      }
    }
  }
  slice.finish(frame);
  return frame;
}

}  // namespace

Bytes lost_view_frame(Codec codec, bool odd, std::string_view reason, std::optional<uint8_t> pale) {
  const Picture picture = lost_view(kSize, reason, pale);
  if (codec == Codec::kH264) return in_h264(picture, odd);
  return PlainVp8Encoder().encode(picture, true).value().bytes;
}

}  // namespace sidelink::media
