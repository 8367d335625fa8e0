// The repair path of a stream that can hardly pay for one.
#include "car/recovery.h"
#include "support/known_bug.h"

namespace sidelink::test {
namespace {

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

TEST_F(Recovery, KnownBugAThinStreamThatFallsToItsFloorInABurstFailsOverLate) {
  const auto longest_wait = [&](double share_left) {
    Duration longest{};
    for (Duration calm = 500ms; calm < 4s; calm += 1s) {
      Plan plan = thin_plan(0.7, 0.25);
      const auto full = static_cast<double>(plan.camera.bytes(0));
      plan.camera.bytes = [=](FrameNumber n) {
        return static_cast<size_t>(n < 364 ? full : full * share_left);
      };
      trip.emplace(plan);
      trip->add_car(CarId{4}, kSender, SiteId{0});
      trip->run(12s);
      lose_a_packet_of_every(3);
      trip->run(4s);
      trip->loses = [](const wire::PacketHeader&) { return false; };
      trip->run(calm);
      trip->stop_relay(trip->car(kSender).relay().value());
      longest = std::max(longest, time_to_round_trip(kNear));
    }
    return longest;
  };
  EXPECT_LE(longest_wait(1), 2s);
  const Duration fallen = longest_wait(0.28);
  known_bug([&] { EXPECT_LE(to_ms(fallen), 2000); });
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
        invited +=
            datagram.kind() == Kind::kHeartbeat &&
            !wire::parse_up_message(wire::parse_cellular(datagram.bytes).value()).value().invitations.empty();
      return is_slow(datagram) ? 20ms : 0ms;
    };
    trip->run(2s);
    EXPECT_EQ(trip->car(kFar).relay(), SiteId(quick));
    EXPECT_EQ(invited, 0);
  }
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

// Each receiver loses a packet of every third frame, and no two lose the same. So twenty chances take 2 s,
// and a rescue is owed every 4 s. The stream can pay for about one a second.
struct ThreeHungryReceivers : Recovery {
  void begin_hungry_for(Duration span) {
    begin(thin_plan(0.5, 0.9));
    trip->add_car(CarId{4}, kSender, SiteId{0});
    trip->run(1s);
    trip->hears = [](CarId listener, const Datagram& datagram) {
      const auto packet = packet_in(datagram);
      return !packet || packet->index != 0 || packet->frame % 3 != raw(listener) % 3;
    };
    trip->run(span);
    time_to_repair(repairs() + 1);
  }

  int64_t repairs() { return std::ranges::count(trip->repairs, kFar, &Trip::Repair::car); }
  Duration time_to_repair(int64_t count) {
    const Instant began = trip->now();
    while (repairs() < count && trip->now() < began + 20s) trip->run(1ms);
    return trip->now() - began;
  }
  void make_late(int64_t late) {
    const int64_t last_late = repairs() + late;
    trip->extra_delay = [this, last_late](const Datagram& datagram) {
      return datagram.kind() == Kind::kRepair && goes_down(datagram, kFar) && repairs() <= last_late ? 45ms
                                                                                                     : 0ms;
    };
  }
};

TEST_F(ThreeHungryReceivers, OneIsTriedAgainInTimeAfterEachOfThreeRepairsThatComeLate) {
  constexpr Duration kOwedEvery = 4s;
  Duration until_rescue_max{};
  for (Duration span = 12s; span < 30s; span += 2600ms) {
    begin_hungry_for(span);
    make_late(3);
    Duration until_rescue{};
    for (int repair = 1; repair <= 4; ++repair) {
      const Duration gap = time_to_repair(repairs() + 1);
      EXPECT_LE(gap, kOwedEvery) << "repair " << repair << ", after " << to_ms(span) << " ms";
      until_rescue += gap;
    }
    until_rescue_max = std::max(until_rescue_max, until_rescue);
  }
  EXPECT_LE(until_rescue_max, 7s) << "the known issue has grown";
  known_bug([&] { EXPECT_LE(until_rescue_max, kOwedEvery); });
}

TEST_F(Recovery, AFloorThatIsLowButPaysForRepairsHasThem) {
  begin(thin_plan(4, 0.024));
  lose_a_packet_of_every(30);
  trip->run(10s);
  EXPECT_GT(trip->repairs.size(), 10);
}

TEST_F(Recovery, AStreamWithNoIdleBudgetFindsTheOneRelayThatHealsInTime) {
  Duration longest{};
  for (const uint16_t healed : {0, 2, 6, 8}) {
    begin_amid_nine_relays(thin_plan(0.5, 0.9));
    lose_a_packet_of_every(5);
    trip->run(3s);
    trip->drops = [](const Datagram& datagram) { return goes_down(datagram, kFar); };
    trip->run(12s);
    trip->drops = [=](const Datagram& datagram) {
      return goes_down(datagram, kFar) && !touches(datagram, SiteId(healed));
    };
    longest = std::max(longest, time_to_round_trip(kFar));
  }
  EXPECT_LE(to_ms(longest), 2000);
}

// A relay that wakes among paused ones drops what comes in its first 250 ms.
TEST_F(Recovery, ASlowStreamFindsTheOneRelayThatWakesInTime) {
  Duration longest{};
  for (Duration outage = 4s; outage < 6s; outage += 170ms) {
    begin_amid_nine_relays(thin_plan(0.5, 0.9));
    trip->run(10s);
    const Instant serves_from = trip->now() + outage + 250ms;
    trip->drops = [=, this](const Datagram& datagram) {
      return goes_up(datagram, kSender) && (trip->now() < serves_from || !touches(datagram, SiteId{8}));
    };
    trip->run(outage);
    longest = std::max(longest, time_to_round_trip(kFar));
  }
  EXPECT_LE(to_ms(longest), 2000);
}

// It wakes at the worst moment, and asks its peers for 500 ms. It then drops a try that has waited for just
// over 250 ms, and says for a while that it is unfit.
TEST_F(Recovery, ASlowStreamFindsARelayThatWakesAfterALongOutageInTime) {
  constexpr SiteId kWaking{8};
  static constexpr Duration kLeg = 20ms;
  for (const Duration outage : {4s, 11s, 12s}) {
    begin_amid_nine_relays(thin_plan(0.5, 0.9));
    trip->drops = [](const Datagram& datagram) {
      return goes_up(datagram, kSender) && !touches(datagram, kWaking);
    };
    trip->machine(kWaking).paused = true;
    trip->run(outage);
    bool tried = false;
    trip->extra_delay = [&](const Datagram& datagram) {
      tried = tried || (goes_up(datagram, kSender) && touches(datagram, kWaking));
      return datagram.path == Datagram::Path::kDirect ? 0us : kLeg - kCellularDelay;
    };
    for (const Instant end = trip->now() + 2s; !tried && trip->now() < end;) trip->run(1ms);
    ASSERT_TRUE(tried);
    trip->run(kLeg + 255ms);
    trip->machine(kWaking).paused = false;
    EXPECT_LE(to_ms(500ms + time_to_round_trip(kFar)), 2000) << to_seconds(outage);
  }
}

using KnownBugOfRepairs = Recovery;

TEST_F(KnownBugOfRepairs, ABlindReceiverOfASlowStreamFindsAnotherRelayAfterAllHaveBeenOutForLong) {
  begin_amid_nine_relays(thin_plan(0.5, 0.9));
  trip->run(2s);
  black_out();
  for (const wire::Site& site : trip->city.sites) trip->stop_relay(site.id);
  trip->run(4s);
  trip->start_relay(SiteId{0});
  known_bug([&] { EXPECT_LE(time_to_round_trip(kNear), 2s); });
}

TEST_F(KnownBugOfRepairs, TheSearchForADeafReceiverCostsAThinStreamsOthersNoRepairs) {
  std::array<size_t, 2> repairs{};
  for (const bool deaf : {false, true}) {
    begin_amid_nine_relays(thin_plan(0.6, 0.9));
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
