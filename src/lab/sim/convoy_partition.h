// A partition of convoys, with their cars, in virtual time.
//
// In a large city a convoy has left the processor's cache by the next window, and fetching it costs several
// times what running it does. So each is run in longer strides: it lags until an uplink of its could be due,
// and then runs on until a downlink that it has not been told of could arrive. The convoys of
// a shared channel take their strides together.
#pragma once

#include <deque>

#include "lab/sim/world.h"
#include "lab/world/convoy.h"
#include "lab/world/emulated_car.h"
#include "lab/world/shared_radio.h"

namespace sidelink::lab::sim {

class ConvoyPartition final : public Partition, private Network {
 public:
  // Enters the convoys' cars in the world.
  ConvoyPartition(uint32_t number, World& world, record::Recorder& recorder,
                  std::span<const ConvoyRange> convoys);

  std::deque<EmulatedCar>& vehicles() { return emulated_; }

 private:
  struct Neighbourhood {
    uint32_t first = 0;
    std::vector<std::unique_ptr<EmulatedConvoy>> convoys;
    std::unique_ptr<SharedRadio> radio;  // none for a convoy with a radio of its own
    std::array<DelayFloor, 2> floors{};  // for each Way, as last asked

    RunTime next_wakeup() const;
  };

  void seat_cars(EmulatedConvoy& convoy, World& world, record::Recorder& recorder);
  RunTime earliest_exit(Neighbourhood& neighbours, Way way, RunTime from) const;
  void run_to(Neighbourhood& neighbours, RunTime horizon);
  void reschedule(size_t slot);

  RunTime now() override { return now_; }
  void uplink(Uplink uplink) override;
  void run(Agenda<Letter>& letters, RunTime end) override;

  const World& world_;
  RunTime now_{};
  std::vector<Neighbourhood> neighbourhoods_;
  std::vector<RunTime> needed_;  // for each of those, the earliest that an uplink of its could reach a cell
  std::deque<EmulatedCar> emulated_;
};

}  // namespace sidelink::lab::sim
