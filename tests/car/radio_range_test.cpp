// Receivers that leave the radio's range, and come back.
#include "car/recovery.h"
#include "support/known_bug.h"

namespace sidelink::test {
namespace {

struct RadioRange : Recovery {
  static constexpr CarId kThird{4}, kBehind{5};

  void drive_off(const std::set<CarId>& cars) {
    trip->hears = [=](CarId listener, const Datagram& datagram) {
      return !cars.contains(listener) && !cars.contains(Street::car_at(datagram.from));
    };
  }
};

TEST_F(RadioRange, ReceiversThatHaveLeftItMakeRoomThoughTheyHaveCellular) {
  begin();
  trip->add_car(kThird, kSender, SiteId{0});
  trip->run(1s);
  drive_off({kNear, kFar, kThird});
  trip->add_car(kBehind, kSender, SiteId{0});
  trip->run(5500ms);
  EXPECT_EQ(trip->frames_shown(kBehind), 0);
  trip->run(2500ms);
  EXPECT_GT(trip->frames_shown(kBehind), 0);
}

TEST_F(RadioRange, AFourthCarThatAsksTogetherWithThreeIsSoonToldThatThereIsNoRoom) {
  trip.emplace();
  trip->add_car(kThird, kSender, SiteId{0});
  trip->add_car(kBehind, kSender, SiteId{0});
  trip->run(400ms);
  std::multiset<car::WatchState> states;
  for (const CarId car : {kNear, kFar, kThird, kBehind})
    states.insert(trip->car(car).watch_state(kSender).value());
  EXPECT_EQ(states.count(car::WatchState::kWatching), 3);
  EXPECT_EQ(states.count(car::WatchState::kRefusedFull), 1);
}

TEST_F(RadioRange, AStreamWhoseReceiversHaveAllLeftItStopsSpending) {
  begin();
  drive_off({kNear, kFar});
  trip->keeps_floor = false;
  trip->run(18s);
  const auto sent = trip->sent;
  trip->run(5s);
  for (const Kind kind : {Kind::kVideo, Kind::kProbeUp, Kind::kHeartbeat, Kind::kAttach, Kind::kUpload})
    EXPECT_EQ(trip->sent[kind], sent.at(kind));
}

TEST_F(RadioRange, AReceiverThatReturnsAsItsStreamWindsDownHasRepairsAgain) {
  begin();
  const std::optional<StreamId> stream = trip->car(kSender).own_stream();
  drive_off({kNear, kFar});
  trip->run(14s);
  drive_off({});
  lose_a_packet_of_every(5);
  expect_repairs_to_resume_for(5s);
  EXPECT_EQ(trip->car(kSender).own_stream(), stream);
}

// The sender gives up on it a second after it has left.
TEST_F(RadioRange, AReceiverThatReturnsNeedsNoNewOffer) {
  for (const Duration away : {12500ms, 14000ms, 40000ms}) {
    begin();
    drive_off({kFar});
    trip->run(away);
    trip->hears = [](CarId, const Datagram& datagram) { return datagram.kind() != Kind::kOffer; };
    EXPECT_EQ(trip->run_counting_missed(1s), 0) << to_ms(away);
  }
}

// A new join would replace its bound on the sender's clock with one that may be far looser.
TEST_F(RadioRange, AReceiverThatHearsAnOfferFirstAfterAShortSilenceDoesNotJoinAgain) {
  begin();
  const size_t welcomes = trip->sent[Kind::kWelcome];
  drive_off({kFar});
  trip->drops = [](const Datagram& datagram) { return is_on_leg(datagram, kFar); };
  trip->run(3s);
  Instant offered = kNever;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    if (datagram.kind() == Kind::kOffer) offered = std::min(offered, trip->now());
    return listener != kFar || datagram.kind() != Kind::kNotice || trip->now() > offered + 100ms;
  };
  trip->run(1s);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  EXPECT_EQ(trip->sent[Kind::kWelcome], welcomes);
}

using KnownBugOfRange = RadioRange;

TEST_F(KnownBugOfRange, AReceiverThatReturnsShowsWholeFramesThoughItsWelcomesAreLost) {
  begin();
  drive_off({kFar});
  trip->run(14s);
  trip->hears = [](CarId, const Datagram& datagram) { return datagram.kind() != Kind::kWelcome; };
  const size_t missed = trip->run_counting_missed(200ms);
  known_bug([&] { EXPECT_EQ(missed, 0); });
}

// It hears an offer first, and so joins again. The feedbacks that could tighten the new bound are lost.
TEST_F(RadioRange, ASlowJoinAfterALongSilenceKeepsAGoodClockBound) {
  const auto missed_after_a_join_of = [&](Duration delay) {
    begin();
    const size_t welcomes = trip->sent[Kind::kWelcome];
    drive_off({kFar});
    trip->drops = [](const Datagram& datagram) { return is_on_leg(datagram, kFar); };
    trip->run(7s);
    trip->extra_delay = [=](const Datagram& datagram) {
      return datagram.kind() == Kind::kJoin ? delay : 0ms;
    };
    trip->hears = [](CarId listener, const Datagram& datagram) {
      return Street::car_at(datagram.from) == kFar ? datagram.kind() == Kind::kJoin
                                                   : listener != kFar || datagram.kind() != Kind::kNotice;
    };
    for (int step = 0; step < 200 && trip->sent[Kind::kWelcome] == welcomes; ++step) trip->run(10ms);
    EXPECT_GT(trip->sent[Kind::kWelcome], welcomes);
    trip->run(20ms);
    return trip->run_counting_missed(200ms);
  };
  EXPECT_EQ(missed_after_a_join_of(0ms), 0);
  EXPECT_EQ(missed_after_a_join_of(46ms), 0);
}

TEST_F(RadioRange, ARunOfEquallySlowFeedbacksKeepsAGoodClockBound) {
  begin();
  trip->extra_delay = [](const Datagram& datagram) {
    return datagram.kind() == Kind::kFeedback && Street::car_at(datagram.from) == kFar ? 46ms : 0ms;
  };
  EXPECT_EQ(trip->run_counting_missed(700ms), 0);
  EXPECT_EQ(trip->run_counting_missed(2s), 0);
}

TEST_F(RadioRange, AStreamPaysForItsLastRepairsIfAViewerThatIsOutOfRangeMayStillWantIt) {
  begin();
  drive_off({kFar});
  lose_a_packet_of_every(5);
  trip->run(20s);
  ASSERT_TRUE(trip->repairs.back().at > trip->now() - 1s);
  trip->car(kNear).unwatch(kSender, trip->now());
  trip->run(1800ms);
  const auto sent = trip->sent;
  trip->run(1s);
  EXPECT_GT(trip->sent[Kind::kVideo], sent.at(Kind::kVideo));
  EXPECT_EQ(trip->sent[Kind::kHeartbeat], sent.at(Kind::kHeartbeat));
  const size_t video = trip->sent[Kind::kVideo];
  trip->run(1s);
  EXPECT_EQ(trip->sent[Kind::kVideo], video);
}

TEST_F(RadioRange, NeitherALongBurstNorASenderThatIsDeafEndsAWatch) {
  begin();
  const size_t welcomes = trip->sent[Kind::kWelcome];
  drive_off({kNear, kFar});
  trip->run(10s);
  trip->hears = [](CarId listener, const Datagram&) { return listener != kSender; };
  trip->run(1s);
  EXPECT_EQ(trip->run_counting_missed(20s), 0);
  EXPECT_EQ(trip->sent[Kind::kWelcome], welcomes);
}

}  // namespace
}  // namespace sidelink::test
