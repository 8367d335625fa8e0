// What a scenario and its seed mean for each car: where it is, when it streams and watches, and how wrong its
// clock is. A convoy's plan does not depend on any other's, so each process derives only those that it needs.
#pragma once

#include <vector>

#include "lab/scenario/scenario.h"

namespace sidelink::lab {

struct Span {
  RunTime from{};
  RunTime until{};

  bool covers(RunTime time) const { return from <= time && time < until; }
};

struct Handoff {
  Span outage;  // the car is at the new site from its start, and learns so at its end
  SiteId site{};
  Duration way{};  // the first part of the outage, if that is spent between two metros
};

// The camera captures from span.from on, at the frame rate, while the time is before span.until.
struct CameraSession {
  Span span;
  // When the car i + 1 places behind asks to watch.
  std::vector<RunTime> joins;
};

// A car's monotonic clock. Its zero is arbitrary, as after a boot.
struct CarClock {
  Duration offset{};
  double drift_ppm = 0;

  Instant read(RunTime time) const;
  RunTime when(Instant reading) const;  // the first true time at which it reads at least that
};

struct CarPlan {
  CarId id{};
  SiteId site_first{};
  std::vector<Handoff> handoffs;
  std::vector<CameraSession> sessions;  // none for a car that only watches
  CarClock clock;
  std::vector<const Event*> faults;  // the scenario's that name this car

  size_t handoffs_begun(RunTime time) const;
  SiteId site_at(RunTime time) const;
  bool in_handoff_outage(RunTime time) const;
  bool suffers(Fault fault, RunTime time) const;

  void stop_camera(RunTime time) {
    for (CameraSession& session : sessions) session.span.until = std::min(session.span.until, time);
  }
};

struct ConvoyPlan {
  uint32_t index = 0;  // counted through all groups
  uint32_t group = 0;
  std::vector<CarPlan> cars;  // front to back; their ids are consecutive
};

// Whether `urgent_share` marks that convoy. The marked ones are spread evenly, from a group's first on.
bool is_urgent(const Scenario& scenario, uint32_t convoy);
ConvoyPlan plan_convoy(const Scenario& scenario, uint32_t convoy);  // the scenario must outlive it

// When the car at `position` is alive and wants to watch the one at `sender`. It waits out the last frame of
// each session.
std::vector<Span> watch_spans(const ConvoyPlan& plan, uint32_t position, uint32_t sender);

// Cars are numbered from 1, through all convoys.
struct CarPlace {
  uint32_t group = 0;
  uint32_t convoy = 0;
  uint32_t position = 0;
};
CarPlace place_of(const Scenario& scenario, CarId car);
// The car's cell while it is at that site, numbered from 0 through the whole city.
uint32_t cell_of(const Scenario& scenario, CarId car, SiteId site);
CarId car_at(const Scenario& scenario, uint32_t convoy, uint32_t position);
uint32_t group_of(const Scenario& scenario, uint32_t convoy);

// The convoys that can hear each other, and so must run together: those of one shared channel, or a single
// one with a radio of its own.
struct ConvoyRange {
  uint32_t first = 0;
  uint32_t count = 1;
  bool contended = false;

  uint32_t end() const { return first + count; }
};
ConvoyRange neighbours_of(const Scenario& scenario, uint32_t convoy);
std::vector<ConvoyRange> neighbourhoods(const Scenario& scenario);

// A fault of cars that names sites, as one for each car that is at those when it begins.
std::vector<Event> for_each_car_at(const Scenario& scenario, const Event& event);

}  // namespace sidelink::lab
