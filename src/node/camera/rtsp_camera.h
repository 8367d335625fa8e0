// A camera at an rtsp:// address. Its video comes over TCP, which loses nothing, or else over UDP.
#pragma once

#include "node/camera/live_camera.h"

namespace sidelink::node {

Result<std::unique_ptr<LiveCamera>> open_rtsp_camera(const std::string& address,
                                                     const CameraSettings& settings);

}  // namespace sidelink::node
