#include "lab/run/cell_network.h"

namespace sidelink::lab::run {

CellNetwork::CellNetwork(CellSockets sockets, const Scenario& scenario, std::span<SiteShare> shares,
                         std::span<CellLoad> loads, const RunClock& clock, record::Recorder& recorder,
                         LagMeter& lag)
    : sockets_(std::move(sockets)),
      scenario_(scenario),
      cells_(scenario, shares),
      loads_(loads),
      clock_(clock),
      recorder_(recorder),
      lag_(lag) {}

Result<> CellNetwork::add(EmulatedConvoy& convoy, const std::function<void()>& on_downlink) {
  for (const CarPlan& car : convoy.plan().cars) {
    members_[car.id] = {&convoy, &car, scenario_.groups[convoy.plan().group].cellular.overhead_bytes,
                        on_downlink};
    if (Result<> added = sockets_.add_car(car.id); !added) return added;
  }
  return {};
}

void CellNetwork::uplink(Uplink uplink) {
  const RunTime at_cell = uplink.at_cell;
  steps_.add(at_cell, {Step::Kind::kUpAtCell, std::move(uplink)});
}

void CellNetwork::receive() {
  sockets_.receive(clock_, [this](CellDatagram datagram, RunTime arrived) {
    if (arrived == kEndOfTime) ++lost_on_the_wire_;
    const SiteId cell = members_.at(datagram.car).plan->site_at(datagram.sent);
    const RunTime at_cell = cells_.reach_cell(datagram, cell);
    if (at_cell == kEndOfTime || arrived == kEndOfTime) return enter_leg(datagram, kEndOfTime);
    const Duration on_the_wire = arrived - datagram.sent;
    steps_.add(at_cell + on_the_wire, {Step::Kind::kDownAtCell, {std::move(datagram), cell}});
  });
}

size_t CellNetwork::billed_bytes(const CellDatagram& datagram) const {
  return datagram.bytes.size() + members_.at(datagram.car).overhead_bytes;
}

void CellNetwork::enter_leg(const CellDatagram& datagram, RunTime entered) {
  const Member& member = members_.at(datagram.car);
  member.convoy->downlink(datagram, entered);
  member.on_downlink();
}

// Each step is reckoned from when it was due, so only the last, the send to the relay, can add to a delay.
Result<> CellNetwork::advance(RunTime now) {
  while (steps_.next() <= now) {
    const RunTime due = steps_.next();
    Step step = steps_.take();
    const CellDatagram& datagram = step.trip.datagram;
    switch (step.kind) {
      case Step::Kind::kUpAtCell:
        loads_[cell_of(scenario_, datagram.car, step.trip.cell)].up += billed_bytes(datagram);
        if (const RunTime arrival = cells_.carry_up(step.trip, recorder_); arrival != kEndOfTime)
          steps_.add(arrival, {Step::Kind::kUpAtRelay, std::move(step.trip)});
        break;
      case Step::Kind::kUpAtRelay:
        lag_.note(due, clock_.now());
        if (Result<> sent = sockets_.send(datagram); !sent) return sent;
        break;
      case Step::Kind::kDownAtCell:
        loads_[cell_of(scenario_, datagram.car, step.trip.cell)].down += billed_bytes(datagram);
        enter_leg(datagram, cells_.carry_down(datagram, step.trip.cell, due));
        break;
    }
  }
  sockets_.flush();
  return {};
}

}  // namespace sidelink::lab::run
