#include "node/car/health/path_monitor.h"

#include <spdlog/spdlog.h>

#include "node/io/clock.h"

namespace sidelink::node {

using enum car::PathState;

constexpr int kSilentLooks = 3;

std::string describe(car::Bar bar) {
  switch (bar) {
    case car::Bar::kNone:
      return "";
    case car::Bar::kStopped:
      return "the fleet's settings have repairs switched off";
    case car::Bar::kOwnLimit:
      return "this car has reached its monthly limit, so it has no repairs";
    case car::Bar::kPoolSpent:
      return "this car's group, or the fleet, has reached its monthly limit, so it has no repairs";
    default:
      return "this car's group, or the fleet, has a monthly limit, and no relay can tell how much of it is "
             "left";
  }
}

std::string PathMonitor::trouble(const car::Car& core) const {
  const std::optional<SiteId> relay = core.relay();
  if ((repairs_.vanish() || repairs_stopped_) && silent_looks_ < kSilentLooks &&
      core.path_state() != kOffline)
    return "small messages pass, but repairs do not arrive: the cell of this car or of a receiver may drop "
           "large datagrams, or be too slow for them, so check the modems' MTU and signal";
  switch (core.path_state()) {
    case kOff:
      if (core.month().bar() == car::Bar::kStopped) return describe(car::Bar::kStopped);
      return "this car, or the one that it watches, has repairs switched off, or that one is at a monthly "
             "limit";
    case kLimited:
      return describe(core.month().bar());
    case kThin:
      return "the stream's rate or its floor is too low to pay for a repair path, so it has no repairs";
    case kOffline:
      return "the modem is down";
    case kSlow:
      if (core.last_round_trip()->took < kFrameDeadline)
        return "repairs take too long to reach a receiver, and no other relay has been quicker";
      return fmt::format("a round trip to the relay takes {:.0f} ms, and a frame has only {:.0f} ms in all",
                         to_ms(core.last_round_trip()->took), to_ms(kFrameDeadline));
    case kWaiting:
      if (!relay) return "the car that it watches has no relay";
      return fmt::format(
          "relay {} answers, but a receiver is not heard through it, or has no repairs by a stop or a limit",
          raw(*relay));
    case kSearching:
      if (silent_looks_ < kSilentLooks) return "no relay answers";
      // A relay of an earlier release drops what it cannot read, so its silence is the only sign of it.
      return fmt::format(
          "no relay answers, and nothing at all comes back over cellular: the SIM may be blocked or out of "
          "credit, or there is no coverage, or every relay is down{}",
          any_answered_ ? "" : " or speaks an older version of the wire");
    default:
      return "";
  }
}

void PathMonitor::look(const car::Car& core, car::Troubles::Repairs repairs, uint64_t datagrams_in) {
  const car::PathState state = core.path_state();
  silent_looks_ =
      std::exchange(datagrams_in_, datagrams_in) == datagrams_in && state != kIdle ? silent_looks_ + 1 : 0;
  repairs_.look(repairs, state == kIdle);
  repairs_stopped_ = state != kIdle && repairs.stopped_for_size;
  const std::optional<SiteId> relay = core.relay();
  any_answered_ = any_answered_ || relay.has_value();
  const bool lasting = std::exchange(seen_, state) == state;
  if ((state >= kSlow && lasting) || repairs_.vanish() || repairs_stopped_) {
    if (const std::string text = trouble(core); said_.is_news(text, system_now()))
      spdlog::warn("repair path {}: {}", name_of(state), text);
    troubled_ = true;
  } else if (state <= kWorking && std::exchange(troubled_, false) && relay) {
    said_ = {};
    spdlog::info("repair path working again, through relay {}", raw(*relay));
  }
}

void PathMonitor::add_metrics(Metrics& out, const car::Car& core) {
  for (const std::string_view name : car::kPathStateNames) {
    out.gauge("path_state", "The state of the repair path that is doing worst",
              name == name_of(core.path_state()) ? 1 : 0, {{"state", std::string(name)}});
  }
  const car::MonthStatus month = core.month().status();
  out.gauge("month_bytes", "Cellular bytes in this month", month.bytes);
  out.gauge("month_whole", "Whether it has counted all of the month, or a relay has told it",
            month.whole ? 1 : 0);
  if (month.limit) out.gauge("month_limit_bytes", "Its own monthly limit", *month.limit);
  if (const auto trip = core.last_round_trip())
    out.gauge("round_trip_seconds", "The last round trip to a relay", to_seconds(trip->took));
}

}  // namespace sidelink::node
