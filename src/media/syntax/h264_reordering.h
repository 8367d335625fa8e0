// A decoder holds back as many pictures as the SPS says may be reordered, even if none ever is.
#pragma once

#include "base/bytes.h"

namespace sidelink::media::h264 {

// The same SPS, saying that none is. One that is malformed comes back unchanged.
Bytes without_reordering(ByteView sps);

// Whether it says so. If it does not, x264 holds each picture until the next has told it how long that lasts.
bool has_fixed_rate(ByteView sps);

}  // namespace sidelink::media::h264
