// Plays a drive through the product's own choosers, with no video, and judges what they pick.
#pragma once

#include "lab/streets/judge.h"
#include "lab/streets/replay.h"

namespace sidelink::lab {

// With the product's own chooser. A choice counts as shown once a stream could have been joined.
CornerVerdict judge_corner(const Drive& drive);

struct FollowingVerdict {
  std::optional<double> picked_s;  // from first hearing the leader
  bool wrong = false;              // another car was picked
  bool dropped = false;            // the leader was, after it had been picked, and while it was in range
};

FollowingVerdict judge_following(const Drive& drive, double heard_from_s);

}  // namespace sidelink::lab
