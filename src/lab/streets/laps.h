// The drives of one convoy at a corner, one after another. Every process that asks gets the same ones.
#pragma once

#include "lab/scenario/scenario.h"
#include "lab/streets/drive.h"

namespace sidelink::lab {

class Laps {
 public:
  Laps(const Scenario& scenario, uint32_t convoy);  // The scenario must outlive it.

  RunTime length() const { return length_; }
  RunTime start_of(RunTime time) const { return std::max(time, 0us) / length_ * length_; }
  double seconds_into(RunTime time) const { return to_seconds(time - start_of(time)); }
  const Drive& at(RunTime time);  // It lasts until another is asked for.

  // The viewer is a drive's first actor, and its convoy's last car.
  size_t actor_at(uint32_t position) const { return (position + 1) % (spec_->cameras.size() + 1); }
  // The share of datagrams between the cars at those positions that buildings take.
  double hidden_share(uint32_t a, uint32_t b, RunTime time);

 private:
  const CornerSpec* spec_;
  uint64_t seed_;
  RunTime length_;
  RunTime drawn_for_ = kEndOfTime;
  Drive drive_;
};

}  // namespace sidelink::lab
