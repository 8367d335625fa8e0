// Carries a street's cellular datagrams between the cars' legs and the relays, in real time: through the
// cells' queues and cuts, and over each car's own socket.
#pragma once

#include "lab/run/cell_exchange.h"
#include "lab/run/cell_sockets.h"
#include "lab/run/punctuality.h"
#include "lab/world/agenda.h"
#include "lab/world/cells.h"
#include "lab/world/convoy.h"

namespace sidelink::lab::run {

class CellNetwork final : public Network {
 public:
  // The references must outlive it.
  CellNetwork(CellSockets sockets, const Scenario& scenario, std::span<SiteShare> shares,
              std::span<CellLoad> loads, const RunClock& clock, record::Recorder& recorder, LagMeter& lag);

  // `on_downlink` is called whenever a datagram has entered the leg of one of its cars.
  Result<> add(EmulatedConvoy& convoy, const std::function<void()>& on_downlink);

  RunTime now() override { return clock_.now(); }
  void uplink(Uplink uplink) override;

  int descriptor() const { return sockets_.descriptor(); }
  void receive();
  Result<> advance(RunTime now);
  RunTime next_wakeup() const { return steps_.next(); }

  uint64_t lost_on_the_wire() const { return lost_on_the_wire_; }  // downlinks, by a real network

 private:
  struct Member {
    EmulatedConvoy* convoy;
    const CarPlan* plan;
    size_t overhead_bytes;
    std::function<void()> on_downlink;
  };
  struct Step {
    enum class Kind : uint8_t { kUpAtCell, kUpAtRelay, kDownAtCell } kind;
    Uplink trip;  // going down, only its datagram and cell are set
  };

  size_t billed_bytes(const CellDatagram& datagram) const;
  void enter_leg(const CellDatagram& datagram, RunTime entered);

  CellSockets sockets_;
  const Scenario& scenario_;
  Cells cells_;
  std::span<CellLoad> loads_;
  const RunClock& clock_;
  record::Recorder& recorder_;
  LagMeter& lag_;
  absl::flat_hash_map<CarId, Member> members_;
  Agenda<Step> steps_;
  uint64_t lost_on_the_wire_ = 0;
};

}  // namespace sidelink::lab::run
