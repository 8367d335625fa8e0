// What all sources of frames have in common.
#pragma once

#include "base/frame.h"

namespace sidelink::media {

// How often an encoder that is not ours is asked for a key frame. Its key frames are several times the usual
// size.
inline constexpr Duration kKeyRequestGap = 100ms;

}  // namespace sidelink::media
