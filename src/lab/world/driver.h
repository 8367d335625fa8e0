// A lab car at a corner, for one run of its process. Each gets the noisy fixes of its drive. The viewer also
// chooses a camera as `sidelink car` does, gives it the screen, and records that beside the drive's truth.
#pragma once

#include "car/corner/camera_switch.h"
#include "lab/streets/laps.h"
#include "lab/streets/replay.h"
#include "lab/world/screen.h"

namespace sidelink::lab {

class Driver {
 public:
  // The viewer has a screen for each camera, and the others have none.
  Driver(const CarContext& context, const ConvoyPlan& convoy, uint32_t position, node::CarProcess& car,
         std::span<EmulatedScreen> screens);

  void advance(RunTime now);
  RunTime next_wakeup() const { return next_; }
  // Call it before each frame is given to its screen.
  void note_frame(CarId sender);

 private:
  void begin_lap(RunTime start);
  void take_fix(RunTime time);
  void choose();
  void show(std::optional<CarId> camera);

  const CarContext& context_;
  node::CarProcess& car_;
  std::span<EmulatedScreen> screens_;
  Laps laps_;
  size_t actor_;
  RunTime lap_start_ = kEndOfTime;
  RunTime next_{};
  std::optional<Replay> replay_;
  car::Fixes fixes_;
  car::CornerView view_;
  car::CameraSwitch switch_;
  record::Picked picked_;
};

}  // namespace sidelink::lab
