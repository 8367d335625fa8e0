// What this car remembers of the road that it has come by: how high it is, how steep, and its last turn.
// Other cars need that to tell a cross street from a bridge, and from a street that never meets theirs.
#pragma once

#include <deque>

#include "base/pose.h"

namespace sidelink::car {

inline constexpr double kOriginMax = 120;  // An offer has room for this many metres.

class RoadBehind {
 public:
  // Adds all that to the pose of each fix. `error_min` is the least standard error that its altitude can
  // have.
  void describe(Pose& pose, std::optional<double> altitude, double error_min);

 private:
  struct Mark {
    Position position;
    double heading = 0;
  };

  // A Kalman filter of the altitude and the grade, along the way driven.
  struct Height {
    void advance(double driven, double seconds);
    void see(double altitude, double variance);

    double metres = 0;
    double variance = 0;
    double grade = 0;
    double covariance = 0;
    double grade_variance = 0;
  };

  void mark(const Pose& pose);
  std::optional<Origin> origin_of(const Pose& pose) const;
  void measure(double altitude, double error_min, double seconds);

  std::deque<Mark> marks_;  // oldest first
  Instant at_ = kLongAgo;
  std::optional<Height> height_;
  std::optional<double> last_stray_;  // of an altitude from the filter's
  double scatter_variance_ = 1;
  int scatter_samples_ = 1;
  double error_ = 0;  // of one altitude
};

}  // namespace sidelink::car
