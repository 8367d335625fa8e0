// AES-128-GCM under one key, from either of two libraries. Both give the same bytes.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "base/bytes.h"

namespace sidelink::wire {

using Key = std::array<uint8_t, 16>;

inline constexpr size_t kTagBytes = 12;

class Gcm {
 public:
  using Iv = std::array<uint8_t, 12>;

  virtual ~Gcm() = default;

  virtual void set_key(const Key& key) = 0;

  // Encrypts `secret` in place. The tag covers `clear` too.
  virtual void encrypt(const Iv& iv, ByteView clear, std::span<uint8_t> secret, uint8_t* tag_out) = 0;

  // False unless `tag` is genuine.
  virtual bool decrypt(const Iv& iv, ByteView clear, ByteView secret, const uint8_t* tag,
                       uint8_t* plain_out) = 0;
};

using MakeGcm = std::unique_ptr<Gcm> (*)(const Key& key);

// Works everywhere.
std::unique_ptr<Gcm> make_openssl_gcm(const Key& key);

// Faster, but null unless this build has Intel's ipsec-mb and this processor has vector AES.
std::unique_ptr<Gcm> make_vector_gcm(const Key& key);

inline std::unique_ptr<Gcm> make_fastest_gcm(const Key& key) {
  std::unique_ptr<Gcm> vector = make_vector_gcm(key);
  return vector ? std::move(vector) : make_openssl_gcm(key);
}

}  // namespace sidelink::wire
