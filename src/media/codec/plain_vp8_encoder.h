// One ordinary VP8 bitstream, for stock players and a car's own decoder, which cannot read tiles. It stays
// inside the receiving car, so it spends bytes to save time and to keep the picture as it is.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

struct PlainVp8Frame {
  Bytes bytes;
  bool key = false;  // otherwise it needs the frame before it
};

class PlainVp8Encoder {
 public:
  // It uses several threads if there are cores for them, and reads the clock only to see whether they stall.
  PlainVp8Encoder();
  explicit PlainVp8Encoder(int threads, std::function<Instant()> clock = nullptr);  // null: the real one
  ~PlainVp8Encoder();
  PlainVp8Encoder(PlainVp8Encoder&&) noexcept;
  PlainVp8Encoder& operator=(PlainVp8Encoder&&) noexcept;

  // The first frame is a key frame, as is any of a new size, after an error, or on a new number of threads.
  Result<PlainVp8Frame> encode(const Picture& picture, bool key_wanted);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media
