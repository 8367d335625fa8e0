#include "wire/deposit.h"

#include <gtest/gtest.h>

#include "wire/hex.h"

namespace sidelink::wire {
namespace {

// Car 4 of tests/programs/version-8 keeps it on its disk for car 5.
TEST(Deposit, OneThatRelease070StoredIsStillBelieved) {
  const Bytes root = hex("845cc14832b105b635ef2ce15d42c1adf0d44587310085ea5d02a1f9eb2cb6ba");
  const Bytes stored = hex(
      "759836b62fe2c9e2d5543e8aabfec2f2c2c46c57bdf74739454514c61bf503e329d9700dfdaabd2fae99add724392eaba29f"
      "6dc5ea5351069e6e7860e21d7a2e510000000005000000006bba027a00f7a0bc10e6fa921ed1278e9b0f42913a9dbd2e20bf"
      "67ea30c1eb4f7ce54bcedd4e2d288ce63258c5967b6b1c0019a5b5a13ee2dd0c68be84171012781a7e110fddb0be817b071d"
      "5f0000002300000401515cebd0413748680001a3088c0101515cebd0413748680002b624ad8f0201515cebd0413748680000"
      "b70acf0413515cebd0413748680002ac64449b3faceb6500ad8f02c61942150d4ef00f933cd3f64940c000a4924f3219be06"
      "f30cd9145594bc0202bc3b6145182a619db31a95db98556b6173af343cf0050a4546b77c9dbab8f601");
  const Trust trust(FleetKey{0, ByteReader(root).get_array<sizeof(PublicKey)>()});
  const Deposit deposit = check_deposit(stored, trust, WallTime{}).value_or(Deposit());
  EXPECT_EQ(deposit.car, CarId{5});
  ASSERT_EQ(deposit.entries.size(), 4);
  EXPECT_EQ(deposit.entries.front().up, 1059);
  EXPECT_EQ(deposit.entries.front().down, 140);
}

}  // namespace
}  // namespace sidelink::wire
