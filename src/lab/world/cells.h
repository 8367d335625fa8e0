// The stretch between a car's leg and a relay: the cell's queues, the backhaul to a neighbour's relay, and
// cuts. Call it for each datagram at about the time that the datagram reaches its cell.
#pragma once

#include <span>

#include "lab/link/backhaul.h"
#include "lab/link/site.h"
#include "lab/record/recorder.h"
#include "lab/world/interfaces.h"

namespace sidelink::lab {

class Cells {
 public:
  Cells(const Scenario& scenario, std::span<SiteShare> sites);

  // When it reaches its relay, or kEndOfTime if it never does. Records it either way.
  RunTime carry_up(const Uplink& uplink, record::Recorder& recorder) const;

  // When a relay's datagram reaches the cell of its car, or kEndOfTime if it is cut off or has no route.
  RunTime reach_cell(const CellDatagram& datagram, SiteId cell) const;
  // When it then enters the car's leg, or kEndOfTime if the queue drops it. Pass that to
  // EmulatedConvoy::downlink.
  RunTime carry_down(const CellDatagram& datagram, SiteId cell, RunTime at_cell) const;

  const BackhaulModel& backhaul() const { return backhaul_; }

 private:
  size_t billed_bytes(const CellDatagram& datagram) const;
  RunTime arrival_of(const Uplink& uplink) const;

  const Scenario* scenario_;
  std::span<SiteShare> sites_;
  BackhaulModel backhaul_;
};

}  // namespace sidelink::lab
