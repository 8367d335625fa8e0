// Frames that the car's own encoder makes. It is told before each what to refer to and how large to make it.
#pragma once

#include "node/car/camera.h"

namespace sidelink::node {

struct OwnEncoder {
  Codec codec = Codec::kOther;
  bool chained = false;
  bool fixed_size = false;
};

// As SidelinkAdvice in the library's header, which explains each.
struct Advice {
  bool watched = false;
  bool key_wanted = true;
  uint64_t safe = 0;
  size_t bytes = 0;
  bool small = false;
};

class EncodedFeed final : public Feed {
 public:
  // Of the settings it takes the usual rate, the frame rate and the floor.
  static Result<std::unique_ptr<Feed>> open(EventLoop& loop, CarProcess& car, const OwnEncoder& encoder,
                                            const media::EncoderSettings& settings);

  Advice advise(Instant capture);
  Result<> send(ByteView bytes, Instant capture, uint32_t reference_distance);

 private:
  EncodedFeed(EventLoop& loop, CarProcess& car, const SourceInfo& source, size_t usual_bytes)
      : chained_(source.chained), usual_bytes_(usual_bytes), stream_(loop, car, *this, source) {}

  const bool chained_;
  const size_t usual_bytes_;
  uint64_t sent_ = 0;     // frames
  bool advised_ = false;  // since the last frame
  Instant capture_last_ = kLongAgo;
  Instant key_last_ = kLongAgo;
  StreamHandle stream_;
};

}  // namespace sidelink::node
