// Tells video from whatever else may come to a camera's port, and one codec from another, by the bytes alone.
#pragma once

#include "media/rtp/rtp.h"

namespace sidelink::media {

// The codec, if this datagram is of a kind that only one of them sends. Sound may happen to look like one.
std::optional<CameraCodec> recognise_codec(ByteView datagram);

// The name of a codec that we do not take, if this packet begins one of its key frames. Otherwise it is
// empty.
std::string_view name_other_codec(const RtpPacket& packet);

// Whether this payload holds the start of a key frame, or of the parameter sets that go before one. It checks
// enough bits that sound almost never passes.
bool begins_key_frame(CameraCodec codec, ByteView payload);

}  // namespace sidelink::media
