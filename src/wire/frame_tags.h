// Every receiver knows its stream's key, so that key cannot show who made a frame. Each frame therefore ends
// with one tag for each receiver, under a key that only the sender and that receiver know.
#pragma once

#include "base/frame.h"
#include "wire/format.h"
#include "wire/seal.h"

namespace sidelink::wire {

using FrameTag = std::array<uint8_t, kTagBytes>;

// There is always room for all, so that a frame's size in packets does not depend on who watches.
inline constexpr size_t kFrameTagsBytes = kReceiversMax * sizeof(FrameTag);

// What a tag covers besides the video.
struct FrameLabel {
  FrameNumber number = 0;
  Stamp capture{};
  uint16_t reference_distance = 0;
};

// One receiver's key for one stream.
class FrameTagger {
 public:
  explicit FrameTagger(const Key& key) : key_(key) {}

  // `video` is used as scratch space, and is as it was on return.
  FrameTag tag(const FrameLabel& label, Bytes& video);

  // Cuts the tags off a frame that has been put together. True if one of them, or of `others`, is ours.
  [[nodiscard]] bool open(const FrameLabel& label, Bytes& frame, std::span<const FrameTag> others);

 private:
  Sealer key_;
};

}  // namespace sidelink::wire
