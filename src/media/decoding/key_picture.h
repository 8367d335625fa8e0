// One key frame by itself, for a look at video that is otherwise passed through.
#pragma once

#include "base/frame.h"
#include "base/result.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// For Codec::kVp8 or Codec::kH264, which must bring its parameter sets. It may be scaled down.
Result<Picture> decode_key_frame(Codec codec, ByteView frame);

}  // namespace sidelink::media
