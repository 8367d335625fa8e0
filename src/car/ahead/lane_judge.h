// Decides whether another car drives in our lane, from offsets that are each too noisy to tell. It is a
// sequential probability ratio test of our lane against the lane on either side. The evidence is bounded, so
// that a change of lane can overturn it.
#pragma once

#include <algorithm>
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
    const auto add = [&](double& evidence, double offset) {
      evidence = std::clamp(evidence + weight * (kLaneWidth / 2 - offset), -kEvidenceMax, kEvidenceMax);
    };
    // A wild offset, as from a heading that has only just been worked out, counts no more than two lanes.
    const double tame = std::clamp(right, -2 * kLaneWidth, 2 * kLaneWidth);
    add(against_left_, tame);
    add(against_right_, -tame);
  }

  Lane lane() const {
    const double weaker = std::min(against_left_, against_right_);
    if (weaker >= kSure) return Lane::kOurs;
    return weaker <= -kSure ? Lane::kOther : Lane::kUnknown;
  }

 private:
  // Natural logarithms of the odds.
  static constexpr double kSure = 6;
  static constexpr double kEvidenceMax = 7;

  double against_left_ = 0;
  double against_right_ = 0;
};

}  // namespace sidelink::car
