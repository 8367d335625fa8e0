// The fleet's authority: it holds the signing key, issues credentials and writes revocation records.
#pragma once

#include <span>

#include "base/random.h"
#include "wire/credential.h"
#include "wire/credential_record.h"
#include "wire/radio_keys.h"

namespace sidelink::wire {

// As late as a credential can say: the year 2106.
inline constexpr WallTime kExpiryMax{std::chrono::seconds{UINT32_MAX}};

class Fleet {
 public:
  explicit Fleet(Entropy& entropy);  // a new fleet
  // The keys must be the newest of `trust`. Without radio keys, as from 0.7.0, it gives cars no grants.
  Fleet(const SigningKeys& keys, Trust trust, std::optional<RadioKeys> radio = {});

  // The serial is the least that is not revoked, so a revocation that this fleet has not seen voids these
  // keys too. Safe from many threads at once, each with its own entropy.
  Identity issue(Role role, uint32_t id, Entropy& entropy, WallTime expiry = kExpiryMax) const;
  // The same holder and keys, under the newest fleet key and with a new expiry. What was revoked stays so.
  Credential renew(Credential credential, WallTime expiry) const;

  // Voids all that has been issued to these holders so far. What is issued to them afterwards is good. No
  // serial is ahead of the Unix time at which it was issued, so with `now` it also voids keys that this fleet
  // has not seen.
  void revoke(Role role, std::span<const uint32_t> ids, WallTime now = {});
  void revoke(Role role, uint32_t id, WallTime now = {}) { revoke(role, std::span(&id, 1), now); }

  // For replacing a holder's keys without a gap: issue the new ones under a higher serial, and once they are
  // in use void those before it.
  void revoke_before(uint32_t serial_min, Role role, std::span<const uint32_t> ids);

  // Signs with a new key from now on. The older ones stay in force until they are retired.
  void rotate_key(Entropy& entropy);
  void retire_old_keys();

  const Trust& trust() const { return trust_; }
  const SigningKeys& keys() const { return keys_; }
  const std::optional<RadioKeys>& radio() const { return radio_; }

 private:
  void publish(RecordKind kind, ByteView body);

  SigningKeys keys_;
  ExchangeKeys exchange_keys_ = keys_.exchange_keys();
  Trust trust_;
  std::optional<RadioKeys> radio_;
};

}  // namespace sidelink::wire
