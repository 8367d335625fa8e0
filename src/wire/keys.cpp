#include "wire/keys.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <sodium.h>

#include <atomic>
#include <memory>

#include "base/result.h"
#include "wire/key_memo.h"

namespace sidelink::wire {
namespace {

struct Free {
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
  void operator()(EVP_PKEY_CTX* context) const { EVP_PKEY_CTX_free(context); }
  void operator()(EVP_MD_CTX* context) const { EVP_MD_CTX_free(context); }
  void operator()(EVP_MAC_CTX* context) const { EVP_MAC_CTX_free(context); }
  void operator()(EVP_KDF_CTX* context) const { EVP_KDF_CTX_free(context); }
};

template <typename T>
using Owned = std::unique_ptr<T, Free>;

OSSL_PARAM parameter(const char* name, ByteView bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<uint8_t*>(bytes.data()), bytes.size());
}

// Makes OpenSSL's keys of one algorithm. Finding an algorithm takes locks, so each thread keeps its own.
class Importer {
 public:
  explicit Importer(const char* algorithm)
      : context_(EVP_PKEY_CTX_new_from_name(nullptr, algorithm, nullptr)) {
    SIDELINK_ASSERT(context_ && EVP_PKEY_fromdata_init(context_.get()) == 1);
  }

  // Give both halves where both are known: working out the public one costs as much as using the key.
  Owned<EVP_PKEY> key(const SecretKey* secret, const PublicKey* public_key) {
    std::array<OSSL_PARAM, 3> parts{};
    size_t count = 0;
    if (secret != nullptr) parts[count++] = parameter(OSSL_PKEY_PARAM_PRIV_KEY, *secret);
    if (public_key != nullptr) parts[count++] = parameter(OSSL_PKEY_PARAM_PUB_KEY, *public_key);
    EVP_PKEY* made = nullptr;
    const int selection = secret != nullptr ? EVP_PKEY_KEYPAIR : EVP_PKEY_PUBLIC_KEY;
    SIDELINK_ASSERT(EVP_PKEY_fromdata(context_.get(), &made, selection, parts.data()) == 1);
    return Owned<EVP_PKEY>(made);
  }

  PublicKey public_half(const SecretKey& secret) {
    PublicKey half{};
    size_t size = half.size();
    SIDELINK_ASSERT(EVP_PKEY_get_raw_public_key(key(&secret, nullptr).get(), half.data(), &size) == 1);
    return half;
  }

 private:
  Owned<EVP_PKEY_CTX> context_;
};

Importer& x25519() {
  thread_local Importer importer("X25519");
  return importer;
}

Importer& ed25519() {
  thread_local Importer importer("ED25519");
  return importer;
}

// Setting one up costs more than using it.
Owned<EVP_MAC_CTX> make_hmac() {
  static EVP_MAC* const kAlgorithm = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  Owned<EVP_MAC_CTX> context(EVP_MAC_CTX_new(kAlgorithm));
  std::string digest = "SHA256";
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
                              OSSL_PARAM_construct_end()};
  SIDELINK_ASSERT(context && EVP_MAC_CTX_set_params(context.get(), parameters.data()) == 1);
  return context;
}

SecretKey draw_secret(Entropy& entropy) {
  SecretKey secret{};
  entropy.fill(secret);
  return secret;
}

std::optional<SecretKey> work_out_secret(const ExchangeKeys& own, const PublicKey& peer) {
  const Owned<EVP_PKEY> ours = x25519().key(&own.secret, &own.public_key);
  const Owned<EVP_PKEY> theirs = x25519().key(nullptr, &peer);
  const Owned<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new_from_pkey(nullptr, ours.get(), nullptr));
  SIDELINK_ASSERT(EVP_PKEY_derive_init(context.get()) == 1 &&
                  EVP_PKEY_derive_set_peer_ex(context.get(), theirs.get(), /*validate_peer=*/0) == 1);
  SecretKey shared{};
  size_t size = shared.size();
  if (EVP_PKEY_derive(context.get(), shared.data(), &size) == 1) return shared;
  ERR_clear_error();  // or the thread's next TLS call would take it for its own
  return std::nullopt;
}

bool check_signature(const PublicKey& signer, ByteView message, const Signature& signature) {
  // libsodium takes little over half of OpenSSL's time, which decides how fast a relay lets strangers in.
  static const bool kReady = sodium_init() >= 0;
  SIDELINK_ASSERT(kReady);
  return crypto_sign_ed25519_verify_detached(signature.data(), message.data(), message.size(),
                                             signer.data()) == 0;
}

std::atomic<int> memos_alive;

// Each caller has results of its own, since each `work` has a type of its own. `inputs` must be all that the
// result depends on, and only the last may vary in length.
template <typename Work>
auto remembered(std::initializer_list<ByteView> inputs, Work work) {
  constexpr size_t kResultsMax = 1 << 14;
  if (memos_alive == 0) return work();
  thread_local absl::flat_hash_map<std::string, decltype(work())> results;
  std::string name;
  for (const ByteView input : inputs) name.append(input.begin(), input.end());
  if (const auto known = results.find(name); known != results.end()) return known->second;
  if (results.size() == kResultsMax) results.clear();
  return results.emplace(std::move(name), work()).first->second;
}

}  // namespace

KeyMemo::KeyMemo() { ++memos_alive; }
KeyMemo::~KeyMemo() { --memos_alive; }

Digest sha256(ByteView first, ByteView second) {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const Owned<EVP_MD_CTX> context(EVP_MD_CTX_new());
  Digest digest{};
  SIDELINK_ASSERT(EVP_DigestInit_ex2(context.get(), kAlgorithm, nullptr) == 1 &&
                  EVP_DigestUpdate(context.get(), first.data(), first.size()) == 1 &&
                  EVP_DigestUpdate(context.get(), second.data(), second.size()) == 1 &&
                  EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return digest;
}

Digest hmac(const Digest& key, ByteView data) {
  thread_local const Owned<EVP_MAC_CTX> kContext = make_hmac();
  Digest tag{};
  size_t size = 0;
  SIDELINK_ASSERT(EVP_MAC_init(kContext.get(), key.data(), key.size(), nullptr) == 1 &&
                  EVP_MAC_update(kContext.get(), data.data(), data.size()) == 1 &&
                  EVP_MAC_final(kContext.get(), tag.data(), &size, tag.size()) == 1);
  return tag;
}

std::pair<Digest, Digest> hkdf(const Digest& chaining_key, ByteView material) {
  static EVP_KDF* const kAlgorithm = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  const Owned<EVP_KDF_CTX> context(EVP_KDF_CTX_new(kAlgorithm));
  std::string digest = "SHA256";
  // OpenSSL takes a null pointer for a missing key, and Noise needs an empty one.
  const ByteView key = material.empty() ? ByteView(chaining_key).first(0) : material;
  const std::array parameters{OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
                              parameter(OSSL_KDF_PARAM_SALT, chaining_key),
                              parameter(OSSL_KDF_PARAM_KEY, key), OSSL_PARAM_construct_end()};
  std::array<uint8_t, 2 * sizeof(Digest)> both{};
  SIDELINK_ASSERT(context && EVP_KDF_derive(context.get(), both.data(), both.size(), parameters.data()) == 1);
  ByteReader in(both);
  return {in.get_array<sizeof(Digest)>(), in.get_array<sizeof(Digest)>()};
}

ExchangeKeys ExchangeKeys::from_secret(const SecretKey& secret) {
  return {secret, remembered({secret}, [&] { return x25519().public_half(secret); })};
}

ExchangeKeys ExchangeKeys::generate(Entropy& entropy) { return from_secret(draw_secret(entropy)); }

std::optional<SecretKey> ExchangeKeys::agree(const PublicKey& peer) const {
  if (memos_alive == 0) return work_out_secret(*this, peer);
  // Both ends get the same secret. Ours is named by the half that our secret really has, whatever we claim.
  const PublicKey own = from_secret(secret).public_key;
  return remembered({std::min(own, peer), std::max(own, peer)}, [&] { return work_out_secret(*this, peer); });
}

SigningKeys SigningKeys::from_secret(const SecretKey& secret) {
  return {secret, ed25519().public_half(secret)};
}

SigningKeys SigningKeys::generate(Entropy& entropy) { return from_secret(draw_secret(entropy)); }

Signature SigningKeys::sign(ByteView message) const {
  const Owned<EVP_PKEY> key = ed25519().key(&secret, &public_key);
  const Owned<EVP_MD_CTX> context(EVP_MD_CTX_new());
  Signature signature{};
  size_t size = signature.size();
  SIDELINK_ASSERT(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
                  EVP_DigestSign(context.get(), signature.data(), &size, message.data(), message.size()) ==
                      1);
  return signature;
}

ExchangeKeys SigningKeys::exchange_keys() const {
  std::array<uint8_t, crypto_sign_ed25519_SECRETKEYBYTES> both{};
  std::ranges::copy(public_key, std::ranges::copy(secret, both.begin()).out);
  SecretKey converted{};
  crypto_sign_ed25519_sk_to_curve25519(converted.data(), both.data());
  return ExchangeKeys::from_secret(converted);
}

std::optional<PublicKey> exchange_key_of(const PublicKey& signer) {
  return remembered({signer}, [&]() -> std::optional<PublicKey> {
    PublicKey converted{};
    if (crypto_sign_ed25519_pk_to_curve25519(converted.data(), signer.data()) != 0) return {};
    return converted;
  });
}

bool verify(const PublicKey& signer, ByteView message, const Signature& signature) {
  return remembered({signer, signature, message},
                    [&] { return check_signature(signer, message, signature); });
}

}  // namespace sidelink::wire
