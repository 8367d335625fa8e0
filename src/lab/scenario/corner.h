// The streets on which a convoy's last car drives, and where its other cars' cameras are. Members carry the
// names and defaults of [convoys.corner] (docs/development/streets.md).
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "lab/scenario/range.h"

namespace sidelink::lab {

enum class Layout : uint8_t { kAny, kCrossing, kTee, kBend, kRoundabout, kStraight };
inline const std::vector<std::string_view> kLayoutNames{"any",  "crossing",   "tee",
                                                        "bend", "roundabout", "straight"};

// What the viewer's software says of its way.
enum class Told : uint8_t { kAny, kNothing, kTurn, kTurnAndMetres, kRoute };
inline const std::vector<std::string_view> kToldNames{"any", "nothing", "turn", "metres", "route"};

// Those from kUseful see the next road, and those from kDecoy do not. These two stand for any of their kind.
enum class Role : uint8_t {
  kUseful,
  kRoadside,
  kTurned,
  kStopped,
  kCrossing,
  kWaiting,
  kOncoming,
  kCircling,
  kDecoy,
  kBridge,
  kRoadsideOnBridge,
  kParallel,
  kRoadsideOnParallel,
  kOffParallel,
  kParked,
  kBehind,
  kDeadEnd,
  kRoadsideAtDeadEnd,
};
inline const std::vector<std::string_view> kRoleNames{"useful",
                                                      "roadside",
                                                      "turned",
                                                      "stopped",
                                                      "crossing",
                                                      "waiting",
                                                      "oncoming",
                                                      "circling",
                                                      "decoy",
                                                      "bridge",
                                                      "roadside_on_bridge",
                                                      "parallel",
                                                      "roadside_on_parallel",
                                                      "off_parallel",
                                                      "parked",
                                                      "behind",
                                                      "dead_end",
                                                      "roadside_at_dead_end"};

constexpr bool has_place_for(Layout layout, Role role) {
  using enum Role;
  const bool junction = layout == Layout::kCrossing || layout == Layout::kTee;
  if (role == kTurned || role == kStopped) return junction || layout == Layout::kBend;
  if (role == kCrossing || role == kWaiting) return junction;
  if (role == kOncoming) return layout == Layout::kBend;
  if (role == kCircling) return layout == Layout::kRoundabout;
  return role >= kDecoy || layout != Layout::kStraight;
}

// Errors are standard errors on each level axis, in metres. Those of altitude are half as large again.
struct Gnss {
  uint32_t fixes_per_s = 1;
  double scatter_m = 0.5;  // new with each fix
  double own_m = 0.5;      // lasts about half a minute
  double shared_m = 2;     // by all cars, for the whole drive
};
inline constexpr std::array kGnssKinds{Gnss{5, 0.1, 0.2, 0.3}, Gnss{}, Gnss{1, 1, 0, 0}, Gnss{1, 2, 1, 3}};
inline const std::vector<std::string_view> kGnssNames{"corrected", "ordinary", "scattered", "rough"};

struct CornerSpec {
  Layout layout = Layout::kAny;
  std::vector<Role> cameras;  // with none, a drive draws how many it has
  Range degrees;              // zeros for what is usual in that layout, as with the radius
  Range radius_m;
  Range speed_kmh{21.6, 50.4};
  Told told = Told::kAny;
  bool approach_enrolled = true;  // Roadside cameras name the road whose drivers they serve.
  Range hidden_range_m{90, 220};  // of the radio, along the streets and round a building
  Gnss gnss;
  double corner_at_s = 10;
  double every_s = 20;  // a new drive begins
};

}  // namespace sidelink::lab
