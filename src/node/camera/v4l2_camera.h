// A camera under /dev. Its capture times are the driver's timestamps, less the declared delay.
#pragma once

#include "node/camera/live_camera.h"

namespace sidelink::node {

Result<std::unique_ptr<LiveCamera>> open_v4l2_camera(const std::string& path, const CameraSettings& settings);

}  // namespace sidelink::node
