// Where the cars of a shared channel are, and how strongly each hears each other. There are no buildings
// between them. Powers are in milliwatts.
#pragma once

#include <vector>

#include "lab/scenario/draw.h"

namespace sidelink::lab {

inline double from_decibels(double decibels) { return std::pow(10.0, decibels / 10); }

// Scenarios use the defaults. The others are for comparing with published results.
struct PathLaw {
  double gain_db = 0;
  double far_exponent = 3.8;
  bool fades = true;
};

// Cars are numbered through the channel's convoys, front to back.
class Propagation {
 public:
  // The convoys are along the group's road if it has one. Otherwise a few stand side by side in eight
  // lanes, and many queue in the four arms of a crossing.
  Propagation(const Group& group, uint32_t convoys, Dice dice, PathLaw law = {});

  void drive_until(RunTime now);  // in steps of a few metres; time never goes back

  uint32_t cars() const { return static_cast<uint32_t>(places_.size()); }
  double distance_m(uint32_t a, uint32_t b) const;

  // Of one transmission at one listener. Each has a fade of its own, which `dice` decides.
  float power(uint32_t from, uint32_t to, Dice dice) const {
    const Path& path = paths_[from * cars() + to];
    return law_.fades ? path.power * path.fades[dice.below(kFadeSteps)] : path.power;
  }

 private:
  static constexpr size_t kFadeSteps = 4096;

  struct Place {
    double x = 0;
    double y = 0;
    double x_per_s = 0;
  };
  struct Path {
    float power = 0;               // on average
    const float* fades = nullptr;  // kFadeSteps gains, all equally likely
    double shadow_db = 0;
  };

  static const float* fades_at(double distance_m);
  void place_convoy(const Group& group, uint32_t convoy, uint32_t convoys, Dice dice);
  void measure_paths();

  PathLaw law_;
  double loop_m_;  // a road has no ends, where it would be less crowded: it joins up after this far
  std::vector<Place> places_;
  std::vector<Path> paths_;
  RunTime step_at_;  // the next
};

}  // namespace sidelink::lab
