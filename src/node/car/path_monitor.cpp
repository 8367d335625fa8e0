#include "node/car/path_monitor.h"

#include <spdlog/spdlog.h>

namespace sidelink::node {
namespace {

using enum car::PathState;

std::string reason_for(car::PathState state, std::optional<SiteId> relay, bool any_answered) {
  if (state == kOffline) return "the modem is down";
  // A relay of the first release drops what it cannot read, so its silence is the only sign of it.
  if (!any_answered) {
    return "no relay answers, and none has since this car started. If they are up and in reach, they may "
           "still speak an older version of the wire, and ignore this car until they are upgraded";
  }
  if (!relay) return "no relay answers";
  return fmt::format("relay {} answers, but another car of the stream is not heard through it", raw(*relay));
}

}  // namespace

void PathMonitor::look(car::PathState state, std::optional<SiteId> relay) {
  any_answered_ = any_answered_ || relay.has_value();
  const bool lasting = std::exchange(seen_, state) == state;
  if (state >= kWaiting && lasting && state != logged_) {
    spdlog::warn("repair path {}: {}", name_of(state), reason_for(state, relay, any_answered_));
    logged_ = state;
  } else if (state <= kWorking && std::exchange(logged_, kIdle) != kIdle && relay) {
    spdlog::info("repair path working again, through relay {}", raw(*relay));
  }
}

void PathMonitor::add_metrics(Metrics& out, car::PathState state) {
  for (const std::string_view name : car::kPathStateNames) {
    out.gauge("path_state", "The state of the repair path that is doing worst",
              name == name_of(state) ? 1 : 0, {{"state", std::string(name)}});
  }
}

}  // namespace sidelink::node
