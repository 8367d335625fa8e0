// What a change of the stream's key costs the receivers that stay.
#include <set>

#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct KeyChange : TripTest, testing::WithParamInterface<int> {};

TEST_P(KeyChange, EachLostNoticeCostsOneFrame) {
  begin();
  int lost = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    if (listener != kNear || datagram.kind() != Kind::kNotice || lost == GetParam()) return true;
    const wire::DirectDatagram notice = wire::parse_direct(datagram.bytes).value();
    if (notice.receiver != kNear || !wire::parse_notice(notice.body).value().rejoin) return true;
    ++lost;
    return false;
  };
  trip->fleet.revoke(wire::Role::kCar, raw(kFar));
  trip->publish();
  EXPECT_LE(trip->run_counting_missed(6s, {kNear}), GetParam() + 2);
  EXPECT_EQ(lost, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Notices, KeyChange, testing::Values(1, 10));

// The far car has had the key, and has stopped watching.
struct KeyChanges : TripTest {
  void SetUp() override {
    begin();
    trip->car(kFar).unwatch(kSender, trip->now());
    trip->add_car(CarId{4}, kSender, SiteId{0});
    trip->run(2s);
  }

  // Runs until the sender says that its key has changed.
  void revoke() {
    bool changed = false;
    trip->drops = [&](const Datagram& datagram) {
      if (datagram.kind() == Kind::kNotice)
        changed |= wire::parse_notice(wire::parse_direct(datagram.bytes).value().body).value().rejoin;
      return false;
    };
    trip->fleet.revoke(wire::Role::kCar, raw(kFar));
    trip->publish();
    for (const Instant end = trip->now() + 3s; !changed && trip->now() < end;) trip->run(1ms);
    trip->drops = [](const Datagram&) { return false; };
    ASSERT_TRUE(changed);
  }
};

TEST_F(KeyChanges, AViewerThatTheSenderCannotHearGetsTheNewKey) {
  trip->hears = [](CarId listener, const Datagram& datagram) {
    return listener != kSender || Street::car_at(datagram.from) != kNear;
  };
  ASSERT_EQ(trip->run_counting_missed(8s, {kNear}), 0);
  ASSERT_NO_FATAL_FAILURE(revoke());
  trip->run(3s);
  ASSERT_EQ(trip->run_counting_missed(1s, {CarId{4}}), 0);
  EXPECT_EQ(trip->run_counting_missed(5s, {kNear}), 0);
}

// Another car could be passing it the packets.
TEST_F(KeyChanges, AViewerThatHearsNoDirectNoticeGetsTheNewKeyOverCellular) {
  trip->hears = [](CarId listener, const Datagram& datagram) {
    return listener != kNear || datagram.kind() == Kind::kVideo;
  };
  ASSERT_EQ(trip->run_counting_missed(3s, {kNear}), 0);
  ASSERT_NO_FATAL_FAILURE(revoke());
  trip->run(1s);
  EXPECT_EQ(trip->run_counting_missed(3s, {kNear}), 0);
}

TEST_F(KeyChanges, AViewerInABurstKeepsItsPlace) {
  const CarId waiting{6};
  for (const CarId car : {CarId{5}, waiting}) {
    trip->add_car(car, kSender, SiteId{0});
    trip->run(2s);
  }
  ASSERT_EQ(trip->run_counting_missed(1s, {kNear}), 0);
  ASSERT_EQ(trip->car(waiting).watch_state(kSender), car::WatchState::kRefusedFull);
  trip->hears = [](CarId listener, const Datagram&) { return listener != kNear; };
  ASSERT_NO_FATAL_FAILURE(revoke());
  trip->run(1300ms);
  trip->hears = [](CarId, const Datagram&) { return true; };
  ASSERT_EQ(trip->run_counting_missed(4s, {CarId{4}, CarId{5}}), 0);
  EXPECT_EQ(trip->frames_shown(waiting), 0);
  EXPECT_EQ(trip->run_counting_missed(1s, {kNear}), 0);
}

TEST_F(KeyChanges, AViewerThatMissesEveryRepeatGetsTheKeyWithItsNextNotice) {
  trip->hears = [](CarId listener, const Datagram&) { return listener != kNear; };
  ASSERT_NO_FATAL_FAILURE(revoke());
  trip->run(7s);
  trip->hears = [](CarId, const Datagram&) { return true; };
  EXPECT_LE(trip->run_counting_missed(2s, {kNear}), 4);
}

// Each notice is encrypted afresh, so one key in clear would show as the same bytes again.
TEST_F(KeyChanges, TheKeyIsNeverOnTheAirInClear) {
  ASSERT_NO_FATAL_FAILURE(revoke());
  std::multiset<wire::Key> seen;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() != Kind::kNotice) return false;
    const auto key = wire::parse_notice(wire::parse_direct(datagram.bytes).value().body).value().key;
    if (key) seen.insert(*key);
    return false;
  };
  trip->run(1s);
  ASSERT_GT(seen.size(), 30);
  for (const wire::Key& each : seen) EXPECT_EQ(seen.count(each), 1);
}

}  // namespace
}  // namespace sidelink::test
