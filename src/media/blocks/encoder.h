// Encodes any window of any picture as one tile. It keeps nothing from one to the next, so a tile can be
// predicted from any frame, and needs no frame but that.
#pragma once

#include <functional>

#include "media/blocks/canvas.h"

namespace sidelink::media::blocks {

struct Tuning {
  int step = 16;
  int speed = 14;  // from 4, which tries the most, to 16
  // The rows of pixels in which something small may stand. See guard.h.
  int guarded_first = 0;
  int guarded_end = INT32_MAX;
  // If there is one, it gives the step of each row of macroblocks after the first, from the bytes so far.
  std::function<int(int row, size_t bytes)> step_for;
};

class alignas(kThreadsApart) Encoder {
 public:
  Encoder() : Encoder(best_kernels()) {}
  explicit Encoder(const Kernels& kernels) : canvas_(kernels) {}

  // The basis's picture has the size of the source's, and its tile the same place. The bytes are valid until
  // the next call.
  ByteView encode(const Image& source, PictureSize size, const Basis& basis, const Tuning& tuning);

  // What a decoder gets from the last tile. This takes time, which the bytes need not wait for.
  const Canvas& reconstruct();

 private:
  Canvas canvas_;
  Bytes bytes_;
};

}  // namespace sidelink::media::blocks
