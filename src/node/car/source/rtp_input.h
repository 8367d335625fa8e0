// RTP from the car's own encoder. H.264 is passed through, and since it is only repacked, that runs on the
// loop. H.265, JPEG, and H.264 with `reencode` are decoded for our encoder, on a thread.
#pragma once

#include "node/camera/camera_gate.h"
#include "node/car/common/car_config.h"
#include "node/car/source/feed.h"

namespace sidelink::node {

Result<std::unique_ptr<Feed>> open_rtp_input(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                             CameraGate& gate);

}  // namespace sidelink::node
