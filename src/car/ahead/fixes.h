// Turns the fixes that the car's software gives into this car's pose. It checks them, smooths their noise,
// and works out the speed, the heading and the accuracy where a fix has none.
#pragma once

#include <deque>

#include "base/pose.h"
#include "base/result.h"
#include "car/ahead/facing.h"
#include "car/ahead/fix_judge.h"
#include "car/ahead/motion_filter.h"

namespace sidelink::car {

struct Fix {
  double latitude = 0;  // degrees
  double longitude = 0;
  std::optional<double> heading;   // degrees clockwise from north
  std::optional<double> speed;     // metres a second
  std::optional<double> accuracy;  // the standard error on each axis, in metres
  Duration age{};
  Duration age_doubt{};  // it may be older by this much
};

class Fixes {
 public:
  // A fix that is older than the newest, or that cannot be believed, changes nothing.
  Result<Pose> take(const Fix& fix, Instant now);
  const std::optional<Pose>& newest() const { return newest_; }
  bool disbelieved(Instant now) const { return now - disbelieved_at_ < kPoseLife; }

 private:
  struct Seen {
    Position position;
    Instant at;
  };

  // How far fixes stray from a smooth path.
  class Scatter {
   public:
    void see(const Seen& fix);
    void skip() { recent_.clear(); }
    double metres() const;

   private:
    std::deque<Seen> recent_;
    double variance_ = 4;
    int samples_ = 1;
  };

  MotionFilter& track(const Seen& fix, double error, bool has_course);

  std::optional<MotionFilter> filter_;
  FixJudge judge_;
  Instant disbelieved_at_ = kLongAgo;
  Scatter scatter_;
  Facing facing_;
  double gap_seconds_ = 1;  // between fixes, smoothed
  std::optional<Pose> newest_;
};

}  // namespace sidelink::car
