// What all the parts of a running car share.
#pragma once

#include "car/ahead/fixes.h"
#include "node/car/common/car_config.h"
#include "node/car/common/car_process.h"
#include "node/car/links/drive_recorder.h"
#include "node/car/links/modem.h"
#include "node/car/links/radio.h"
#include "node/io/cellular_fence.h"
#include "node/io/local_users.h"
#include "node/io/loop_thread.h"
#include "node/record/driver_record.h"

namespace sidelink::node {

struct CarStatus;
class Metrics;

struct CarBase {
  const CarConfig config;
  const CarId own;
  const CellularFence fence{config.cellular.interface, config.devices};
  const Clock clock{};
  const OwnUsers own_users{};
  DriverRecord driver_record{config.member.data, config.keep_video_minutes};
  LoopThread network;

  // The loop's, once it runs.
  std::shared_ptr<const wire::City> city;  // with the sites that it has learnt
  car::Fixes fixes;
  bool closing = false;
  std::unique_ptr<DirectLink> direct;
  std::unique_ptr<Modem> cellular;
  std::optional<DriveRecorder> recorder;
  std::optional<CarProcess> process;
};

}  // namespace sidelink::node
