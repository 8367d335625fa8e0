// One made-up drive: its streets, where each camera truly is, and what its GNSS receivers and radios are
// like. A seed gives the same drive each time. docs/development/streets.md describes what is drawn.
#pragma once

#include <random>
#include <span>
#include <string_view>

#include "car/ahead/fixes.h"
#include "car/corner/approach.h"
#include "lab/record/scene.h"
#include "lab/scenario/corner.h"
#include "lab/streets/path.h"

namespace sidelink::lab {

class Draws {
 public:
  explicit Draws(uint64_t seed) : engine_(seed) {}
  double between(double least, double most) { return std::uniform_real_distribution(least, most)(engine_); }
  double within(const Range& range) { return between(range.low, range.high); }
  bool chance(double share) { return between(0, 1) < share; }
  double sign() { return chance(0.5) ? -1 : 1; }
  double normal() { return normal_(engine_); }

 private:
  std::mt19937_64 engine_;
  std::normal_distribution<double> normal_;
};

inline constexpr double kStreetWidth = 8;  // metres from its middle to the buildings

struct Actor {
  std::string_view role;
  Run run;
  double raised = 0;  // metres over the ground, as on a bridge
  bool roadside = false;
  bool has_altitude = true;
  std::optional<Spot> approach;  // with which a roadside camera is enrolled
};

struct Drive {
  double ground_at(const Offset& place) const;
  double altitude_of(const Actor& actor, double seconds) const {
    return ground_at(actor.run.at(seconds).place) + actor.raised;
  }
  Position position_of(const Offset& place) const;             // on the map, on which the streets are turned
  std::optional<car::Intent> intent_at(double seconds) const;  // what our software says then, if anything
  car::Mount mount_of(const Actor& roadside) const;
  // The way between two actors, over that which the radio reaches with no loss to buildings.
  double range_used(size_t from, size_t to, double seconds) const;
  // For the judge, from that second on. The drive's own zero is at `zero`, and its actors are those cars.
  record::Scene scene(double from_s, Instant zero, std::span<const CarId> cars) const;

  uint64_t seed = 0;
  Layout layout = Layout::kAny;
  std::vector<Actor> actors;  // The first is our own car.
  Path our_road;
  std::vector<Path> next_roads;   // that we are about to enter or cross
  std::vector<Path> later_roads;  // that run beside ours, and so cross the road that we turn into
  std::optional<Run> lorry;       // It has no camera, and comes toward the first one along the next road.
  double enters_s = 0;            // when we come to the corner
  double leaves_s = 0;
  double ends_s = 0;

  Told told = Told::kNothing;
  car::Turn turn = car::Turn::kStraight;
  Offset map_error;

  Gnss gnss;
  Position origin{36.85, -76.29};
  double rotation = 0;
  Offset slope;
  double hills = 0;           // their height
  double range_hidden = 300;  // of the radio, round a building
};

inline constexpr double kDrawnCornerAt = 25;  // seconds, in a drive that is no part of a scenario

// `more` are cameras beside the spec's.
Drive draw_corner(uint64_t seed, const CornerSpec& spec, std::span<const Role> more = {});
// The second actor leads in our lane, through a bend or not. Any others are in the next lanes.
Drive draw_following(uint64_t seed, const Gnss& gnss, bool bend);

}  // namespace sidelink::lab
