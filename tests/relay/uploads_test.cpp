// What a sender uploads when its receivers use different relays.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct Uploads : TripTest {};

TEST_F(Uploads, GoToEachRelayOnceThoughARequestForAnotherComesBetween) {
  constexpr CarId kLast{4};
  trip.emplace();
  trip->add_car(kLast, kSender, SiteId{0});
  std::map<std::pair<FrameNumber, uint16_t>, int> uploads;  // by the relay's port
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kUpload) ++uploads[{packet_in(datagram).value().frame, datagram.to.port}];
    const CarId car = Street::car_at(datagram.from);
    return datagram.kind() == Kind::kProbeUp &&
           datagram.to != Street::address_of(SiteId(car == kFar ? 1 : 0));
  };
  trip->extra_delay = [&](const Datagram& datagram) {
    const CarId car = Street::car_at(datagram.from);
    return datagram.kind() != Kind::kFeedback || car == kNear ? 0ms : car == kFar ? 2ms : 4ms;
  };
  trip->run(6s);
  lose_a_packet_of_every(10);
  EXPECT_EQ(trip->run_counting_missed(3s, {kNear, kFar, kLast}), 0);
  EXPECT_GE(uploads.size(), 16);
  EXPECT_THAT(uploads, testing::Each(testing::Pair(testing::_, 1)));
}

}  // namespace
}  // namespace sidelink::test
