#include "node/car/path_monitor.h"

#include <spdlog/spdlog.h>

namespace sidelink::node {

using enum car::PathState;

std::string PathMonitor::trouble(const car::Car& core) const {
  const std::optional<SiteId> relay = core.relay();
  switch (core.path_state()) {
    case kOff:
      return "the car that it watches has repairs switched off";
    case kOffline:
      return "the modem is down";
    case kSlow:
      return fmt::format("a round trip to the relay takes {:.0f} ms, and a frame has only {:.0f} ms in all",
                         to_ms(core.last_round_trip()->took), to_ms(kFrameDeadline));
    case kWaiting:
      if (!relay) return "the car that it watches has no relay";
      return fmt::format("relay {} answers, but a receiver is not heard through it", raw(*relay));
    case kSearching:
      // A relay of an earlier release drops what it cannot read, so its silence is the only sign of it.
      if (any_answered_) return "no relay answers";
      return "no relay answers, and none has since this car started. If they are up and in reach, they may "
             "still speak an older version of the wire, and ignore this car until they are upgraded";
    default:
      return "";
  }
}

void PathMonitor::look(const car::Car& core) {
  const car::PathState state = core.path_state();
  const std::optional<SiteId> relay = core.relay();
  any_answered_ = any_answered_ || relay.has_value();
  const bool lasting = std::exchange(seen_, state) == state;
  if (state >= kSlow && lasting && state != logged_) {
    spdlog::warn("repair path {}: {}", name_of(state), trouble(core));
    logged_ = state;
  } else if (state <= kWorking && std::exchange(logged_, kIdle) != kIdle && relay) {
    spdlog::info("repair path working again, through relay {}", raw(*relay));
  }
}

void PathMonitor::add_metrics(Metrics& out, const car::Car& core) {
  for (const std::string_view name : car::kPathStateNames) {
    out.gauge("path_state", "The state of the repair path that is doing worst",
              name == name_of(core.path_state()) ? 1 : 0, {{"state", std::string(name)}});
  }
  if (const auto trip = core.last_round_trip())
    out.gauge("round_trip_seconds", "The last round trip to a relay", to_seconds(trip->took));
}

}  // namespace sidelink::node
