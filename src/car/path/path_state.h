// How a stream's repair path is doing, at one of its ends. docs/protocol.md has the diagram.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sidelink::car {

// From best to worst, after kIdle.
enum class PathState : uint8_t {
  kIdle,       // there is no stream to repair
  kWorking,    // messages make the whole trip in time
  kChecking,   // one is overdue, and the relay has been asked whether it is there
  kWaiting,    // the relay answers, but a peer is not heard through it
  kSearching,  // no relay answers
  kOffline,    // the modem is down, or the car has no site
};

inline constexpr std::array<std::string_view, 6> kPathStateNames{"idle",    "working",   "checking",
                                                                 "waiting", "searching", "offline"};

constexpr std::string_view name_of(PathState state) { return kPathStateNames.at(static_cast<size_t>(state)); }

}  // namespace sidelink::car
