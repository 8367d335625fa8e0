// TLS 1.3 between members of the fleet. Each end shows a self-signed certificate for its signing key, with
// its credential inside. TLS proves that it holds the key, and the credential that the key is the fleet's.
#pragma once

#include <openssl/ssl.h>

#include <functional>

#include "wire/credential.h"

namespace sidelink::ledger {

// Decides whether the holder of a credential may be the other end.
using Admit = std::function<bool(const wire::Credential&, const X509* certificate)>;

// Makes the context demand a certificate that `admit` passes. `admit` must outlive the context.
void demand_credential(SSL_CTX& context, const Admit& admit);

// What a connection shows of itself.
class Certificate {
 public:
  // The fleet's changes of keys let a relay that has missed them check the credential all the same.
  explicit Certificate(const wire::Identity& identity, const std::vector<Bytes>& key_records = {});

  void show_on(SSL_CTX& context) const;
  void show_on(SSL& connection) const;

 private:
  std::shared_ptr<EVP_PKEY> key_;
  std::shared_ptr<X509> certificate_;
};

// The credential in a certificate, if it names the certificate's own key. It is not yet judged.
std::optional<wire::Credential> credential_in(const X509* certificate);
// With those of the certificate's changes of keys that follow from the newest key that `trust` has.
wire::Trust with_keys_in(const X509* certificate, wire::Trust trust);

WallTime wall_time_now();

}  // namespace sidelink::ledger
