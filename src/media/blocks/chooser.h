// An encoder's choices for each macroblock of one tile: how to predict it, and what to send of the rest.
#pragma once

#include "media/blocks/encoder.h"
#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

// One way to predict a macroblock. Costs are in squared error.
struct Trial {
  Macroblock block;
  int error = 0;        // of the brightness
  float mode_cost = 0;  // of the bits that say so
  float estimate = 0;   // of the brightness, once it has its levels
  Pixels pixels;
  Levels coefficients;

  float cost() const { return mode_cost + estimate; }
};

class Chooser {
 public:
  Chooser(Canvas& canvas, const Basis& basis, const Tuning& tuning);

  // The pixels are those that a decoder will get. It is valid until the next call, as is the residual.
  Trial& choose(const Pixels& source, Place place, const Surroundings& around);
  Residual& residual() { return residual_; }

 private:
  float mode_cost(Macroblock block) const;
  Macroblock cheapest_way_to(Motion motion, Blur blur) const;
  bool attempt(const Macroblock& block);
  Motion search_far(Motion from) const;
  bool follow_slopes();
  void polish();
  void try_intra();

  Canvas& canvas_;
  const Kernels& kernels_;
  const Basis& basis_;
  Tuning tuning_;
  Quantiser quantiser_;

  const Pixels* source_ = nullptr;
  Place place_;
  const Surroundings* around_ = nullptr;
  std::array<Trial, 2> trials_;
  Trial* best_ = trials_.data();
  Trial* spare_ = best_ + 1;
  Slopes slopes_;
  Residual residual_;
};

}  // namespace sidelink::media::blocks
