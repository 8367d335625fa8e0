// Joining and finding a path while another stream shares the radio, and short messages are lost.
#include <bit>

#include "car/common/config.h"
#include "support/trip_test.h"
#include "wire/joining.h"

namespace sidelink::test {
namespace {

struct CrowdedRadio : TripTest {
  void SetUp() override {
    Plan plan = Trip::plan();
    plan.policy->overhead_bytes = 100;
    trip.emplace(plan);
    neighbour = trip->fleet.issue(wire::Role::kCar, 9, trip->entropy);
  }

  void hear_neighbour(const std::vector<CarId>& cars) {
    const wire::Offer offer{.stream = StreamId{9},
                            .number = ++offers,
                            .claim = {wire::Standing::kSending, 10s, {0.095, 0.3, 33ms}}};
    for (const CarId car : cars)
      trip->car(car).on_direct(wire::sign_offer(offer, neighbour), trip->now(), trip->now());
  }

  void run_in_company(Duration span) {
    for (const Instant end = trip->now() + span; trip->now() < end; trip->run(100ms))
      hear_neighbour({kSender});
  }

  // With three receivers the stream is full. One of them restarts, and so many offers are then lost.
  Duration time_to_rejoin(int offers_lost) {
    trip->add_car(CarId{4}, kSender, SiteId{0});
    run_in_company(3s);
    trip->drops = [&](const Datagram& datagram) {
      return datagram.kind() == Kind::kOffer && Street::car_at(datagram.from) == kSender && offers_lost-- > 0;
    };
    trip->start_car(trip->car_identities.at(kNear));
    const Instant began = trip->now();
    const size_t shown = trip->frames_shown(kNear);
    while (trip->frames_shown(kNear) == shown && trip->now() < began + 5s) run_in_company(100ms);
    trip->drops = [](const Datagram&) { return false; };
    return trip->now() - began;
  }

  wire::Identity neighbour;
  uint32_t offers = 0;
};

// A car that hears little cannot tell how little, so it must not pace its deposits by the loss that it sees.
TEST_F(CrowdedRadio, ASenderDepositsFortyTimesASecondInABurst) {
  run_in_company(4s);
  for (const uint16_t site : {0, 1}) trip->stop_relay(SiteId(site));
  size_t deposits = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    const bool is_a_plea = datagram.bytes.size() < sizeof(wire::Signature);
    if (Street::car_at(datagram.from) == kSender && listener == kFar && datagram.kind() == Kind::kDeposit)
      deposits += is_a_plea ? 0 : 1;
    return trip->entropy.next() % 100 >= 60;
  };
  run_in_company(2s);
  deposits = 0;
  run_in_company(2s);
  EXPECT_GE(deposits, 79);
}

// All three cars hear the other stream. Every tenth frame is lost, and so is whatever the viewers say of it.
struct CrowdedReferences : CrowdedRadio {
  // Of the times that the encoder asked, those when it was given a frame that a viewer did not have.
  int wrong_answers(Codec codec) {
    trip->car(kSender).start_streaming({.codec = codec});
    trip->run(2s);
    trip->loses = [](const wire::PacketHeader& header) { return header.frame % 10 == 0; };
    trip->drops = [&](const Datagram& datagram) {
      return datagram.path != Datagram::Path::kDirect ||
             (datagram.kind() == Kind::kFeedback && trip->camera.next % 10 == 1);
    };
    int wrong = 0;
    for (int frame = 0; frame < 200; ++frame) {
      hear_neighbour({kSender, kNear, kFar});
      trip->run_to_next_frame();
      const ReferenceState state = trip->car(kSender).references(trip->now());
      const auto age = static_cast<FrameNumber>(std::countr_zero(state.decoded));
      wrong += age < 64 && !trip->missed(kNear, state.newest - age, state.newest - age + 1).empty() ? 1 : 0;
      fresh += age < 3 ? 1 : 0;
      trip->run(1ms);
    }
    return wrong;
  }

  int fresh = 0;
};

TEST_F(CrowdedReferences, AProgramsEncoderIsGivenOnlyFramesThatTheViewersHaveAcknowledged) {
  EXPECT_EQ(wrong_answers(Codec::kVp8), 0);
  EXPECT_GT(fresh, 150);
}

TEST_F(CrowdedReferences, TheBuiltInEncoderTakesSilenceForAnAcknowledgement) {
  EXPECT_GT(wrong_answers(Codec::kTiles), 10);
  EXPECT_GT(fresh, 150);
}

// The welcome's credit goes on tries that no relay hears, and then the direct link fails altogether.
TEST_F(CrowdedRadio, ReceiversGetTheirCreditThoughEveryNoticeThatFollowsAFrameIsDropped) {
  bool cut = true;
  Instant video_at = kLongAgo;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Datagram::Path::kDirect) return cut;
    if (datagram.kind() == Kind::kVideo) video_at = trip->now();
    // A viewer that hears no notice joins again, and the welcome would bring it credit.
    if (datagram.kind() == Kind::kWelcome) return trip->frames_shown(kFar) > 10;
    return datagram.kind() == Kind::kNotice && trip->now() - video_at < 33ms;
  };
  run_in_company(10s);
  cut = false;
  trip->hears = [](CarId, const Datagram&) { return false; };
  run_in_company(2s);
  for (const CarId car : {kNear, kFar}) EXPECT_EQ(trip->car(car).path_state(), car::PathState::kWorking);
}

// Seven streams leave each viewer a ration of nine requests a second.
TEST_F(CrowdedRadio, AViewerThatIsOverdueForARescueAsksBeyondItsUsualRation) {
  std::vector<wire::Identity> others;
  for (uint32_t car = 10; car < 16; ++car)
    others.push_back(trip->fleet.issue(wire::Role::kCar, car, trip->entropy));
  trip->run(2s);
  int requests = 0;
  trip->loses = [](const wire::PacketHeader& header) { return header.index == 1; };
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Datagram::Path::kDirect) return true;
    requests += Street::car_at(datagram.from) == kNear && wire::is_request(datagram.bytes) ? 1 : 0;
    return false;
  };
  for (int round = 0; round < 60; ++round) {
    if (round == 10) requests = 0;
    for (uint64_t stream = 10; const wire::Identity& other : others) {
      const wire::Offer offer{.stream = StreamId{stream++},
                              .number = ++offers,
                              .claim = {wire::Standing::kSending, 10s, {0.095, 0.3, 33ms}}};
      trip->car(kNear).on_direct(wire::sign_offer(offer, other), trip->now(), trip->now());
    }
    trip->run(100ms);
  }
  EXPECT_GT(requests, 5 * 14);
  EXPECT_LT(requests, 5 * 20);
}

// They may be the only ones that get through, and a slow join leaves a viewer a loose bound.
TEST_F(CrowdedRadio, NoticesAheadOfAFrameBoundTheClocksToo) {
  Instant video_at = kLongAgo;
  int ahead = 0;
  int untimed = 0;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kVideo) video_at = trip->now();
    if (datagram.kind() == Kind::kNotice && trip->now() - video_at >= 33ms) {
      ++ahead;
      untimed += wire::parse_notice(wire::parse_direct(datagram.bytes).value().body).value().timing ? 0 : 1;
    }
    return datagram.path != Datagram::Path::kDirect;
  };
  run_in_company(3s);
  ASSERT_GT(ahead, 10);
  EXPECT_EQ(untimed, 0);
}

TEST_F(CrowdedRadio, AViewerThatRestartsIsOfferedAFullStreamAsOftenAsAnyOther) {
  EXPECT_LE(time_to_rejoin(4), 1500ms);
}

TEST_F(CrowdedRadio, AViewerThatHearsEveryFrameJoinsWithinASecondThoughOffersAreLost) {
  EXPECT_LE(time_to_rejoin(6), 1s);
}

TEST_F(CrowdedRadio, AViewerJoinsWithinTwoSecondsThoughFourDatagramsInFiveAreLost) {
  run_in_company(3s);
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SeededEntropy entropy(seed);
    trip->hears = [&](CarId listener, const Datagram& datagram) {
      return (listener != kNear && Street::car_at(datagram.from) != kNear) || entropy.next() % 5 == 0;
    };
    run_in_company(1s);
    trip->start_car(trip->car_identities.at(kNear));
    run_in_company(1900ms);
    EXPECT_EQ(trip->car(kNear).watch_state(kSender), car::WatchState::kWatching) << "seed " << seed;
    trip->hears = [](CarId, const Datagram&) { return true; };
    run_in_company(1s);
  }
}

TEST_F(CrowdedRadio, AFloodOfHailsDrawsOneOfferForEachPicture) {
  run_in_company(3s);
  ASSERT_EQ(trip->car(kSender).channel(trip->now()).streams, 2);
  const Bytes hail = wire::begin_direct(Kind::kHail, trip->car(kSender).own_stream().value());
  const size_t before = trip->sent[Kind::kOffer];
  for (int round = 0; round < 10; ++round, run_in_company(100ms)) {
    for (int copy = 0; copy < 100; ++copy) trip->car(kSender).on_direct(hail, trip->now(), trip->now());
  }
  EXPECT_GE(trip->sent[Kind::kOffer] - before, 25);
  EXPECT_LE(trip->sent[Kind::kOffer] - before, 31);
}

TEST_F(CrowdedRadio, AViewerThatIsNeverAnsweredHailsOnlyOnceASecond) {
  run_in_company(3s);
  trip->hears = [](CarId, const Datagram& datagram) { return datagram.kind() != Kind::kOffer; };
  trip->start_car(trip->car_identities.at(kNear));
  run_in_company(5s);
  const size_t before = trip->sent[Kind::kHail];
  run_in_company(10s);
  EXPECT_GT(before, 50);
  EXPECT_LE(trip->sent[Kind::kHail] - before, 10);
}

}  // namespace
}  // namespace sidelink::test
