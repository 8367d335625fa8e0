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
  std::optional<uint8_t> payload_type;
  RtpClock clock;
  std::string tool;  // the program that wrote the SDP, if it says
};

// Refuses a sender that is known to hold every frame back, in a way that nothing in its packets shows.
Result<> check_sender(const VideoDescription& video);

// The first video that we can read. An error starts with the line's number.
Result<VideoDescription> parse_sdp(std::string_view text);

}  // namespace sidelink::media
