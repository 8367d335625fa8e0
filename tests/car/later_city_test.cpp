// Cars that know a later city than their relay does.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

class LaterCity : public TripTest {
 protected:
  void give_cars_a_later_city(bool same_sites = false) {
    auto later = std::make_shared<wire::City>(trip->city);
    ++later->version;
    if (!same_sites) later->sites.push_back({.id = SiteId{9}, .serves_cars = false});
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

class ToldCity : public LaterCity, public testing::WithParamInterface<bool> {
 protected:
  void give_cars_a_slip_of_a_later_city() {
    const auto slips = std::make_shared<wire::Slips>();
    slips->add(wire::site_slip(trip->city.sites[0], trip->city.version + 1, trip->fleet.keys()));
    for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->core(site).relay().set_slips(slips);
    trip->run(10s);
    for (const CarId car : {kSender, kNear, kFar}) ASSERT_EQ(trip->car(car).slips().sites().size(), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(BySlip, ToldCity, testing::Bool());

TEST_P(ToldCity, GoesWithEveryReportUntilTheRelayHasHeardOfIt) {
  begin();
  GetParam() ? give_cars_a_slip_of_a_later_city() : give_cars_a_later_city();
  trip->drops = [](const Datagram& datagram) {
    const auto cellular = wire::parse_cellular(datagram.bytes);
    if (datagram.path != Datagram::Path::kToRelay || !cellular) return false;
    const auto message = wire::parse_up_message(*cellular);
    return message && message->heartbeat.concerns && !message->heartbeat.report;
  };
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->start_relay(site);
  trip->run(100ms);
  EXPECT_EQ(acknowledgements_in(10s), 0);
  ++trip->city.version;
  trip->publish();
  EXPECT_GT(acknowledgements_in(10s), 0);
}

TEST_F(LaterCity, AFileMadeAfterTheRestartWithTheSameSitesStopsNoAcknowledgement) {
  begin();
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->start_relay(site);
  ASSERT_GT(acknowledgements_in(10s), 0);
  give_cars_a_later_city(true);
  trip->run(3s);
  EXPECT_GT(acknowledgements_in(10s), 0);
  trip->publish();
  EXPECT_GT(acknowledgements_in(10s), 0);
}

}  // namespace
}  // namespace sidelink::test
