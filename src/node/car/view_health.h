// Works out why a watching car has shown nothing for a while. It has no clock.
#pragma once

#include "car/common/config.h"
#include "car/common/troubles.h"
#include "node/car/source_health.h"

namespace sidelink::node {

// When each thing last happened to a frame of one view.
struct ViewHistory {
  Instant shown;  // or the watch began
  Instant late = kLongAgo;
  Instant undecoded = kLongAgo;
};

// None unless nothing has been shown for kExplainAfter.
ViewTrouble diagnose_view(const ViewHistory& view, const car::Troubles::Watched& link, Instant now);

// A sentence for the status and the log.
std::string explain_view(CarId sender, car::WatchState state, ViewTrouble own, SenderTrouble senders);

}  // namespace sidelink::node
