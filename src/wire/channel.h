// One end of a finished handshake: it numbers what it seals, and opens each number at most once.
#pragma once

#include "base/result.h"
#include "wire/noise.h"

namespace sidelink::wire {

class Channel {
 public:
  explicit Channel(const SessionKeys& keys) : send_(keys.send), receive_(keys.receive) {}

  // The number that the next seal uses. The message must carry it in clear.
  uint32_t counter() const { return counter_; }

  // Its numbers are half used up, so it is time for a new handshake.
  bool worn() const { return counter_ > UINT32_MAX / 8; }

  // Seals out[start..]. All but its last `secret_bytes` stay readable.
  void seal(Bytes& out, size_t start = 0, size_t secret_bytes = 0) {
    SIDELINK_ASSERT(counter_ < UINT32_MAX);
    send_.seal(out, start, out.size() - start - secret_bytes, counter_++);
  }

  // `secret` receives the bytes that were encrypted, and its size says how many those are.
  [[nodiscard]] bool open(ByteView sealed, uint32_t counter, std::span<uint8_t> secret = {}) {
    if (sealed.size() < kTagBytes + secret.size() || !window_.fresh(counter)) return false;
    if (!receive_.open(sealed, sealed.size() - kTagBytes - secret.size(), counter, secret.data()))
      return false;
    window_.mark(counter);
    newest_ = std::max(newest_, counter);
    return true;
  }

  // The highest number opened so far. A message below it was overtaken, and its news may be out of date.
  uint32_t newest() const { return newest_; }

 private:
  Sealer send_;
  Sealer receive_;
  ReplayWindow window_;
  uint32_t counter_ = 0;
  uint32_t newest_ = 0;
};

// Names a first handshake message by its ephemeral key, so that a copy can be told without opening it.
inline uint64_t handshake_name(ByteView message) { return ByteReader(message).get<uint64_t>(); }

}  // namespace sidelink::wire
