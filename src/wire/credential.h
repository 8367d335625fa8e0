// Who belongs to the fleet: what the fleet signed about a member, what that member keeps secret, and the
// judge of others' credentials.
#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "wire/concerns.h"
#include "wire/keys.h"

namespace sidelink::wire {

// A reader may ask the relays all that an operator may, and can change nothing.
enum class Role : uint8_t { kCar, kRelay, kOperator, kReader };

std::string_view name_of(Role role);
std::optional<Role> role_named(std::string_view name);

// A credential is honoured this long past its expiry, because the judge's wall clock may be that wrong.
inline constexpr std::chrono::hours kExpiryGrace{24};

// A car's keys for the direct link, sealed so that only it can read them. See wire/radio_keys.h.
using RadioGrant = std::array<uint8_t, 45>;

struct Credential {
  Role role = Role::kCar;
  uint32_t id = 0;      // a CarId, a SiteId or an operator's number
  uint32_t serial = 0;  // tells the member's sets of keys apart: a revocation voids those below some serial
  WallTime expiry{};
  uint8_t issuer = 0;  // which of the fleet's keys signed it
  PublicKey exchange_key{};
  PublicKey signing_key{};
  Signature signature{};
  // It comes to a car with its credential, and is no part of what that car shows to others.
  std::optional<RadioGrant> radio;

  friend bool operator==(const Credential& a, const Credential& b);  // with or without their grants
};

inline constexpr size_t kCredentialBytes = 142;

void put_credential(ByteWriter& out, const Credential& credential);
// Check the reader's ok() afterwards. Reading proves nothing: ask Trust.
Credential get_credential(ByteReader& in);
// The same with its grant, for files and deliveries. Without one the bytes are the same too.
void put_granted(ByteWriter& out, const Credential& credential);
Credential get_granted(ByteReader& in);

// A member's credential and the secrets that go with it.
struct Identity {
  Credential credential;
  SecretKey exchange_secret{};
  SecretKey signing_secret{};
  // A relay's key from before a rotation, which cars with a stale city file still address.
  std::optional<ExchangeKeys> previous_exchange;
  bool needs_signed_city = false;  // false for keys that were made before their fleet signed its city file

  ExchangeKeys exchange_keys() const { return {exchange_secret, credential.exchange_key}; }
  std::pair<PublicKey, std::optional<PublicKey>> exchange_public_keys() const {
    return {credential.exchange_key,
            previous_exchange ? std::optional(previous_exchange->public_key) : std::nullopt};
  }
  Signature sign(ByteView message) const;
};

// Whether the credential's holder signed the message. It says nothing of the credential itself.
bool verify(const Credential& signer, ByteView message, const Signature& signature);

struct FleetKey {
  uint8_t number = 0;
  PublicKey key{};

  friend bool operator==(const FleetKey&, const FleetKey&) = default;
};

class RecordSet;

// The fleet's public keys and its revocations. Both change only through fleet-signed records, which each
// stand alone. A relay has them all, and a car those that it needs. Copies are cheap and independent; const
// calls are thread-safe.
class Trust {
 public:
  Trust();  // trusts no one
  explicit Trust(const FleetKey& root);

  // Signature, expiry and revocation. Good signatures are remembered, by all copies together.
  bool accepts(const Credential& credential, WallTime now) const;
  // The same, whether or not it has expired.
  bool issued(const Credential& credential) const { return accepts(credential, credential.expiry); }
  // The same, even if the fleet key that signed it has been retired. Whoever stole that key can make such a
  // one.
  bool once_issued(const Credential& credential) const;
  // As accepts() without the signature, for a credential that was accepted earlier. It is cheap.
  bool still_valid(const Credential& credential, WallTime now) const;
  bool revoked(Role role, uint32_t id, uint32_t serial) const;
  uint32_t serial_min(Role role, uint32_t id) const;  // the least that is not revoked
  uint32_t times_revoked(Role role, uint32_t id) const;

  // The genuine credentials that accepts() has refused only for their age, in all copies together.
  struct Expired {
    uint64_t refusals = 0;
    Credential last;
  };
  Expired expired() const;

  // A fleet key that has a successor may have been stolen. So what it signed is believed only from a file or
  // a relay, where it may come from a fleet's folder that was put back from a backup. One relay takes
  // from another, its peer, only such a key's revocations, and only until the key is retired.
  enum class Bearer : uint8_t { kKnown, kPeer, kAnyone };
  // True if the record was genuine and new. Live sessions then need still_valid() again.
  bool apply_revocations(ByteView record, Bearer bearer = Bearer::kKnown);
  // Applies the records that `other` has and this lacks, as when a city file is reloaded.
  void catch_up_with(const Trust& other);
  bool extends(const Trust& other) const;  // it is the same fleet's, and has nothing to catch up with
  bool doubts(const Trust& other) const;   // `other` has news from a key that this knows to be retired

  size_t record_count() const;
  // Each gives them in an order in which they can be applied.
  std::vector<Bytes> records(const Trust& beyond = {}) const;  // changes of keys are never left out
  std::vector<Bytes> key_records() const;

  Concerns concerns(std::span<const Concerns::Member> dealings) const;
  std::optional<Bytes> news_for(const Concerns& concerns, Bearer bearer = Bearer::kKnown) const;

  uint32_t last_record_number() const;
  uint32_t revocation_version() const;  // no number up to this one is missing
  std::vector<Bytes> records_to_newest_key() const;

  const FleetKey& root() const;               // the first key; it may since have been retired
  const std::vector<FleetKey>& keys() const;  // in force, oldest first; none if two have retired each other
  uint8_t newest_issuer() const;
  bool is_newest(const PublicKey& key) const;  // there are several if the key was rotated in two folders

 private:
  class Verified;

  RecordSet& changed();

  std::shared_ptr<RecordSet> records_;  // copied before a change, if it is shared
  std::shared_ptr<Verified> verified_;
};

inline constexpr size_t kRevocationBytesMax = 190;

}  // namespace sidelink::wire
