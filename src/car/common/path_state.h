// How a stream's repair path is doing, at one of its ends. docs/development/protocol.md explains each state.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/ids.h"

namespace sidelink::car {

// From best to worst, after kIdle.
enum class PathState : uint8_t {
  kIdle,       // there is no stream to repair
  kWorking,    // messages make the whole trip in time
  kChecking,   // one is overdue
  kSlow,       // they make the trip, but too slowly for any repair
  kWaiting,    // the trouble is at the other end of the stream
  kSearching,  // no relay answers
  kOffline,    // the modem is down, or the car has no site
  kOff,        // this car or the stream's sender has repairs switched off
  kThin,       // the stream's rate is too low to pay for a path
  kLimited,    // this car has reached a monthly limit
};

inline constexpr std::array<std::string_view, 10> kPathStateNames{
    "idle", "working", "checking", "slow", "waiting", "searching", "offline", "off", "thin", "limit"};

constexpr std::string_view name_of(PathState state) { return kPathStateNames.at(static_cast<size_t>(state)); }

struct PathStatus {
  PathState state = PathState::kIdle;
  std::optional<SiteId> relay;  // none while no relay answers
};

}  // namespace sidelink::car
