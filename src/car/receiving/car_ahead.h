// Picks the nearest car ahead that is going our way, from the positions in offers. It has no map: two cars
// are on one road if a steady bend joins them. The wrong car's view is worse than none, so in doubt it picks
// none.
#pragma once

#include <map>

#include "car/common/config.h"

namespace sidelink::car {

class CarAhead {
 public:
  enum class Doubt : uint8_t { kNone, kOwnPosition, kNobodyAhead, kPositionLost, kTooClose };

  // Call it about ten times a second.
  void update(const std::optional<Pose>& own, const std::vector<HeardOffer>& offers, Instant now);

  std::optional<CarId> choice() const { return choice_; }
  Doubt doubt() const { return doubt_; }  // why there is none

 private:
  struct Track {
    Pose pose;
    Instant heard;
    Offset offset;       // from us, smoothed
    double along = 0;    // the road, in metres
    double across = 0;   // likewise, to either side
    double bend = 0;     // between its heading and ours, in radians
    double error = 0;    // how far it may have got from where it was heading
    bool fresh = false;  // its position has not expired

    bool is_ahead(double slack) const;
    double distance() const;
  };

  void follow(const Pose& own, const std::vector<HeardOffer>& offers, Instant now);
  std::pair<std::optional<CarId>, Doubt> judge() const;

  std::map<CarId, Track> tracks_;
  Instant updated_ = kLongAgo;
  std::optional<CarId> choice_;
  Doubt doubt_ = Doubt::kOwnPosition;
  std::optional<CarId> favourite_;  // it becomes the choice once it has been the favourite for a while
  Instant favourite_since_;
};

std::string_view explain(CarAhead::Doubt doubt);

}  // namespace sidelink::car
