// Failovers in a cell where every round trip is slow.
#include "car/recovery.h"

namespace sidelink::test {
namespace {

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

// By then its rounds are as far apart as they get.
TEST_F(SlowCell, AFarRelayThatIsCutOffIsLeftInTimeAfterLong) {
  for (const Duration slower : {25ms, 34ms, 42ms}) {
    for (Duration phase = 8s; phase < 9100ms; phase += 150ms)
      EXPECT_LE(time_past_a_cut_with_legs_slower_by(slower, phase), 2s)
          << to_ms(slower) << ' ' << to_ms(phase);
  }
}

TEST_F(SlowCell, ANewThinStreamSurvivesTheDeathOfTheRelayThatAnsweredFirst) {
  const Duration took = time_to_start_losing([](const Datagram& datagram) {
    return datagram.kind() == Kind::kAttached ? std::optional(datagram.from) : std::nullopt;
  });
  EXPECT_LE(took, 2s);
}

TEST_F(SlowCell, ARelayThatIsCutOffOnlyTowardAReceiverIsLeftInTimeWithLegsOf40Ms) {
  Duration took{};
  for (Duration phase{}; phase < 1400ms && took <= 2s; phase += 100ms) {
    begin_with(5);
    trip->extra_delay = [](const Datagram& datagram) { return is_cellular(datagram) ? 32ms : 0ms; };
    trip->run(4s + phase);
    const SiteId site = trip->car(kSender).relay().value();
    trip->drops = [=](const Datagram& datagram) {
      return goes_down(datagram, kFar) && touches(datagram, site);
    };
    trip->run(50ms);
    took = 50ms + time_to_round_trip(kFar);
  }
  EXPECT_LE(took, 2s);
}

TEST_F(SlowCell, ARelayThatIsCutOffFromAReceiverIsLeftInTimeWithLegsOf200Ms) {
  const Duration took = time_past_a_cut_with_legs_slower_by(190ms);
  EXPECT_LE(took, 2s);
}

TEST_F(SlowCell, ANewThinStreamSurvivesTheDeathOfTheRelayThatItChose) {
  const Duration took = time_to_start_losing([](const Datagram& datagram) {
    return goes_up(datagram, kSender) && datagram.kind() != Kind::kAttach ? std::optional(datagram.to)
                                                                          : std::nullopt;
  });
  EXPECT_LE(took, 2s);
}

}  // namespace
}  // namespace sidelink::test
