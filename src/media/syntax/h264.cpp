#include "media/syntax/h264.h"

#include <cstring>

#include "media/syntax/h264_bits.h"

namespace sidelink::media::h264 {
namespace {

constexpr std::array<uint8_t, 4> kStartCode{0, 0, 0, 1};
constexpr size_t kSliceStartBytesMax = 40;  // three of the longest codes, escaped

constexpr ByteView kShortCode = ByteView(kStartCode).subspan(1);

ByteView up_to_start_code(ByteView bytes) {
  const auto* code =
      static_cast<const uint8_t*>(memmem(bytes.data(), bytes.size(), kShortCode.data(), kShortCode.size()));
  return bytes.first(code == nullptr ? bytes.size() : code - bytes.data());
}

ByteView without_trailing_zeros(ByteView unit) {
  while (!unit.empty() && unit.back() == 0) unit = unit.first(unit.size() - 1);
  return unit;
}

}  // namespace

std::optional<SliceStart> parse_slice(ByteView unit) {
  BitReader in(unit.first(std::min(unit.size(), kSliceStartBytesMax)));
  const SliceStart slice{
      .first_macroblock = in.get_golomb(), .bidirectional = in.get_golomb() % 5 == 1, .pps = in.get_golomb()};
  return in.ok() ? std::optional(slice) : std::nullopt;
}

// 7.3.2.3 and D.1.8
std::optional<uint32_t> parse_recovery_point(ByteView sei) {
  constexpr uint32_t kRecoveryPoint = 6;
  BitReader in(sei);
  const auto get_sum = [&in] {
    uint32_t sum = 0;
    for (uint32_t byte = 255; byte == 255; sum += byte) byte = in.get(8);
    return sum;
  };
  while (in.has_more()) {
    const uint32_t type = get_sum();
    uint32_t size = get_sum();
    if (type == kRecoveryPoint) return in.get_golomb(UINT16_MAX);
    for (; size > 0 && in.ok(); --size) in.skip(8);
  }
  return std::nullopt;
}

bool announces_prompt_x264(ByteView sei) {
  const std::string_view text(reinterpret_cast<const char*>(sei.data()), sei.size());
  const auto has = [text](std::string_view words) { return text.find(words) != std::string_view::npos; };
  return has("x264 - core ") && has(" bframes=0 ") && (has(" threads=1 ") || has(" sliced_threads=1 ")) &&
         (has(" rc_lookahead=0 ") || !has(" rc_lookahead="));
}

void append_unit(Bytes& frame, ByteView unit) {
  ByteWriter out(frame);
  out.put_bytes(kStartCode);
  out.put_bytes(unit);
}

size_t unit_length(ByteView bytes) { return without_trailing_zeros(up_to_start_code(bytes)).size(); }

std::vector<ByteView> split_units(ByteView frame, bool begun) {
  std::vector<ByteView> units;
  for (bool inside = begun; !frame.empty(); inside = true) {
    const ByteView padded = up_to_start_code(frame);
    frame = frame.subspan(std::min(frame.size(), padded.size() + kShortCode.size()));
    const ByteView unit = without_trailing_zeros(padded);
    if (inside && !unit.empty()) units.push_back(unit);
  }
  return units;
}

}  // namespace sidelink::media::h264
