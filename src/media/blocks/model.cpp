#include "media/blocks/model.h"

#include <fstream>

namespace sidelink::media::blocks {

const Model& learnt_model() {
  static const Model model = [] {
    Chances all;
    all.fill(32768);
    if (std::ifstream in("/tmp/codec/priors.txt"); in) for (Chance& each : all) { int v; if (in >> v) each = 256 * v + 128; }
    return std::bit_cast<Model>(all);
  }();
  return model;
}

}  // namespace sidelink::media::blocks
