// A viewer learns that its sender is revoked, and takes its renewal, with no help from that sender.
#include <numeric>

#include "car/common/config.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

constexpr std::array kViewers{kNear, kFar, CarId{4}};

struct Stream {
  size_t frame_bytes;
  double floor_share;
  bool repairs = true;

  friend std::ostream& operator<<(std::ostream& out, const Stream& each) {
    return out << each.frame_bytes << " bytes, floor " << each.floor_share << ", repairs " << each.repairs;
  }
};

class Viewers : public TripTest {
 protected:
  void set_out(const Stream& stream) {
    Plan plan = Trip::plan();
    plan.camera.bytes = [=](FrameNumber) { return stream.frame_bytes; };
    plan.camera.fixed_bytes_per_s = static_cast<double>(stream.frame_bytes) / 0.033;
    plan.camera.floor_bytes_per_s = stream.floor_share * plan.camera.fixed_bytes_per_s;
    trip.emplace(plan);
    trip->add_car(kViewers.back(), kSender, SiteId{0});
    plan.policy->repair = stream.repairs;
    trip->start_car(trip->car_identities.at(kSender), plan.policy);
  }

  // It is not the first record, and those before it are as long as any can be.
  void revoke_sender() {
    std::vector<uint32_t> others(2 * wire::kRevokedIdsMax);
    std::iota(others.begin(), others.end(), 100);
    trip->fleet.revoke(wire::Role::kCar, others);
    trip->fleet.revoke(wire::Role::kCar, raw(kSender));
    trip->publish();
  }

  size_t viewers_with_video() {
    std::map<CarId, size_t> before;
    for (const CarId car : kViewers) before[car] = trip->frames_shown(car);
    trip->run(1s);
    return std::ranges::count_if(kViewers, [&](CarId car) { return trip->frames_shown(car) > before[car]; });
  }
};

class ViewersOf : public Viewers, public testing::WithParamInterface<Stream> {};

TEST_P(ViewersOf, ASenderThatWasRevokedBeforeItBeganDropIt) {
  set_out(GetParam());
  revoke_sender();
  ASSERT_EQ(viewers_with_video(), kViewers.size());
  trip->run(7s);
  EXPECT_EQ(viewers_with_video(), 0);
}

TEST_P(ViewersOf, ASenderThatIsRevokedWhileTheRelaysRestartDropIt) {
  set_out(GetParam());
  trip->run(12s);
  ASSERT_EQ(viewers_with_video(), kViewers.size());
  revoke_sender();
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->start_relay(site);
  trip->run(9s);
  EXPECT_EQ(viewers_with_video(), 0);
}

TEST_P(ViewersOf, ARevokedSenderAskAnotherRelayIfTheirOwnIsDown) {
  set_out(GetParam());
  revoke_sender();
  trip->stop_relay(SiteId{0});
  trip->run(11s);
  EXPECT_EQ(viewers_with_video(), 0);
}

TEST_P(ViewersOf, AnySenderLoseItsVideoOnceTheyAreRevoked) {
  set_out(GetParam());
  trip->run(3s);
  trip->fleet.revoke(wire::Role::kCar, raw(kFar));
  trip->publish();
  trip->run(GetParam().repairs ? 3s : 16s);
  EXPECT_EQ(viewers_with_video(), 2);
}

TEST_P(ViewersOf, AnHonestSenderKeepItsVideoAndTakeTheirRenewals) {
  set_out(GetParam());
  const auto list = std::make_shared<wire::CredentialList>();
  for (const CarId car : kViewers) {
    wire::Identity& identity = trip->car_identities.at(car);
    identity.credential = trip->fleet.renew(identity.credential, kStart + 24h);
    trip->start_car(identity);
    list->add(trip->fleet.renew(identity.credential, kStart + 2000h));
  }
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->core(site).relay().set_credentials(list);
  trip->run(2s);
  EXPECT_EQ(trip->run_counting_missed(8s, {kViewers.begin(), kViewers.end()}), 0);
  for (const CarId car : kViewers) EXPECT_TRUE(trip->car(car).renewal()) << raw(car);
}

INSTANTIATE_TEST_SUITE_P(Streams, ViewersOf,
                         testing::Values(Stream{16'500, 0.9}, Stream{2100, 0.4}, Stream{2100, 0.25},
                                         Stream{16'500, 0.9, false}, Stream{2100, 0.25, false}));

TEST_F(Viewers, ARevokedSenderIsDroppedWhicheverRelayHadTheLastRound) {
  for (Duration phase = 0ms; phase < 1400ms; phase += 350ms) {
    set_out({16'000, 0.9});
    trip->run(5s + phase);
    revoke_sender();
    ASSERT_EQ(viewers_with_video(), kViewers.size());
    trip->run(4s);
    EXPECT_EQ(viewers_with_video(), 0) << to_ms(phase);
  }
}

TEST_F(Viewers, ARevokedSenderOfAThinStreamIsDropped) {
  set_out({1500, 0.9});
  revoke_sender();
  ASSERT_EQ(viewers_with_video(), kViewers.size());
  trip->run(4s);
  EXPECT_EQ(viewers_with_video(), 0);
}

TEST_F(Viewers, SoIsOneOfTheThinnestStreamsThatCanPayForAQuestion) {
  for (const Stream& stream : {Stream{420, 0.9}, Stream{650, 0.25}, Stream{650, 0.25, false}}) {
    set_out(stream);
    revoke_sender();
    trip->run(11s);
    EXPECT_EQ(viewers_with_video(), 0) << stream;
    EXPECT_THAT(trip->violations(), IsEmpty()) << stream;
  }
}

TEST_F(Viewers, AThinStreamsSenderLearnsByItselfThatAllOfThemAreRevoked) {
  set_out({1500, 0.25});
  trip->fleet.revoke(wire::Role::kCar, std::array{2U, 3U, 4U});
  trip->publish();
  ASSERT_EQ(viewers_with_video(), kViewers.size());
  trip->run(6s);
  EXPECT_EQ(viewers_with_video(), 0);
}

TEST_F(Viewers, QuestionsKeepToTheCapAtAnyRateAndFloorThoughTheSourceFallsToIt) {
  SeededEntropy dice(1);
  for (int trial = 0; trial < 12; ++trial) {
    const Stream stream{200 + dice.next() % 1800, static_cast<double>(10 + dice.next() % 80) / 100};
    set_out(stream);
    trip->fleet.revoke(wire::Role::kCar, 100);
    trip->publish();
    trip->run(20s + dice.next() % 5000 * 1ms);
    trip->camera.bytes = [=](FrameNumber) {
      return 2 + static_cast<size_t>(static_cast<double>(stream.frame_bytes) * stream.floor_share);
    };
    trip->run(20s);
    EXPECT_THAT(trip->violations(), IsEmpty()) << stream;
  }
}

// Ten seconds of this stream earn less than one question for each of its cars.
TEST_F(Viewers, WhereTheCapPaysForNoQuestionNoneIsAsked) {
  set_out({400, 0.25});
  revoke_sender();
  trip->run(20s);
  EXPECT_EQ(viewers_with_video(), kViewers.size());
}

TEST_F(Viewers, TheFleetsHistoryCostsThemNothing) {
  const auto bytes_after = [&](size_t sold) {
    set_out({16'500, 0.9});
    std::vector<uint32_t> ids(sold);
    std::iota(ids.begin(), ids.end(), 100);
    trip->fleet.revoke(wire::Role::kCar, ids);
    trip->fleet.revoke(wire::Role::kCar, raw(kFar));
    trip->publish();
    size_t bytes = 0;
    const auto meter = trip->after_delivery;
    trip->after_delivery = [&](const Datagram& each) {
      meter(each);
      bytes += each.bytes.size();
    };
    trip->run(2s);
    EXPECT_EQ(viewers_with_video(), 2);
    EXPECT_EQ(trip->car(kSender).trust().record_count(), 1);
    EXPECT_EQ(trip->car(kNear).trust().record_count(), 0);
    trip->after_delivery = meter;
    return bytes;
  };
  EXPECT_EQ(bytes_after(1), bytes_after(80'000));
}

TEST(Inquiries, ViewersKeepToTheLowerCapOfASenderWithoutRepairs) {
  Plan plan = Trip::plan();
  plan.camera.bytes = [](FrameNumber) { return 400; };
  plan.camera.floor_bytes_per_s = 0.9 * 400 / 0.033;
  plan.policy->budget_share = 0.01;
  plan.policy->repair = false;
  Trip trip(plan);
  trip.add_car(kViewers.back(), kSender, SiteId{0});
  for (const CarId car : kViewers) trip.start_car(trip.car_identities.at(car), car::Policy{});
  trip.run(20s);
  ASSERT_GT(trip.frames_shown(kNear), 500);
  EXPECT_THAT(trip.violations(), IsEmpty());
}

}  // namespace
}  // namespace sidelink::test
