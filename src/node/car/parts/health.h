// How a running car's clock, repair path and disk are faring, for its log, its status and /ready.
#pragma once

#include "node/car/disk/disk_writer.h"
#include "node/car/health/key_monitor.h"
#include "node/car/health/path_monitor.h"
#include "node/car/parts/car_base.h"
#include "node/service/clock_monitor.h"
#include "node/service/version_monitor.h"

namespace sidelink::node {

class StreamingPart;

// All of it belongs to the loop's thread.
class HealthPart {
 public:
  HealthPart(CarBase& car, DiskWriter& disk_writer, const StreamingPart& streaming,
             const wire::Credential& credential)
      : car_(car), disk_writer_(disk_writer), streaming_(streaming), credential_(credential) {}

  void look();  // once a second
  Result<> readiness() const;
  void report(CarStatus& status) const;
  void add_metrics(Metrics& out) const;

 private:
  Result<> disk_health() const;

  CarBase& car_;
  DiskWriter& disk_writer_;
  const StreamingPart& streaming_;
  const wire::Credential& credential_;
  ClockMonitor clock_monitor_;
  KeyMonitor key_monitor_;
  PathMonitor path_monitor_;
  car::SharedClockState shared_clock_logged_{};
  VersionMonitor version_monitor_;
};

}  // namespace sidelink::node
