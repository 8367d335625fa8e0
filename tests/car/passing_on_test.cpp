// The limits on what receivers pass on to each other.
#include <random>

#include "car/common/config.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct PassingOn : TripTest {
  static constexpr CarId kLast{4};

  void start(double airtime_share = 1) {
    Plan plan = Trip::plan();
    plan.policy->direct_resend = true;
    plan.policy->resend_airtime_share = airtime_share;
    plan.policy->channel.rate_mbps = 54;
    plan.camera.bytes = [](FrameNumber) { return 12'000; };
    plan.camera.floor_bytes_per_s /= 2;
    begin(plan);
    trip->add_car(kLast, kSender, SiteId{0});
    trip->run(1s);
  }

  static bool is_between(CarId one, CarId other, CarId listener, const Datagram& datagram) {
    return std::set{listener, Street::car_at(datagram.from)} == std::set{one, other};
  }

  size_t resends_in(Duration span) {
    const size_t before = trip->sent[Kind::kResend];
    trip->run(span);
    return trip->sent[Kind::kResend] - before;
  }

  std::mt19937 dice{1};
};

TEST_F(PassingOn, DoesNotKeepAReceiverInItsSendersRange) {
  start();
  trip->hears = [](CarId listener, const Datagram& datagram) {
    return !is_between(kSender, kLast, listener, datagram);
  };
  ASSERT_GT(resends_in(14s), 1000);
  EXPECT_EQ(resends_in(3s), 0);
  EXPECT_EQ(trip->car(kLast).watch_state(kSender), car::WatchState::kWaiting);
}

TEST_F(PassingOn, EndsForADroppedReceiverThatStillHearsALittleOfItsSender) {
  start();
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    return !is_between(kSender, kLast, listener, datagram) || (listener == kLast && dice() % 5 == 0);
  };
  trip->drops = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kToRelay && Street::car_at(datagram.from) == kLast;
  };
  ASSERT_GT(resends_in(14500ms), 1000);  // it is dropped after 13 s
  EXPECT_EQ(resends_in(3s), 0);
}

TEST_F(PassingOn, SharesOneCapOnAirtimeWithTheSender) {
  for (const bool helpers_hear_each_other : {true, false}) {
    start(0.05);
    trip->hears = [&](CarId listener, const Datagram& datagram) {
      if (is_between(kNear, kFar, listener, datagram)) return helpers_hear_each_other;
      return !is_between(kSender, kLast, listener, datagram) || dice() % 10 >= 3;
    };
    trip->run(15s);
    const double share = static_cast<double>(trip->bytes_sent[Kind::kResend]) /
                         static_cast<double>(trip->bytes_sent[Kind::kVideo]);
    EXPECT_LE(share, 0.05) << helpers_hear_each_other;
    EXPECT_GT(share, 0.04) << helpers_hear_each_other;
  }
}

}  // namespace
}  // namespace sidelink::test
