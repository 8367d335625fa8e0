// Folders that have parted sign different records under one number, and none of those may hide another.
#include <gtest/gtest.h>

#include "support/known_bug.h"
#include "wire/fleet.h"

namespace sidelink::wire {
namespace {

constexpr WallTime kNow{1'800'000'000s};

// As a car does, which deals with that member. Gives how many records it took.
int ask(Trust& car, const Trust& relay, const Credential& member) {
  const std::array dealings{Concerns::Member{member.role, member.id, member.serial}};
  int taken = 0;
  for (; const auto news = relay.news_for(car.concerns(dealings)); ++taken) {
    if (car.apply_revocations(*news)) continue;
    ADD_FAILURE() << "the relay offers a record that the car cannot take";
    break;
  }
  return taken;
}

Trust merged(Trust one, const Trust& other) {
  one.catch_up_with(other);
  return one;
}

// An operator has revoked car 3, and then cars 9, 10 and 11 in an older copy of the city file.
struct Fork : testing::Test {
  Fork() {
    fleet.revoke(Role::kCar, 3, kNow);
    for (const uint32_t id : {9, 10, 11}) longer.revoke(Role::kCar, id, kNow + 1s);
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
  Credential car_3 = fleet.issue(Role::kCar, 3, entropy).credential;
  Credential car_9 = fleet.issue(Role::kCar, 9, entropy).credential;
  Fleet longer = fleet;
};

TEST_F(Fork, ACarThatFollowedAnotherChainMissesNoRevocation) {
  Trust car = longer.trust();
  for (const uint32_t id : {9, 10}) fleet.revoke(Role::kCar, id, kNow + 2s);
  ASSERT_EQ(car.revocation_version(), fleet.trust().revocation_version());
  EXPECT_FALSE(merged(car, fleet.trust()).accepts(car_3, kNow));
  EXPECT_EQ(ask(car, fleet.trust(), car_3), 1);
  EXPECT_FALSE(car.accepts(car_3, kNow));
}

TEST_F(Fork, ANewFleetKeyInOneHidesNothingOfEither) {
  longer.rotate_key(entropy);
  const Credential car_5 = longer.issue(Role::kCar, 5, entropy).credential;
  longer.revoke(Role::kCar, 5, kNow + 2s);
  for (const Trust& relay : {merged(fleet.trust(), longer.trust()), merged(longer.trust(), fleet.trust())}) {
    for (Trust car : {fleet.trust(), longer.trust()}) {
      for (const Credential& stolen : {car_3, car_5, car_9}) {
        ask(car, relay, stolen);
        EXPECT_TRUE(car.revoked(Role::kCar, stolen.id, stolen.serial));
      }
      EXPECT_TRUE(car.accepts(longer.issue(Role::kCar, 5, entropy).credential, kNow));
    }
  }
}

TEST_F(Fork, TwoNewFleetKeysBothServeUntilTheNextRotationEnds) {
  fleet.rotate_key(entropy);
  longer.rotate_key(entropy);
  const Credential ours = fleet.issue(Role::kCar, 5, entropy).credential;
  const Credential theirs = longer.issue(Role::kCar, 6, entropy).credential;
  Fleet both(fleet.keys(), merged(fleet.trust(), longer.trust()));
  EXPECT_TRUE(both.trust().issued(ours) && both.trust().issued(theirs));
  both.rotate_key(entropy);
  both.retire_old_keys();
  EXPECT_FALSE(both.trust().issued(ours) || both.trust().issued(theirs));
}

TEST_F(Fork, KeysFromAFolderThatMissedTheirMembersRevocationAreVoid) {
  EXPECT_FALSE(fleet.trust().issued(longer.issue(Role::kCar, 3, entropy).credential));
}

TEST_F(Fork, AFileThatRepeatsOnlyOneSideStillLacksSomething) {
  fleet.revoke(Role::kCar, std::array{9U, 10U, 11U}, kNow + 2s);
  EXPECT_FALSE(fleet.trust().extends(longer.trust()));
}

TEST(Forks, AnyHistoriesMergeInAnyOrderAndACarOnAnyOfThemLearnsWhatItNeeds) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    SeededEntropy entropy(seed);
    std::vector folders{Fleet(entropy)};
    std::vector<Credential> issued, stolen;
    for (WallTime now = kNow; now < kNow + 80s; now += 2s) {
      Fleet& folder = folders[entropy.next() % folders.size()];
      const auto id = static_cast<uint32_t>(entropy.next() % 4);
      const uint64_t deed = entropy.next() % 20;
      if (deed < 8) {
        issued.push_back(folder.issue(Role::kCar, id, entropy).credential);
      } else if (deed < 15) {
        folder.revoke(Role::kCar, id, now);
        std::ranges::copy_if(issued, std::back_inserter(stolen),
                             [&](const auto& each) { return each.id == id; });
      } else if (deed < 17) {
        deed == 15 ? folder.rotate_key(entropy) : folder.retire_old_keys();
      } else {
        folders.push_back(folder);
      }
    }
    Trust relay = folders.front().trust(), other = folders.back().trust();
    for (size_t i = 0; i < folders.size(); ++i) {
      relay = merged(folders[i].trust(), relay);
      other.catch_up_with(folders[folders.size() - 1 - i].trust());
    }
    EXPECT_EQ(relay.keys(), other.keys());
    Trust read_back(relay.root());
    for (const Bytes& record : relay.records()) ASSERT_TRUE(read_back.apply_revocations(record));
    for (const Fleet& folder : folders) {
      Trust car = folder.trust();
      for (const Credential& each : stolen) {
        ask(car, read_back, each);
        EXPECT_TRUE(car.revoked(Role::kCar, each.id, each.serial) &&
                    other.revoked(Role::kCar, each.id, each.serial));
        EXPECT_EQ(car.keys(), relay.keys());
      }
    }
  }
}

// A thief has the fleet's first key, which the operator has retired.
struct Theft : testing::Test {
  Theft() {
    fleet.rotate_key(entropy);
    fleet.retire_old_keys();
    honest = fleet.issue(Role::kCar, 1, entropy).credential;
  }

  std::array<Trust, 2> in_either_order() const {
    return {merged(fleet.trust(), thief.trust()), merged(thief.trust(), fleet.trust())};
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
  Fleet thief = fleet;
  Credential honest;
};

TEST_F(Theft, NoKeyThatARetiredOneAddsComesIntoForce) {
  for (int generation = 1; generation <= 3; ++generation) {
    thief.rotate_key(entropy);
    const Credential forged = thief.issue(Role::kOperator, 9, entropy).credential;
    for (const Trust& member : in_either_order())
      EXPECT_TRUE(member.issued(honest) && !member.issued(forged));
  }
}

TEST_F(Theft, AMemberThatIsToldOfTwoKeysWhichRetireEachOtherBelievesNeither) {
  thief.rotate_key(entropy);
  thief.retire_old_keys();
  const Credential forged = thief.issue(Role::kOperator, 9, entropy).credential;
  for (const Trust& member : in_either_order()) EXPECT_FALSE(member.issued(honest) || member.issued(forged));
}

TEST_F(Theft, ACarStoresTheRetirementEvenIfItsCityFileHasIt) {
  Trust car = thief.trust();
  for (const Bytes& record : fleet.trust().records(fleet.trust())) car.apply_revocations(record);
  EXPECT_EQ(car.keys(), fleet.trust().keys());
}

// The operator may have signed the same bytes in another folder, before the rotation.
TEST_F(Theft, KnownBugACarBelievesARetiredKeysRevocationFromItsRelay) {
  thief.revoke(Role::kCar, 1, kNow);
  Trust car = fleet.trust();
  EXPECT_FALSE(car.apply_revocations(thief.trust().records().back(), Trust::Bearer::kAnyone));
  EXPECT_EQ(ask(car, thief.trust(), honest), 1);
  known_bug([&] { EXPECT_TRUE(car.issued(honest)); });
}

TEST(KnownBug, AnOldFolderWithASlowClockMissesKeysThatFollowedARevocation) {
  SeededEntropy entropy(1);
  Fleet fleet(entropy);
  Fleet backup = fleet;
  fleet.revoke(Role::kCar, 1, kNow);
  const Credential stolen = fleet.issue(Role::kCar, 1, entropy).credential;
  backup.revoke(Role::kCar, 1, kNow - 1h);
  known_bug([&] { EXPECT_FALSE(merged(fleet.trust(), backup.trust()).issued(stolen)); });
  EXPECT_FALSE(backup.trust().extends(fleet.trust())) << "so every relay tells the operator to start again";
}

TEST(Concerns, ACarLearnsOfMoreRotationsThanItsQuestionCanName) {
  SeededEntropy entropy(1);
  Fleet fleet(entropy);
  Trust car = fleet.trust();
  for (size_t i = 0; i < Concerns::kKeyRecordsMax; ++i) {
    fleet.rotate_key(entropy);
    fleet.revoke(Role::kCar, 100);
    fleet.retire_old_keys();
  }
  EXPECT_EQ(ask(car, fleet.trust(), {}), 2 * Concerns::kKeyRecordsMax);
  EXPECT_EQ(car.keys(), fleet.trust().keys());
}

}  // namespace
}  // namespace sidelink::wire
