// VP8 in which each frame refers only to one that every live receiver has decoded, so that a lost frame costs
// exactly that frame. The same pictures and acknowledgements give the same bytes, however busy the machine.
// Each frame is made to the size wanted, down to one packet, for which it is coded at a lower resolution.
#pragma once

#include <memory>

#include "base/frame.h"
#include "media/codec/settings.h"

namespace sidelink::media {

class Vp8Encoder {
 public:
  static Result<std::unique_ptr<Vp8Encoder>> create(const EncoderSettings& settings, FrameNumber first = 0);
  ~Vp8Encoder();

  SourceInfo info() const;

  // Numbers go up by one with each call. The frame must be handed to the sender before the next call.
  Result<SourceFrame> encode(const Picture& picture, Instant capture, const ReferenceState& receivers);

 private:
  struct State;
  explicit Vp8Encoder(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media
