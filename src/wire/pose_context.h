// What an offer adds to its pose, so that a car at a corner can tell which road that camera is on.
#pragma once

#include "base/bytes.h"
#include "base/pose.h"

namespace sidelink::wire {

void put_pose_context(ByteWriter& out, const Pose& pose);  // 1 to 8 bytes
Pose get_pose_context(ByteReader& in, Pose pose);

}  // namespace sidelink::wire
