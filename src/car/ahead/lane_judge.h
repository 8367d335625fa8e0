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
    if (!judged_ && lane() == Lane::kUnknown) {
      if (!rules_out_both()) return;
      against_left_ = against_right_ = kEvidenceMax;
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

  // The mean of all offsets is in our lane, and too far from the next for a car there to give it. A car near
  // its lane's edge would otherwise never be decided.
  bool rules_out_both() const {
    const double weaker = std::min(against_left_, against_right_);
    return weaker > expected_ / 4 && weaker + expected_ >= kRulesOut * std::sqrt(2 * expected_);
  }

  double against_left_ = 0;
  double against_right_ = 0;
  double expected_ = 0;  // of a car in the middle of our lane
  bool judged_ = false;
};

}  // namespace sidelink::car
