#include "wire/frame_tags.h"

#include <openssl/crypto.h>

namespace sidelink::wire {

FrameTag FrameTagger::tag(const FrameLabel& label, ByteView bytes) {
  const uint64_t place =
      uint64_t{label.number} << 32 | uint32_t{label.piece} << 16 | label.reference_distance;
  Gcm::Iv iv{};
  for (size_t i = 0; i < 8; ++i) iv[i] = static_cast<uint8_t>(place >> (56 - 8 * i));
  for (size_t i = 0; i < 4; ++i) iv[8 + i] = static_cast<uint8_t>(raw(label.capture) >> (24 - 8 * i));
  FrameTag made{};
  gcm_->encrypt(iv, bytes, {}, made.data());
  return made;
}

bool FrameTagger::accepts(const FrameLabel& label, ByteView bytes, ByteView tags) {
  const FrameTag ours = tag(label, bytes);
  for (; tags.size() >= ours.size(); tags = tags.subspan(ours.size()))
    if (CRYPTO_memcmp(tags.data(), ours.data(), ours.size()) == 0) return true;
  return false;
}

}  // namespace sidelink::wire
