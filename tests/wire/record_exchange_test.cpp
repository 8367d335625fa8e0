#include "wire/record_exchange.h"

#include <gtest/gtest.h>

#include "wire/direct.h"
#include "wire/fleet.h"

namespace sidelink::wire {
namespace {

struct Exchange : testing::Test {
  Exchange() {
    for (uint32_t id = 0; id < 50; ++id) fleet.revoke(Role::kCar, id);
    trusts[1] = fleet.trust();
  }

  // How many datagrams pass before both fall silent.
  int talk(size_t first, Instant now = {}, bool close = true) {
    const size_t other = 1 - first;
    std::optional<Bytes> datagram = cars[first].begin({}, CarId(other), close, now);
    int count = 0;
    for (size_t to = other; datagram && count < 100; to = 1 - to, ++count) {
      EXPECT_EQ(datagram->size(), kRecordsDatagramBytes);
      EXPECT_FALSE(RecordExchange(CarId{7}, trusts[to], dealings).on_datagram(*datagram));
      datagram = cars[to].on_datagram(*datagram);
    }
    return count;
  }

  SeededEntropy entropy{1};
  Fleet fleet{entropy};
  std::array<Trust, 2> trusts{fleet.trust(), Trust()};
  RecordExchange::Members dealings{{Role::kCar, 20}, {Role::kCar, 40}, {Role::kCar, 60}};
  std::array<RecordExchange, 2> cars{RecordExchange(CarId{0}, trusts[0], dealings),
                                     RecordExchange(CarId{1}, trusts[1], dealings)};
};

TEST_F(Exchange, TheCarThatIsBehindCanBeginIt) {
  EXPECT_EQ(talk(0), 6);
  EXPECT_EQ(trusts[0].record_count(), 2);
  EXPECT_TRUE(trusts[0].revoked(Role::kCar, 20, 0) && trusts[0].revoked(Role::kCar, 40, 0));
  EXPECT_EQ(talk(1), 2);
}

TEST_F(Exchange, TheCarThatIsAheadCanBeginIt) {
  EXPECT_EQ(talk(1), 7);
  EXPECT_EQ(trusts[0].record_count(), 2);
}

TEST_F(Exchange, ConcernsThatDoNotFitAreLeftOffTheEnd) {
  for (uint32_t id = 0; id < 100; ++id) dealings.push_back({Role::kCar, UINT32_MAX - id, UINT32_MAX});
  EXPECT_EQ(talk(0), 6);
}

TEST_F(Exchange, WithAnotherFleetItEndsAtOnceAndIsSeldomTried) {
  trusts[0] = Fleet(entropy).trust();
  EXPECT_EQ(talk(0), 2);
  EXPECT_FALSE(cars[0].begin({}, CarId{5}, true, Instant{400ms}));
  EXPECT_EQ(talk(0, Instant{1900ms}), 0);
  EXPECT_EQ(talk(0, Instant{2s}), 2);
  EXPECT_EQ(talk(0, Instant{3s}, false), 2);
  EXPECT_EQ(talk(0, Instant{7s}, false), 0);
  EXPECT_EQ(trusts[0].record_count(), 0);
}

TEST_F(Exchange, WhoeverHasAnOldFleetKeyCanNeitherRevokeNorAddAKey) {
  Fleet thief = fleet;
  fleet.rotate_key(entropy);
  trusts[0] = fleet.trust();
  thief.revoke(Role::kCar, 60);
  for (const Instant now : {Instant{}, Instant{5s}}) {
    trusts[1] = thief.trust();
    talk(0, now);
    EXPECT_TRUE(fleet.trust().extends(trusts[0]));
    thief.rotate_key(entropy);
  }
}

}  // namespace
}  // namespace sidelink::wire
