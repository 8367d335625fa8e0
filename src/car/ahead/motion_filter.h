// A Kalman filter of one car's position and velocity. It assumes a steady velocity that random acceleration
// disturbs, and errors of one size on both axes, so that the axes share their variances.
#pragma once

#include "base/position.h"

namespace sidelink::car {

class MotionFilter {
 public:
  // Errors are standard errors on each axis, in metres or in metres a second.
  MotionFilter(const Position& position, double error);

  void advance(double seconds);
  void see_position(const Position& position, double error);
  void see_velocity(const Offset& velocity, double error);

  // How many standard errors lie between a fix and where the car was expected.
  double surprise(const Position& position, double error) const;

  const Position& position() const { return position_; }
  const Offset& velocity() const { return velocity_; }
  double velocity_error() const { return std::sqrt(velocity_variance_); }

 private:
  void correct(const Offset& residual, double variance, double with_position, double with_velocity);

  Position position_;
  Offset velocity_;
  double position_variance_;
  double covariance_ = 0;
  double velocity_variance_;
};

}  // namespace sidelink::car
