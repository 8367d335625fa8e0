// As much of H.264's syntax as it takes to find frames and parameter sets. Nothing here decodes.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace sidelink::media::h264 {

// The last two exist only in RTP (RFC 6184).
enum class UnitType : uint8_t {
  kSlice = 1,
  kKeySlice = 5,
  kSei = 6,
  kSps = 7,
  kPps = 8,
  kDelimiter = 9,
  kFiller = 12,
  kAggregate = 24,
  kFragment = 28,
};

inline constexpr uint8_t kTypeMask = 0x1f;
inline constexpr uint8_t kFragmentFirst = 0x80;
inline constexpr uint8_t kFragmentLast = 0x40;

// These take a NAL unit's first byte.
constexpr UnitType type_of(uint8_t header) { return static_cast<UnitType>(header & kTypeMask); }
constexpr bool is_reference(uint8_t header) { return (header & 0x60) != 0; }
constexpr bool is_slice(uint8_t header) {
  return type_of(header) == UnitType::kSlice || type_of(header) == UnitType::kKeySlice;
}

// RFC 6184 keeps these for extensions, and has receivers ignore them.
constexpr bool is_reserved(UnitType type) { return type == UnitType{0} || type >= UnitType{30}; }

struct SliceStart {
  uint32_t first_macroblock = 0;
  bool bidirectional = false;
  uint32_t pps = 0;
};
std::optional<SliceStart> parse_slice(ByteView unit);

// If this SEI unit marks a recovery point, the number of frames after it that are not yet right.
std::optional<uint32_t> parse_recovery_point(ByteView sei);
// Whether this SEI unit is the one with which x264 begins, and its settings there hold no picture back.
bool announces_prompt_x264(ByteView sei);

// A frame travels as Annex B: each NAL unit behind a start code.
void append_unit(Bytes& frame, ByteView unit);
// Of the unit that these bytes start inside: up to the next start code or their end, without trailing zeros.
size_t unit_length(ByteView bytes);
// With `begun`, what comes before the first start code is a unit too.
std::vector<ByteView> split_units(ByteView frame, bool begun = false);

}  // namespace sidelink::media::h264
