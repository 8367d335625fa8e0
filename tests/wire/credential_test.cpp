#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "wire/fleet.h"

namespace sidelink::wire {
namespace {

constexpr WallTime kNow{1'800'000'000s};

struct Credentials : testing::Test {
  Credential issue(uint32_t id, Role role = Role::kCar) {
    return fleet.issue(role, id, entropy, kNow + 1h).credential;
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
  Trust stale = fleet.trust();
};

TEST_F(Credentials, EveryByteIsSignedEvenOnceTheGenuineOneIsRemembered) {
  const Credential genuine = issue(5);
  ASSERT_TRUE(stale.accepts(genuine, kNow));
  Bytes bytes;
  ByteWriter out(bytes);
  put_credential(out, genuine);
  ASSERT_EQ(bytes.size(), kCredentialBytes);
  for (size_t i = 0; i < bytes.size(); ++i) {
    Bytes changed = bytes;
    changed[i] ^= 1;
    ByteReader in(changed);
    EXPECT_FALSE(stale.accepts(get_credential(in), kNow)) << i;
  }
  EXPECT_FALSE(Trust().accepts(genuine, kNow));
  EXPECT_FALSE(Fleet(entropy).trust().accepts(genuine, kNow));
}

TEST_F(Credentials, ExpiryAllowsForAWrongClockAndRenewalExtendsIt) {
  const Credential credential = issue(5);
  const WallTime last = credential.expiry + kExpiryGrace;
  EXPECT_TRUE(stale.accepts(credential, WallTime{}));
  EXPECT_TRUE(stale.accepts(credential, last));
  EXPECT_FALSE(stale.accepts(credential, last + 1s));
  EXPECT_TRUE(stale.accepts(fleet.renew(credential, last), last + 1s));
}

TEST_F(Credentials, RevocationHitsOnlyThatHoldersEarlierKeys) {
  const Credential stolen = issue(5);
  const Credential other = issue(6);
  const Credential relay = issue(5, Role::kRelay);
  fleet.revoke(Role::kCar, 5);
  EXPECT_FALSE(fleet.trust().accepts(stolen, kNow));
  EXPECT_FALSE(fleet.trust().accepts(fleet.renew(stolen, kExpiryMax), kNow));
  EXPECT_TRUE(fleet.trust().accepts(issue(5), kNow));
  EXPECT_TRUE(fleet.trust().accepts(other, kNow));
  EXPECT_TRUE(fleet.trust().accepts(relay, kNow));
  EXPECT_TRUE(stale.accepts(stolen, kNow));
  stale.catch_up_with(fleet.trust());
  EXPECT_FALSE(stale.still_valid(stolen, kNow));
}

TEST_F(Credentials, RecordsAreSmallAndApplyOnlyWholeAndOnceInAnyOrder) {
  std::vector<uint32_t> ids(100);
  std::iota(ids.begin(), ids.end(), 0);
  fleet.revoke(Role::kCar, ids);
  EXPECT_TRUE(stale.apply_revocations(fleet.trust().records().at(1)));
  EXPECT_EQ(stale.revocation_version(), 0);
  const Bytes first = fleet.trust().records().at(0);
  EXPECT_LE(first.size(), kRevocationBytesMax);
  for (size_t i = 0; i < first.size(); ++i) {
    Bytes changed = first;
    changed[i] ^= 1;
    EXPECT_FALSE(stale.apply_revocations(changed));
    EXPECT_FALSE(stale.apply_revocations(ByteView(first).first(i)));
  }
  EXPECT_FALSE(Trust(Fleet(entropy).trust()).apply_revocations(first));
  EXPECT_TRUE(stale.apply_revocations(first));
  EXPECT_FALSE(stale.apply_revocations(first));
  stale.catch_up_with(fleet.trust());
  for (uint32_t id = 0; id <= 100; ++id) EXPECT_EQ(stale.revoked(Role::kCar, id, 0), id < 100) << id;
}

TEST_F(Credentials, AFleetKeyRotationOverlapsUntilTheOldKeyIsRetired) {
  const Credential old = issue(5);
  Fleet old_key = fleet;
  fleet.rotate_key(entropy);
  const Credential renewed = fleet.renew(old, kExpiryMax);
  EXPECT_FALSE(stale.accepts(renewed, kNow));
  stale.catch_up_with(fleet.trust());
  EXPECT_TRUE(stale.accepts(old, kNow));
  EXPECT_TRUE(stale.accepts(renewed, kNow));

  old_key.revoke(Role::kCar, 1);
  old_key.revoke(Role::kCar, 5);
  EXPECT_FALSE(stale.apply_revocations(old_key.trust().records().back(), Trust::Bearer::kAnyone));

  fleet.retire_old_keys();
  stale.catch_up_with(fleet.trust());
  EXPECT_FALSE(stale.accepts(old, kNow));
  EXPECT_TRUE(stale.accepts(renewed, kNow));
}

TEST_F(Credentials, SignaturesBindTheSignerAndTheMessage) {
  const Identity car = fleet.issue(Role::kCar, 1, entropy);
  const Signature signature = car.sign(Bytes{1});
  EXPECT_TRUE(verify(car.credential, Bytes{1}, signature));
  EXPECT_FALSE(verify(car.credential, Bytes{2}, signature));
  EXPECT_FALSE(verify(issue(2), Bytes{1}, signature));
}

TEST_F(Credentials, ThreadsIssueTheSameIdentitiesAndShareOneJudge) {
  std::array<std::vector<Credential>, 4> accepted;
  std::vector<std::jthread> threads;
  threads.reserve(accepted.size());
  for (std::vector<Credential>& list : accepted) {
    threads.emplace_back([&] {
      SeededEntropy own(2);
      for (uint32_t id = 0; id < 50; ++id) {
        const Credential credential = fleet.issue(Role::kCar, id, own).credential;
        if (stale.accepts(credential, kNow)) list.push_back(credential);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(accepted[0].size(), 50);
  for (const auto& list : accepted) EXPECT_EQ(list, accepted[0]);
}

}  // namespace
}  // namespace sidelink::wire
