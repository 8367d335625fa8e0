// Which of a finished tile's edges are smoothed and which macroblocks are calmed, and how strongly. Each
// row's are listed with no branch, and a kernel then takes several at once.
#pragma once

#include <span>

#include "media/blocks/macroblock.h"

namespace sidelink::media::blocks {

class LoopFilter {
 public:
  // `steps` has one for each row of macroblocks.
  void run(const Kernels& kernels, const Grid& grid, std::span<const int> steps,
           const Corner<uint8_t>& first);

 private:
  std::vector<int> places_;
  Bytes limits_;
};

}  // namespace sidelink::media::blocks
