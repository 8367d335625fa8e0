// Does for the relays what `sidelink apply` and their month readers do, but that all get the same at once.
#pragma once

#include "lab/record/run_info.h"
#include "lab/sim/relay_machine.h"
#include "relay/spending.h"

namespace sidelink::lab::sim {

class LimitKeeper {
 public:
  LimitKeeper(record::LimitsInfo limits, const Scenario& scenario, const Product& product)
      : limits_(std::move(limits)), scenario_(scenario), product_(product) {}

  void take_turn(RunTime now, std::span<RelayMachine* const> relays, const ledger::Layout& layout,
                 const ledger::AskSite& ask);  // once a second

 private:
  void sign(bool stopped);
  void read(RunTime now, const ledger::Layout& layout, const ledger::AskSite& ask);

  const record::LimitsInfo limits_;
  const Scenario& scenario_;
  const Product& product_;
  uint32_t version_ = 0;
  bool stopped_ = false;
  std::shared_ptr<wire::Slips> slips_;
  std::map<WriterId, uint32_t> versions_given_;  // to each run of a relay
  relay::Readings readings_;
};

}  // namespace sidelink::lab::sim
