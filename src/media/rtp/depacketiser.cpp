#include "media/rtp/depacketiser.h"

#include "base/frame.h"
#include "media/syntax/h264.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

constexpr uint8_t kDamaged = 0x80;  // forbidden_zero_bit

}  // namespace

Result<std::vector<ByteView>> Depacketiser::push(ByteView payload) {
  if (payload.size() < header_bytes()) return {};  // only padding
  const bool was_inside = std::exchange(inside_, false);
  if ((payload[0] & kDamaged) != 0)
    return fail("a NAL unit is flagged as damaged, or this is not {}", h265_ ? "H.265" : "H.264");
  const h264::UnitType type = h264::type_of(payload[0]);
  if (h265_ ? h265::type_of(payload[0]) == h265::kFragment : type == h264::UnitType::kFragment)
    return push_fragment(payload, was_inside);
  if (was_inside) return fail("a NAL unit's last fragment is missing");
  if (h265_ ? h265::type_of(payload[0]) == h265::kAggregate : type == h264::UnitType::kAggregate)
    return split_aggregate(payload);
  if (!h265_ && type > h264::UnitType::kAggregate && !h264::is_reserved(type))
    return fail("packets of type {} are not supported: use packetization-mode 0 or 1",
                payload[0] & h264::kTypeMask);
  return units_in(payload);
}

Result<std::vector<ByteView>> Depacketiser::split_aggregate(ByteView payload) const {
  std::vector<ByteView> units;
  for (ByteReader in(payload.subspan(header_bytes())); in.remaining() > 0;) {
    units = units_in(in.get_bytes(in.get<uint16_t>()), std::move(units));
    if (!in.ok()) return fail("a length in {} overruns its packet", h265_ ? "an AP" : "a STAP-A");
  }
  return units;
}

Result<std::vector<ByteView>> Depacketiser::push_fragment(ByteView payload, bool was_inside) {
  if (payload.size() <= header_bytes()) return fail("a fragment is cut short");
  const uint8_t flags = payload[header_bytes()];
  const bool first = (flags & h264::kFragmentFirst) != 0;
  if (first == was_inside) return fail("a NAL unit's {} fragment is missing", first ? "last" : "first");
  if (first && h265_) unit_ = {static_cast<uint8_t>((payload[0] & 1) | (flags & 0x3f) << 1), payload[1]};
  if (first && !h265_) unit_.assign(1, (payload[0] & ~h264::kTypeMask) | (flags & h264::kTypeMask));
  if (unit_.size() + payload.size() > kFrameBytesMax) return fail("a frame is over {} bytes", kFrameBytesMax);
  ByteWriter(unit_).put_bytes(payload.subspan(header_bytes() + 1));
  inside_ = (flags & h264::kFragmentLast) == 0;
  if (inside_) return {};
  return units_in(unit_);
}

// Many cameras packetise what their encoder gave them as one unit, start codes and trailing zeros included.
std::vector<ByteView> Depacketiser::units_in(ByteView bytes, std::vector<ByteView> earlier) const {
  for (const ByteView unit : h264::split_units(bytes, true))
    if (unit.size() >= header_bytes()) earlier.push_back(unit);
  return earlier;
}

}  // namespace sidelink::media
