// What a change of the stream's key costs the receivers that stay.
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

}  // namespace
}  // namespace sidelink::test
