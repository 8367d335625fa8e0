// A partition of one site: its cell, and its relay with the wires that lead from it.
#pragma once

#include "lab/sim/relay_machine.h"
#include "lab/sim/world.h"

namespace sidelink::lab::sim {

class SitePartition final : public Partition {
 public:
  SitePartition(SiteId site, const World& world, record::Recorder& recorder);

  RelayMachine& machine() { return machine_; }
  void record_figures() { recorder_.add(figures_); }

 private:
  void run(Agenda<Letter>& letters, RunTime end) override;
  void open(RunTime now, Letter letter);
  void route(RunTime now, relay::Send& send);
  void hand_to_convoy(RunTime now, CellDatagram datagram, RunTime entered);

  SiteId site_;
  const World& world_;
  record::Recorder& recorder_;
  RelayMachine machine_;
  record::RelayFigures figures_;
  uint32_t turn_ = 0;  // among the datagrams that the relay sends at one instant
};

}  // namespace sidelink::lab::sim
