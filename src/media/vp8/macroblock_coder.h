// An encoder's choices for one macroblock: how to predict it, and whether what is left over is worth sending.
#pragma once

#include "media/vp8/canvas.h"
#include "media/vp8/residual.h"

namespace sidelink::media::vp8 {

class MacroblockCoder {
 public:
  // `step` is one of kAcSteps, and `reference` is null for a key frame.
  MacroblockCoder(int step, const Image* reference);

  Header header(PictureSize size) const;

  // These put the macroblock on the canvas as a decoder will get it, and give its levels. The first needs the
  // macroblocks above and to the left. The second needs none, because it predicts only from the reference.
  void code_in_order(const Pixels& source, Place place, Canvas& canvas, Levels& levels) const;
  void code_alone(const Pixels& source, Place place, Motion hint, Canvas& canvas, Levels& levels) const;

 private:
  struct Choice;

  void choose_motion(const Pixels& source, Place place, Motion hint, const Grid& grid, Choice& choice) const;
  void choose_intra(const Pixels& source, Place place, const Canvas& canvas, Choice& choice) const;
  void put(const Pixels& source, Place place, Choice& choice, Canvas& canvas, Levels& levels) const;

  const Image* reference_;
  int quantiser_index_;
  Quantiser quantiser_;
  int bit_cost_;  // in absolute error
  int skipped_error_;
};

}  // namespace sidelink::media::vp8
