// Credentials for keys that the fleet never sees: a member's request to have its public keys signed, and the
// renewal that later gives the same keys a later expiry.
#pragma once

#include "wire/credential.h"

namespace sidelink::wire {

// New keys. Their credential is only a request: it is signed by the keys themselves, and admits nobody.
Identity make_keys(Role role, uint32_t id, Entropy& entropy);
Credential request_of(const Identity& identity);
bool is_request(const Credential& credential);  // and an undamaged one

bool same_keys(const Credential& a, const Credential& b);  // of the same member

// A later fleet key signed it, or the same one signed it for longer. The first may be shorter, if the folder
// that made it came from a backup.
bool supersedes(const Credential& next, const Credential& held);

// A renewal travels as the fields that differ: the expiry, the issuer, the signature and any grant.
inline constexpr size_t kRenewalBytesMax = 4 + 1 + sizeof(Signature) + sizeof(RadioGrant);
static_assert(kRenewalBytesMax <= kRevocationBytesMax, "a car pays for either one alike");
Bytes pack_renewal(const Credential& renewed);
// Nothing unless the fleet signed it for these keys, and it supersedes what is `held`. No relay can take a
// car's grant away, or spoil it.
std::optional<Credential> unpack_renewal(ByteView renewal, const Identity& held, const Trust& trust);

}  // namespace sidelink::wire
