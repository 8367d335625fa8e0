// Works out why a watching car has shown nothing for a while. It has no clock.
#pragma once

#include "car/common/output.h"
#include "car/common/troubles.h"
#include "node/car/health/source_health.h"

namespace sidelink::node {

// When each thing last happened to a frame of one view.
struct ViewHistory {
  Instant shown;  // or the watch began
  Instant missed = kLongAgo;
  ViewTrouble missed_for{};
  bool slow = false;  // frames keep being missed for the time that they take here
};

// None unless nothing has been shown for kExplainAfter, or one cause has cost frames all that time.
ViewTrouble diagnose_view(const ViewHistory& view, const car::Troubles::Watched& link, Instant now);

constexpr std::string_view how_much_shown(ViewTrouble trouble) {
  return trouble == ViewTrouble::kHeld || trouble == ViewTrouble::kSlowDecoder ? "little" : "nothing";
}

// A sentence for the status and the log.
std::string explain_view(CarId sender, car::WatchState state, ViewTrouble own, SenderTrouble senders);

}  // namespace sidelink::node
