// Authenticates and encrypts datagrams with AES-128-GCM, and remembers which have been seen.
#pragma once

#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "wire/gcm.h"

namespace sidelink::wire {

// One key. The caller must never seal twice with one key and nonce.
//
// A key's tables take a kilobyte, and are made sooner than they are fetched from main memory. So each thread
// keeps only those of the few keys that it has used last.
class Sealer {
 public:
  explicit Sealer(const Key& key, MakeGcm make_gcm = make_fastest_gcm) : key_(key), make_gcm_(make_gcm) {}
  Sealer(Sealer&&) = default;
  Sealer& operator=(Sealer&&) = default;
  ~Sealer();

  // Of out[start..], the first clear_bytes stay readable and the rest is encrypted in place. The tag, which
  // covers both, is appended.
  void seal(Bytes& out, size_t start, size_t clear_bytes, uint64_t nonce);

  // plain_out gets sealed.size() - clear_bytes - kTagBytes bytes, and may be null if that is 0. False if
  // `sealed` is too short or not genuine; plain_out then holds nothing of use.
  [[nodiscard]] bool open(ByteView sealed, size_t clear_bytes, uint64_t nonce, uint8_t* plain_out);

 private:
  Gcm& gcm() const;  // until this thread's next call

  Key key_;
  MakeGcm make_gcm_;
};

// Which of a sender's counters have been seen. One that is too old to tell counts as seen. Counters do not
// wrap: a key is replaced first.
class ReplayWindow {
 public:
  static constexpr uint32_t kWidth = 1024;

  bool fresh(uint32_t counter) const {
    if (counter > newest_) return true;
    return newest_ - counter < kWidth && (seen_[counter / 64 % kWords] >> counter % 64 & 1) == 0;
  }

  // Call it only once the datagram has proved genuine, or a forgery could move the window.
  void mark(uint32_t counter);

 private:
  static constexpr uint32_t kWords = kWidth / 64 + 1;  // a ring, whose newest word is only partly in use

  uint32_t newest_ = 0;
  std::array<uint64_t, kWords> seen_{};
};

}  // namespace sidelink::wire
