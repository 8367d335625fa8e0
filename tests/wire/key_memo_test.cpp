#include "wire/key_memo.h"

#include <gtest/gtest.h>

#include "wire/keys.h"

namespace sidelink::wire {
namespace {

TEST(KeyMemo, AGenuineSignatureVouchesForNoOtherMessageSignerOrSignature) {
  SeededEntropy entropy(1);
  const SigningKeys signer = SigningKeys::generate(entropy);
  const SigningKeys other = SigningKeys::generate(entropy);
  const Signature genuine = signer.sign(bytes_of("offer"));
  Signature damaged = genuine;
  damaged[0] ^= 1;
  const KeyMemo memo;
  for (int turn = 0; turn < 2; ++turn) {
    EXPECT_TRUE(verify(signer.public_key, bytes_of("offer"), genuine));
    EXPECT_FALSE(verify(signer.public_key, bytes_of("offers"), genuine));
    EXPECT_FALSE(verify(other.public_key, bytes_of("offer"), genuine));
    EXPECT_FALSE(verify(signer.public_key, bytes_of("offer"), damaged));
  }
}

TEST(KeyMemo, AgreementsAreAsWithoutItEvenForOneWhoClaimsAnothersKey) {
  SeededEntropy entropy(2);
  const ExchangeKeys car = ExchangeKeys::generate(entropy);
  const ExchangeKeys relay = ExchangeKeys::generate(entropy);
  const ExchangeKeys impostor{ExchangeKeys::generate(entropy).secret, car.public_key};
  const auto agreements = [&] {
    return std::vector{car.agree(relay.public_key), relay.agree(car.public_key),
                       impostor.agree(relay.public_key), car.agree(PublicKey{})};
  };
  const auto expected = agreements();
  ASSERT_NE(expected[0], expected[2]);
  const KeyMemo memo;
  EXPECT_EQ(agreements(), expected);
  EXPECT_EQ(agreements(), expected);
}

}  // namespace
}  // namespace sidelink::wire
