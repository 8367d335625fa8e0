// The config's `source`: a live camera, a clip, the drawn road, or generated frames.
#pragma once

#include <stop_token>

#include "node/camera/live_camera.h"
#include "node/car/common/car_config.h"
#include "node/car/source/feed.h"

namespace sidelink::node {

struct Opening {
  std::stop_token stop;     // ends each wait for the source. It must be set before the feed is destroyed
  bool must_reach = false;  // a live camera that is not there yet is an error
  std::shared_ptr<CameraMemory>
      memory;  // from earlier openings, so that a refused password is not tried again
};

// On a thread of its own. A source that fails later is opened again until it works.
Result<std::unique_ptr<Feed>> open_camera(EventLoop& loop, CarProcess& car, const CarConfig& config,
                                          CarId own, const Opening& opening);

}  // namespace sidelink::node
