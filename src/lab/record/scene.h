// One drive up to a corner as it truly was, and what its viewer made of it. Places are in metres, and the
// viewer comes from the south to a corner at the origin.
#pragma once

#include "base/position.h"
#include "lab/record/events.h"

namespace sidelink::lab::record {

struct Place {
  double east = 0;
  double north = 0;
  SIDELINK_FIELDS(east, north)

  Offset offset() const { return {east, north}; }
};

using Road = std::vector<Place>;  // its middle, which is straight between these

struct Step {
  Place place;
  double heading = 0;
  bool in_range = false;  // Buildings take nothing from its link to the viewer.
  SIDELINK_FIELDS(place, heading, in_range)
};

struct Track {
  CarId car{};
  std::string role;
  bool raised = false;  // over the roads or under them
  std::vector<Step> steps;
  SIDELINK_FIELDS(car, role, raised, steps)
};

struct Scene {
  static constexpr Duration kStep = 100ms;

  Instant at;  // of each track's first step
  CarId car{};
  Instant enters;  // the corner
  Instant leaves;
  Instant until;
  double turn = 0;  // -1 for left, and 1 for right
  Road our_road;
  std::vector<Road> next_roads;   // that the viewer is about to enter or cross
  std::vector<Road> later_roads;  // that run beside its own, and so cross the road that it turns into
  std::vector<Track> tracks;      // The first is the viewer's.
  SIDELINK_FIELDS(at, car, enters, leaves, until, turn, our_road, next_roads, later_roads, tracks)
};

// From now on the viewer's screen is given to that camera, or to none, and says which way it looks.
struct Picked {
  Instant at;
  CarId car{};
  std::optional<CarId> camera;
  bool looks_right = false;
  SIDELINK_FIELDS(at, car, camera, looks_right)
};

}  // namespace sidelink::lab::record
