#include "wire/fleet.h"

#include "base/result.h"
#include "wire/credential_record.h"
#include "wire/renewal.h"

namespace sidelink::wire {

Fleet::Fleet(Entropy& entropy)
    : keys_(SigningKeys::generate(entropy)), trust_(FleetKey{0, keys_.public_key}) {}

Fleet::Fleet(const SigningKeys& keys, Trust trust) : keys_(keys), trust_(std::move(trust)) {
  SIDELINK_ASSERT(!trust_.keys().empty() && trust_.keys().back().key == keys_.public_key);
}

Identity Fleet::issue(Role role, uint32_t id, Entropy& entropy, WallTime expiry) const {
  Identity identity = make_keys(role, id, entropy);
  identity.credential.serial = serial();
  identity.credential = renew(identity.credential, expiry);
  return identity;
}

Credential Fleet::renew(Credential credential, WallTime expiry) const {
  credential.expiry = std::clamp(expiry, WallTime{}, kExpiryMax);
  credential.issuer = trust_.keys().back().number;
  credential.signature = keys_.sign(signed_part(credential));
  return credential;
}

void Fleet::revoke(Role role, std::span<const uint32_t> ids) { revoke_before(serial() + 1, role, ids); }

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

void Fleet::advance_serial() { publish(RecordKind::kRevoke, {}); }

void Fleet::rotate_key(Entropy& entropy) {
  const SigningKeys next = SigningKeys::generate(entropy);
  publish(RecordKind::kAddKey, next.public_key);
  keys_ = next;
}

void Fleet::retire_old_keys() { publish(RecordKind::kRetireOldKeys, {}); }

void Fleet::publish(RecordKind kind, ByteView body) {
  Bytes record;
  ByteWriter out(record);
  out.put(trust_.revocation_version() + 1);
  out.put(kind);
  out.put_bytes(body);
  out.put_bytes(keys_.sign(signed_part_of_record(record)));
  SIDELINK_ASSERT(trust_.apply_revocations(record));
}

}  // namespace sidelink::wire
