// The direct radio among one convoy's cars, which are named by position. Loss and delay depend on seed, time
// and link alone, so a second copy (the checker's) sees the same conditions. The scenario and the plan must
// outlive these.
#pragma once

#include <memory>
#include <vector>

#include "lab/link/timeline.h"
#include "lab/scenario/plan.h"

namespace sidelink::lab {

inline constexpr size_t kDirectOverheadBytes = 28;  // on the air with each datagram

Duration airtime_of(const DirectSpec& spec, size_t datagram_bytes);

// Whether a car drops a datagram that would wait this long for its radio.
bool waits_too_long(const DirectSpec& spec, Duration wait);

class Laps;

class DirectConditions {
 public:
  DirectConditions(const Scenario& scenario, const ConvoyPlan& plan);

  void add_blackout(const Event& event);  // which must outlive this

  // The rest take two cars that are in range of each other.
  double loss_chance(uint32_t a, uint32_t b, RunTime on_air);  // the same both ways; crowding aside
  bool in_burst(uint32_t a, uint32_t b, RunTime time);         // a collision burst, trace loss or blackout
  bool lost(uint32_t from, uint32_t to, RunTime on_air);

 private:
  struct Cause {
    Timeline fades;
    Timeline bursts;
    Dice dice;
  };
  struct Link {
    Cause own;
    const Trace* trace = nullptr;
    Duration trace_offset{};
  };

  Link& link(uint32_t a, uint32_t b);
  double car_level(uint32_t a, uint32_t b, RunTime time);
  double blackout_level(uint32_t a, uint32_t b, RunTime time) const;

  const ConvoyPlan* plan_;
  uint32_t range_;
  std::vector<Cause> shared_;  // by the car in front
  std::vector<Cause> at_car_;  // empty unless bursts strike receivers
  std::vector<Link> links_;
  std::vector<const Event*> blackouts_;
  std::shared_ptr<Laps> laps_;  // at a corner, whose buildings are as a blackout
};

// Adds what depends on the traffic: each radio's queue, order, and crowding.
class DirectChannel {
 public:
  struct Airing {
    RunTime start{};
    RunTime end{};
    bool dropped = false;  // it would have waited longer than a car lets it
  };
  struct Reception {
    RunTime arrival = kEndOfTime;    // kEndOfTime: lost
    RunTime duplicate = kEndOfTime;  // when a second copy arrives
  };

  DirectChannel(const Scenario& scenario, const ConvoyPlan& plan);

  // Queues a datagram on that car's radio.
  Airing transmit(uint32_t from, RunTime now, size_t bytes);
  // Its fate at one listener. `airtime_excess` is the site's other direct bytes over its video bytes.
  Reception receive(uint32_t from, uint32_t to, Airing airing, double airtime_excess);
  // The same on a shared channel, which has already decided when it is heard, if nothing else goes wrong.
  Reception receive_shared(uint32_t from, uint32_t to, RunTime on_air, RunTime heard);

  DirectConditions& conditions() { return conditions_; }

 private:
  uint32_t pair_of(uint32_t from, uint32_t to) const {
    return from * (2 * range_ + 1) + (to + range_ - from);
  }
  Reception disorder(RunTime arrival, Dice dice) const;

  const DirectSpec* spec_;
  DirectConditions conditions_;
  Dice dice_;
  uint32_t range_;
  std::vector<RunTime> radio_free_;
  std::vector<RunTime> arrival_last_;  // for each car and listener
};

}  // namespace sidelink::lab
