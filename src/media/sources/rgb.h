// Colours for the pictures that we draw ourselves, as 0xRRGGBB.
#pragma once

#include <algorithm>
#include <cstdint>

namespace sidelink::media {

using Rgb = uint32_t;

inline Rgb blend(Rgb from, Rgb to, double share) {
  const auto weight = static_cast<uint32_t>(std::clamp(share, 0.0, 1.0) * 256);
  const auto part = [&](Rgb mask) {
    return ((from & mask) * (256 - weight) + (to & mask) * weight) >> 8 & mask;
  };
  return part(0xff00ff) | part(0x00ff00);
}

}  // namespace sidelink::media
