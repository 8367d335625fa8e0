// What a camera's SDP (RFC 8866) says of its video.
#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

struct VideoDescription {
  CameraCodec codec = CameraCodec::kH264;
  std::vector<Bytes> parameter_sets;  // NAL units, or MPEG-4's headers, that the stream itself may lack
  std::string session_control;        // RTSP's addresses
  std::string control;
};

// The first video that we can read. An error starts with the line's number.
Result<VideoDescription> parse_sdp(std::string_view text);

}  // namespace sidelink::media
