#include "node/relay/checked_cars.h"

#include <gtest/gtest.h>

#include <bit>
#include <fstream>

#include "base/file.h"
#include "relay/known_cars.h"
#include "support/scratch_folder.h"
#include "wire/fleet.h"

namespace sidelink::node {
namespace {

using wire::Role;

constexpr WallTime kWall{std::chrono::days{20'000}};

struct CheckedCarsFile : testing::Test {
  // One run of a relay.
  struct Life {
    explicit Life(const CheckedCarsFile& test)
        : config{.identity = test.identity,
                 .city = std::make_shared<wire::City>(wire::City{.trust = test.fleet.trust()}),
                 .commons = std::make_shared<relay::Commons>()},
          file(test.folder.path(), config.commons),
          loaded(file.load(config.identity, config.city->trust, kWall)) {}

    void check(const wire::Identity& car) {
      ASSERT_TRUE(cars.work_ahead(CarId{car.credential.id}, car.credential));
    }
    void save() { ASSERT_TRUE(file.save(config.identity, config.city->trust)); }

    relay::Config config;
    CheckedCars file;
    size_t loaded;
    relay::KnownCars cars{config, kWall};
  };

  wire::Identity car(uint32_t id) { return fleet.issue(Role::kCar, id, entropy, kWall + 24h); }

  // Each in a block of its own.
  void check_and_save(uint32_t first, uint32_t last) {
    Life life(*this);
    for (uint32_t id = first; id <= last; ++id) {
      life.check(car(id));
      life.save();
    }
  }

  SeededEntropy entropy{1};
  wire::Fleet fleet{entropy};
  wire::Identity identity = fleet.issue(Role::kRelay, 0, entropy);
  ScratchFolder folder;
  const std::filesystem::path path = folder / "checked-cars";
};

TEST_F(CheckedCarsFile, LetsTheNextRunOpenTheirAttachesWithNoPublicKeyWork) {
  const wire::Identity sender = car(7);
  Life first(*this);
  first.check(sender);
  first.save();
  const Life next(*this);
  EXPECT_TRUE(next.cars.is_ready(sender.credential));
  const wire::Attach attach{.car = CarId{7}};
  const auto secret = wire::PairSecret::agree(sender.exchange_keys(), identity.credential.exchange_key);
  EXPECT_TRUE(
      next.cars.sealed_by_known_keys(attach, secret.value().write_attach(StreamId{1}, {}, {}, attach)));
  const auto shared = std::bit_cast<std::array<char, sizeof(wire::PairSecret)>>(secret.value());
  EXPECT_EQ(read_file(path).value().find(shared.data(), 0, shared.size()), std::string::npos);
}

TEST_F(CheckedCarsFile, GivesNoCarThatWasRevokedAndNoneToAnotherKeyOrFleet) {
  check_and_save(1, 3);
  fleet.revoke(Role::kCar, 2);
  EXPECT_EQ(Life(*this).loaded, 2);
  const wire::Identity own = std::exchange(identity, fleet.issue(Role::kRelay, 0, entropy));
  EXPECT_EQ(Life(*this).loaded, 0);
  identity = own;
  fleet = wire::Fleet(entropy);
  EXPECT_EQ(Life(*this).loaded, 0);
}

TEST_F(CheckedCarsFile, KeepsWhatComesBeforeAnyDamageAndIsWholeAgainAfterTheNextSave) {
  check_and_save(1, 3);
  const std::string sound = read_file(path).value();
  for (size_t place = 0; place < sound.size(); place += 7) {
    std::string damaged = sound.substr(0, place % 2 == 0 ? place : sound.size());
    if (place % 2 == 1) damaged[place] ^= 0x10;
    std::ofstream(path, std::ios::binary) << damaged;
    const size_t before = place / (sound.size() / 3);
    ASSERT_EQ(Life(*this).loaded, before) << place;
    check_and_save(4, 4);
    ASSERT_EQ(Life(*this).loaded, before + 1) << place;
  }
}

TEST_F(CheckedCarsFile, DoesNotGrowWithoutEndAndHasEachCarsLastCredential) {
  wire::Identity last;
  Life life(*this);
  for (int count = 0; count < 2500; ++count) {
    life.check(last = car(1));
    life.save();
  }
  EXPECT_LT(std::filesystem::file_size(path), 1100 * 210);
  EXPECT_TRUE(Life(*this).cars.is_ready(last.credential));
}

}  // namespace
}  // namespace sidelink::node
