// The handshake: Noise_IK_25519_AESGCM_SHA256, with the initiator's credential in the first message.
//
// The first message can be replayed, so its payload must do no harm twice, and a responder must keep an
// older session until a datagram under the new keys proves the new one.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/random.h"
#include "wire/credential.h"
#include "wire/noise_state.h"
#include "wire/seal.h"

namespace sidelink::wire {

// What each message adds to its payload. Both start with the 32-byte ephemeral key.
inline constexpr size_t kFirstOverheadBytes = 32 + 16 + kCredentialBytes + 16;
inline constexpr size_t kSecondOverheadBytes = 32 + 16;

// AES-128 takes half of what HKDF gives.
inline Key shortened(const Digest& key) { return ByteReader(key).get_array<sizeof(Key)>(); }

struct SessionKeys {
  Key send{};
  Key receive{};
};

struct Finished {
  SessionKeys keys;
  Bytes payload;
};

class Initiator {
 public:
  Initiator(const Identity& identity, const PublicKey& responder, Entropy& entropy);

  // Appends to `out`, which `prologue` and `payload` may point into. Call it once: to try again, send the
  // same bytes or make a new Initiator.
  void write_first(ByteView prologue, ByteView payload, Bytes& out);

  // What the two ends share once the first message is written. It can authenticate what travels beside that.
  Key first_key() const { return shortened(state_.split().first); }

  // A bad message leaves the initiator usable.
  std::optional<Finished> read_second(ByteView message) const;

 private:
  Credential credential_;
  NoiseState state_;
  bool written_ = false;
};

class Responder {
 public:
  // Nothing unless the message is whole, meant for this identity, and from a holder that `trust` accepts.
  // The caller checks the peer's role.
  static std::optional<Responder> read_first(const Identity& identity, const Trust& trust, WallTime now,
                                             ByteView prologue, ByteView message);

  const Credential& peer() const { return peer_; }
  ByteView payload() const { return payload_; }
  Key first_key() const { return shortened(state_.split().first); }  // the same as the initiator's

  // Appends to `out`.
  SessionKeys write_second(ByteView payload, Entropy& entropy, Bytes& out) const;

 private:
  Responder(const NoiseState& state, const Credential& peer, ByteView payload)
      : state_(state), peer_(peer), payload_(payload.begin(), payload.end()) {}

  NoiseState state_;
  Credential peer_;
  Bytes payload_;
};

}  // namespace sidelink::wire
