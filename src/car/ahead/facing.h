// Which way a car faces. A GNSS receiver knows only which way the car moves: at a standstill its course is 0,
// stale or random, and in reverse it points backwards. So the car is taken to face the way it last drove
// forward. At first, and after it has reversed, shunted or gone unseen, that is not known until it clearly
// does. A heading at rest proves nothing, since a course that is held from reversing looks just like a
// compass.
#pragma once

#include <optional>

#include "base/position.h"

namespace sidelink::car {

// In metres a second. A receiver may give this speed while its car stands.
inline constexpr double kSpeedError = 0.3;

// In degrees.
struct Course {
  double heading = 0;
  double error = 2;  // that of a heading which a receiver gives
};

// A fix of a car that stands, or moves too slowly for a course.
struct Lingering {
  Position position;
  Position unsmoothed;
  double seconds = 0;             // since the fix before
  double error = 0;               // of that position, in metres
  double scatter = 0;             // the part of that error which its fixes show
  std::optional<double> heading;  // whatever the fix had
  std::optional<double> speed;
};

class Facing {
 public:
  // The car is moving on that course, at so many metres a second.
  void drive(const Position& position, const Course& course, double speed);
  void linger(const Lingering& fix);
  // The fixes have begun, resumed or jumped, at that position. If `unseen`, the car may have turned
  // meanwhile.
  void jump_to(const Position& position, bool unseen);

  std::optional<Course> course() const;

 private:
  bool is_forward(const Position& position, const Course& course, double speed, double turn_max) const;
  void follow(const Position& position, const Course& course, double speed, double turn_max);
  void doubt(const Position& position, double heading);
  double turn_to(double heading) const;
  bool has_backed(const Lingering& fix);
  bool has_crawled_astray(const Lingering& fix);
  void creep(const Lingering& fix, double heading);

  Position position_;  // where the car last had a course
  std::optional<Course> driven_;
  std::optional<Position> doubted_at_;
  bool lingered_ = false;    // since it last had a course, so it may have changed gear
  double crept_astray_ = 0;  // metres, less those crept the way that it faced
  double furthest_ = 0;      // from `position_`, the way that it faced

  // The way that it faces by the rough headings of walking pace.
  std::optional<double> steered_;
  bool steered_lately_ = false;  // since `position_`
  Offset crawl_;                 // the mean of its latest velocities at a crawl
  double last_given_ = 0;
  double jitter_ = 0;  // the mean of how much further those headings change than a car can steer
};

}  // namespace sidelink::car
