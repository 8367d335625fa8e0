// One ordinary VP8 bitstream, for stock players and a car's own decoder, which cannot read tiles. It stays
// inside the receiving car, so it spends bytes to save time and to keep the picture as it is.
//
// An inter frame's macroblocks are predicted only from the frame before, so they can be encoded in any order,
// as their tiles arrive. Little more than the arithmetic coding is then left for after the last packet.
#pragma once

#include <memory>

#include "media/picture/picture.h"

namespace sidelink::media {

struct PlainVp8Frame {
  Bytes bytes;
  bool key = false;  // otherwise it needs the frame before it
};

class PlainVp8Encoder {
 public:
  PlainVp8Encoder();                      // with two threads, if there are cores for them
  explicit PlainVp8Encoder(int threads);  // the bytes are the same
  ~PlainVp8Encoder();
  PlainVp8Encoder(PlainVp8Encoder&&) noexcept;
  PlainVp8Encoder& operator=(PlainVp8Encoder&&) noexcept;

  // Pictures of half the contrast get half the step, or a distant car would be lost in them.
  void set_dimmed(bool dimmed);

  // Says that the next picture will probably have these pixels in that window. It only saves time later:
  // whatever turns out otherwise is encoded again.
  void prepare(const Picture& picture, Window window);

  // The first frame is a key frame, as is any of a new size, or after an error.
  Result<PlainVp8Frame> encode(const Picture& picture, bool key_wanted);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media
