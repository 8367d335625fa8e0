#include "wire/credential.h"

#include "wire/credential_record.h"

namespace sidelink::wire {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"car", "relay", "operator", "reader"};

Bytes labelled(std::string_view label, ByteView content) {
  Bytes bytes(label.begin(), label.end());
  ByteWriter(bytes).put_bytes(content);
  return bytes;
}

}  // namespace

std::string_view name_of(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

std::optional<Role> role_named(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) return std::nullopt;
  return static_cast<Role>(found - kRoleNames.begin());
}

// The exchange key comes first, so that the handshake, which carries it anyway, can leave it off.
void put_credential(ByteWriter& out, const Credential& credential) {
  out.put_bytes(credential.exchange_key);
  out.put_bytes(credential.signing_key);
  out.put(credential.role);
  out.put(credential.id);
  out.put(credential.serial);
  out.put(static_cast<uint32_t>(credential.expiry.time_since_epoch().count()));
  out.put(credential.issuer);
  out.put_bytes(credential.signature);
}

Credential get_credential(ByteReader& in) {
  Credential credential;
  credential.exchange_key = in.get_array<sizeof(PublicKey)>();
  credential.signing_key = in.get_array<sizeof(PublicKey)>();
  credential.role = in.get<Role>();
  credential.id = in.get<uint32_t>();
  credential.serial = in.get<uint32_t>();
  credential.expiry = WallTime(std::chrono::seconds(in.get<uint32_t>()));
  credential.issuer = in.get<uint8_t>();
  credential.signature = in.get_array<sizeof(Signature)>();
  if (credential.role > Role::kReader) in.reject();
  return credential;
}

Bytes signed_part(const Credential& credential) {
  Bytes bytes;
  ByteWriter out(bytes);
  put_credential(out, credential);
  return labelled("sidelink credential 1", ByteView(bytes).first(kCredentialBytes - sizeof(Signature)));
}

Bytes signed_part_of_record(ByteView record_without_signature) {
  return labelled("sidelink revocation 1", record_without_signature);
}

Signature Identity::sign(ByteView message) const {
  return SigningKeys{signing_secret, credential.signing_key}.sign(message);
}

bool verify(const Credential& signer, ByteView message, const Signature& signature) {
  return verify(signer.signing_key, message, signature);
}

}  // namespace sidelink::wire
