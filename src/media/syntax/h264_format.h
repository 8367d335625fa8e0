// What it takes from H.264's parameter sets to step through a slice, and the way over a slice's header.
#pragma once

#include <optional>

#include "media/syntax/h264_bits.h"
#include "media/syntax/video_signal.h"

namespace sidelink::media::h264 {

struct SliceFormat {
  uint32_t width = 0;  // in macroblocks
  uint32_t macroblocks = 0;
  int frame_number_bits = 0;
  int order_bits = 0;         // of a picture's order count, if slices give it so
  bool order_deltas = false;  // or they give it so
  bool bottom_field_order = false;
  uint32_t references = 0;  // unless a slice says otherwise
  bool weighted = false;
  bool deblocking_control = false;
  bool redundant_pictures = false;
  bool transform_8x8 = false;
};

// None if the SPS is malformed.
std::optional<StreamForm> parse_form(ByteView sps);
struct PictureOrder {
  uint32_t references = 0;  // the most that are allowed
  bool as_decoded = false;  // pictures cannot be shown in any other order
};
// To the flag before its VUI. None if it is malformed.
std::optional<PictureOrder> skip_to_usability(BitReader& sps);

// OpenH264 reads only plain video, up to the size that level 5.2 allows.
bool suits_openh264(const StreamForm& form);
// It refuses an SPS whose level it does not know, however small the pictures, so this lowers that to 5.2.
Bytes with_known_level(ByteView sps);

// A slice's frame_num, which goes up by one after each reference frame.
struct FrameCount {
  uint32_t value = 0;
  uint32_t modulus = 0;
  bool field = false;  // the slice is of a picture that holds only every other row
};
inline constexpr size_t kCountedWithinBytes = 48;  // of a slice's start
// None if the SPS or the slice's header is malformed.
std::optional<FrameCount> parse_frame_count(ByteView slice, ByteView sps);

struct EntropyCoding {
  uint32_t pps = 0;
  bool cabac = false;
};
EntropyCoding parse_entropy_coding(ByteView pps);

// None unless the sets describe progressive 8-bit 4:2:0 video in CAVLC, with one slice group.
std::optional<SliceFormat> parse_cavlc_format(ByteView sps, ByteView pps);

struct SliceHeader {
  uint32_t first_macroblock = 0;
  uint32_t references = 0;  // none in an I slice
};

// Leaves `in` at the slice's data. It rejects all but the I and P slices of a primary picture.
SliceHeader read_slice_header(BitReader& in, uint8_t unit_header, const SliceFormat& format);

}  // namespace sidelink::media::h264
