#include "wire/credential.h"

#include <tuple>

#include "wire/credential_record.h"

namespace sidelink::wire {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames{"car", "relay", "operator", "reader"};

constexpr uint8_t kGrantFollows = 0x80;  // in the byte of the role

Bytes labelled(std::string_view label, ByteView content) {
  Bytes bytes(label.begin(), label.end());
  ByteWriter(bytes).put_bytes(content);
  return bytes;
}

Credential get_fields(ByteReader& in) {
  Credential credential;
  credential.exchange_key = in.get_array<sizeof(PublicKey)>();
  credential.signing_key = in.get_array<sizeof(PublicKey)>();
  credential.role = in.get<Role>();
  credential.id = in.get<uint32_t>();
  credential.serial = in.get<uint32_t>();
  credential.expiry = WallTime(std::chrono::seconds(in.get<uint32_t>()));
  credential.issuer = in.get<uint8_t>();
  credential.signature = in.get_array<sizeof(Signature)>();
  return credential;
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
  const Credential credential = get_fields(in);
  if (credential.role > Role::kReader) in.reject();
  return credential;
}

void put_granted(ByteWriter& out, const Credential& credential) {
  Credential marked = credential;
  if (credential.radio)
    marked.role = static_cast<Role>(static_cast<uint8_t>(credential.role) | kGrantFollows);
  put_credential(out, marked);
  if (credential.radio) out.put_bytes(*credential.radio);
}

Credential get_granted(ByteReader& in) {
  Credential credential = get_fields(in);
  if (static_cast<uint8_t>(credential.role) == (static_cast<uint8_t>(Role::kCar) | kGrantFollows)) {
    credential.role = Role::kCar;
    credential.radio = in.get_array<sizeof(RadioGrant)>();
  }
  if (credential.role > Role::kReader) in.reject();
  return credential;
}

bool operator==(const Credential& a, const Credential& b) {
  const auto fields = [](const Credential& each) {
    return std::tie(each.role, each.id, each.serial, each.expiry, each.issuer, each.exchange_key,
                    each.signing_key, each.signature);
  };
  return fields(a) == fields(b);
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
