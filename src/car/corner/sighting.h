// Whether one camera looks along a road that meets ours at the corner ahead. There is no map. A camera is
// taken to look along its own street, and that street must be shown to reach ours, and at our level.
// See journal/blind-corners.md.
#pragma once

#include "car/corner/approach.h"

namespace sidelink::car {

// In the places and degrees of an Approach.
struct Sighting {
  // Of the corner, along its own street.
  double metres_right() const { return std::copysign(to_corner, camera.east); }

  Offset camera;
  double looks = 0;
  double corner = 0;     // where its street crosses our line
  double to_corner = 0;  // from the camera. It is negative if the camera looks away from the corner
  bool roadside = false;
  Offset us;
  double turned = 0;
};

// From the furthest from being shown to the nearest.
enum class Misfit : uint8_t {
  kElsewhere,
  kOtherLevel,
  kUnconnected,  // Nothing shows that its street reaches ours.
  kNoAltitude,
  kRoughAltitude,
};

// A camera's newest pose, and what its earlier ones have shown.
struct Candidate {
  Pose pose;
  Manner manner;
  bool shown = false;    // It has proved its street, and gets more room.
  bool doubted = false;  // Its altitude could have been a bridge's.
};

// The camera's pose is moved on to `when`.
tl::expected<Sighting, Misfit> sight(const Candidate& candidate, Instant when, const Pose& own,
                                     const Approach& approach);

}  // namespace sidelink::car
