// Repairs resume within 2 s whatever stopped them: a relay that is of no use to one receiver, or a trouble
// that has passed and must be forgotten.
#include "car/recovery.h"

#include <cmath>

#include "car/common/config.h"
#include "support/known_bug.h"

namespace sidelink::test {
namespace {

// The sender's round trip takes 48 ms, and so does a repair, which has about 45.
TEST_F(Recovery, ARelayThatMakesEveryRepairJustLateIsLeftAndNotReturnedTo) {
  begin_with(3);
  trip->extra_delay = [](const Datagram& datagram) {
    return is_cellular(datagram) && touches(datagram, SiteId{0}) ? 16ms : 0ms;
  };
  expect_repairs_to_resume_for(25s);
}

TEST_F(Recovery, ARelayThatLagsTowardOneReceiverIsLeftUntilItIsWell) {
  for (const Duration lag : {35ms, 60ms, 120ms, 400ms}) {
    SCOPED_TRACE(to_ms(lag));
    begin_with(3);
    trip->extra_delay = [=](const Datagram& datagram) {
      return goes_down(datagram, kFar) && touches(datagram, SiteId{0}) ? lag : 0ms;
    };
    expect_repairs_to_resume_for(15s);
    trip->extra_delay = [](const Datagram&) { return 0ms; };
    EXPECT_EQ(trip->run_counting_missed(12s), 0);
    EXPECT_EQ(trip->car(kSender).relay(), SiteId{0});
  }
}

enum class Harm { kCutBothWays, kCutDown, kCutUp, kLagDown, kDropLarge };

struct EightOfNine : Recovery, testing::WithParamInterface<Harm> {};

TEST_P(EightOfNine, RelaysAreOfNoUseToOneReceiverAndTheNinthIsFoundAndKept) {
  for (const uint64_t left : {0, 3, 5, 8}) {
    SCOPED_TRACE(left);
    begin_with(9, left + 1);
    const Harm harm = GetParam();
    const auto struck = [=](const Datagram& datagram) {
      return !touches(datagram, SiteId(left)) && (harm != Harm::kDropLarge || datagram.bytes.size() > 600) &&
             ((harm != Harm::kCutUp && goes_down(datagram, kFar)) ||
              ((harm == Harm::kCutUp || harm == Harm::kCutBothWays) && goes_up(datagram, kFar)));
    };
    trip->drops = [=](const Datagram& datagram) { return harm != Harm::kLagDown && struck(datagram); };
    trip->extra_delay = [=](const Datagram& datagram) { return struck(datagram) ? 60ms : 0ms; };
    expect_repairs_to_resume_for(left == 0 ? 22s : 1s);
    EXPECT_EQ(trip->car(kSender).relay(), SiteId(left));
  }
}

INSTANTIATE_TEST_SUITE_P(Recovery, EightOfNine,
                         testing::Values(Harm::kCutBothWays, Harm::kCutDown, Harm::kCutUp, Harm::kLagDown,
                                         Harm::kDropLarge));

TEST_F(Recovery, ASlowDownlinkAtTheSenderStopsNoRepair) {
  for (const Duration lag : {25ms, 40ms, 100ms}) {
    SCOPED_TRACE(to_ms(lag));
    trip.emplace();
    trip->extra_delay = [=](const Datagram& datagram) { return goes_down(datagram, kSender) ? lag : 0ms; };
    trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
    trip->run(4s);
    trip->loses = [](const wire::PacketHeader& header) {
      return header.frame % 5 == 0 && header.index == 12;
    };
    EXPECT_EQ(trip->run_counting_missed(8s), 0);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

TEST_F(Recovery, ARelayThatIsCutOffFromAReceiverIsLeftThoughEveryRoundTripIsSlow) {
  for (const Duration slower : {18ms, 40ms}) {
    for (Duration phase{}; phase < 700ms; phase += 175ms) {
      begin_with(9);
      trip->extra_delay = [=](const Datagram& datagram) { return is_cellular(datagram) ? slower : 0ms; };
      trip->run(4s + phase);
      const SiteId site = trip->car(kSender).relay().value();
      trip->drops = [=](const Datagram& datagram) {
        return is_on_leg(datagram, kFar) && touches(datagram, site);
      };
      EXPECT_LE(time_to_round_trip(kFar), 2s) << to_ms(slower) << " ms, phase " << to_ms(phase);
      const uint64_t moved = moves();
      trip->run(4s);
      EXPECT_EQ(moves(), moved);
    }
  }
}

TEST_F(Recovery, ARelayThatLagsTowardAReceiverIsLeftThoughTheSendersWayDownIsSlow) {
  begin_with(5);
  bool lags = false;
  trip->extra_delay = [&](const Datagram& datagram) {
    if (lags && goes_down(datagram, kFar) && touches(datagram, SiteId{0})) return 60ms;
    return goes_down(datagram, kSender) ? 40ms : 0ms;
  };
  trip->run(4s);
  lags = true;
  expect_repairs_to_resume_for(10s);
}

// The new relay's clock is known only through that slow way, until an answer has been timed.
TEST_F(Recovery, RepairsResumeAtANewRelayThoughTheSendersWayDownIsSlow) {
  for (const bool dies : {false, true}) {
    for (Duration phase{}; phase < 700ms; phase += 50ms) {
      SCOPED_TRACE(testing::Message() << dies << ", phase " << to_ms(phase));
      begin_with(3);
      trip->extra_delay = [](const Datagram& datagram) { return goes_down(datagram, kSender) ? 45ms : 0ms; };
      trip->run(1s + phase);
      trip->drops = [=](const Datagram& datagram) {
        return touches(datagram, SiteId{0}) && (dies || is_on_leg(datagram, kFar));
      };
      expect_repairs_to_resume_for(3s);
    }
  }
}

// Its round trip takes 53 ms, and the others' 30.
TEST_F(Recovery, ASlowRelayIsLeftThoughNoOtherIsClearlySooner) {
  begin_with(5);
  bool lags = false;
  trip->extra_delay = [&](const Datagram& datagram) {
    if (!is_cellular(datagram)) return 0ms;
    return lags && datagram.to == Street::address_of(SiteId{0}) ? 30ms : 7ms;
  };
  trip->run(4s);
  lags = true;
  expect_repairs_to_resume_for(15s);
}

// The meter finds a repair that the relay sends on with too little time left.
TEST_F(Recovery, NoRepairIsSentLateAsTheSendersSlowWayDownBecomesASlowWayUp) {
  trip.emplace();
  trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 5 == 0 && header.index == 12; };
  for (const Duration lag : {17ms, 21ms, 25ms}) {
    for (const auto& goes : {goes_down, goes_up}) {
      trip->extra_delay = [=](const Datagram& datagram) { return goes(datagram, kSender) ? lag : 0ms; };
      trip->run(6s);
    }
  }
  EXPECT_GT(trip->repairs.size(), 50);
}

// A probe whose answer is held up is answered again, and either copy may reach the receiver first.
TEST_F(Recovery, NoGrantRunsAheadOfTheRelaysClockWhileTheSendersLegJitters) {
  size_t uploads = 0;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    trip.emplace(Plan{.seed = seed});
    SeededEntropy draw(seed);
    lose_a_packet_of_every(5);
    trip->extra_delay = [&](const Datagram& datagram) {
      if (datagram.kind() == Kind::kUpload) {
        const wire::Grant grant =
            wire::parse_upload(wire::parse_cellular(datagram.bytes).value().body).value().grant;
        EXPECT_LE(grant.sent - wire::timestamp_of(trip->now()), 0us) << seed;
      }
      if (goes_down(datagram, kSender)) return Duration(20ms);
      return Duration(datagram.kind() == Kind::kAnswerUp && draw.next() % 2 == 0 ? draw.next() % 1'000'000
                                                                                 : 0);
    };
    trip->drops = [&](const Datagram& datagram) {
      return datagram.kind() == Kind::kProbeUp && draw.next() % 4 != 0;
    };
    trip->run(3s);
    uploads += trip->sent[Kind::kUpload];
    EXPECT_THAT(trip->violations(), IsEmpty()) << seed;
  }
  EXPECT_GT(uploads, 200);
}

// Repairs do not cross a receiver's uplink, but its tries come to each relay after the sender's first call.
TEST_F(Recovery, AReceiverWithASlowUplinkFollowsItsStream) {
  for (const Duration slower : {45ms, 150ms}) {
    begin_with(9);
    trip->loses = [](const wire::PacketHeader&) { return false; };
    trip->extra_delay = [=](const Datagram& datagram) { return goes_up(datagram, kFar) ? slower : 0ms; };
    trip->run(3s);
    trip->drops = [](const Datagram& datagram) {
      return is_on_leg(datagram, kFar) && touches(datagram, kMiddle);
    };
    trip->run(slower);
    EXPECT_LE(slower + time_to_round_trip(kFar), 2s) << to_ms(slower);
  }
}

TEST_F(Recovery, AReceiverThatItsSenderCannotHearAsksOverCellular) {
  begin_with(2);
  trip->hears = [](CarId listener, const Datagram&) { return listener != kSender; };
  expect_repairs_to_resume_for(25s);
}

// Legs take 8 to 20 ms, and a repair has under 30, so many journeys are too slow.
TEST_F(Recovery, OrdinaryJitterMovesAStreamInFewRoundsAndAtNoCostInFrames) {
  constexpr uint64_t kSeeds = 4;
  constexpr Duration kSpan = 60s;
  const auto missed_among = [&](size_t relays, uint64_t seed) {
    begin_with(relays, seed);
    trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
    trip->loses = [](const wire::PacketHeader& header) {
      return header.frame % 5 == 0 && header.index == 12;
    };
    trip->extra_delay = [&](const Datagram& datagram) {
      return is_cellular(datagram) ? Duration(trip->entropy.next() % 12'000) : 0us;
    };
    return static_cast<double>(trip->run_counting_missed(kSpan));
  };
  double alone = 0;
  double among_five = 0;
  uint64_t moved = 0;
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    alone += missed_among(1, seed);
    among_five += missed_among(5, seed);
    moved += moves();
    EXPECT_THAT(trip->violations(), IsEmpty()) << seed;
  }
  EXPECT_LE(among_five, alone + 3 * std::sqrt(2 * alone)) << "which chance allows";
  EXPECT_LE(moved, kSeeds * (kSpan / (4 * car::kRoundGap))) << "one round in four";
  known_bug([&] { EXPECT_EQ(moved, 0); });
}

TEST_F(Recovery, AReceiversOwnSlowCellMovesNoStreamAndCostsTheOtherNothing) {
  begin_with(3);
  trip->extra_delay = [](const Datagram& datagram) { return is_on_leg(datagram, kFar) ? 40ms : 0ms; };
  EXPECT_EQ(trip->run_counting_missed(10s, {kNear}), 0);
  EXPECT_EQ(moves_counted(), 0);
  known_bug([&] { EXPECT_EQ(moves(), 0); });
}

TEST_F(Recovery, ASlowSpellIsForgottenHoweverSlowItWasAndWhicheverCarHadIt) {
  for (const CarId car : {kSender, kFar}) {
    for (const Duration slower : {35ms, 40ms, 70ms}) {
      SCOPED_TRACE(testing::Message() << "car " << raw(car) << ", " << to_ms(slower) << " ms");
      begin_with(1);
      // The loss is in a piece that leaves 20 ms after the capture, as from a real camera.
      trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 20ms}; };
      trip->loses = [](const wire::PacketHeader& header) {
        return header.frame % 5 == 0 && header.index == 12;
      };
      trip->extra_delay = [=](const Datagram& datagram) { return is_on_leg(datagram, car) ? slower : 0ms; };
      trip->run(45s);
      trip->extra_delay = [](const Datagram&) { return 0ms; };
      expect_repairs_to_resume_for(2s);
    }
  }
}

// As on a thin uplink, or in a cell that drops large datagrams.
TEST_F(Recovery, RepairsStopWhileOnlySmallMessagesAreInTimeAndThenResume) {
  uint64_t moves_max = 0;
  for (const bool lost : {false, true}) {
    for (const Duration phase : phases_of_a_round(12)) {
      SCOPED_TRACE(testing::Message() << lost << ", phase " << to_ms(phase));
      begin_with(3);
      trip->run(phase);
      const auto is_large = [](const Datagram& datagram) {
        return goes_up(datagram, kSender) && datagram.bytes.size() > 600;
      };
      trip->drops = [=](const Datagram& datagram) { return lost && is_large(datagram); };
      trip->extra_delay = [=](const Datagram& datagram) { return is_large(datagram) ? 60ms : 0ms; };
      trip->run(1s);
      const size_t uploads = trip->sent[Kind::kUpload];
      trip->run(15s);
      EXPECT_EQ(trip->sent[Kind::kUpload], uploads);
      EXPECT_LE(moves_counted(), 2);
      moves_max = std::max(moves_max, moves());
      trip->drops = [](const Datagram&) { return false; };
      trip->extra_delay = [](const Datagram&) { return 0ms; };
      expect_repairs_to_resume_for(2s);
    }
  }
  known_bug([&] { EXPECT_LE(moves_max, 2); });
}

TEST_F(Recovery, ARelayThatMakesOnlyRepairsLateIsLeftThoughTheyAreSecondsApart) {
  for (Duration phase{}; phase < 700ms; phase += 140ms) {
    begin_with(3);
    trip->loses = [](const wire::PacketHeader&) { return false; };
    trip->run(2s + phase);
    trip->extra_delay = [](const Datagram& datagram) {
      return datagram.path == Path::kToCar && touches(datagram, SiteId{0}) && datagram.bytes.size() > 600
                 ? 35ms
                 : 0ms;
    };
    lose(trip->run_to_next_frame(), 0, 0);
    ASSERT_EQ(trip->run_counting_missed(1800ms, {kFar}), 1);
    EXPECT_NE(trip->car(kSender).relay(), SiteId{0}) << to_ms(phase);
  }
}

TEST_F(Recovery, ARelayThatLagsIsLeftThoughAnEarlierOneLaggedMore) {
  begin_with(3);
  trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 5 == 0 && header.index == 12; };
  trip->run(3s);
  for (const Duration lag : {28ms, 16ms}) {
    trip->extra_delay = [](const Datagram&) { return 0ms; };
    trip->run(2s);
    const SiteId site = trip->car(kSender).relay().value();
    trip->extra_delay = [=](const Datagram& datagram) {
      return goes_down(datagram, kFar) && touches(datagram, site) ? lag : 0ms;
    };
    expect_repairs_to_resume_for(2s);
  }
}

TEST_F(Recovery, HopelessRepairsStopThoughAnAnswerWasAsSlowAWhileAgo) {
  for (const Duration phase : phases_of_a_round(20)) {
    begin_with(1);
    trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
    trip->loses = [](const wire::PacketHeader& header) {
      return header.frame % 5 == 0 && header.index == 12;
    };
    trip->run(3s + phase);
    trip->extra_delay = [](const Datagram& datagram) { return goes_down(datagram, kFar) ? 30ms : 0ms; };
    trip->run(700ms);
    trip->extra_delay = [](const Datagram&) { return 0ms; };
    trip->run(3s);
    trip->extra_delay = [](const Datagram& datagram) {
      return goes_down(datagram, kFar) && datagram.bytes.size() > 600 ? 18ms : 0ms;
    };
    trip->repairs.clear();
    trip->run(10s);
    EXPECT_LE(std::ranges::count(trip->repairs, kFar, &Trip::Repair::car), 6) << "phase " << to_ms(phase);
  }
}

TEST_F(Recovery, ARelayThatIsCutOffOnlyTowardABlindReceiverIsLeftWheneverThatBegins) {
  for (Duration phase{}; phase < 700ms; phase += 50ms) {
    begin_with(5);
    black_out();
    trip->extra_delay = [](const Datagram& datagram) { return is_cellular(datagram) ? 12ms : 0ms; };
    trip->run(1500ms + phase);
    trip->drops = [](const Datagram& datagram) {
      return goes_down(datagram, kNear) && touches(datagram, SiteId{0});
    };
    trip->run(12ms);
    EXPECT_LE(time_to_round_trip(kNear), 1900ms) << "phase " << to_ms(phase);
  }
}

TEST_F(Recovery, ARelayThatDiesWhileTheSendersCellIsSlowIsReplacedInTime) {
  for (Duration phase{}; phase < 700ms; phase += 140ms) {
    begin_with(9);
    trip->extra_delay = [](const Datagram& datagram) { return is_on_leg(datagram, kSender) ? 112ms : 0ms; };
    trip->run(3s + phase);
    trip->stop_relay(trip->car(kSender).relay().value());
    EXPECT_LE(time_to_round_trip(kFar), 2s) << "phase " << to_ms(phase);
  }
}

TEST_F(Recovery, ABlindReceiverThatHasSpentItsCreditInAnOutageGetsAPathAgain) {
  for (const bool relays_restart : {false, true}) {
    for (const Duration outage : {3s, 8s, 10s}) {
      begin_with(9);
      black_out();
      trip->drops = [&](const Datagram& datagram) {
        return relays_restart ? is_cellular(datagram) : is_on_leg(datagram, kNear);
      };
      trip->run(outage);
      trip->drops = [](const Datagram&) { return false; };
      for (const wire::Site& site : trip->city.sites) {
        if (relays_restart) trip->start_relay(site.id);
      }
      EXPECT_LE(time_to_round_trip(kNear), 2s) << to_ms(outage) << " ms, restart " << relays_restart;
    }
  }
}

TEST_F(Recovery, ABlindReceiverMeetsItsSenderAgainWheneverAllRelaysRestart) {
  for (Duration outage = 3s; outage < 3700ms; outage += 100ms) {
    begin_with(9);
    black_out();
    for (const wire::Site& site : trip->city.sites) trip->stop_relay(site.id);
    trip->run(outage);
    for (const wire::Site& site : trip->city.sites) trip->start_relay(site.id);
    EXPECT_LE(time_to_round_trip(kNear), 1500ms) << to_ms(outage);
  }
}

TEST_F(Recovery, ARelayThatDropsAllButTheShortLastPacketOfEachRepairIsLeft) {
  begin_with(3);
  trip->loses = [](const wire::PacketHeader& header) {
    return header.frame % 10 == 0 && header.index >= kPackets - 2;
  };
  trip->drops = [](const Datagram& datagram) {
    const auto packet = packet_in(datagram);
    return datagram.kind() == Kind::kRepair && touches(datagram, SiteId{0}) && !packet->is_last();
  };
  trip->run(400ms);
  expect_repairs_to_resume_for(3s);
}

TEST_F(Recovery, AReceiverThatHearsNothingButIsHeardFollowsItsStream) {
  for (const Duration deaf_for : {0ms, 300ms, 3000ms}) {
    begin_with(5);
    trip->hears = [](CarId listener, const Datagram&) { return listener != kFar; };
    trip->run(deaf_for);
    trip->extra_delay = [](const Datagram& datagram) {
      return goes_down(datagram, kFar) && touches(datagram, SiteId{0}) ? 100ms : 0ms;
    };
    trip->run(2s);
    EXPECT_NE(trip->car(kFar).relay().value_or(SiteId{0}), SiteId{0}) << to_ms(deaf_for);
  }
}

TEST_F(Recovery, AProbeOfAReceiversEarlierRunDoesNotBarItsNextRun) {
  begin_with(2);
  trip->stop_relay(SiteId{1});
  trip->loses = [](const wire::PacketHeader&) { return false; };
  trip->run(20s);
  // The relay passes the old run's last probe on, but it is held up until the new run has been invited.
  bool probed = false;
  trip->after_delivery = [&](const Datagram& datagram) { probed = probed || goes_up(datagram, kNear); };
  while (!probed) trip->run(250us);
  trip->after_delivery = [](const Datagram&) {};
  const Instant wakes = trip->now() + 1200ms;
  trip->extra_delay = [&](const Datagram& datagram) {
    return goes_down(datagram, kSender) ? std::max<Duration>(wakes - trip->now(), 0ms) : 0ms;
  };
  trip->run(60ms);
  trip->start_car(trip->car_identities.at(kNear));
  const size_t shown = trip->frames_shown(kNear);
  while (trip->frames_shown(kNear) < shown + 2) trip->run(1ms);
  ASSERT_LT(trip->now(), wakes - 100ms);
  trip->run(3s);
  trip->start_relay(SiteId{0});
  EXPECT_LE(time_to_round_trip(kNear), 2s);
}

TEST_F(Recovery, ANewStreamPassesOverARelayThatIsStopping) {
  trip.emplace();
  trip->core(SiteId{0}).relay().drain(trip->now());
  size_t calls = 0;
  trip->drops = [&](const Datagram& datagram) {
    calls += goes_up(datagram, kSender) && touches(datagram, SiteId{0}) && datagram.kind() != Kind::kAttach;
    return false;
  };
  trip->run(4s);
  EXPECT_EQ(trip->car(kNear).relay(), SiteId{1});
  EXPECT_EQ(calls, 0);
}

TEST_F(Recovery, ANewStreamMakesDoWithAStoppingRelayIfThereIsNoOther) {
  trip.emplace();
  trip->core(SiteId{0}).relay().drain(trip->now());
  trip->stop_relay(SiteId{1});
  trip->run(1s);
  EXPECT_EQ(trip->car(kNear).relay(), SiteId{0});
}

TEST_F(Recovery, CarsWhoseRepairsAreOffSaySo) {
  Plan plan = Trip::plan();
  plan.policy->repair = false;
  begin(plan);
  for (const CarId car : {kSender, kNear}) EXPECT_EQ(trip->car(car).path_state(), car::PathState::kOff);
}

using KnownBugOfRepairs = Recovery;

TEST_F(KnownBugOfRepairs, NoRepairIsBoughtThatIsLikelierToBeLateThanNot) {
  begin_with(1);
  trip->extra_delay = [&](const Datagram& datagram) {
    return goes_down(datagram, kFar) && trip->entropy.next() % 3 != 0 ? 40ms : 0ms;
  };
  trip->run(20s);
  const auto bought = [&] { return std::ranges::count(trip->repairs, kFar, &Trip::Repair::car); };
  const auto before = bought();
  trip->run(20s);
  known_bug([&] { EXPECT_EQ(bought(), before); });
}

// Its tries reach every relay.
TEST_F(Recovery, ABlindReceiverFindsTheOneRelayOfNineThatReachesIt) {
  Duration longest{};
  for (const uint16_t sound : {0, 1, 2, 3, 5, 6, 7, 8}) {
    begin_with(9);
    trip->hears = [](CarId listener, const Datagram& datagram) {
      return listener != kNear && Street::car_at(datagram.from) != kNear;
    };
    trip->run(1s);
    trip->drops = [=](const Datagram& datagram) {
      return goes_down(datagram, kNear) && !touches(datagram, SiteId(sound));
    };
    trip->run(12ms);
    longest = std::max(longest, time_to_round_trip(kNear));
  }
  EXPECT_LE(longest, 2s);
}

TEST_F(Recovery, ABlindReceiverFindsAnotherRelayAfterAllHaveBeenOutForLong) {
  for (const auto& [outage, site] : {std::pair(4000ms, 0), {5300ms, 8}, {7100ms, 2}, {8600ms, 6}}) {
    begin_with(9);
    black_out();
    for (const wire::Site& each : trip->city.sites) trip->stop_relay(each.id);
    trip->run(outage);
    trip->start_relay(SiteId(site));
    EXPECT_LE(to_ms(time_to_round_trip(kNear)), 2000) << site;
  }
}

}  // namespace
}  // namespace sidelink::test
