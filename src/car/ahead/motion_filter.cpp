#include "car/ahead/motion_filter.h"

namespace sidelink::car {
namespace {

constexpr double kFirstSpeedError = 30;  // metres a second

// In ordinary driving, the velocity's variance grows by this much each second.
constexpr double kVarianceGainedPerSecond = 2;

}  // namespace

MotionFilter::MotionFilter(const Position& position, double error)
    : position_(position),
      position_variance_(error * error),
      velocity_variance_(kFirstSpeedError * kFirstSpeedError) {}

void MotionFilter::advance(double seconds) {
  const double gained = kVarianceGainedPerSecond * seconds;
  position_ = moved(position_, velocity_ * seconds);
  position_variance_ += seconds * (2 * covariance_ + seconds * (velocity_variance_ + gained / 3));
  covariance_ += seconds * (velocity_variance_ + gained / 2);
  velocity_variance_ += gained;
}

void MotionFilter::see_position(const Position& position, double error) {
  correct(offset_between(position_, position), position_variance_ + error * error, position_variance_,
          covariance_);
}

void MotionFilter::see_velocity(const Offset& velocity, double error) {
  correct(velocity - velocity_, velocity_variance_ + error * error, covariance_, velocity_variance_);
}

double MotionFilter::surprise(const Position& position, double error) const {
  return offset_between(position_, position).length() / std::sqrt(position_variance_ + error * error);
}

// The last three arguments are the residual's variance, and its covariances with the two parts of the state.
void MotionFilter::correct(const Offset& residual, double variance, double with_position,
                           double with_velocity) {
  position_ = moved(position_, residual * (with_position / variance));
  velocity_ = velocity_ + residual * (with_velocity / variance);
  position_variance_ -= with_position * with_position / variance;
  covariance_ -= with_position * with_velocity / variance;
  velocity_variance_ -= with_velocity * with_velocity / variance;
}

}  // namespace sidelink::car
