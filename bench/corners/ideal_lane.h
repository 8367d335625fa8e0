// What the fixes could tell of a car's lane at best, as a bound for the product's choice of the car ahead.
// This test is given what no car has: the road's true direction, the true law of the errors, every raw fix of
// the other cars, and the knowledge that nobody changes lane.
#pragma once

#include "lab/streets/replay.h"

namespace sidelink::lab {

// The best linear estimate of a steady offset, under errors that last and errors that are new with each fix.
class SteadyOffset {
 public:
  explicit SteadyOffset(const Gnss& gnss)
      : kept_(std::exp(-1 / Replay::kLastsSeconds / gnss.fixes_per_s)),
        own_(gnss.own_m * gnss.own_m),
        scatter_(gnss.scatter_m * gnss.scatter_m),
        lasting_variance_(own_) {}

  // A Kalman filter of the offset and the lasting error.
  void see(double metres) {
    lasting_ *= kept_;
    covariance_ *= kept_;
    lasting_variance_ = kept_ * kept_ * (lasting_variance_ - own_) + own_;
    const double with_offset = variance_ + covariance_;
    const double with_lasting = covariance_ + lasting_variance_;
    const double variance = with_offset + with_lasting + scatter_;
    const double residual = (metres - offset_ - lasting_) / variance;
    offset_ += with_offset * residual;
    lasting_ += with_lasting * residual;
    variance_ -= with_offset * with_offset / variance;
    covariance_ -= with_offset * with_lasting / variance;
    lasting_variance_ -= with_lasting * with_lasting / variance;
  }
  double metres() const { return offset_; }

 private:
  double kept_;
  double own_;
  double scatter_;
  double offset_ = 0;
  double lasting_ = 0;
  double variance_ = 1e6;
  double covariance_ = 0;
  double lasting_variance_;
};

// How far each car that is ahead seems to be aside of us, nearest first, with its place in the drive. The
// road is straight, and the fixes are those from `from_s` until 3 s after a car's first offer is due.
inline std::vector<std::pair<size_t, double>> ideal_offsets(const Drive& drive, double from_s) {
  constexpr double kDecidesAt = 3.5;
  std::vector offsets(drive.actors.size(), SteadyOffset(drive.gnss));
  for (Replay replay(drive); replay.step() && replay.seconds() <= kDecidesAt;) {
    for (size_t actor = 0; actor < offsets.size(); ++actor) {
      if (const auto& fix = replay.new_fix(actor); fix && replay.seconds() >= from_s)
        offsets[actor].see(offset_between(drive.origin, {fix->latitude, fix->longitude})
                               .right_of(direction_of(drive.rotation)));
    }
  }
  const auto north = [&](size_t actor) { return drive.actors[actor].run.at(0).place.north; };
  std::vector<std::pair<size_t, double>> ahead;
  for (size_t actor = 1; actor < offsets.size(); ++actor) {
    if (north(actor) > north(0)) ahead.emplace_back(actor, offsets[actor].metres() - offsets[0].metres());
  }
  std::ranges::sort(ahead, {}, [&](const auto& each) { return north(each.first); });
  return ahead;
}

}  // namespace sidelink::lab
