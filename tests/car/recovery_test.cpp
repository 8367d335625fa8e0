// Repairs resume within 2 s whatever stopped them: a relay that is of no use to one receiver, or a trouble
// that has passed and must be forgotten.
#include "car/recovery.h"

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

Plan thin_plan(double mbps, double floor_share) {
  Plan plan = Trip::plan();
  plan.relays = 5;
  plan.camera.bytes = [=](FrameNumber) { return static_cast<size_t>(mbps * 1e6 / 8 * 0.033); };
  plan.camera.fixed_bytes_per_s = mbps * 1e6 / 8;
  plan.camera.floor_bytes_per_s = floor_share * plan.camera.fixed_bytes_per_s;
  return plan;
}

TEST_F(Recovery, BlindReceiversOfAThinStreamWithALowFloorKeepTheirCredit) {
  for (Duration blind = 3s; blind < 9s; blind += 700ms) {
    trip.emplace(thin_plan(0.7, 0.25));
    trip->add_car(CarId{4}, kSender, SiteId{0});
    trip->run(12s);
    black_out();
    trip->run(blind);
    trip->stop_relay(trip->car(kSender).relay().value());
    EXPECT_LE(time_to_round_trip(kNear), 2s) << to_ms(blind);
  }
}

TEST_F(Recovery, AThinStreamLendsAReceiverThatItCannotHearEnoughToAsk) {
  trip.emplace(thin_plan(0.8, 0.9));
  trip->add_car(CarId{4}, kSender, SiteId{0});
  trip->run(6s);
  trip->hears = [](CarId listener, const Datagram& datagram) {
    const auto packet = packet_in(datagram);
    if (listener == kSender) return Street::car_at(datagram.from) != kFar;
    return listener != kFar || !packet || packet->frame % 30 != 0 || packet->index != 0;
  };
  expect_repairs_to_resume_for(15s);
}

// It hears every summons, and each answer to a try puts its next probe off.
TEST_F(Recovery, AReceiverThatItsSenderCannotHearIsNotSummonedWithoutEnd) {
  begin(thin_plan(0.55, 0.9));
  trip->hears = [](CarId listener, const Datagram& datagram) {
    return listener != kSender || Street::car_at(datagram.from) != kFar;
  };
  trip->run(1s);
  trip->start_relay(SiteId{0});
  trip->run(3s);
  const size_t probes = trip->sent[Kind::kProbeUp];
  const uint64_t moved = moves();
  EXPECT_EQ(trip->run_counting_missed(17s), 0);
  EXPECT_LT(trip->sent[Kind::kProbeUp] - probes, 2 * 2 * 17);
  EXPECT_LE(moves(), moved + 1);  // home
}

TEST_F(Recovery, AThinStreamDoesNotSpendItsRescuesOnFollowingItsSenderHome) {
  std::array<size_t, 2> repairs{};
  for (const bool moving : {false, true}) {
    begin(thin_plan(0.5, 0.9));
    lose_a_packet_of_every(5);
    for (uint16_t second = 1; second <= 30; ++second) {
      if (moving) trip->hand_off(kSender, SiteId(second % 2));
      trip->run(1s);
    }
    repairs.at(moving ? 1 : 0) = trip->repairs.size();
  }
  EXPECT_GT(repairs[1], repairs[0] * 4 / 5);
}

TEST_F(Recovery, AReceiverWithNoDownlinkLeavesAThinStreamsBudgetToTheOthers) {
  std::array<size_t, 2> repairs{};
  for (const bool deaf : {false, true}) {
    begin(thin_plan(0.6, 0.9));
    trip->drops = [=](const Datagram& datagram) { return deaf && goes_down(datagram, kFar); };
    trip->hears = [](CarId listener, const Datagram& datagram) {
      const auto packet = packet_in(datagram);
      return listener != kNear || !packet || packet->frame % 5 != 0 || packet->index != 0;
    };
    trip->run(30s);
    repairs.at(deaf ? 1 : 0) = trip->repairs.size();
    EXPECT_EQ(moves(), 0);
  }
  EXPECT_GT(repairs[1], repairs[0] / 2);
  known_bug([&] { EXPECT_GT(repairs[1], repairs[0] * 2 / 3); });
}

// Legs take 8 to 20 ms, and a repair has under 30, so many journeys are too slow.
TEST_F(Recovery, OrdinaryJitterMovesNoStream) {
  begin_with(5);
  trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 5 == 0 && header.index == 12; };
  trip->extra_delay = [&](const Datagram& datagram) {
    return is_cellular(datagram) ? Duration(trip->entropy.next() % 12'000) : 0us;
  };
  trip->run(60s);
  EXPECT_LE(moves(), 4);
}

TEST_F(Recovery, AReceiversOwnSlowCellMovesNoStreamAndCostsTheOtherNothing) {
  begin_with(3);
  trip->extra_delay = [](const Datagram& datagram) { return is_on_leg(datagram, kFar) ? 40ms : 0ms; };
  EXPECT_EQ(trip->run_counting_missed(10s, {kNear}), 0);
  EXPECT_EQ(moves(), 0);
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
  for (const bool lost : {false, true}) {
    SCOPED_TRACE(lost);
    begin_with(3);
    const auto is_large = [](const Datagram& datagram) {
      return goes_up(datagram, kSender) && datagram.bytes.size() > 600;
    };
    trip->drops = [=](const Datagram& datagram) { return lost && is_large(datagram); };
    trip->extra_delay = [=](const Datagram& datagram) { return is_large(datagram) ? 60ms : 0ms; };
    trip->run(1s);
    const size_t uploads = trip->sent[Kind::kUpload];
    trip->run(15s);
    EXPECT_EQ(trip->sent[Kind::kUpload], uploads);
    EXPECT_LE(moves(), 2);
    trip->drops = [](const Datagram&) { return false; };
    trip->extra_delay = [](const Datagram&) { return 0ms; };
    expect_repairs_to_resume_for(2s);
  }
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
  begin_with(1);
  trip->camera.piece_times = [](FrameNumber) { return std::vector<Duration>{0ms, 18ms}; };
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 5 == 0 && header.index == 12; };
  trip->run(3s);
  trip->extra_delay = [](const Datagram& datagram) { return goes_down(datagram, kFar) ? 30ms : 0ms; };
  trip->run(700ms);
  trip->extra_delay = [](const Datagram&) { return 0ms; };
  trip->run(3s);
  trip->extra_delay = [](const Datagram& datagram) {
    return goes_down(datagram, kFar) && datagram.bytes.size() > 600 ? 18ms : 0ms;
  };
  trip->repairs.clear();
  trip->run(10s);
  EXPECT_LE(std::ranges::count(trip->repairs, kFar, &Trip::Repair::car), 6);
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

TEST_F(Recovery, AStreamPassesOverASlowRelayThatAnswersFirst) {
  for (const uint16_t quick : {1, 3, 4}) {
    begin(thin_plan(0.5, 0.9));
    size_t invited = 0;
    const auto is_slow = [=](const Datagram& datagram) {
      return is_cellular(datagram) && !touches(datagram, SiteId(quick));
    };
    trip->stop_relay(SiteId{0});
    trip->extra_delay = [&](const Datagram& datagram) {
      if (is_slow(datagram) && goes_up(datagram, kSender) && !touches(datagram, SiteId{0}))
        invited += datagram.kind() != Kind::kAttach;
      return is_slow(datagram) ? 20ms : 0ms;
    };
    trip->run(2s);
    EXPECT_EQ(trip->car(kFar).relay(), SiteId(quick));
    EXPECT_EQ(invited, 0);
  }
}

TEST_F(Recovery, CarsWhoseRepairsAreOffSaySo) {
  Plan plan = Trip::plan();
  plan.policy.repair = false;
  begin(plan);
  for (const CarId car : {kSender, kNear}) EXPECT_EQ(trip->car(car).path_state(), car::PathState::kOff);
}

// With frames to repair, the sender doubts its relay at once, and the first answer comes before it is silent.
TEST_F(Recovery, AFailoverDoesNotWaitForEachOfManySlowNeighbours) {
  Plan plan = Trip::plan();
  plan.relays = 40;
  plan.all_neighbours = true;
  begin(plan);
  lose_a_packet_of_every(1);
  trip->run(200ms);
  const SiteId used = trip->car(kSender).relay().value();
  trip->extra_delay = [=](const Datagram& datagram) {
    return is_cellular(datagram) && !touches(datagram, used) ? 25ms : 0ms;
  };
  trip->stop_relay(used);
  EXPECT_LE(time_to_round_trip(kNear), 2s);
}

struct ManySlowNeighbours : Recovery {
  // Gives the relay in use, which is the only quick one.
  SiteId begin_among(size_t relays) {
    Plan plan = Trip::plan();
    plan.relays = relays;
    plan.all_neighbours = true;
    begin(plan);
    const SiteId used = trip->car(kSender).relay().value();
    trip->extra_delay = [this, used](const Datagram& datagram) {
      return !is_cellular(datagram) ? 0ms : touches(datagram, used) ? lag : 32ms;
    };
    lag = 0ms;
    return used;
  }

  void blind_from(Instant from) {
    trip->hears = [this, from](CarId car, const Datagram&) { return car != kNear || trip->now() < from; };
  }

  Duration time_to_leave(SiteId site) {
    const Instant began = trip->now();
    while (trip->car(kFar).relay().value_or(site) == site && trip->now() < began + 6s) trip->run(1ms);
    return trip->now() - began;
  }

  std::chrono::milliseconds lag{};
};

TEST_F(ManySlowNeighbours, ARelayThatDiesOrLagsJustAfterARoundIsLeftInTime) {
  for (const bool dies : {false, true}) {
    const SiteId used = begin_among(30);
    const size_t rounds = trip->sent[Kind::kAnswerDown];
    while (trip->sent[Kind::kAnswerDown] == rounds) trip->run(1ms);
    if (dies) trip->stop_relay(used);
    lag = 60ms;
    EXPECT_LE(time_to_leave(used), 2s) << dies;
  }
}

TEST_F(ManySlowNeighbours, ARelayThatDropsRepairsIsLeftInTime) {
  for (const size_t relays : {9, 30}) {
    const SiteId used = begin_among(relays);
    trip->run(1s);
    trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kRepair; };
    lose_a_packet_of_every(5);
    while (trip->sent[Kind::kUpload] == 0) trip->run(1ms);
    EXPECT_LE(time_to_leave(used), 2s) << relays;
  }
}

// It asks for every frame over cellular, so its sender doubts the relay at once and leads in the search.
TEST_F(ManySlowNeighbours, AReceiverThatIsBlindAtTheFaultOrSoonAfterMeetsItsSenderInTime) {
  for (const Duration blind_after : {-800ms, 1200ms}) {
    const SiteId used = begin_among(24);
    const Instant fault = trip->now() + 2500ms;
    blind_from(fault + blind_after);
    trip->run(fault - trip->now());
    trip->stop_relay(used);
    EXPECT_LE(time_to_round_trip(kNear), 2s) << to_ms(blind_after);
  }
}

using KnownBugOfManySlowNeighbours = ManySlowNeighbours;

// The sender of a slow relay keeps trying the others, and its auditions take the blind receiver's credit.
TEST_F(KnownBugOfManySlowNeighbours, ABlindReceiverMeetsASenderThatWasAlreadySearching) {
  Duration took{};
  for (Duration blind = 1s; blind < 3s && took <= 2s; blind += 100ms) {
    const SiteId used = begin_among(30);
    lag = 32ms;
    trip->run(4360ms);
    blind_from(trip->now());
    trip->run(blind);
    trip->stop_relay(trip->car(kSender).relay().value_or(used));
    took = time_to_round_trip(kNear);
  }
  known_bug([&] { EXPECT_LE(took, 2s); });
}

// Each try waits for the frames that pay for it.
TEST_F(Recovery, ANewThinStreamFindsTheOneQuickRelayOfNineInTime) {
  Duration longest{};
  for (const uint16_t quick : {0, 1, 2, 3, 5, 6, 7, 8}) {
    Plan plan = thin_plan(0.5, 0.9);
    plan.relays = 9;
    trip.emplace(plan);
    trip->add_car(CarId{4}, kSender, kMiddle);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
    trip->extra_delay = [=](const Datagram& datagram) {
      return is_cellular(datagram) && !touches(datagram, SiteId(quick)) ? 25ms : 0ms;
    };
    while (trip->frames_shown(kFar) == 0) trip->run(1ms);
    const Instant began = trip->now();
    while (trip->car(kFar).relay() != SiteId(quick) && trip->now() < began + 6s) trip->run(1ms);
    longest = std::max(longest, trip->now() - began);
  }
  EXPECT_LE(longest, 2s);
}

struct SlowCell : Recovery {
  // A thin stream begins while its own site's relay is dead. The first relay that `names` gives then serves
  // nothing but attaches.
  Duration time_to_start_losing(const std::function<std::optional<Address>(const Datagram&)>& names) {
    Plan plan = thin_plan(0.5, 0.9);
    plan.relays = 9;
    trip.emplace(plan);
    trip->add_car(CarId{4}, kSender, kMiddle);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
    trip->stop_relay(kMiddle);
    trip->extra_delay = [](const Datagram& datagram) { return is_cellular(datagram) ? 82ms : 0ms; };
    trip->drops = [this, names](const Datagram& datagram) {
      if (!lost) lost = names(datagram);
      return datagram.to == lost && datagram.kind() != Kind::kAttach;
    };
    return time_to_round_trip(kFar);
  }

  Duration time_past_a_cut_with_legs_slower_by(Duration slower, Duration phase = {}) {
    begin_with(5);
    trip->extra_delay = [=](const Datagram& datagram) { return is_cellular(datagram) ? slower : 0ms; };
    trip->run(4s + phase);
    const SiteId site = trip->car(kSender).relay().value();
    trip->drops = [=](const Datagram& datagram) {
      return is_on_leg(datagram, kFar) && touches(datagram, site);
    };
    return time_to_round_trip(kFar);
  }

  std::optional<Address> lost;
};

TEST_F(SlowCell, ARelayThatIsCutOffFromAReceiverIsLeftInTimeWithLegsOf120Ms) {
  for (Duration phase{}; phase < 700ms; phase += 100ms)
    EXPECT_LE(time_past_a_cut_with_legs_slower_by(112ms, phase), 2s) << to_ms(phase);
}

TEST_F(SlowCell, ANewThinStreamSurvivesTheDeathOfTheRelayThatAnsweredFirst) {
  const Duration took = time_to_start_losing([](const Datagram& datagram) {
    return datagram.kind() == Kind::kAttached ? std::optional(datagram.from) : std::nullopt;
  });
  EXPECT_LE(took, 2s);
}

// Each receiver loses a packet of every third frame, and no two lose the same. So twenty chances take 2 s,
// and a rescue is owed every 4 s. The stream can pay for about one a second.
struct KnownBugOfThinStreams : Recovery {
  void SetUp() override {
    begin(thin_plan(0.5, 0.9));
    trip->add_car(CarId{4}, kSender, SiteId{0});
    trip->run(1s);
    trip->hears = [](CarId listener, const Datagram& datagram) {
      const auto packet = packet_in(datagram);
      return !packet || packet->index != 0 || packet->frame % 3 != raw(listener) % 3;
    };
    trip->run(12s);
    time_to_repair(repairs() + 1);
  }

  int64_t repairs() { return std::ranges::count(trip->repairs, kFar, &Trip::Repair::car); }
  Duration time_to_repair(int64_t count) {
    const Instant began = trip->now();
    while (repairs() < count && trip->now() < began + 20s) trip->run(1ms);
    return trip->now() - began;
  }
  Duration time_to_rescue_after(int64_t late) {
    const int64_t last_late = repairs() + late;
    trip->extra_delay = [this, last_late](const Datagram& datagram) {
      return datagram.kind() == Kind::kRepair && goes_down(datagram, kFar) && repairs() <= last_late ? 45ms
                                                                                                     : 0ms;
    };
    return time_to_repair(last_late + 1);
  }
};

TEST_F(KnownBugOfThinStreams, OneOfTheReceiversGoesSecondsWithoutARescue) {
  const Duration took = time_to_rescue_after(3);
  EXPECT_LT(took, 20s);
  known_bug([&] { EXPECT_LE(took, 4s); });
}

using KnownBugOfRepairs = Recovery;
using KnownBugOfSlowCells = SlowCell;

// Noticing, an audition and its answer take over five round trips, besides the waits.
TEST_F(KnownBugOfSlowCells, ARelayThatIsCutOffFromAReceiverIsLeftInTimeWithLegsOf200Ms) {
  const Duration took = time_past_a_cut_with_legs_slower_by(190ms);
  EXPECT_LT(took, 4s);
  known_bug([&] { EXPECT_LE(took, 2s); });
}

// It dies just after its answer, and is found out only after the move.
TEST_F(KnownBugOfSlowCells, ANewThinStreamSurvivesTheDeathOfTheRelayThatItChose) {
  const Duration took = time_to_start_losing([](const Datagram& datagram) {
    return goes_up(datagram, kSender) && datagram.kind() != Kind::kAttach ? std::optional(datagram.to)
                                                                          : std::nullopt;
  });
  EXPECT_LT(took, 4s);
  known_bug([&] { EXPECT_LE(took, 2s); });
}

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

TEST_F(KnownBugOfRepairs, ABlindReceiverFindsAnotherRelayAfterAllHaveBeenOutForLong) {
  begin_with(9);
  black_out();
  for (const wire::Site& site : trip->city.sites) trip->stop_relay(site.id);
  trip->run(4s);
  trip->start_relay(SiteId{0});
  known_bug([&] { EXPECT_LE(time_to_round_trip(kNear), 2s); });
}

TEST_F(KnownBugOfRepairs, TheSearchForADeafReceiverCostsAThinStreamsOthersNoRepairs) {
  std::array<size_t, 2> repairs{};
  for (const bool deaf : {false, true}) {
    Plan plan = thin_plan(0.6, 0.9);
    plan.relays = 9;
    begin(plan);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
    lose_a_packet_of_every(5);
    trip->run(12s);
    trip->drops = [=](const Datagram& datagram) { return deaf && goes_down(datagram, kFar); };
    trip->run(1s);
    trip->repairs.clear();
    trip->run(5s);
    repairs.at(deaf ? 1 : 0) = std::ranges::count(trip->repairs, kNear, &Trip::Repair::car);
  }
  known_bug([&] { EXPECT_GE(repairs[1], repairs[0]); });
}

}  // namespace
}  // namespace sidelink::test
