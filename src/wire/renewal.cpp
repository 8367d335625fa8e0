#include "wire/renewal.h"

#include "wire/credential_record.h"
#include "wire/radio_keys.h"

namespace sidelink::wire {

Identity make_keys(Role role, uint32_t id, Entropy& entropy) {
  const ExchangeKeys exchange = ExchangeKeys::generate(entropy);
  const SigningKeys signing = SigningKeys::generate(entropy);
  return {{.role = role, .id = id, .exchange_key = exchange.public_key, .signing_key = signing.public_key},
          exchange.secret,
          signing.secret};
}

Credential request_of(const Identity& identity) {
  const Credential& own = identity.credential;
  Credential request{
      .role = own.role, .id = own.id, .exchange_key = own.exchange_key, .signing_key = own.signing_key};
  request.signature = identity.sign(signed_part(request));
  return request;
}

bool is_request(const Credential& credential) {
  return credential.expiry == WallTime{} && verify(credential, signed_part(credential), credential.signature);
}

bool same_keys(const Credential& a, const Credential& b) {
  return a.role == b.role && a.id == b.id && a.exchange_key == b.exchange_key &&
         a.signing_key == b.signing_key;
}

bool supersedes(const Credential& next, const Credential& held) {
  const auto keys_later = static_cast<int8_t>(next.issuer - held.issuer);  // their numbers wrap
  return keys_later == 0 ? next.expiry > held.expiry : keys_later > 0;
}

Bytes pack_renewal(const Credential& renewed) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint32_t>(renewed.expiry.time_since_epoch().count()));
  out.put(renewed.issuer);
  out.put_bytes(renewed.signature);
  if (renewed.radio) out.put_bytes(*renewed.radio);
  return bytes;
}

std::optional<Credential> unpack_renewal(ByteView renewal, const Identity& held, const Trust& trust) {
  ByteReader in(renewal);
  Identity next = held;
  Credential& renewed = next.credential;
  renewed.expiry = WallTime(std::chrono::seconds(in.get<uint32_t>()));
  renewed.issuer = in.get<uint8_t>();
  renewed.signature = in.get_array<sizeof(Signature)>();
  if (renewed.radio || in.remaining() > 0) renewed.radio = in.get_array<sizeof(RadioGrant)>();
  if (!in.finished() || !supersedes(renewed, held.credential) || !trust.issued(renewed) ||
      !RadioKeys::of_car(next, trust))
    return std::nullopt;
  return renewed;
}

}  // namespace sidelink::wire
