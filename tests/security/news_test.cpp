// Cars hear of revocations whatever their peers' modems do, and whichever relay hides them. The fixture's
// meter checks the cap throughout.
#include "car/common/config.h"
#include "car/path/site_sweep.h"
#include "ledger/query/standings.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using wire::Role;

constexpr size_t kFullBytes = 16'500, kLeastBytes = 2100, kThinBytes = 1500;

class News : public TripTest {
 protected:
  void set_out(size_t frame_bytes, size_t relays = 2, double floor_share = 0.9) {
    Plan plan{.relays = relays, .all_neighbours = true, .step = 500us};
    plan.camera.bytes = [=](FrameNumber) { return frame_bytes; };
    plan.camera.fixed_bytes_per_s = static_cast<double>(frame_bytes) / 0.033;
    plan.camera.floor_bytes_per_s = floor_share * plan.camera.fixed_bytes_per_s;
    trip.emplace(plan);
    trip->hand_off(kFar, SiteId{0});
  }

  void unplug_viewers() {
    for (const CarId car : {kNear, kFar}) trip->start_car(trip->car_identities.at(car), {{.repair = false}});
  }

  void revoke_only_at(SiteId site, Role role, uint32_t id) {
    trip->fleet.revoke(role, id);
    trip->core(site).relay().set_trust(trip->fleet.trust());
  }

  bool has_video(CarId car) {
    const size_t before = trip->frames_shown(car);
    trip->run(1s);
    return trip->frames_shown(car) > before;
  }
};

class NewsAtRate : public News, public testing::WithParamInterface<size_t> {};

TEST_P(NewsAtRate, ARevokedViewerWithoutCellularLosesThePicture) {
  set_out(GetParam());
  unplug_viewers();
  trip->run(20s);
  ASSERT_TRUE(has_video(kNear));
  trip->fleet.revoke(Role::kCar, raw(kNear));
  trip->publish();
  trip->run(7s);
  EXPECT_FALSE(has_video(kNear));
  EXPECT_TRUE(has_video(kFar));
}

TEST_P(NewsAtRate, ASenderFindsTheOneRelayThatIsUp) {
  set_out(GetParam(), 4);
  unplug_viewers();
  for (const SiteId site : {SiteId{0}, SiteId{1}, SiteId{2}}) trip->stop_relay(site);
  trip->run(20s);
  revoke_only_at(SiteId{3}, Role::kCar, raw(kNear));
  trip->run(9s);
  EXPECT_FALSE(has_video(kNear));
}

TEST_P(NewsAtRate, TheirOwnRelayCannotHideAViewersRevocation) {
  set_out(GetParam());
  trip->run(6s);
  revoke_only_at(SiteId{1}, Role::kCar, raw(kNear));
  trip->run(11s);
  EXPECT_FALSE(has_video(kNear));
  EXPECT_TRUE(has_video(kFar));
}

TEST_P(NewsAtRate, TheirOwnRelayCannotHideASendersRevocation) {
  set_out(GetParam());
  trip->run(6s);
  ASSERT_TRUE(has_video(kNear));
  revoke_only_at(SiteId{1}, Role::kCar, raw(kSender));
  trip->run(11s);
  EXPECT_FALSE(has_video(kNear));
  EXPECT_FALSE(has_video(kFar));
}

TEST_P(NewsAtRate, TheirOwnRelayCannotHideThatItIsRevoked) {
  set_out(GetParam());
  trip->run(6s);
  revoke_only_at(SiteId{1}, Role::kRelay, 0);
  trip->run(11s);
  for (const CarId car : {kSender, kNear, kFar}) {
    EXPECT_TRUE(trip->car(car).trust().revoked(Role::kRelay, 0, 0)) << raw(car);
    EXPECT_NE(trip->car(car).relay(), SiteId{0}) << raw(car);
  }
}

INSTANTIATE_TEST_SUITE_P(Frames, NewsAtRate, testing::Values(kFullBytes, kLeastBytes, kThinBytes));

TEST_F(News, BothRelaysOfAPathCannotHideARevocationForGood) {
  for (const CarId stolen : {kSender, kNear}) {
    for (const SiteId informed : {SiteId{1}, SiteId{2}}) {
      set_out(2 * kLeastBytes, 3);
      trip->run(6s);
      revoke_only_at(informed, Role::kCar, raw(stolen));
      trip->run(30s);
      EXPECT_FALSE(has_video(kNear)) << raw(stolen) << " at " << raw(informed);
    }
  }
}

TEST_F(News, TheSearchForARevokedViewerDoesNotStarveTheQuestion) {
  set_out(kLeastBytes, 9);
  trip->car(kFar).unwatch(kSender, trip->now());
  trip->fleet.revoke(Role::kCar, raw(kNear));
  trip->publish();
  ASSERT_TRUE(has_video(kNear));
  trip->run(4s);
  EXPECT_FALSE(has_video(kNear));
}

TEST_F(News, ASenderWhoseViewersHaveNoCellularDoesNotBlameItsOwn) {
  set_out(kFullBytes, 3);
  unplug_viewers();
  trip->run(3s);
  for (int look = 0; look < 100; ++look) {
    trip->run(250ms);
    ASSERT_EQ(trip->car(kSender).path_state(), car::PathState::kWaiting) << look;
  }
}

TEST_F(News, NoCapOfTheFleetsKeepsCarsFromAsking) {
  for (const auto& [frame_bytes, cap_in_force] : {std::pair(4125, 1.6), {1650, 4.0}, {16'500, 1.0}}) {
    set_out(frame_bytes, 2, 0.25);
    const std::array everyone{wire::CarRange{0, UINT32_MAX}};
    for (const CarId car : {kSender, kNear, kFar})
      trip->car(car).restore(
          {}, wire::settings_slips({{wire::Setting::kBudgetPercent, 1}}, everyone, 1, trip->fleet.keys()));
    trip->fleet.revoke(Role::kCar, raw(kNear));
    trip->publish();
    trip->run(12s);
    EXPECT_FALSE(has_video(kNear)) << frame_bytes;
    EXPECT_DOUBLE_EQ(trip->car(kSender).settings().at(wire::Setting::kBudgetPercent), cap_in_force);
  }
}

TEST_F(News, ASenderWithALowFloorSaysThatItHasNoRepairsAndDropsARevokedViewer) {
  for (const double floor_share : {0.0, 0.005, 0.02}) {
    set_out(kFullBytes, 2, floor_share);
    trip->run(3s);
    ASSERT_TRUE(has_video(kNear));
    EXPECT_EQ(trip->car(kSender).path_state(), car::PathState::kThin);
    trip->fleet.revoke(Role::kCar, raw(kNear));
    trip->publish();
    trip->run(15s);
    EXPECT_FALSE(has_video(kNear)) << floor_share;
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST_F(News, VideoFarUnderItsNominalRateAndOverItsLowFloorPaysForQuestions) {
  for (const CarId stolen : {kNear, kSender}) {
    for (const double floor_share : {0.0, 0.02}) {
      for (const size_t frame_bytes : {kFullBytes / 2, kFullBytes / 16}) {
        set_out(kFullBytes, 2, floor_share);
        trip->camera.bytes = [=](FrameNumber) { return frame_bytes; };
        trip->run(3s);
        ASSERT_TRUE(has_video(kNear));
        trip->fleet.revoke(Role::kCar, raw(stolen));
        trip->publish();
        trip->run(15s);
        EXPECT_FALSE(has_video(kNear)) << raw(stolen) << " " << floor_share << " " << frame_bytes;
        EXPECT_THAT(trip->violations(), IsEmpty());
      }
    }
  }
}

using KnownBugOfNews = News;

TEST_F(KnownBugOfNews, VideoThatFallsToAFloorOfAlmostNothingStaysUnderTheCap) {
  size_t violations = 0;
  for (Duration falls_after = 10s; falls_after < 22s; falls_after += 1s) {  // at every phase of the questions
    set_out(kFullBytes, 2, 0);
    trip->fleet.revoke(Role::kCar, 99);
    trip->publish();
    trip->run(falls_after);
    trip->camera.bytes = [](FrameNumber) { return 10; };
    trip->run(12s);
    violations += trip->violations().size();
  }
  trip.reset();
  known_bug([&] { EXPECT_EQ(violations, 0); });
}

TEST_P(NewsAtRate, TheViewersOfASenderWithoutServiceAskForIt) {
  set_out(GetParam());
  trip->car(kSender).set_modem_up(false, trip->now());
  trip->run(6s);
  ASSERT_TRUE(has_video(kNear));
  trip->fleet.revoke(Role::kCar, raw(kNear));
  trip->publish();
  trip->run(20s);
  EXPECT_FALSE(has_video(kNear));
  EXPECT_TRUE(has_video(kFar));
}

TEST_P(NewsAtRate, AViewerWithoutServiceHearsOfItsSendersRevocationFromAnother) {
  set_out(GetParam());
  trip->car(kNear).set_modem_up(false, trip->now());
  trip->run(6s);
  ASSERT_TRUE(has_video(kNear));
  trip->fleet.revoke(Role::kCar, raw(kSender));
  trip->publish();
  trip->run(15s);
  EXPECT_FALSE(has_video(kNear));
}

TEST_F(News, TheViewersOfASlowStreamWithAnEncodersFloorAskASecondRelay) {
  set_out(kLeastBytes, 5, 0.25);
  revoke_only_at(SiteId{1}, Role::kCar, raw(kSender));
  for (const SiteId site : {SiteId{2}, SiteId{3}, SiteId{4}})
    trip->core(site).relay().set_trust(trip->fleet.trust());
  trip->run(2s);
  ASSERT_TRUE(has_video(kNear));
  trip->run(15s);
  EXPECT_FALSE(has_video(kNear));
  EXPECT_FALSE(has_video(kFar));
}

// The rest of the city is only in the cars' file and the slips, since no car drives there.
TEST_F(News, CarsLearnOfChangedSitesAcrossTown) {
  for (const SiteId first_changed : {SiteId{2}, SiteId{35}}) {
    set_out(kFullBytes);
    wire::City town = trip->city;
    const auto slips = std::make_shared<wire::Slips>();
    for (wire::Site site : wire::grid_sites(36)) {
      const bool is_real = raw(site.id) < 2;
      if (!is_real) town.sites.push_back(site);
      site.key_serial = 1;
      slips->add(site.id < first_changed
                     ? wire::site_slip(town.sites[raw(site.id)], town.version, trip->fleet.keys())
                     : wire::site_slip(site, town.version + 1, trip->fleet.keys()));
    }
    for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->core(site).relay().set_slips(slips);
    for (const CarId car : {kSender, kNear})
      trip->car(car).set_city(std::make_shared<wire::City>(town), trip->now());
    const auto have_all = [&] {
      return trip->car(kSender).slips().sites().size() == 36U - raw(first_changed) &&
             trip->car(kNear).slips().sites().size() == 36U - raw(first_changed);
    };
    for (int seconds = 0; seconds < (first_changed == SiteId{2} ? 30 : 150) && !have_all(); ++seconds)
      trip->run(1s);
    EXPECT_TRUE(have_all()) << raw(first_changed);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST(SiteSweep, BeginsAnewAfterARestAndWhenTheFleetsKeysChange) {
  const wire::City town{.sites = wire::grid_sites(36)};
  car::SiteSweep sweep(1);
  Instant now{1h};
  const auto questions = [&](const std::vector<wire::FleetKey>& keys) {
    size_t count = 0;
    for (const Instant end = now + 1min; now < end; now += 1s) {
      sweep.note_video(500'000);
      const SiteId site = sweep.next({town, keys, true, 0, 0.08}, now);
      if (site == kNoSite) continue;
      sweep.note_asked(now);
      sweep.note_answered(town, site);
      ++count;
    }
    return count;
  };
  const size_t all = questions({{0}});
  EXPECT_GE(all, 6);
  EXPECT_EQ(questions({{0}}), 0);
  EXPECT_EQ(questions({{0}, {1}}), all);
  now += 10min;
  EXPECT_EQ(questions({{0}, {1}}), all);
}

TEST(SiteSweep, TakesLittleOfASlowStreamsCap) {
  const wire::City town{.sites = wire::grid_sites(400)};
  car::SiteSweep sweep(1);
  constexpr size_t kBytesPerS = 75'000, kSeconds = 200, kSlipBytes = 400;
  uint32_t slips = 0;
  for (size_t second = 0; second < kSeconds; ++second) {
    const Instant now{1h + 1s * second};
    sweep.note_video(kBytesPerS);
    const SiteId site = sweep.next({town, {}, true, slips, 0.08}, now);
    if (site == kNoSite) continue;
    sweep.note_asked(now);
    sweep.note_answered(town, site);
    slips += 6;
  }
  EXPECT_GT(slips, 60);
  EXPECT_LT((kReceiversMax + 1) * slips * kSlipBytes, kBytesPerS * kSeconds / 100);
}

// A thief of that key could have signed the same slip, and its retirement must void all that a thief signed.
TEST_F(KnownBugOfNews, ACarKeepsTheRelaysKeysThatItHasLearntWhenAFleetKeyIsRetired) {
  set_out(kThinBytes);
  trip->car(kNear).restore(
      {}, {wire::site_slip(trip->city.sites[0], trip->city.version + 1, trip->fleet.keys())});
  ASSERT_EQ(trip->car(kNear).slips().sites().size(), 1);
  trip->fleet.rotate_key(trip->entropy);
  trip->fleet.retire_old_keys();
  trip->car(kNear).restore({}, trip->fleet.trust().records());
  trip->run(1s);
  known_bug([&] { EXPECT_EQ(trip->car(kNear).slips().sites().size(), 1); });
}

TEST_F(News, ARenewalDoesNotWaitForTheSitesOfACity) {
  set_out(kThinBytes, 2, 0.25);
  wire::Identity& identity = trip->car_identities.at(kNear);
  identity.credential = trip->fleet.renew(identity.credential, kStart + 24h);
  trip->start_car(identity);
  const auto list = std::make_shared<wire::CredentialList>();
  list->add(trip->fleet.renew(identity.credential, kStart + 2000h));
  const auto slips = std::make_shared<wire::Slips>();
  for (const wire::Site& site : wire::grid_sites(12))
    slips->add(wire::site_slip(site, trip->city.version + 1, trip->fleet.keys()));
  for (const SiteId site : {SiteId{0}, SiteId{1}}) {
    trip->core(site).relay().set_credentials(list);
    trip->core(site).relay().set_slips(slips);
  }
  trip->run(25s);
  EXPECT_TRUE(trip->car(kNear).renewal());
  EXPECT_THAT(trip->violations(), IsEmpty());
}

TEST_F(News, TheLedgerLearnsOfARenewalInAStreamWithoutRepairs) {
  set_out(kThinBytes);
  wire::Identity& identity = trip->car_identities.at(kNear);
  identity.credential = trip->fleet.renew(identity.credential, kStart + 24h);
  trip->start_car(identity);
  const auto list = std::make_shared<wire::CredentialList>();
  list->add(identity.credential);
  list->add(trip->fleet.renew(identity.credential, kStart + 2000h));
  trip->core(SiteId{0}).relay().set_credentials(list);
  trip->run(15s);
  identity.credential = trip->car(kNear).renewal().value();
  trip->car(kNear).set_identity(identity);
  trip->run(15s);
  const auto ask = [&](SiteId site, const ledger::Question& question) {
    return trip->core(site).answer(question);
  };
  ledger::Standings standings = ledger::read_standings(ledger::layout_of(trip->city), ask).value();
  EXPECT_EQ(standings[kNear].expiry, kStart + 2000h);
}

}  // namespace
}  // namespace sidelink::test
