#include "media/codec/vp8_reduction.h"

#include <algorithm>

namespace sidelink::media {
namespace {

constexpr uint16_t kNoteMark = 0x534c;

}  // namespace

PictureSize reduced(PictureSize full, int reduction) {
  const auto side = [&](int pixels) { return std::max(16, pixels / reduction / 2 * 2); };
  return {side(full.width), side(full.height)};
}

void append_full_size(Bytes& key_frame, PictureSize full) {
  ByteWriter out(key_frame);
  out.put(kNoteMark);
  out.put(static_cast<uint16_t>(full.width));
  out.put(static_cast<uint16_t>(full.height));
}

std::optional<PictureSize> find_full_size(ByteView key_frame, PictureSize coded) {
  if (key_frame.size() < kFullSizeNoteBytes) return std::nullopt;
  ByteReader in(key_frame.last(kFullSizeNoteBytes));
  if (in.get<uint16_t>() != kNoteMark) return std::nullopt;
  const PictureSize full{in.get<uint16_t>(), in.get<uint16_t>()};
  // A frame without the note may end with its mark by chance, but not with a size that fits as well.
  const bool fits = std::ranges::any_of(kReductions, [&](int by) { return reduced(full, by) == coded; });
  return fits && check_size(full) ? std::optional(full) : std::nullopt;
}

}  // namespace sidelink::media
