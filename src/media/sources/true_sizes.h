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
  constexpr double kNextPictureBytes = 880;  // a thirtieth of a second after its reference
  constexpr double kBytesPerDoubling = 520;  // of that age
  constexpr double kGrowthWhenYounger = 0.6;
  constexpr double kKeyBytes = 3600;
  if (!reference_age) return kKeyBytes;
  const double pictures = 30 * to_seconds(*reference_age);
  if (pictures < 1) return kNextPictureBytes * std::pow(pictures, kGrowthWhenYounger);
  return std::min(kKeyBytes, kNextPictureBytes + kBytesPerDoubling * std::log2(pictures));
}

}  // namespace sidelink::media
