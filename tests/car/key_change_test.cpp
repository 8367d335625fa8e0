// What a change of the stream's key costs the receivers that stay.
#include "support/known_bug.h"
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
struct KnownBugOfKeyChanges : TripTest {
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

TEST_F(KnownBugOfKeyChanges, OneBlanksAViewerThatTheSenderCannotHear) {
  trip->hears = [](CarId listener, const Datagram& datagram) {
    return listener != kSender || Street::car_at(datagram.from) != kNear;
  };
  ASSERT_EQ(trip->run_counting_missed(8s, {kNear}), 0);
  ASSERT_NO_FATAL_FAILURE(revoke());
  trip->run(3s);
  ASSERT_EQ(trip->run_counting_missed(1s, {CarId{4}}), 0);
  const size_t missed = trip->run_counting_missed(5s, {kNear});
  known_bug([&] { EXPECT_EQ(missed, 0); });
}

TEST_F(KnownBugOfKeyChanges, OneGivesAwayThePlaceOfAViewerInABurst) {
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
  known_bug([&] {
    EXPECT_EQ(trip->frames_shown(waiting), 0);
    EXPECT_EQ(trip->car(kNear).watch_state(kSender), car::WatchState::kWatching);
  });
}

}  // namespace
}  // namespace sidelink::test
