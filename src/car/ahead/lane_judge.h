// Decides whether another car drives in our lane, from offsets that are each too noisy to tell. It is a
// sequential probability ratio test of our lane against the lane on either side. After its first verdict the
// evidence is bounded, so that a change of lane can overturn it.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace sidelink::car {

inline constexpr double kLaneWidth = 3.3;  // metres

enum class Lane : uint8_t { kUnknown, kOurs, kOther };

class LaneJudge {
 public:
  // For that long we have been `right` metres to the right of the car's way. `error` is the standard error of
  // such an offset, averaged over a second.
  void see(double right, double error, double seconds) {
    const double weight = kLaneWidth * seconds / (error * error);
    // A wild offset, as from a heading that has only just been worked out, counts no more than two lanes.
    const double tame = std::clamp(right, -2 * kLaneWidth, 2 * kLaneWidth);
    against_left_ += weight * (kLaneWidth / 2 - tame);
    against_right_ += weight * (kLaneWidth / 2 + tame);
    expected_ += weight * kLaneWidth / 2;
    seconds_ += seconds;
    if (!judged_ && lane() == Lane::kUnknown) {
      const Lane mean = lane_of_mean();
      if (mean == Lane::kUnknown) return;
      for (double* evidence : {&against_left_, &against_right_})
        *evidence = mean == Lane::kOurs ? kEvidenceMax : std::copysign(kEvidenceMax, *evidence);
    }
    judged_ = true;
    for (double* evidence : {&against_left_, &against_right_})
      *evidence = std::clamp(*evidence, -kEvidenceMax, kEvidenceMax);
  }

  bool fresh() const { return expected_ == 0; }

  Lane lane() const {
    const double weaker = std::min(against_left_, against_right_);
    if (weaker >= kSure) return Lane::kOurs;
    return weaker <= -kSure ? Lane::kOther : Lane::kUnknown;
  }

 private:
  // Natural logarithms of the odds.
  static constexpr double kSure = 6;
  static constexpr double kEvidenceMax = 7;
  static constexpr double kRulesOut = 3.2;  // standard errors
  // What is left of ordinary fixes' errors after so many seconds lasts, so that waiting tells little more.
  static constexpr double kSecondsEnough = 3.9;
  static constexpr double kOrdinaryEvidence = 1;  // in each second, at least

  // A car near its lane's edge would otherwise never be decided. So the mean of all offsets decides if it is
  // clear of that edge, and either ordinary fixes have had their time, or it is too far from the next lane
  // for a car there to give it.
  Lane lane_of_mean() const {
    const double weaker = std::min(against_left_, against_right_);
    const bool enough = seconds_ >= kSecondsEnough && expected_ >= kOrdinaryEvidence * seconds_;
    if (weaker < -expected_ / 4) return enough ? Lane::kOther : Lane::kUnknown;
    const bool rules_out = weaker + expected_ >= kRulesOut * std::sqrt(2 * expected_);
    return weaker > expected_ / 4 && (enough || rules_out) ? Lane::kOurs : Lane::kUnknown;
  }

  double against_left_ = 0;
  double against_right_ = 0;
  double expected_ = 0;  // of a car in the middle of our lane
  double seconds_ = 0;
  bool judged_ = false;
};

}  // namespace sidelink::car
