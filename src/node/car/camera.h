// The config's `source`: a live camera, a clip, the drawn road, or generated frames.
#pragma once

#include "node/car/car_config.h"
#include "node/car/feed.h"

namespace sidelink::node {

// On a thread of its own. A source that fails later is opened again until it works.
Result<std::unique_ptr<Feed>> open_camera(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                          CarId own);

}  // namespace sidelink::node
