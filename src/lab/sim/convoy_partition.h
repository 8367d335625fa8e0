// A partition of convoys, with their cars, in virtual time.
//
// In a large city a convoy has left the processor's cache by the next window, and fetching it costs several
// times what running it does. So each is run in longer strides: it lags until an uplink of its could be due,
// and then runs on until a downlink that it has not been told of could arrive.
#pragma once

#include <deque>

#include "lab/sim/world.h"
#include "lab/world/convoy.h"
#include "lab/world/emulated_car.h"

namespace sidelink::lab::sim {

class ConvoyPartition final : public Partition, private Network {
 public:
  // Takes every `stride`th convoy from `first` on, and enters their cars in the world.
  ConvoyPartition(uint32_t number, World& world, record::Recorder& recorder, uint32_t first, uint32_t stride);

  std::deque<EmulatedCar>& vehicles() { return emulated_; }

 private:
  RunTime earliest_exit(size_t slot, Way way, RunTime from);
  void reschedule(size_t slot);

  RunTime now() override { return now_; }
  void uplink(Uplink uplink) override;
  void run(Agenda<Letter>& letters, RunTime end) override;

  const World& world_;
  uint32_t stride_;
  RunTime now_{};
  std::deque<EmulatedConvoy> convoys_;
  std::vector<std::array<DelayFloor, 2>> floors_;  // for each convoy and Way, as last asked
  std::vector<RunTime> needed_;  // for each convoy, the earliest that an uplink of its could reach a cell
  std::deque<EmulatedCar> emulated_;
};

}  // namespace sidelink::lab::sim
