// What H.264's parameter sets say of its pictures, and how its slices count them.
#pragma once

#include <optional>

#include "media/syntax/h264_bits.h"
#include "media/syntax/video_signal.h"

namespace sidelink::media::h264 {

// None if the SPS is malformed.
std::optional<StreamForm> parse_form(ByteView sps);
bool skip_to_usability(BitReader& sps);  // to the flag before its VUI. False if it is malformed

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

}  // namespace sidelink::media::h264
