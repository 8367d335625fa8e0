// Reads the tiles that encoder.h writes. It keeps nothing from one to the next. Any bytes are safe to give
// it.
#pragma once

#include "media/blocks/canvas.h"

namespace sidelink::media::blocks {

class alignas(kThreadsApart) Decoder {
 public:
  Decoder() : Decoder(best_kernels()) {}
  explicit Decoder(const Kernels& kernels) : canvas_(kernels) {}

  Result<> decode(ByteView tile, PictureSize size, const Basis& basis);

  const Canvas& canvas() const { return canvas_; }

 private:
  Canvas canvas_;
};

}  // namespace sidelink::media::blocks
