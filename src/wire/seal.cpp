#include "wire/seal.h"

#include <endian.h>
#include <openssl/crypto.h>

#include <bit>
#include <cstring>

#include "base/result.h"

namespace sidelink::wire {
namespace {

Gcm::Iv iv_of(uint64_t nonce) {
  Gcm::Iv iv{};
  const uint64_t big_endian = htobe64(nonce);
  std::memcpy(&iv[iv.size() - sizeof big_endian], &big_endian, sizeof big_endian);
  return iv;
}

class ReadyKeys {
 public:
  ReadyKeys() = default;
  ReadyKeys(const ReadyKeys&) = delete;
  ReadyKeys& operator=(const ReadyKeys&) = delete;
  ~ReadyKeys() {
    for (Ready& each : ready_) OPENSSL_cleanse(each.key.data(), sizeof each.key);
  }

  Gcm& find(const Key& key, MakeGcm make) {
    const auto words = std::bit_cast<Words>(key);
    for (const Ready& each : ready_)
      if (((each.key[0] ^ words[0]) | (each.key[1] ^ words[1])) == 0 && each.make == make) return *each.gcm;
    Ready& oldest = ready_[made_++ % ready_.size()];
    if (oldest.make == make)
      oldest.gcm->set_key(key);
    else
      oldest.gcm = make(key);
    oldest.key = words;
    oldest.make = make;
    return *oldest.gcm;
  }

 private:
  using Words = std::array<uint64_t, 2>;
  struct Ready {
    Words key{};
    MakeGcm make = nullptr;
    std::unique_ptr<Gcm> gcm;
  };

  std::array<Ready, 8> ready_;  // a frame's packets pass a relay under up to four keys
  size_t made_ = 0;
};

}  // namespace

Sealer::~Sealer() { OPENSSL_cleanse(key_.data(), key_.size()); }

Gcm& Sealer::gcm() const {
  thread_local ReadyKeys keys;
  return keys.find(key_, make_gcm_);
}

void Sealer::seal(Bytes& out, size_t start, size_t clear_bytes, uint64_t nonce) {
  SIDELINK_ASSERT(start + clear_bytes <= out.size());
  const size_t secret_bytes = out.size() - start - clear_bytes;
  out.resize(out.size() + kTagBytes);
  uint8_t* secret = &out[start + clear_bytes];
  gcm().encrypt(iv_of(nonce), {&out[start], clear_bytes}, {secret, secret_bytes}, secret + secret_bytes);
}

bool Sealer::open(ByteView sealed, size_t clear_bytes, uint64_t nonce, uint8_t* plain_out) {
  if (sealed.size() < kTagBytes || sealed.size() - kTagBytes < clear_bytes) return false;
  const ByteView secret = sealed.subspan(clear_bytes, sealed.size() - clear_bytes - kTagBytes);
  return gcm().decrypt(iv_of(nonce), sealed.first(clear_bytes), secret, sealed.last(kTagBytes).data(),
                       plain_out);
}

void ReplayWindow::mark(uint32_t counter) {
  if (counter > newest_) {
    const uint32_t steps = std::min(counter / 64 - newest_ / 64, kWords);
    for (uint32_t i = 0; i < steps; ++i) seen_[(counter / 64 - i) % kWords] = 0;
    newest_ = counter;
  }
  if (newest_ - counter < kWidth) seen_[counter / 64 % kWords] |= uint64_t{1} << counter % 64;
}

}  // namespace sidelink::wire
