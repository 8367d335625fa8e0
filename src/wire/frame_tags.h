// Every receiver knows its stream's key, so that key cannot show who made a frame. Each piece therefore ends
// with one tag for each receiver, under a key that only the sender and that receiver know.
#pragma once

#include "base/frame.h"
#include "wire/format.h"
#include "wire/gcm.h"

namespace sidelink::wire {

using FrameTag = std::array<uint8_t, kTagBytes>;

// What a tag covers besides the bytes. It is the nonce, so no two different byte strings may share one.
struct FrameLabel {
  // In place of a piece's index: the tag is of all the frame's pieces, with their own tags.
  static constexpr uint16_t kWholeFrame = 0xffff;

  FrameNumber number = 0;
  Timestamp capture{};
  uint16_t reference_distance = 0;
  uint16_t piece = kWholeFrame;
};

// One receiver's key for one stream.
class FrameTagger {
 public:
  explicit FrameTagger(const Key& key) : gcm_(make_fastest_gcm(key)) {}

  FrameTag tag(const FrameLabel& label, ByteView bytes);

  // Whether one of `tags`, which lie end to end, is ours for those bytes.
  [[nodiscard]] bool accepts(const FrameLabel& label, ByteView bytes, ByteView tags);

 private:
  std::unique_ptr<Gcm> gcm_;
};

}  // namespace sidelink::wire
