// A line on the ground, and a car's run along one. Places are in metres, and headings in degrees.
#pragma once

#include <vector>

#include "base/position.h"

namespace sidelink::lab {

struct Spot {
  Offset place;
  double heading = 0;
};

class Path {
 public:
  static constexpr double kStep = 0.5;  // between its spots

  explicit Path(Spot start = {}) : spots_{start} {}

  Path& straight(double metres) { return extend(metres, 0); }
  Path& turn(double degrees, double radius) {
    return extend(radius * to_radians(std::abs(degrees)), degrees);
  }
  Path aside(double right) const;
  Path reversed() const;

  const std::vector<Spot>& spots() const { return spots_; }
  double length() const { return metres_.back(); }
  Spot at(double metres) const;                 // Beyond either end it runs straight on.
  double metres_to(const Offset& place) const;  // along it, to where it is nearest
  double distance_to(const Offset& place) const { return (at(metres_to(place)).place - place).length(); }

 private:
  Path& extend(double metres, double degrees);
  void add(const Spot& spot);

  std::vector<Spot> spots_;
  std::vector<double> metres_{0};
};

// It slows for bends, and may stop for good.
class Run {
 public:
  Run(Path path, double speed, double stops_at = INFINITY);

  Run& passing(double metres, double seconds);  // It is there then.
  const Path& path() const { return path_; }
  double seconds_at(double metres) const;
  double metres_at(double seconds) const;
  Spot at(double seconds) const { return path_.at(metres_at(seconds)); }
  double speed_at(double seconds) const {
    return (metres_at(seconds + 0.05) - metres_at(seconds - 0.05)) / 0.1;
  }

 private:
  Path path_;
  double speed_;
  bool stops_;
  std::vector<double> seconds_{0};  // at each metre
};

}  // namespace sidelink::lab
