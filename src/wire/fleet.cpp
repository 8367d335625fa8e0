#include "wire/fleet.h"

#include "base/result.h"
#include "wire/credential_record.h"
#include "wire/renewal.h"

namespace sidelink::wire {

Fleet::Fleet(Entropy& entropy)
    : keys_(SigningKeys::generate(entropy)),
      trust_(FleetKey{0, keys_.public_key}),
      radio_(RadioKeys::of_secret(keys_)) {}

Fleet::Fleet(const SigningKeys& keys, Trust trust, std::optional<RadioKeys> radio)
    : keys_(keys), trust_(std::move(trust)), radio_(std::move(radio)) {
  SIDELINK_ASSERT(trust_.is_newest(keys_.public_key));
}

Identity Fleet::issue(Role role, uint32_t id, Entropy& entropy, WallTime expiry) const {
  Identity identity = make_keys(role, id, entropy);
  identity.credential.serial = trust_.serial_min(role, id);
  identity.credential = renew(identity.credential, expiry);
  return identity;
}

Credential Fleet::renew(Credential credential, WallTime expiry) const {
  credential.expiry = std::clamp(expiry, WallTime{}, kExpiryMax);
  credential.issuer = trust_.newest_issuer();
  credential.signature = keys_.sign(signed_part(credential));
  credential.radio.reset();
  if (radio_ && credential.role == Role::kCar)
    credential.radio = grant_for(credential, *radio_, exchange_keys_);
  return credential;
}

// Releases up to 0.5.0 took the number of the last record for a serial.
void Fleet::revoke(Role role, std::span<const uint32_t> ids, WallTime now) {
  int64_t serial = std::max<int64_t>(now.time_since_epoch() / 1s, trust_.last_record_number());
  for (const uint32_t id : ids) serial = std::max<int64_t>(serial, trust_.serial_min(role, id));
  revoke_before(static_cast<uint32_t>(std::min<int64_t>(serial + 1, UINT32_MAX)), role, ids);
}

void Fleet::revoke_before(uint32_t serial_min, Role role, std::span<const uint32_t> ids) {
  for (size_t first = 0; first < ids.size(); first += kRevokedIdsMax) {
    Bytes body;
    ByteWriter out(body);
    out.put(role);
    out.put(serial_min);
    for (const uint32_t id : ids.subspan(first, std::min(kRevokedIdsMax, ids.size() - first))) out.put(id);
    publish(RecordKind::kRevoke, body);
  }
}

void Fleet::rotate_key(Entropy& entropy) {
  const SigningKeys next = SigningKeys::generate(entropy);
  // The chain that cars use keeps its place. One that an unfinished rotation brought was never used.
  const bool newest_in_use = !radio_ || trust_.keys().size() == 1;
  if (!radio_) radio_ = RadioKeys::of_city(trust_.root());
  if (newest_in_use) radio_->newest = 1 - radio_->newest;
  radio_->chains.at(radio_->newest) = RadioKeys::of_secret(next).chains[0];
  publish(RecordKind::kAddKey, next.public_key);
  keys_ = next;
  exchange_keys_ = keys_.exchange_keys();
}

void Fleet::retire_old_keys() { publish(RecordKind::kRetireOldKeys, {}); }

void Fleet::publish(RecordKind kind, ByteView body) {
  Bytes record;
  ByteWriter out(record);
  out.put(trust_.last_record_number() + 1);
  out.put(kind);
  out.put_bytes(body);
  out.put_bytes(keys_.sign(signed_part_of_record(record)));
  SIDELINK_ASSERT(trust_.apply_revocations(record));
}

}  // namespace sidelink::wire
