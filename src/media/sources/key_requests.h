// Asking for key frames from a source whose encoder is not ours.
#pragma once

#include "base/time.h"

namespace sidelink::media {

// How often an encoder that is not ours is asked for a key frame. Its key frames are several times the usual
// size.
inline constexpr Duration kKeyRequestGap = 100ms;

}  // namespace sidelink::media
