// Says in the log when a car's repairs have stopped, and why, and when they are back. Trouble that is over
// within a look or two, as in a handoff or a spike, is left to the counters.
#pragma once

#include <string>

#include "car/car.h"
#include "node/service/metrics.h"

namespace sidelink::node {

class PathMonitor {
 public:
  void look(const car::Car& core);  // about once a second

  std::string trouble(const car::Car& core) const;  // why there are no repairs; empty if there can be

  static void add_metrics(Metrics& out, const car::Car& core);

 private:
  car::PathState seen_ = car::PathState::kIdle;
  car::PathState logged_ = car::PathState::kIdle;
  bool any_answered_ = false;
};

}  // namespace sidelink::node
