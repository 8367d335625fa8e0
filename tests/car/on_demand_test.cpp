// A car sends video only while someone watches it.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

class OnDemand : public TripTest {
 protected:
  void leave(CarId car) { trip->car(car).unwatch(kSender, trip->now()); }

  size_t video_datagrams_in(Duration span) {
    const size_t before = trip->sent[Kind::kVideo];
    trip->run(span);
    return trip->sent[Kind::kVideo] - before;
  }
};

TEST_F(OnDemand, AStreamOnTheAirWithAFreeSeatOffersItFourTimesASecond) {
  begin();
  trip->sent.clear();
  for (int fix = 0; fix < 20; ++fix) {
    trip->car(kSender).set_pose({59.3, 18.1, 90, 25, trip->now()});
    trip->run(100ms);
  }
  EXPECT_GE(trip->sent[Kind::kOffer], 8);
  EXPECT_LE(trip->sent[Kind::kOffer], 10);
}

TEST_F(OnDemand, VideoStopsWithTheLastReceiverAndOffersCostUnder20Kbps) {
  begin();
  leave(kNear);
  EXPECT_GT(video_datagrams_in(1s), 0);
  leave(kFar);
  trip->run(1s);
  trip->sent.clear();
  trip->bytes_sent.clear();
  for (int second = 0; second < 10; ++second) {
    trip->car(kSender).set_pose({59.3, 18.1, 90, 25, trip->now()});
    EXPECT_EQ(video_datagrams_in(1s), 0);
  }
  for (const auto& [kind, count] : trip->sent)
    EXPECT_TRUE(count == 0 || kind == Kind::kOffer || wire::is_backhaul(kind));
  constexpr size_t kIpv6HeaderBytes = 48;
  EXPECT_LT((trip->bytes_sent[Kind::kOffer] + kIpv6HeaderBytes * trip->sent[Kind::kOffer]) * 8 / 10, 20'000);
  EXPECT_EQ(trip->car(kNear).offers(trip->now()).size(), 1);
}

TEST_F(OnDemand, APositionKeepsItsTimeOnAnotherCarsClockAndExpires) {
  trip.emplace();
  trip->machine(kNear).clock_offset = 7h;
  trip->run(1s);
  const Pose fix{59.3, 18.1, 90, 25, trip->now() - 300ms};
  trip->car(kSender).set_pose(fix);
  const auto offered = [&] { return trip->car(kNear).offers(trip->now() + 7h).at(0).pose; };
  trip->run(1s);
  EXPECT_LT(
      offset_between(offered().value().position_at(trip->now() + 7h), fix.position_at(trip->now())).length(),
      0.3);
  trip->run(kPoseLife - 1s);
  EXPECT_FALSE(offered());
}

TEST_F(OnDemand, AnOfferCarriesItsCarsIdeaOfThePresent) {
  trip.emplace();
  for (const bool slipped : {false, true}) {
    const Pose pose{.at = trip->now(), .time = GnssTime{13h}, .slipped = slipped};
    trip->car(kSender).set_pose(pose);
    trip->run(1500ms);
    const Pose heard = trip->car(kNear).offers(trip->now()).at(0).pose.value();
    EXPECT_TRUE(heard.time);
    EXPECT_LT(std::chrono::abs(lead_of(heard, pose)), 50ms);
    EXPECT_EQ(agree_on_the_present(heard, {}), !slipped);
  }
}

TEST_F(OnDemand, AFirstReceiverSeesAFrameWithinOneInterval) {
  begin();
  leave(kFar);
  for (Duration phase = 0ms; phase < 33ms; phase += 3ms) {
    leave(kNear);
    trip->run(500ms + phase);
    const size_t before = trip->frames_shown(kNear);
    ASSERT_TRUE(trip->car(kNear).watch(kSender, trip->now()));
    trip->run(25ms);
    EXPECT_GT(trip->frames_shown(kNear), before);
  }
}

TEST_F(OnDemand, VideoStopsWhenTheReceiversVanishAndStartsAgainWhenOneIsBack) {
  begin();
  trip->machine(kNear).paused = trip->machine(kFar).paused = true;
  trip->hears = [](CarId, const Datagram&) { return false; };
  trip->run(16s);
  EXPECT_EQ(video_datagrams_in(1s), 0);
  trip->hears = [](CarId, const Datagram&) { return true; };
  trip->machine(kNear).paused = false;
  trip->run(200ms);
  EXPECT_EQ(trip->run_counting_missed(1s, {kNear}), 0);
}

}  // namespace
}  // namespace sidelink::test
