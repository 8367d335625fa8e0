// Key pairs as plain data, and the public-key operations on them: X25519 agreement and Ed25519 signatures.
#pragma once

#include <array>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/random.h"

namespace sidelink::wire {

using PublicKey = std::array<uint8_t, 32>;
using SecretKey = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 64>;
using Digest = std::array<uint8_t, 32>;

Digest sha256(ByteView first, ByteView second = {});
Digest hmac(const Digest& key, ByteView data);                                  // RFC 2104
std::pair<Digest, Digest> hkdf(const Digest& chaining_key, ByteView material);  // RFC 5869, with two outputs

struct ExchangeKeys {
  SecretKey secret{};
  PublicKey public_key{};

  static ExchangeKeys from_secret(const SecretKey& secret);
  static ExchangeKeys generate(Entropy& entropy);

  // Nothing if the peer's key is one of the few that would make the result predictable.
  std::optional<SecretKey> agree(const PublicKey& peer) const;
};

struct SigningKeys {
  SecretKey secret{};
  PublicKey public_key{};

  static SigningKeys from_secret(const SecretKey& secret);
  static SigningKeys generate(Entropy& entropy);

  Signature sign(ByteView message) const;
  ExchangeKeys exchange_keys() const;  // the same pair on the other form of the curve
};

std::optional<PublicKey> exchange_key_of(const PublicKey& signer);

bool verify(const PublicKey& signer, ByteView message, const Signature& signature);

}  // namespace sidelink::wire
