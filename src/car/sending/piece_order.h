// Checks what a source hands to the car, and numbers each frame's pieces. Once it has refused a piece it
// refuses the rest of that frame, so that no part of a frame can pass for the whole.
#pragma once

#include "base/frame.h"
#include "base/result.h"

namespace sidelink::car {

class PieceOrder {
 public:
  // Gives the piece's index in its frame. A new number abandons a frame that is not finished.
  Result<uint8_t> admit(const SourceFrame& piece, bool streaming, Instant now);

 private:
  struct Frame {
    FrameNumber number = 0;
    std::optional<FrameNumber> reference;
    Instant capture;
    size_t pieces = 0;
    size_t bytes = 0;
    bool refused = false;
  };

  Result<> check(const SourceFrame& piece, bool streaming, Instant now) const;

  Frame frame_;
  bool unfinished_ = false;
};

}  // namespace sidelink::car
