// Whether a camera that gives no evidence of life has frozen. It has if its car moves. One at the
// roadside has unless its noise goes on, for longer than an encoder goes on refining a frozen picture. It has
// no clock.
#pragma once

#include "base/pose.h"
#include "car/ahead/fix_judge.h"

namespace sidelink::node {

class FreezeJudge {
 public:
  // In the picture.
  void note_movement() {
    moving_since_ = kNever;
    moving_ = proved_ = false;
  }

  void note_shimmer(bool shimmers, Instant capture) {
    if (capture - shimmered_at_ > kShimmerGapMax) shimmering_since_ = capture;
    if (shimmers) shimmered_at_ = capture;
    shimmers_ = capture - shimmering_since_ >= kShimmerMin;
  }

  // For each picture without evidence.
  bool frozen(const std::optional<Pose>& pose, Instant now) {
    if (pose && pose->roadside) return !shimmers_;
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
  static constexpr Duration kShimmerGapMax = 150ms;
  static constexpr Duration kShimmerMin = 3s;

  Instant moving_since_ = kNever;
  bool moving_ = false;
  bool proved_ = false;
  Instant shimmered_at_ = kLongAgo;
  Instant shimmering_since_ = kLongAgo;
  bool shimmers_ = false;
};

}  // namespace sidelink::node
