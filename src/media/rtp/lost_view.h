// The picture that says that the view is lost, as a key frame for a player that is not ours.
#pragma once

#include "base/frame.h"

namespace sidelink::media {

// For Codec::kVp8 or Codec::kH264. In H.264, two key frames in a row must differ in `odd`.
Bytes lost_view_frame(Codec codec, bool odd, std::string_view reason = {}, std::optional<uint8_t> pale = {});

}  // namespace sidelink::media
