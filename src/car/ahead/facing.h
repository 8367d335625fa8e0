// Which way a car faces. A GNSS receiver knows only which way the car moves: at a standstill its course is 0,
// stale or random, and in reverse it points backwards. So the car is taken to face the way it last drove.
#pragma once

#include <optional>

#include "base/position.h"

namespace sidelink::car {

// In degrees.
struct Course {
  double heading = 0;
  double error = 2;  // that of a heading which a receiver gives
};

class Facing {
 public:
  // The car is moving on that course.
  void drive(const Position& position, const Course& course);
  // The car stands, or moves too slowly for a course. `given` is whatever heading its fix had.
  void linger(const Position& position, double error, std::optional<double> given);
  // The fixes have begun, or resumed, at that position.
  void jump_to(const Position& position);

  std::optional<Course> course() const;

 private:
  Position position_;  // where the car last had a course
  std::optional<Course> driven_;
  std::optional<Position> reversed_at_;

  // Until the car has driven, a heading is believed if it holds steady, as that of a compass does.
  std::optional<Course> given_;
  bool given_wanders_ = false;
};

}  // namespace sidelink::car
