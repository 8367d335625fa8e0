#include "wire/frame_tags.h"

#include <openssl/crypto.h>

#include <algorithm>

namespace sidelink::wire {

FrameTag FrameTagger::tag(const FrameLabel& label, Bytes& video) {
  const size_t size = video.size();
  ByteWriter out(video);
  out.put(label.capture);
  out.put(label.reference_distance);
  key_.seal(video, 0, video.size(), label.number);
  const FrameTag made = ByteReader(ByteView(video).last(kTagBytes)).get_array<kTagBytes>();
  video.resize(size);
  return made;
}

bool FrameTagger::open(const FrameLabel& label, Bytes& frame, std::span<const FrameTag> others) {
  if (frame.size() <= kFrameTagsBytes) return false;
  std::array<FrameTag, kReceiversMax> carried{};
  ByteReader in(ByteView(frame).last(kFrameTagsBytes));
  for (FrameTag& each : carried) each = in.get_array<kTagBytes>();
  frame.resize(frame.size() - kFrameTagsBytes);

  const FrameTag ours = tag(label, frame);
  const auto matches = [&](const FrameTag& each) {
    return CRYPTO_memcmp(each.data(), ours.data(), ours.size()) == 0;
  };
  return std::ranges::any_of(carried, matches) || std::ranges::any_of(others, matches);
}

}  // namespace sidelink::wire
