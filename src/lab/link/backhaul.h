// The wired network behind the cells: which relays a car can reach, relay to relay, and the cuts in both.
// A function of seed and time, and safe to share between threads. The scenario must outlive it.
#pragma once

#include <optional>
#include <vector>

#include "lab/scenario/draw.h"

namespace sidelink::lab {

class BackhaulModel {
 public:
  explicit BackhaulModel(const Scenario& scenario);

  // Between a cell and a relay, either way: no time for its own, one hop for a neighbour's, else no route.
  std::optional<Duration> reach(SiteId cell, SiteId relay) const;

  bool hears_cars(SiteId relay, RunTime time) const;
  bool reaches_cars(SiteId relay, RunTime time) const;
  bool drops_repairs(SiteId relay, RunTime time) const;
  Duration lag(SiteId relay, RunTime time) const;  // before it reads what a car sent

  // When a datagram between relays arrives, or nothing if it is cut or lost. `turn` tells apart the datagrams
  // of one microsecond.
  std::optional<RunTime> carry(SiteId from, SiteId to, RunTime now, uint32_t turn) const;
  bool joins(SiteId a, SiteId b, RunTime now) const {
    return released(a, b, now) == now && released(b, a, now) == now;
  }

 private:
  // `time` if no cut lies that way, the end of the cuts if they all hold datagrams, and otherwise kEndOfTime.
  RunTime released(SiteId from, SiteId to, RunTime time) const;

  const CitySpec* city_;
  Dice dice_;
  std::vector<std::vector<const Event*>> cuts_;         // by site
  std::vector<std::vector<const Event*>> starvations_;  // by site: its lags, and when it drops repairs
};

}  // namespace sidelink::lab
