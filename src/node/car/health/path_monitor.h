// Says in the log when a car's repairs have stopped, and why, and when they are back. Trouble that is over
// within a look or two, as in a handoff or a spike, is left to the counters.
#pragma once

#include <string>

#include "car/car.h"
#include "node/car/health/source_health.h"
#include "node/car/health/vanishing_repairs.h"
#include "node/service/metrics.h"

namespace sidelink::node {

std::string describe(car::Bar bar);  // empty if there is none

class PathMonitor {
 public:
  // About once a second. `datagrams_in` counts all that have come over cellular.
  void look(const car::Car& core, car::Troubles::Repairs repairs, uint64_t datagrams_in);

  std::string trouble(const car::Car& core) const;  // why there are no repairs; empty if there can be

  static void add_metrics(Metrics& out, const car::Car& core);

 private:
  car::PathState seen_ = car::PathState::kIdle;
  RepeatFilter said_;
  bool troubled_ = false;
  uint64_t datagrams_in_ = 0;
  int silent_looks_ = 0;
  VanishingRepairs repairs_;
  bool repairs_stopped_ = false;
  bool any_answered_ = false;
};

}  // namespace sidelink::node
