// What the built-in encoder's smallest true frames take on the median real clip. It is a fit to the table
// that bench/true_sizes prints, and must be made again when the encoder changes. See journal/true-frames.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace sidelink::media {

// `reference_age` is from its reference's capture to its own, and none for a key frame.
inline double true_frame_bytes(std::optional<Duration> reference_age) {
  constexpr double kNextPictureBytes = 900;  // a thirtieth of a second after its reference
  constexpr double kGrowthWithAge = 0.58;
  constexpr double kKeyBytes = 3600;
  if (!reference_age) return kKeyBytes;
  return std::min(kKeyBytes, kNextPictureBytes * std::pow(30 * to_seconds(*reference_age), kGrowthWithAge));
}

}  // namespace sidelink::media
