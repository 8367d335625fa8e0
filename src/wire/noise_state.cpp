#include "wire/noise_state.h"

#include <openssl/evp.h>

#include <memory>
#include <string_view>

#include "base/result.h"

namespace sidelink::wire {
namespace {

constexpr std::string_view kProtocolName = "Noise_IK_25519_AESGCM_SHA256";
constexpr size_t kNoiseTagBytes = 16;

// AES-256-GCM over `text` in place, with the zero nonce. It writes `tag` when encrypting, and else checks it.
bool crypt(bool encrypt, const SecretKey& key, const Digest& hash, std::span<uint8_t> text, uint8_t* tag) {
  static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  const std::array<uint8_t, 12> nonce{};
  int written = 0;
  return EVP_CipherInit_ex2(context, kCipher, key.data(), nonce.data(), encrypt ? 1 : 0, nullptr) == 1 &&
         EVP_CipherUpdate(context, nullptr, &written, hash.data(), sizeof hash) == 1 &&
         EVP_CipherUpdate(context, text.data(), &written, text.data(), static_cast<int>(text.size())) == 1 &&
         (encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kNoiseTagBytes, tag) == 1) &&
         EVP_CipherFinal_ex(context, tag, &written) == 1 &&
         (!encrypt || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kNoiseTagBytes, tag) == 1);
}

}  // namespace

NoiseState NoiseState::initiator(const ExchangeKeys& local, const ExchangeKeys& ephemeral,
                                 const PublicKey& responder) {
  NoiseState state;
  state.static_ = local;
  state.ephemeral_ = ephemeral;
  state.remote_static_ = responder;
  return state;
}

NoiseState NoiseState::responder(const ExchangeKeys& local) {
  NoiseState state;
  state.static_ = local;
  return state;
}

Bytes NoiseState::write_first(ByteView prologue, ByteView payload) {
  begin(prologue, remote_static_);
  Bytes message(ephemeral_.public_key.begin(), ephemeral_.public_key.end());
  mix_hash(message);
  mix_agreement(ephemeral_, remote_static_);
  encrypt_and_hash(static_.public_key, message);
  mix_agreement(static_, remote_static_);
  encrypt_and_hash(payload, message);
  return message;
}

std::optional<Bytes> NoiseState::read_first(ByteView prologue, ByteView message) {
  ByteReader in(message);
  remote_ephemeral_ = in.get_array<sizeof(PublicKey)>();
  const ByteView sealed_static = in.get_bytes(sizeof(PublicKey) + kNoiseTagBytes);
  if (!in.ok()) return std::nullopt;
  begin(prologue, static_.public_key);
  mix_hash(remote_ephemeral_);
  mix_agreement(static_, remote_ephemeral_);
  const std::optional<Bytes> remote_static = decrypt_and_hash(sealed_static);
  if (!remote_static) return std::nullopt;
  std::ranges::copy(*remote_static, remote_static_.begin());
  mix_agreement(static_, remote_static_);
  return decrypt_and_hash(in.get_rest());
}

Bytes NoiseState::write_second(const ExchangeKeys& ephemeral, ByteView payload) {
  Bytes message(ephemeral.public_key.begin(), ephemeral.public_key.end());
  mix_hash(message);
  mix_agreement(ephemeral, remote_ephemeral_);
  mix_agreement(ephemeral, remote_static_);
  encrypt_and_hash(payload, message);
  return message;
}

std::optional<Bytes> NoiseState::read_second(ByteView message) {
  ByteReader in(message);
  remote_ephemeral_ = in.get_array<sizeof(PublicKey)>();
  if (!in.ok()) return std::nullopt;
  mix_hash(remote_ephemeral_);
  mix_agreement(ephemeral_, remote_ephemeral_);
  mix_agreement(static_, remote_ephemeral_);
  return decrypt_and_hash(in.get_rest());
}

std::pair<SecretKey, SecretKey> NoiseState::split() const { return hkdf(chaining_key_, {}); }

void NoiseState::begin(ByteView prologue, const PublicKey& responder) {
  std::ranges::copy(kProtocolName, hash_.begin());
  chaining_key_ = hash_;
  mix_hash(prologue);
  mix_hash(responder);
}

// With a weak remote key, our own secret stands in for the agreement: what we then write is noise to
// everyone else, and nothing that they write reads.
void NoiseState::mix_agreement(const ExchangeKeys& local, const PublicKey& remote) {
  std::tie(chaining_key_, key_) = hkdf(chaining_key_, local.agree(remote).value_or(local.secret));
}

void NoiseState::encrypt_and_hash(ByteView plain, Bytes& out) {
  const size_t start = out.size();
  ByteWriter(out).put_bytes(plain);
  out.resize(out.size() + kNoiseTagBytes);
  const std::span<uint8_t> sealed = std::span(out).subspan(start);
  SIDELINK_ASSERT(crypt(true, key_, hash_, sealed.first(plain.size()), &sealed[plain.size()]));
  mix_hash(sealed);
}

std::optional<Bytes> NoiseState::decrypt_and_hash(ByteView sealed) {
  if (sealed.size() < kNoiseTagBytes) return std::nullopt;
  Bytes text(sealed.begin(), sealed.end());
  const size_t size = text.size() - kNoiseTagBytes;
  if (!crypt(false, key_, hash_, std::span(text).first(size), &text[size])) return std::nullopt;
  mix_hash(sealed);
  text.resize(size);
  return text;
}

}  // namespace sidelink::wire
