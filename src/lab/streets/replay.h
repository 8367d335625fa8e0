// Plays a drive as our car would meet it: noisy fixes go through each car's own filters, and reach us as two
// offers a second, over a radio that buildings weaken.
#pragma once

#include "car/ahead/fixes.h"
#include "car/common/output.h"
#include "lab/streets/drive.h"

namespace sidelink::lab {

class Replay {
 public:
  static constexpr Duration kStep = record::Scene::kStep;
  // Every car has been driving for so long before zero, even one that then stands.
  static constexpr Duration kRunUp = 25s;
  static constexpr double kLastsSeconds = 30;  // a receiver's own error

  // No other car is heard before `heard_from_s`. Each actor's number is its place in the drive.
  explicit Replay(const Drive& drive, double heard_from_s = 0);

  bool step();  // False at the drive's end.

  double seconds() const { return to_seconds(time_); }
  Instant now() const { return Instant{1h} + time_; }
  const car::Fixes& own_fixes() const { return units_[0].fixes; }
  const std::vector<car::HeardOffer>& offers() const { return offers_; }
  bool in_range(size_t actor) const;
  const std::optional<car::Fix>& new_fix(size_t actor) const {
    return units_[actor].new_fix;
  }  // in this step

 private:
  struct Error {
    Offset level;
    double up = 0;
  };
  struct Unit {
    car::Fixes fixes;
    Error lasting;
    Duration phase{};
    std::optional<car::Fix> new_fix;
    std::optional<Pose> heard;
    Instant heard_at = kLongAgo;
  };

  Error draw_error(double metres);
  void place(size_t actor);

  const Drive& drive_;
  double heard_from_s_;
  Draws draws_;
  Error shared_;
  std::vector<Unit> units_;
  std::vector<car::HeardOffer> offers_;
  Duration time_ = -kRunUp;
};

}  // namespace sidelink::lab
