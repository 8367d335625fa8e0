// Picks the camera that sees the road which this car is about to enter, and keeps it through the bend. A
// camera that sees another road is worse than none, so in doubt it picks none.
#pragma once

#include <map>

#include "car/ahead/fixes.h"
#include "car/common/output.h"
#include "car/corner/sighting.h"

namespace sidelink::car {

class CornerView {
 public:
  enum class Doubt : uint8_t {
    kNone,
    kOwnPosition,
    kOwnHeading,
    kNoCamera,
    kOtherLevel,
    kUnconnected,
    kNoAltitude,
    kRoughAltitude,
  };

  Result<> intend(Intent intent, const Fixes& fixes, Instant now) {
    return approaches_.intend(std::move(intent), fixes.newest(), now);
  }

  // Call it about ten times a second.
  void update(const Fixes& fixes, const std::vector<HeardOffer>& offers, Instant now);
  // That camera gives no picture, so any other goes before it for a while.
  void pass_over(CarId car, Instant now);

  std::optional<CarId> choice() const { return choice_; }
  // Of the choice, or of an earlier one that may still be shown until the choice gives a picture.
  std::optional<Sighting> sighting(CarId car) const;
  Doubt doubt() const { return doubt_; }  // why there is no choice

 private:
  struct Camera : Candidate {
    bool full = false;
    std::optional<Sighting> sighting;
    Instant passed_over_until = kLongAgo;
  };

  void look_at(Camera& camera, const Pose& own, const Approach& approach, Instant now);
  void choose(const Approach& approach, Instant now);

  Approaches approaches_;
  std::map<CarId, Camera> cameras_;
  std::optional<CarId> choice_;
  Instant chosen_at_ = kLongAgo;
  Doubt doubt_ = Doubt::kOwnPosition;
};

std::string_view explain(CornerView::Doubt doubt);

}  // namespace sidelink::car
