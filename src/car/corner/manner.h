// How a car has been driving in its last few poses. Cars slow down and turn at junctions, and seldom
// elsewhere.
#pragma once

#include <algorithm>

#include "base/pose.h"

namespace sidelink::car {

class Manner {
 public:
  // Give it each of the car's poses, as often as you like.
  void see(const Pose& pose) {
    if (pose.at < at_ + kApart) return;
    const double seconds = to_seconds(std::min(pose.at - at_, kPoseLife));
    top_speed_ = std::max(pose.speed, top_speed_ - kForgottenEachSecond * seconds);
    slowed_ = pose.speed < top_speed_ - kSlower;
    turning_ = heading_ && pose.heading && std::abs(turn_between(*heading_, *pose.heading)) > kTurn;
    heading_ = pose.heading;
    at_ = pose.at;
  }

  bool slowed() const { return slowed_; }
  bool turning() const { return turning_; }

 private:
  static constexpr Duration kApart = 400ms;
  static constexpr double kSlower = 0.45;  // metres a second, as is the next
  static constexpr double kForgottenEachSecond = 0.2;
  static constexpr double kTurn = 5;  // degrees

  Instant at_ = kLongAgo;
  std::optional<double> heading_;
  double top_speed_ = 0;
  bool slowed_ = false;
  bool turning_ = false;
};

}  // namespace sidelink::car
