// RTP from a camera's own encoder. It is decoded for our encoder, but for H.264 without `reencode`, which is
// passed through.
#pragma once

#include "node/camera/camera_gate.h"
#include "node/camera/live_camera.h"
#include "node/car/common/car_config.h"
#include "node/car/source/feed.h"

namespace sidelink::node {

Result<std::unique_ptr<Feed>> open_rtp_input(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                             CameraGate& gate, std::shared_ptr<CameraMemory> memory);

}  // namespace sidelink::node
