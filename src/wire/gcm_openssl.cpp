#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/result.h"
#include "wire/gcm.h"

namespace sidelink::wire {
namespace {

class OpenSslGcm final : public Gcm {
 public:
  explicit OpenSslGcm(const Key& key) {
    static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    SIDELINK_ASSERT(cipher_ &&
                    EVP_EncryptInit_ex2(cipher_.get(), kCipher, key.data(), nullptr, nullptr) == 1);
  }

  void set_key(const Key& key) override {
    SIDELINK_ASSERT(EVP_EncryptInit_ex2(cipher_.get(), nullptr, key.data(), nullptr, nullptr) == 1);
  }

  void encrypt(const Iv& iv, ByteView clear, std::span<uint8_t> secret, uint8_t* tag_out) override {
    SIDELINK_ASSERT(EVP_EncryptInit_ex2(cipher_.get(), nullptr, nullptr, iv.data(), nullptr) == 1);
    feed(clear, secret, secret.data());
    SIDELINK_ASSERT(finish() &&
                    EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, tag_out) == 1);
  }

  bool decrypt(const Iv& iv, ByteView clear, ByteView secret, const uint8_t* tag,
               uint8_t* plain_out) override {
    SIDELINK_ASSERT(
        EVP_DecryptInit_ex2(cipher_.get(), nullptr, nullptr, iv.data(), nullptr) == 1 &&
        EVP_CIPHER_CTX_ctrl(cipher_.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, const_cast<uint8_t*>(tag)) == 1);
    feed(clear, secret, plain_out);
    if (finish()) return true;
    ERR_clear_error();  // or the thread's next TLS call would take it for its own
    return false;
  }

 private:
  // OpenSSL only authenticates what it is given nowhere to write.
  void feed(ByteView clear, ByteView secret, uint8_t* out) {
    SIDELINK_ASSERT(out != nullptr || secret.empty());
    update(clear, nullptr);
    update(secret, out);
  }

  void update(ByteView in, uint8_t* out) {
    if (in.empty()) return;
    int written = 0;
    SIDELINK_ASSERT(EVP_CipherUpdate(cipher_.get(), out, &written, in.data(), static_cast<int>(in.size())) ==
                    1);
  }

  bool finish() {
    uint8_t unused = 0;  // GCM has no last block to write
    int written = 0;
    return EVP_CipherFinal_ex(cipher_.get(), &unused, &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher_{EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Gcm> make_openssl_gcm(const Key& key) { return std::make_unique<OpenSslGcm>(key); }

}  // namespace sidelink::wire
