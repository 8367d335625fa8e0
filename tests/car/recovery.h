// A trip whose repairs are stopped, and the means to see when they resume.
#pragma once

#include "car/common/counter.h"
#include "car/path/timing.h"
#include "support/trip_test.h"

namespace sidelink::test {

using Path = Datagram::Path;

inline bool is_cellular(const Datagram& datagram) {
  return datagram.path != Path::kDirect && !wire::is_backhaul(datagram.kind());
}
inline bool goes_down(const Datagram& datagram, CarId car) {
  return datagram.path == Path::kToCar && Street::car_at(datagram.to) == car;
}
inline bool goes_up(const Datagram& datagram, CarId car) {
  return is_cellular(datagram) && datagram.path == Path::kToRelay && Street::car_at(datagram.from) == car;
}
inline bool is_on_leg(const Datagram& datagram, CarId car) {
  return goes_up(datagram, car) || goes_down(datagram, car);
}
inline bool touches(const Datagram& datagram, SiteId site) {
  return datagram.to == Street::address_of(site) || datagram.from == Street::address_of(site);
}

inline Plan thin_plan(double mbps, double floor_share) {
  Plan plan = Trip::plan();
  plan.relays = 5;
  plan.camera.bytes = [=](FrameNumber) { return static_cast<size_t>(mbps * 1e6 / 8 * 0.033); };
  plan.camera.fixed_bytes_per_s = mbps * 1e6 / 8;
  plan.camera.floor_bytes_per_s = floor_share * plan.camera.fixed_bytes_per_s;
  return plan;
}

// So many delays, spread evenly over a round of probes. A test that tries them all does not rest on where in
// the round its fault happens to fall.
inline std::vector<Duration> phases_of_a_round(int count) {
  std::vector<Duration> phases;
  phases.reserve(count);
  for (int i = 0; i < count; ++i) phases.push_back(car::kRoundGap * i / count);
  return phases;
}

struct Recovery : TripTest {
  static constexpr SiteId kMiddle{4};  // of nine sites, so that all are in reach

  // The counters leave out a move that no echo proves, so the sender's relay is watched too.
  void begin(const Plan& plan = Trip::plan()) {
    TripTest::begin(plan);
    moves_seen = 0;
    trip->before_delivery = [this, last = trip->car(kSender).relay()](Datagram&) mutable {
      const std::optional<SiteId> site = trip->car(kSender).relay();
      if (site && std::exchange(last, site).value_or(*site) != site) ++moves_seen;
    };
  }

  void begin_amid_nine_relays(Plan plan) {
    plan.relays = 9;
    begin(plan);
    for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
  }

  uint64_t moves_seen = 0;

  // One packet of every fifth frame is lost from then on.
  void begin_with(size_t relays, uint64_t seed = 1) {
    Plan plan = Trip::plan();
    plan.relays = relays;
    plan.seed = seed;
    begin(plan);
    if (relays == 9) {
      for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, kMiddle);
      trip->run(1s);
    }
    lose_a_packet_of_every(5);
    ASSERT_EQ(trip->run_counting_missed(1s), 0);
  }

  void expect_repairs_to_resume_for(Duration span) {
    trip->run(1800ms);  // and the next damaged frame follows within 200
    EXPECT_EQ(trip->run_counting_missed(span), 0);
  }

  uint64_t moves() { return std::max(moves_seen, moves_counted()); }

  uint64_t moves_counted() {
    const auto& counters = trip->car(kSender).counters();
    return counters[car::Counter::kFailovers] + counters[car::Counter::kHandoffs];
  }

  // Runs until that receiver has had an answer to a probe that it sent from now on, and gives how long that
  // took.
  Duration time_to_round_trip(CarId car) {
    const Instant began = trip->now();
    std::set<uint16_t> probes;
    bool answered = false;
    trip->after_delivery = [&](const Datagram& datagram) {
      const auto cellular = wire::parse_cellular(datagram.bytes);
      if (goes_up(datagram, car) && trip->now() > began + kCellularDelay) probes.insert(cellular->counter);
      if (datagram.kind() != Kind::kAnswerDown || !goes_down(datagram, car)) return;
      const std::optional<uint16_t> echo = wire::parse_down_message(*cellular).value().answer.value().echo;
      answered = answered || (echo && probes.contains(*echo));
    };
    while (!answered && trip->now() < began + 6s) trip->run(1ms);
    trip->after_delivery = [](const Datagram&) {};
    return trip->now() - began;
  }

  void black_out() {
    trip->hears = [](CarId, const Datagram&) { return false; };
  }
};

}  // namespace sidelink::test
