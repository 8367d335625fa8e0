// However long a trouble has lasted, neither its memory nor a back-off keeps repairs from resuming.
#include <fmt/format.h>

#include "car/common/counter.h"
#include "car/path/echoes.h"
#include "car/recovery.h"
#include "support/known_bug.h"

namespace sidelink::test {
namespace {

struct Resuming : Recovery {
  void begin_with_three_viewers_and_nine_relays() {
    Plan plan = thin_plan(1, 0.9);
    plan.relays = 9;
    begin(plan);
    trip->add_car(CarId{4}, kSender, kMiddle);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
    trip->run(4s);
  }

  // From now on the far car reaches that relay, and no other.
  double ms_to_round_trip_through(SiteId site) {
    trip->drops = [=](const Datagram& datagram) {
      return is_on_leg(datagram, kFar) && !touches(datagram, site);
    };
    return to_ms(time_to_round_trip(kFar));
  }

  // Until a repair next makes a frame of the far car's whole.
  double ms_to_repair() {
    const auto repaired = [&] { return trip->car(kFar).counters()[car::Counter::kFramesRepaired]; };
    const Instant began = trip->now();
    for (const uint64_t before = repaired(); repaired() == before && trip->now() < began + 9s;)
      trip->run(1ms);
    return to_ms(trip->now() - began);
  }
};

bool is_large(const Datagram& datagram) { return is_cellular(datagram) && datagram.bytes.size() > 600; }

TEST_F(Resuming, OneLostRepairAndAQuietSpellMakeNoLaterRepairSeemLost) {
  begin_with(2);
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kRepair; };
  lose(trip->run_to_next_frame(), 0, 0);
  ASSERT_EQ(trip->run_counting_missed(300ms, {kFar}), 1);
  trip->drops = [](const Datagram&) { return false; };
  trip->run(12s);
  const uint64_t moved = moves();
  lose_a_packet_of_every(20);
  EXPECT_EQ(trip->run_counting_missed(15s), 0);
  EXPECT_EQ(moves(), moved);
}

// Feedback has only the low 16 bits of a frame's number.
TEST(Echoes, TellLostRepairsFromOthersAfterAQuietSpellOfAnyLength) {
  const SiteId site{0};
  for (const FrameNumber first : {10U, UINT32_MAX - 100}) {
    for (const FrameNumber quiet : {1, 254, 255, 300, 32'768, 40'000, 65'400, 70'000}) {
      SCOPED_TRACE(quiet);
      car::Echoes echoes;
      Instant now{};
      const auto seems_lost = [&](FrameNumber granted, FrameNumber newest_come) {
        echoes.note_granted(site, granted, now += 1s);
        now += 1s;
        return echoes.note_repaired(static_cast<uint16_t>(newest_come), now, now).has_value();
      };
      EXPECT_FALSE(seems_lost(first, first));
      EXPECT_TRUE(seems_lost(first + quiet, first));
      EXPECT_FALSE(seems_lost(first + 2 * quiet, first + 2 * quiet));
      EXPECT_FALSE(seems_lost(first + 2 * quiet - 1, first + 2 * quiet));
    }
  }
}

TEST_F(Resuming, AnyRelayThatHealsIsUsedThoughAllHaveLongFailedRepairs) {
  struct Scene {
    size_t relays;
    double mbps;
    uint16_t healed;
  };
  for (const Scene scene :
       {Scene{2, 4, 1}, {2, 1, 1}, {5, 4, 1}, {5, 4, 3}, {5, 4, 4}, {5, 2, 3}, {5, 2, 4}}) {
    for (const bool lags : {false, true}) {
      for (const Duration spell : {9000ms, 14300ms, 25600ms}) {
        SCOPED_TRACE(fmt::format("relay {} of {}, {} Mbps, lags {}, {} ms", scene.healed, scene.relays,
                                 scene.mbps, lags, to_ms(spell)));
        Plan plan = thin_plan(scene.mbps, 0.9);
        plan.relays = scene.relays;
        begin(plan);
        trip->hears = [](CarId listener, const Datagram& datagram) {
          const auto packet = packet_in(datagram);
          return listener != kFar || !packet || packet->frame % 5 != 0 || packet->index != 0;
        };
        const auto struck = [this, scene, heals = trip->now() + spell](const Datagram& datagram) {
          return goes_down(datagram, kFar) &&
                 (trip->now() < heals || !touches(datagram, SiteId(scene.healed)));
        };
        trip->drops = [=](const Datagram& datagram) {
          return !lags && struck(datagram) && is_large(datagram);
        };
        trip->extra_delay = [=](const Datagram& datagram) { return lags && struck(datagram) ? 60ms : 0ms; };
        trip->run(spell);
        EXPECT_LE(ms_to_repair(), 2000);
      }
    }
  }
}

TEST_F(Resuming, OneViewerOfThreeFindsTheOneRelayOfNineThatComesBackToIt) {
  for (const bool was_dead : {false, true}) {
    for (const uint16_t site : {0, 1, 2, 3, 5, 6, 7, 8}) {
      begin_with_three_viewers_and_nine_relays();
      if (was_dead) trip->stop_relay(SiteId(site));
      trip->drops = [](const Datagram& datagram) { return is_on_leg(datagram, kFar); };
      trip->run(4s + site * 1300ms);
      if (was_dead) trip->start_relay(SiteId(site));
      EXPECT_LE(ms_to_round_trip_through(SiteId(site)), 2000) << "relay " << site << ", dead " << was_dead;
    }
  }
}

TEST_F(Resuming, TheOthersOddRequestsDoNotSlowALongSearch) {
  for (const uint16_t site : {0, 3, 5, 8}) {
    begin_with_three_viewers_and_nine_relays();
    lose_a_packet_of_every(40);
    trip->drops = [](const Datagram& datagram) { return is_on_leg(datagram, kFar); };
    trip->run(9s);
    EXPECT_LE(ms_to_round_trip_through(SiteId(site)), 2000) << "relay " << site;
  }
}

// It spends half a second asking its peers, and then says that it is unfit, since datagrams have waited.
TEST_F(Resuming, TheOnlyRelayIsUsedSoonAfterASlowStart) {
  for (const Duration down : {0ms, 400ms, 900ms}) {
    for (Duration phase = 0ms; phase < 1440ms; phase += 120ms) {
      Plan plan = Trip::plan();
      plan.relays = 3;
      plan.all_neighbours = true;
      begin(plan);
      trip->run(phase);
      for (const uint16_t site : {0, 1, 2}) trip->stop_relay(SiteId(site));
      trip->run(down);
      trip->start_relay(SiteId{0});
      trip->machine(SiteId{0}).paused = true;
      trip->run(500ms);
      trip->machine(SiteId{0}).paused = false;
      EXPECT_LE(to_ms(time_to_round_trip(kNear)), 1000) << to_ms(down) << " ms down, at " << to_ms(phase);
    }
  }
}

// Their packets have come so far apart that no repair of two or more seems worth sending.
TEST_F(Resuming, RepairsOfSeveralPacketsFollowAQueueOnTheDownlink) {
  for (const uint16_t packets : {2, 3}) {
    for (const Duration spell : {1500ms, 2600ms, 6000ms}) {
      begin();
      trip->hears = [=](CarId listener, const Datagram& datagram) {
        const auto packet = packet_in(datagram);
        return listener != kFar || !packet || packet->frame % 6 != 0 || packet->index >= packets;
      };
      trip->run(1s);
      trip->extra_delay = [this, free_at = trip->now()](const Datagram& datagram) mutable {
        if (!goes_down(datagram, kFar)) return 0us;
        free_at = std::max(free_at, trip->now()) + std::ssize(datagram.bytes) * 16us;
        return free_at - trip->now();
      };
      trip->run(spell);
      trip->extra_delay = [](const Datagram&) { return 0us; };
      trip->run(100ms);  // for those in the queue
      EXPECT_LE(ms_to_repair(), 1900) << packets << " packets, " << to_ms(spell) << " ms";
    }
  }
}

// A lone packet passes at once, and the next only 40 ms later.
TEST_F(Resuming, LateRepairsAreNotBoughtForEverBehindATokenBucket) {
  begin();
  trip->hears = [](CarId listener, const Datagram& datagram) {
    const auto packet = packet_in(datagram);
    return listener != kFar || !packet || packet->frame % 15 != 0 || packet->index >= 3;
  };
  trip->extra_delay = [this, free_at = trip->now()](const Datagram& datagram) mutable {
    if (!goes_down(datagram, kFar) || !is_large(datagram)) return 0us;
    return std::exchange(free_at, std::max(free_at, trip->now()) + 40ms) > trip->now()
               ? free_at - 40ms - trip->now()
               : 0us;
  };
  trip->run(10s);
  trip->repairs.clear();
  const size_t missed = trip->run_counting_missed(20s, {kFar});
  ASSERT_GE(missed, 39);
  EXPECT_LE(trip->repairs.size() / 3, missed * 2 / 5);
}

TEST_F(Resuming, SoundingsForOneTroubledViewerLeaveTheOthersRepairs) {
  begin_with_three_viewers_and_nine_relays();
  size_t chances = 0;
  trip->hears = [&](CarId listener, const Datagram& datagram) {
    const auto packet = packet_in(datagram);
    if (!packet || packet->index != 0) return true;
    if (listener != kNear || packet->frame % 24 != 0) return listener != kFar || packet->frame % 47 != 0;
    if (datagram.kind() == Kind::kVideo) ++chances;
    return false;
  };
  ASSERT_EQ(trip->run_counting_missed(6s), 0);
  trip->drops = [](const Datagram& datagram) { return goes_down(datagram, kFar) && is_large(datagram); };
  ASSERT_GT(trip->run_counting_missed(8s, {kFar}), 0);
  chances = 0;
  const size_t missed = trip->run_counting_missed(25s, {kNear});
  ASSERT_GE(chances, 30);
  EXPECT_LE(missed, chances * 2 / 5);
}

TEST_F(Resuming, DeadRelaysKeepNoTurnsFromTheOneThatHeals) {
  for (const Duration outage : {3000ms, 4400ms, 5800ms, 7200ms}) {
    Plan plan = thin_plan(1, 0.9);
    plan.relays = 9;
    begin(plan);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
    trip->run(1s);
    for (const wire::Site& site : trip->city.sites)
      if (site.id != kMiddle) trip->stop_relay(site.id);
    trip->hears = [](CarId listener, const Datagram& datagram) {
      const auto packet = packet_in(datagram);
      return listener != kFar || !packet || packet->frame % 15 != 0 || packet->index != 1;
    };
    trip->run(4s);
    trip->drops = [](const Datagram& datagram) { return goes_down(datagram, kFar) && is_large(datagram); };
    trip->run(outage);
    bool tried = false;
    trip->drops = [&](const Datagram& datagram) {
      tried = tried || (goes_down(datagram, kFar) && is_large(datagram));
      return false;
    };
    trip->run(2s);
    EXPECT_TRUE(tried) << to_ms(outage);
  }
}

// Its sender still has a seat for its earlier run.
TEST_F(Resuming, AViewerThatRestartsHasAPathThoughOnlyItsJoinIsHeard) {
  begin_with(3);
  trip->hears = [](CarId, const Datagram& datagram) {
    return Street::car_at(datagram.from) != kFar || datagram.kind() != Kind::kFeedback;
  };
  trip->start_car(trip->car_identities.at(kFar));
  EXPECT_LE(to_ms(time_to_round_trip(kFar)), 2000);
}

// All of five relays lose every repair for 14 s, and then one heals.
struct ThreeViewers : Resuming {
  ptrdiff_t repaired_within(Duration wait, double mbps, uint16_t healed) {
    const std::vector viewers{kNear, kFar, CarId{4}};
    Plan plan = thin_plan(mbps, 0.9);
    plan.relays = 5;
    begin(plan);
    trip->add_car(viewers.back(), kSender, SiteId{0});
    trip->hand_off(kFar, SiteId{0});
    trip->extra_delay = [](const Datagram& datagram) {
      return is_cellular(datagram) ? 5ms - kCellularDelay : 0us;
    };
    trip->run(4s);
    trip->hears = [](CarId, const Datagram& datagram) {
      const auto packet = packet_in(datagram);
      return !packet || packet->frame % 7 != 0 || packet->index != 1;
    };
    const auto viewers_repaired_in = [&](Duration span) {
      const auto repaired = [&](CarId id) { return trip->car(id).counters()[car::Counter::kFramesRepaired]; };
      std::map<CarId, uint64_t> before;
      for (const CarId id : viewers) before[id] = repaired(id);
      trip->run(span);
      return std::ranges::count_if(viewers, [&](CarId id) { return repaired(id) > before[id]; });
    };
    EXPECT_EQ(viewers_repaired_in(5s), 3);
    const auto struck = [](const Datagram& datagram) {
      return datagram.path == Datagram::Path::kToCar && is_large(datagram);
    };
    trip->drops = struck;
    trip->run(100ms);
    EXPECT_EQ(viewers_repaired_in(14s), 0);
    trip->drops = [=](const Datagram& datagram) {
      return struck(datagram) && !touches(datagram, SiteId(healed));
    };
    return viewers_repaired_in(wait);
  }
};

TEST_F(ThreeViewers, OfASlowStreamShareTheSearchForTheOneRelayThatHeals) {
  EXPECT_EQ(repaired_within(3s, 1.0, 3), 3);
  EXPECT_EQ(repaired_within(3s, 1.5, 1), 3);
  EXPECT_EQ(repaired_within(8s, 0.7, 1), 3);
  EXPECT_EQ(repaired_within(8s, 0.7, 4), 3);
  EXPECT_EQ(repaired_within(8s, 0.7, 3), 3);
  EXPECT_EQ(repaired_within(8s, 0.8, 4), 3);
}

TEST_F(ThreeViewers, AreAllRepairedSoonThroughTheOneRelayThatHeals) {
  for (const uint16_t healed : {1, 3, 4}) EXPECT_EQ(repaired_within(3s, 0.7, healed), 3) << healed;
}

using KnownBugOfSoundings = ThreeViewers;

TEST_F(KnownBugOfSoundings, ThreeViewersOfASlowStreamWaitForTheOneRelayThatHeals) {
  std::vector<ptrdiff_t> soon;
  for (const uint16_t healed : {1, 3, 4}) soon.push_back(repaired_within(3s, 0.6, healed));
  known_bug([&] { EXPECT_EQ(soon, std::vector<ptrdiff_t>(soon.size(), 3)); });
}

}  // namespace
}  // namespace sidelink::test
