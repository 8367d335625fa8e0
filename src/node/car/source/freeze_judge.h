// Whether a camera that gives no evidence of life has frozen. It has if its car moves. It has no clock.
#pragma once

#include "base/pose.h"
#include "car/ahead/fix_judge.h"

namespace sidelink::node {

class FreezeJudge {
 public:
  void note_movement() { *this = {}; }  // in the picture

  // For each picture without evidence.
  bool frozen(const std::optional<Pose>& pose, Instant now) {
    if (!pose || pose->expired(now)) return proved_;
    if (pose->speed < car::kMovingSpeed) {
      moving_since_ = kNever;
      moving_ = false;
      return proved_;
    }
    moving_since_ = std::min(moving_since_, pose->at);
    // One fix will do, unless the car could have stopped since.
    moving_ = moving_ || pose->at > moving_since_ ||
              pose->speed - kBraking * to_seconds(now - pose->at) >= car::kMovingSpeed;
    if (!moving_) return proved_;
    // A speed may be out of date as the car stops, so only one that lasts convicts the camera for good.
    proved_ = proved_ || pose->at - moving_since_ > kPoseLife;
    return true;
  }

 private:
  static constexpr double kBraking = 4;  // metres a second lost in each second

  Instant moving_since_ = kNever;
  bool moving_ = false;
  bool proved_ = false;
};

}  // namespace sidelink::node
