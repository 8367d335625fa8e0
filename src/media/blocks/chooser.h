// An encoder's choice of a prediction for each macroblock of one tile.
#pragma once

#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

class Chooser {
 public:
  Chooser(Canvas& canvas, const Image& image, const Basis& basis, const Effort& effort,
          const Quantiser& quantiser);

  // `source` is the image's macroblock at that place. The trial is valid until the next call.
  Trial& choose(const Pixels& source, Place place, const Surroundings& around);

 private:
  // These say whether the prediction is the best so far.
  bool attempt(Mode mode, int candidate = 0, Motion motion = {}, bool smooth = false);
  bool move_to(Motion motion);

  bool costs_over(float bits) const { return best_->rough_cost > bits * effort_.thrift * bit_price_; }
  void look_far();
  void refine();
  void choose_motion();
  void try_intra();

  Canvas& canvas_;
  const Kernels& kernels_;
  const Image& image_;
  const Basis& basis_;
  const Effort effort_;
  const Quantiser& quantiser_;
  const float bit_price_;

  const Pixels* source_ = nullptr;
  Place place_;
  const Surroundings* around_ = nullptr;
  Borders borders_{};
  std::array<Trial, 3> trials_;
  Trial* best_ = trials_.data();
  Trial* spare_ = best_ + 1;
  Trial* aside_ = best_ + 2;  // the best from the reference, while intra modes are tried
};

}  // namespace sidelink::media::blocks
