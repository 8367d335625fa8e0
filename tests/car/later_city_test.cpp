// Cars that know a later city than their relay does.
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

class LaterCity : public TripTest {
 protected:
  void give_cars_a_later_city() {
    auto later = std::make_shared<wire::City>(trip->city);
    ++later->version;
    for (const CarId car : {kSender, kNear, kFar}) trip->car(car).set_city(later, trip->now());
  }

  size_t acknowledgements_in(Duration span) {
    size_t count = 0;
    trip->after_delivery = [&](const Datagram& datagram) {
      const auto cellular = wire::parse_cellular(datagram.bytes);
      if (datagram.path != Datagram::Path::kToCar || !cellular) return;
      const auto message = wire::parse_down_message(*cellular);
      count += message && message->reply.saved_report ? 1 : 0;
    };
    trip->run(span);
    trip->after_delivery = [](const Datagram&) {};
    return count;
  }
};

TEST_F(LaterCity, RelaysThatHaveAllRestartedAcknowledgeNothingUntilTheyHaveThatCityToo) {
  begin();
  give_cars_a_later_city();
  trip->run(3s);
  EXPECT_GT(acknowledgements_in(5s), 0);

  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->start_relay(site);
  trip->run(3s);
  EXPECT_EQ(acknowledgements_in(8s), 0);
  lose_a_packet_of_every(10);
  EXPECT_EQ(trip->run_counting_missed(3s), 0);

  trip->publish();
  EXPECT_GT(acknowledgements_in(10s), 0);
}

// A car names only its city's version, so a relay cannot tell that the sites are the same.
class KnownBugOfLaterCities : public LaterCity {};

TEST_F(KnownBugOfLaterCities, AFileMadeAfterTheRestartWithTheSameSitesStopsNoAcknowledgement) {
  begin();
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->start_relay(site);
  ASSERT_GT(acknowledgements_in(10s), 0);
  give_cars_a_later_city();
  trip->run(3s);
  known_bug([&] { EXPECT_GT(acknowledgements_in(10s), 0); });
  trip->publish();
  EXPECT_GT(acknowledgements_in(10s), 0);
}

}  // namespace
}  // namespace sidelink::test
