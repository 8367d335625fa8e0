// One made-up drive: its streets, where each camera truly is, and what its GNSS receivers and radios are
// like. A seed gives the same drive each time. docs/development/streets.md describes what is drawn.
#pragma once

#include <array>
#include <random>
#include <string_view>

#include "car/corner/approach.h"
#include "lab/streets/path.h"

namespace sidelink::lab {

class Draws {
 public:
  explicit Draws(uint64_t seed) : engine_(seed) {}
  double between(double least, double most) { return std::uniform_real_distribution(least, most)(engine_); }
  bool chance(double share) { return between(0, 1) < share; }
  double sign() { return chance(0.5) ? -1 : 1; }
  double normal() { return normal_(engine_); }

 private:
  std::mt19937_64 engine_;
  std::normal_distribution<double> normal_;
};

// Errors are standard errors on each level axis, in metres. Those of altitude are half as large again.
struct Gnss {
  std::string_view name;
  Duration gap;
  double scatter = 0;  // new with each fix
  double own = 0;      // lasts about half a minute
  double shared = 0;   // by all cars, for the whole drive
};
inline constexpr std::array kGnssKinds{Gnss{"corrected", 200ms, 0.1, 0.2, 0.3},
                                       Gnss{"ordinary", 1s, 0.5, 0.5, 2}, Gnss{"scattered", 1s, 1, 0, 0},
                                       Gnss{"rough", 1s, 2, 1, 3}};

struct Actor {
  std::string_view role;
  Run run;
  double raised = 0;  // metres over the ground, as on a bridge
  bool roadside = false;
  bool has_altitude = true;
};

struct Drive {
  enum class Told : uint8_t { kNothing, kTurn, kTurnAndMetres, kRoute };

  double ground_at(const Offset& place) const;
  double altitude_of(const Actor& actor, double seconds) const {
    return ground_at(actor.run.at(seconds).place) + actor.raised;
  }
  Position position_of(const Offset& place) const;             // on the map, on which the streets are turned
  std::optional<car::Intent> intent_at(double seconds) const;  // what our software says then, if anything

  uint64_t seed = 0;
  std::string_view layout;
  std::vector<Actor> actors;  // The first is our own car.
  Path our_road;
  std::vector<Path> next_roads;   // that we are about to enter or cross
  std::vector<Path> later_roads;  // that run beside ours, and so cross the road that we turn into
  double enters_s = 0;            // when we come to the corner
  double leaves_s = 0;
  double ends_s = 0;

  Told told = Told::kNothing;
  car::Turn turn = car::Turn::kStraight;
  Offset map_error;

  Gnss gnss;
  double rotation = 0;
  Offset slope;
  double hills = 0;           // their height
  double range_hidden = 300;  // of the radio, round a building
};

// With `dead_ends`, it also has streets that point at ours and end short of it, which no position can show.
Drive draw_corner(uint64_t seed, const Gnss& gnss, bool dead_ends = false);
// The second actor leads in our lane, through a bend or not. Any others are in the next lanes.
Drive draw_following(uint64_t seed, const Gnss& gnss, bool bend);

}  // namespace sidelink::lab
