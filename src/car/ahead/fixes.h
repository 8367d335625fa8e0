// Turns the fixes that the car's software gives into this car's pose. It checks them, smooths their noise,
// and works out the speed, the heading and the accuracy where a fix has none.
#pragma once

#include <deque>

#include "base/pose.h"
#include "base/result.h"
#include "car/ahead/facing.h"
#include "car/ahead/fix_judge.h"
#include "car/ahead/motion_filter.h"
#include "car/ahead/road_behind.h"

namespace sidelink::car {

struct Fix {
  double latitude = 0;  // degrees
  double longitude = 0;
  std::optional<double> heading;   // degrees clockwise from north
  std::optional<double> speed;     // metres a second
  std::optional<double> accuracy;  // the standard error on each axis, in metres
  Duration age{};
  std::optional<Duration> time;    // the receiver's own, since any midnight UTC
  bool age_unknown = false;        // and it has no time, so it is compared with no other car's
  bool age_stated = false;         // Otherwise `age` is only how long it has waited here.
  std::optional<double> altitude;  // metres above the sea
};

// Where a roadside camera was surveyed to be.
struct Mount {
  // Where the road of the drivers that it serves ends or begins to bend, and the way in which they come.
  struct Approach {
    Position position;
    double heading = 0;
  };

  Position position;
  double heading = 0;
  std::optional<double> altitude;  // of the road that it looks along
  std::optional<Approach> approach;
};

bool is_altitude(double metres);  // of any road
// The error says what makes no sense.
Result<> check_position(const Position& position);
Result<> check(const Mount& mount);

class Fixes {
 public:
  // A fix that is older than the newest, or that cannot be believed, changes nothing. By a synchronised
  // clock, if the computer has one, it is now `present_min` or later.
  Result<Pose> take(const Fix& fix, Instant now, std::optional<GnssTime> present_min = {});
  // For a roadside camera, in place of fixes. It lasts as one does, and no fix is taken afterwards.
  void stand_at(const Mount& mount, Instant now);
  const std::optional<Pose>& newest() const { return newest_; }
  Pose current(Instant now) const { return newest_ && !newest_->expired(now) ? *newest_ : Pose{}; }
  // For use without another car's pose. It is dated by a synchronised clock if it can be. Its accuracy is
  // that of one fix, with the part of the error that nearby cars share, and with the way driven in a lag that
  // is not known.
  std::optional<Pose> newest_with_whole_error() const;
  bool proved_prompt() const { return proved_lag_.has_value(); }  // the newest, by that clock
  bool disbelieved(Instant now) const { return now - disbelieved_at_ < kPoseLife; }

 private:
  struct Seen {
    Position position;
    Instant at;  // by the fixes' own times, as far as they have any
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

  bool repeats(const Fix& fix) const;
  Instant advance_to(const Fix& fix, Instant at);
  MotionFilter& track(const Seen& fix, Instant at, double error, bool has_course);

  std::optional<Fix> last_;  // whether it was believed or not
  Instant last_at_;
  Instant last_seen_;
  Instant tracked_at_;  // the same, of the last that was believed
  Instant tracked_seen_;
  Duration slip_{};  // how far the fixes' times have fallen behind our clock
  std::optional<MotionFilter> filter_;
  FixJudge judge_;
  Instant disbelieved_at_ = kLongAgo;
  Scatter scatter_;
  Facing facing_;
  RoadBehind road_;
  double gap_seconds_ = 1;  // between fixes, smoothed
  std::optional<Pose> newest_;
  double whole_error_ = 0;
  double stated_error_ = 0;
  std::optional<Duration> proved_lag_;
};

}  // namespace sidelink::car
