#include "ledger/service/tls.h"

#include <absl/strings/escaping.h>
#include <openssl/x509v3.h>

#include "base/result.h"

namespace sidelink::ledger {
namespace {

// Both travel in extensions for free text, in base 64.
constexpr int kOfCredential = NID_netscape_comment;
constexpr int kOfKeyRecords = NID_netscape_ca_policy_url;
using Text = std::unique_ptr<ASN1_STRING, decltype(&ASN1_STRING_free)>;

// A history that has forked has a few that lead nowhere. A stranger's must cost no more than those.
constexpr int kUselessRecordsMax = 4;

void add_extension(X509* certificate, int kind, const Bytes& bytes) {
  const std::string encoded = absl::Base64Escape(std::string(bytes.begin(), bytes.end()));
  const Text text(ASN1_IA5STRING_new(), ASN1_STRING_free);
  SIDELINK_ASSERT(text && ASN1_STRING_set(text.get(), encoded.c_str(), -1) == 1 &&
                  X509_add1_ext_i2d(certificate, kind, text.get(), 0, 0) == 1);
}

// Empty if it is missing or damaged.
Bytes extension_of(const X509* certificate, int kind) {
  const Text text(static_cast<ASN1_STRING*>(X509_get_ext_d2i(certificate, kind, nullptr, nullptr)),
                  ASN1_STRING_free);
  if (!text) return {};
  const auto* encoded = reinterpret_cast<const char*>(ASN1_STRING_get0_data(text.get()));
  std::string decoded;
  if (!absl::Base64Unescape({encoded, static_cast<size_t>(ASN1_STRING_length(text.get()))}, &decoded))
    return {};
  return {decoded.begin(), decoded.end()};
}

int judge(X509_STORE_CTX* chain, void* admit) {
  const X509* certificate = X509_STORE_CTX_get0_cert(chain);
  const std::optional<wire::Credential> credential = credential_in(certificate);
  if (credential && (*static_cast<const Admit*>(admit))(*credential, certificate)) return 1;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REJECTED);
  return 0;
}

}  // namespace

void demand_credential(SSL_CTX& context, const Admit& admit) {
  SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(&context, 0);  // a resumed session would skip the judging
  SSL_CTX_set_verify(&context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_cert_verify_callback(&context, judge, const_cast<Admit*>(&admit));
}

Certificate::Certificate(const wire::Identity& identity, const std::vector<Bytes>& key_records)
    : key_(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, identity.signing_secret.data(),
                                        identity.signing_secret.size()),
           EVP_PKEY_free),
      certificate_(X509_new(), X509_free) {
  Bytes credential;
  ByteWriter out(credential);
  wire::put_credential(out, identity.credential);
  Bytes records;
  for (ByteWriter of_records(records); const Bytes& record : key_records) {
    of_records.put_varint(record.size());
    of_records.put_bytes(record);
  }

  X509* certificate = certificate_.get();
  SIDELINK_ASSERT(key_ && certificate);
  add_extension(certificate, kOfCredential, credential);
  if (!records.empty()) add_extension(certificate, kOfKeyRecords, records);
  X509_set_version(certificate, X509_VERSION_3);
  // These dates must be there, but it is the credential's expiry that counts.
  X509_gmtime_adj(X509_getm_notBefore(certificate), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 0);
  SIDELINK_ASSERT(X509_set_pubkey(certificate, key_.get()) == 1 &&
                  X509_sign(certificate, key_.get(), nullptr) > 0);
}

void Certificate::show_on(SSL_CTX& context) const {
  SIDELINK_ASSERT(SSL_CTX_use_cert_and_key(&context, certificate_.get(), key_.get(), nullptr, 1) == 1);
}

void Certificate::show_on(SSL& connection) const {
  SIDELINK_ASSERT(SSL_use_cert_and_key(&connection, certificate_.get(), key_.get(), nullptr, 1) == 1);
}

std::optional<wire::Credential> credential_in(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const EVP_PKEY* key = X509_get0_pubkey(certificate);
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519) return std::nullopt;

  const Bytes bytes = extension_of(certificate, kOfCredential);
  ByteReader in(bytes);
  const wire::Credential credential = wire::get_credential(in);

  wire::PublicKey held{};
  size_t size = held.size();
  if (!in.finished() || EVP_PKEY_get_raw_public_key(key, held.data(), &size) != 1 ||
      held != credential.signing_key)
    return std::nullopt;
  return credential;
}

wire::Trust with_keys_in(const X509* certificate, wire::Trust trust) {
  const Bytes bytes = extension_of(certificate, kOfKeyRecords);
  const std::vector<Bytes> known = trust.key_records();
  int useless = 0;
  for (ByteReader in(bytes); in.ok() && in.remaining() > 0 && useless < kUselessRecordsMax;) {
    const ByteView record = in.get_bytes(in.get_varint());
    if (std::ranges::count(known, Bytes(record.begin(), record.end())) == 0 &&
        !trust.apply_revocations(record, wire::Trust::Bearer::kAnyone))
      ++useless;
  }
  return trust;
}

WallTime wall_time_now() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace sidelink::ledger
