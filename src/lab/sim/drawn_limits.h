// Monthly limits and stops for the fault search. A seed draws them apart from its scenario. They are far
// smaller than an operator may set, so that a run of half a minute meets them.
#pragma once

#include "lab/check/convoy.h"
#include "lab/sim/relay_machine.h"
#include "relay/spending.h"

namespace sidelink::lab::sim {

struct DrawnLimits {
  explicit DrawnLimits(const Scenario& scenario);

  std::string describe() const;
  // Each car of that convoy which passed its limit, by the meter's count.
  std::string breaches(const check::Convoy& convoy) const;

  std::optional<int64_t> car_limit;
  std::optional<int64_t> total_limit;
  std::vector<wire::CarRange> stopped;
  RunTime stopped_from{};
  RunTime stopped_until{};
  bool in_one_month = true;
};

// Does for the relays what `sidelink apply` and their month readers do, but that all get the same at once.
class LimitKeeper {
 public:
  LimitKeeper(const DrawnLimits& limits, const Scenario& scenario, const Product& product)
      : limits_(limits), scenario_(scenario), product_(product) {}

  void take_turn(RunTime now, std::span<RelayMachine* const> relays, const ledger::Layout& layout,
                 const ledger::AskSite& ask);  // once a second

 private:
  void sign(bool stopped);
  void read(RunTime now, const ledger::Layout& layout, const ledger::AskSite& ask);

  const DrawnLimits& limits_;
  const Scenario& scenario_;
  const Product& product_;
  uint32_t version_ = 0;
  bool stopped_ = false;
  std::shared_ptr<wire::Slips> slips_;
  std::map<WriterId, uint32_t> versions_given_;  // to each run of a relay
  relay::Readings readings_;
};

}  // namespace sidelink::lab::sim
