#include "lab/world/cells.h"

#include "lab/scenario/plan.h"
#include "wire/format.h"

namespace sidelink::lab {

Cells::Cells(const Scenario& scenario, std::span<SiteShare> sites)
    : scenario_(&scenario), sites_(sites), backhaul_(scenario) {}

size_t Cells::billed_bytes(const CellDatagram& datagram) const {
  const Group& group = scenario_->groups[place_of(*scenario_, datagram.car).group];
  return datagram.bytes.size() + group.cellular.overhead_bytes;
}

RunTime Cells::arrival_of(const Uplink& uplink) const {
  const CellDatagram& datagram = uplink.datagram;
  const auto passed = sites_[cell_of(*scenario_, datagram.car, uplink.cell)].uplink.admit(
      uplink.at_cell, billed_bytes(datagram), scenario_->city.cell_uplink_mbps);
  const auto further = backhaul_.reach(uplink.cell, datagram.relay);
  if (!passed || !further || !backhaul_.hears_cars(datagram.relay, *passed + *further)) return kEndOfTime;
  const auto kind = wire::kind_of(datagram.bytes);
  if ((kind == wire::Kind::kUpload || kind == wire::Kind::kRelease) &&
      backhaul_.drops_repairs(datagram.relay, *passed))
    return kEndOfTime;
  return *passed + *further;
}

RunTime Cells::carry_up(const Uplink& uplink, record::Recorder& recorder) const {
  const RunTime arrival = arrival_of(uplink);
  const CellDatagram& datagram = uplink.datagram;
  const RunTime read = arrival == kEndOfTime ? kEndOfTime : arrival + backhaul_.lag(datagram.relay, arrival);
  if (uplink.copy) return read;
  recorder.cellular(
      {.sent = recorded(datagram.sent),
       .car = datagram.car,
       .relay = datagram.relay,
       .direction = record::Direction::kUp,
       .fate = arrival == kEndOfTime ? record::CellularFate::kLost : record::CellularFate::kDelivered,
       .arrival = recorded(arrival),
       .in_spike = uplink.in_spike},
      datagram.bytes);
  return read;
}

RunTime Cells::reach_cell(const CellDatagram& datagram, SiteId cell) const {
  const auto further = backhaul_.reach(cell, datagram.relay);
  return further && backhaul_.reaches_cars(datagram.relay, datagram.sent) ? datagram.sent + *further
                                                                          : kEndOfTime;
}

RunTime Cells::carry_down(const CellDatagram& datagram, SiteId cell, RunTime at_cell) const {
  if (at_cell == kEndOfTime) return kEndOfTime;
  return sites_[cell_of(*scenario_, datagram.car, cell)]
      .downlink.admit(at_cell, billed_bytes(datagram), scenario_->city.cell_downlink_mbps)
      .value_or(kEndOfTime);
}

}  // namespace sidelink::lab
