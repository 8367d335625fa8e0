// An encoder's choices for each macroblock of one tile: how to predict it, and what to send of the rest.
#pragma once

#include <optional>

#include "media/blocks/encoder.h"
#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

class Chooser {
 public:
  Chooser(Canvas& canvas, const Image& source, const Basis& basis, const Tuning& tuning);

  // The pixels are those that a decoder will get. It is valid until the next call, as is the residual.
  Trial& choose(Place place, const Surroundings& around);
  Residual& residual() { return residual_; }

 private:
  bool attempt(Mode mode, int candidate = 0, Motion motion = {}, bool smooth = false);
  bool move_to(Motion motion);
  Motion search_far(Motion from) const;
  bool follow_slopes();
  void polish();
  void choose_motion();
  void try_intra();
  void add_levels();

  Canvas& canvas_;
  const Kernels& kernels_;
  const Image& image_;
  const Basis& basis_;
  Tuning tuning_;
  Quantiser quantiser_;
  std::array<std::optional<Quantiser>, kFinerMax> finer_quantisers_;
  float price_;
  float worth_ = 1;

  Pixels source_;
  Place place_;
  const Surroundings* around_ = nullptr;
  Borders borders_{};
  std::array<Trial, 3> trials_;
  Trial* best_ = trials_.data();
  Trial* spare_ = best_ + 1;
  Trial* aside_ = best_ + 2;
  Residual residual_;
  std::vector<int16_t> errors_;
};

}  // namespace sidelink::media::blocks
