// A viewer hears its sender well, while a burst takes most of what it sends.
#include "car/recovery.h"

namespace sidelink::test {
namespace {

using OneWayBurst = Recovery;

// With 86% lost, forty copies all fail one time in 400.
TEST_F(OneWayBurst, LosesFewOfAViewersDeposits) {
  begin();
  for (const uint16_t site : {0, 1}) trip->stop_relay(SiteId(site));
  size_t deposits = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    if (Street::car_at(datagram.from) != kFar) return true;
    if (listener == kSender && datagram.kind() == Kind::kDeposit) ++deposits;
    return trip->entropy.next() % 100 >= 86;
  };
  trip->run(3500ms);
  EXPECT_GE(deposits, 40);
}

TEST_F(Recovery, ASenderDepositsFortyTimesASecondInABurst) {
  begin();
  for (const uint16_t site : {0, 1}) trip->stop_relay(SiteId(site));
  trip->hears = [&](CarId, const Datagram&) { return trip->entropy.next() % 100 >= 86; };
  trip->run(2s);
  size_t deposits = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    const bool is_a_plea = datagram.bytes.size() < sizeof(wire::Signature);
    if (Street::car_at(datagram.from) == kSender && listener == kFar && datagram.kind() == Kind::kDeposit)
      deposits += is_a_plea ? 0 : 1;
    return trip->entropy.next() % 100 >= 86;
  };
  trip->run(2s);
  EXPECT_GE(deposits, 79);
}

TEST_F(OneWayBurst, IsNotAssumedOfAViewerThatIsHeardWell) {
  begin();
  for (const uint16_t site : {0, 1}) trip->stop_relay(SiteId(site));
  size_t deposits = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    if (Street::car_at(datagram.from) == kFar && listener == kSender && datagram.kind() == Kind::kDeposit)
      ++deposits;
    return true;
  };
  trip->run(3500ms);
  EXPECT_GT(deposits, 0);
  EXPECT_LT(deposits, 10);
}

}  // namespace
}  // namespace sidelink::test
