// GCM from Intel's ipsec-mb, which uses the vector AES instructions that OpenSSL 3.0 leaves idle
// (journal/sealing.md). Debian has it for x86-64 only.
#include "wire/gcm.h"

#ifdef SIDELINK_IPSEC_MB
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/result.h"

namespace sidelink::wire {
namespace {

// The library's functions for this processor, or null if it has no vector AES.
const IMB_MGR* find_functions() {
  IMB_MGR* functions = alloc_mb_mgr(0);
  SIDELINK_ASSERT(functions != nullptr);
  if ((functions->features & IMB_FEATURE_VAES) == 0) {
    free_mb_mgr(functions);
    return nullptr;
  }
  init_mb_mgr_auto(functions, nullptr);
  SIDELINK_ASSERT(imb_get_errno(functions) == 0);
  return functions;
}

class VectorGcm final : public Gcm {
 public:
  VectorGcm(const IMB_MGR* functions, const Key& key) : functions_(functions) { set_key(key); }
  ~VectorGcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }

  void set_key(const Key& key) override { IMB_AES128_GCM_PRE(functions_, key.data(), &keys_); }

  void encrypt(const Iv& iv, ByteView clear, std::span<uint8_t> secret, uint8_t* tag_out) override {
    gcm_context_data scratch;
    IMB_AES128_GCM_ENC(functions_, &keys_, &scratch, secret.data(), secret.data(), secret.size(), iv.data(),
                       clear.data(), clear.size(), tag_out, kTagBytes);
  }

  bool decrypt(const Iv& iv, ByteView clear, ByteView secret, const uint8_t* tag,
               uint8_t* plain_out) override {
    // Given nowhere to write, the library would return without computing a tag.
    SIDELINK_ASSERT(plain_out != nullptr || secret.empty());
    gcm_context_data scratch;
    std::array<uint8_t, kTagBytes> genuine;
    IMB_AES128_GCM_DEC(functions_, &keys_, &scratch, plain_out, secret.data(), secret.size(), iv.data(),
                       clear.data(), clear.size(), genuine.data(), kTagBytes);
    return CRYPTO_memcmp(genuine.data(), tag, kTagBytes) == 0;
  }

 private:
  const IMB_MGR* functions_;
  alignas(64) gcm_key_data keys_;
};

}  // namespace

std::unique_ptr<Gcm> make_vector_gcm(const Key& key) {
  static const IMB_MGR* const kFunctions = find_functions();
  return kFunctions == nullptr ? nullptr : std::make_unique<VectorGcm>(kFunctions, key);
}

}  // namespace sidelink::wire
#else
std::unique_ptr<sidelink::wire::Gcm> sidelink::wire::make_vector_gcm(const Key& /*key*/) { return nullptr; }
#endif
