// Says in the log when a car's repairs have stopped, and why, and when they are back. Trouble that is over
// within a look or two, as in a handoff or a spike, is left to the counters.
#pragma once

#include <optional>

#include "base/ids.h"
#include "car/path/path_state.h"
#include "node/service/metrics.h"

namespace sidelink::node {

class PathMonitor {
 public:
  void look(car::PathState state, std::optional<SiteId> relay);  // about once a second

  static void add_metrics(Metrics& out, car::PathState state);

 private:
  car::PathState seen_ = car::PathState::kIdle;
  car::PathState logged_ = car::PathState::kIdle;
  bool any_answered_ = false;
};

}  // namespace sidelink::node
