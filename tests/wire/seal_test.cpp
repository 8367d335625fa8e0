#include "wire/seal.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <set>

#include "base/random.h"

namespace sidelink::wire {
namespace {

Bytes sealed_by_evp(const Key& key, Bytes text, int clear_bytes, uint64_t nonce) {
  Bytes iv(4);
  ByteWriter(iv).put(nonce);
  const int secret_bytes = static_cast<int>(text.size()) - clear_bytes;
  text.resize(text.size() + kTagBytes);
  uint8_t* secret = &text[clear_bytes];
  EVP_CIPHER_CTX* context = EVP_CIPHER_CTX_new();
  int written = 0;
  EVP_EncryptInit(context, EVP_aes_128_gcm(), key.data(), iv.data());
  EVP_EncryptUpdate(context, nullptr, &written, text.data(), clear_bytes);
  EVP_EncryptUpdate(context, secret, &written, secret, secret_bytes);
  EVP_EncryptFinal(context, secret, &written);
  EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagBytes, secret + secret_bytes);
  EVP_CIPHER_CTX_free(context);
  return text;
}

class EachGcm : public testing::TestWithParam<MakeGcm> {
 protected:
  void SetUp() override {
    if (!GetParam()(Key{})) GTEST_SKIP() << "this build or processor lacks it";
  }
};

INSTANTIATE_TEST_SUITE_P(Sealer, EachGcm, testing::Values(make_openssl_gcm, make_vector_gcm),
                         [](const auto& each) { return each.index == 0 ? "OpenSsl" : "Vector"; });

TEST_P(EachGcm, MatchesOpenSslsOwnGcmAtEveryLength) {
  SeededEntropy random(1);
  Key key{};
  random.fill(key);
  Sealer sealer(key, GetParam());
  for (size_t size = 0; size < 4400; ++size) {
    Bytes plain(size);
    random.fill(plain);
    const size_t clear_bytes = size % 5 == 0 ? size : random.next() % std::min<size_t>(size + 1, 70);
    const uint64_t nonce = random.next();
    Bytes out(3 + size);
    std::ranges::copy(plain, out.begin() + 3);
    sealer.seal(out, 3, clear_bytes, nonce);
    const Bytes sealed(out.begin() + 3, out.end());
    ASSERT_EQ(sealed, sealed_by_evp(key, plain, clear_bytes, nonce)) << size;
    Bytes opened(size - clear_bytes);
    ASSERT_TRUE(sealer.open(sealed, clear_bytes, nonce, opened.data()));
    ASSERT_EQ(opened, Bytes(plain.begin() + clear_bytes, plain.end()));
  }
}

// They differ in one byte, and are more than a thread keeps ready.
TEST_P(EachGcm, KeepsManyKeysApartInAnyOrder) {
  SeededEntropy random(2);
  std::vector<Key> keys(3 * sizeof(Key));
  for (size_t i = 0; i < keys.size(); ++i) keys[i][i % sizeof(Key)] = static_cast<uint8_t>(i);
  for (uint64_t nonce = 0; nonce < 2000; ++nonce) {
    const Key& key = keys[random.next() % (1 + nonce % keys.size())];
    Sealer sealer(key, nonce % 7 == 0 ? make_openssl_gcm : GetParam());
    Bytes plain(100), opened(60);
    random.fill(plain);
    const Bytes expected = sealed_by_evp(key, plain, 40, nonce);
    if (nonce % 2 == 0) {
      ASSERT_TRUE(sealer.open(expected, 40, nonce, opened.data())) << nonce;
    } else {
      sealer.seal(plain, 0, 40, nonce);
      ASSERT_EQ(plain, expected) << nonce;
    }
  }
}

TEST_P(EachGcm, RefusesEveryFlippedBitAndEveryCut) {
  Sealer sealer(Key{1}, GetParam());
  Bytes sealed(60, 5);
  sealer.seal(sealed, 0, 20, 9);
  Bytes plain(60);
  for (size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes changed = sealed;
    changed[bit / 8] ^= 1 << bit % 8;
    EXPECT_FALSE(sealer.open(changed, 20, 9, plain.data())) << bit;
  }
  for (size_t size = 0; size < sealed.size(); ++size)
    EXPECT_FALSE(sealer.open(ByteView(sealed).first(size), 20, 9, plain.data())) << size;
  EXPECT_FALSE(sealer.open(sealed, 21, 9, plain.data()));
  EXPECT_FALSE(sealer.open(sealed, 20, 10, plain.data()));
  EXPECT_FALSE(Sealer(Key{2}, GetParam()).open(sealed, 20, 9, plain.data()));
  Sealer moved = std::move(sealer);
  EXPECT_TRUE(moved.open(sealed, 20, 9, plain.data()));
}

TEST(ReplayWindow, AgreesWithASetOfEverythingSeen) {
  for (const uint32_t start : {0U, UINT32_MAX - 400'000}) {
    SeededEntropy random(start);
    ReplayWindow window;
    std::set<uint32_t> seen;
    uint32_t newest = 0;
    for (int step = 0; step < 100'000; ++step) {
      const int64_t reach = step % 500 == 0 ? 3000 : 30;
      const int64_t drawn = std::max(newest, start) + reach - static_cast<int64_t>(random.next() % 1200);
      const auto counter = static_cast<uint32_t>(std::clamp<int64_t>(drawn, 0, UINT32_MAX));
      const bool too_old = int64_t{newest} - counter >= ReplayWindow::kWidth;
      ASSERT_EQ(window.fresh(counter), !too_old && !seen.contains(counter)) << counter;
      window.mark(counter);
      seen.insert(counter);
      newest = std::max(newest, counter);
    }
  }
}

}  // namespace
}  // namespace sidelink::wire
