// As much of H.265's syntax as it takes to find pictures and their shape. Nothing here decodes.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "media/syntax/h264_bits.h"
#include "media/syntax/video_signal.h"

namespace sidelink::media::h265 {

// Types of NAL unit. The last two exist only in RTP (RFC 7798).
inline constexpr int kVps = 32;
inline constexpr int kSps = 33;
inline constexpr int kPps = 34;
inline constexpr int kAggregate = 48;
inline constexpr int kFragment = 49;

// These take a NAL unit's first byte.
constexpr int type_of(uint8_t header) { return header >> 1 & 0x3f; }
constexpr bool is_slice(uint8_t header) { return type_of(header) < kVps; }
constexpr bool is_key(uint8_t header) { return type_of(header) >= 16 && type_of(header) <= 21; }
// Follows a key frame but was captured before it.
constexpr bool is_leading(uint8_t header) { return type_of(header) >= 6 && type_of(header) <= 9; }

struct SliceStart {
  bool first = false;
  bool bidirectional = false;  // known only of a first slice
  uint32_t pps = 0;
};
SliceStart parse_slice(ByteView unit);

// The low bits of the order count of a picture that is no key frame, from its first slice.
uint32_t parse_order_count(ByteView slice, ByteView pps, const StreamForm& form);

// From just after the id of its VPS. Gives the number of sub-layers beyond the first.
uint32_t skip_to_sps_id(h264::BitReader& in);

// None if the SPS is malformed.
std::optional<StreamForm> parse_form(ByteView sps);

}  // namespace sidelink::media::h265
