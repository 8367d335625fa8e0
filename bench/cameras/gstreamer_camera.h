// A camera read through a GStreamer pipeline, to weigh against our own way in.
#pragma once

#include "node/camera/live_camera.h"

namespace sidelink::node {

// The pipeline ends in decoded video.
Result<std::unique_ptr<LiveCamera>> open_gstreamer_camera(const std::string& pipeline,
                                                          const CameraSettings& settings);

}  // namespace sidelink::node
