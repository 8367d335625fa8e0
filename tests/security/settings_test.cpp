// Cars take the fleet's settings and sites from their relays. The fixture's meter checks the cap throughout.
#include "car/common/config.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using enum wire::Setting;

constexpr std::array kCars{kSender, kNear, kFar};

class FleetSettings : public TripTest {
 protected:
  void give_relays(const std::vector<Bytes>& all) {
    const auto slips = std::make_shared<wire::Slips>();
    for (const Bytes& slip : all) ASSERT_TRUE(slips->add(slip));
    for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->core(site).relay().set_slips(slips);
  }

  static std::vector<Bytes> slips(const wire::Settings& values, uint32_t version, const wire::Fleet& fleet,
                                  wire::CarRange cars = {0, UINT32_MAX}) {
    return wire::settings_slips(values, std::array{cars}, version, fleet.keys());
  }

  // As after a night's parking, with what each has stored.
  void restart_cars(const car::Policy& policy = {}) {
    for (const CarId car : kCars) {
      const std::vector<Bytes> stored = trip->car(car).slips().all();
      trip->start_car(trip->car_identities.at(car), policy);
      trip->car(car).restore({}, stored);
    }
  }

  uint32_t version_at(CarId car) { return trip->car(car).slips().settings_version(); }
};

TEST_F(FleetSettings, ComeWithoutAGapAndHoldFromTheNextStream) {
  begin();
  give_relays(slips({{kBitrateMbps, 2.5}}, 1, trip->fleet));
  lose_a_packet_of_every(20);
  EXPECT_EQ(trip->run_counting_missed(5s), 0);
  for (const CarId car : kCars) EXPECT_EQ(version_at(car), 1);
  give_relays(slips({{kRepair, 0}, {kBitrateMbps, 2.5}}, 2, trip->fleet));
  trip->run(3s);
  EXPECT_EQ(trip->car(kSender).settings(), (wire::Settings{{kRepair, 0}})) << "only a stop holds at once";
  restart_cars();
  EXPECT_EQ(trip->car(kSender).settings(), (wire::Settings{{kRepair, 0}, {kBitrateMbps, 2.5}}));
  trip->run(2s);
  trip->repairs.clear();
  EXPECT_GT(trip->run_counting_missed(3s), 0);
  EXPECT_THAT(trip->repairs, IsEmpty());
}

TEST_F(FleetSettings, WaitThroughAChangeOfTheStreamsKey) {
  begin();
  give_relays(slips({{kBitrateMbps, 2.5}}, 1, trip->fleet));
  trip->run(5s);
  const auto stream = trip->car(kSender).own_stream();
  trip->fleet.revoke(wire::Role::kCar, raw(kFar));
  trip->publish();
  trip->run(5s);
  EXPECT_EQ(trip->car(kSender).own_stream(), stream);
  EXPECT_THAT(trip->car(kSender).settings(), IsEmpty());
}

TEST_F(FleetSettings, HoldAtAViewerThatGoesStraightIntoItsSendersNextStream) {
  begin();
  give_relays(slips({{kResend, 1}}, 1, trip->fleet));
  trip->run(5s);
  EXPECT_THAT(trip->car(kNear).settings(), IsEmpty());
  trip->start_car(trip->car_identities.at(kSender));
  trip->run(2s);
  EXPECT_EQ(trip->car(kNear).settings(), (wire::Settings{{kResend, 1}}));
}

TEST_F(FleetSettings, ACarWhoseRepairsTheFleetTurnedOffHearsThatTheyAreOnAgain) {
  for (const wire::CarRange off :
       {wire::CarRange{0, UINT32_MAX}, {raw(kNear), raw(kNear)}, {raw(kSender), raw(kSender)}}) {
    begin();
    give_relays(slips({{kRepair, 0}}, 1, trip->fleet, off));
    trip->run(5s);
    restart_cars();
    give_relays(slips({}, 2, trip->fleet));
    trip->run(10s);
    for (const CarId car : kCars) EXPECT_EQ(version_at(car), 2) << off.first << " " << raw(car);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST_F(FleetSettings, LeaveAloneWhatACarHasPinnedAndNeverTurnOnCellularThatItForbids) {
  begin();
  give_relays(slips({{kRepair, 1}, {kResend, 1}, {kBudgetPercent, 3}}, 1, trip->fleet));
  trip->run(5s);
  restart_cars({.repair = false, .pinned = {kBudgetPercent}});
  EXPECT_EQ(trip->car(kNear).settings(), (wire::Settings{{kResend, 1}}));
}

TEST_F(FleetSettings, OfAnotherFleetOrAnOlderVersionAreNotTaken) {
  begin();
  give_relays(slips({}, 2, trip->fleet));
  trip->run(5s);
  SeededEntropy entropy(99);
  for (const auto& wrong :
       {slips({{kRepair, 0}}, 3, wire::Fleet(entropy)), slips({{kRepair, 0}}, 1, trip->fleet)}) {
    give_relays(wrong);
    trip->run(4s);
    trip->car(kNear).restore({}, wrong);
    for (const CarId car : kCars) EXPECT_EQ(version_at(car), 2);
  }
}

TEST_F(FleetSettings, ThatAThiefSignedEndWithTheKey) {
  begin();
  trip->car(kNear).restore({}, slips({{kBudgetPercent, 100}}, UINT32_MAX, trip->fleet));
  ASSERT_EQ(version_at(kNear), UINT32_MAX);
  SeededEntropy entropy(99);
  trip->fleet.rotate_key(entropy);
  trip->fleet.retire_old_keys();
  trip->car(kNear).restore({}, trip->fleet.trust().records());
  trip->run(1s);
  EXPECT_EQ(version_at(kNear), 0);
  EXPECT_THAT(trip->car(kNear).settings(), IsEmpty());
}

TEST_F(FleetSettings, ACarLearnsTheSitesAroundItAndNoOthers) {
  begin();
  const Position here{52.5, 13.4};
  std::vector<Bytes> all;
  for (wire::Site site : wire::grid_sites(100, here)) {
    site.id = static_cast<SiteId>(raw(site.id) + 100);
    all.push_back(wire::site_slip(site, trip->city.version + 1, trip->fleet.keys()));
  }
  give_relays(all);
  trip->car(kSender).set_pose({.latitude = here.latitude + 0.08, .longitude = here.longitude});
  trip->run(12s);
  const wire::City learnt = trip->car(kSender).slips().laid_over({.version = trip->city.version});
  EXPECT_EQ(learnt.sites.size(), 12);
  EXPECT_EQ(learnt.nearest({here.latitude + 0.08, here.longitude}), SiteId{190});
}

}  // namespace
}  // namespace sidelink::test
