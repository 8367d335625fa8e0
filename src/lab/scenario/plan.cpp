#include "lab/scenario/plan.h"

#include <algorithm>

#include "base/frame.h"
#include "base/result.h"
#include "lab/scenario/draw.h"

namespace sidelink::lab {
namespace {

// Keeps a clock's readings positive, however far behind it is set.
constexpr Duration kUptimeAtStart = 31 * 24h;

struct ConvoyPlace {
  uint32_t group = 0;
  uint32_t rank = 0;  // within the group
  uint32_t car_first = 1;
};

ConvoyPlace find_convoy(const Scenario& scenario, uint32_t convoy) {
  ConvoyPlace place{.rank = convoy};
  for (const Group& group : scenario.groups) {
    place.car_first += std::min(place.rank, group.count) * group.cars;
    if (place.rank < group.count) break;
    place.rank -= group.count;
    ++place.group;
  }
  SIDELINK_ASSERT(place.group < scenario.groups.size());
  return place;
}

// By quantile rather than by draw, so that even a small group has the stated shares.
SiteId zipf_site(uint32_t sites, double quantile) {
  double total = 0;
  for (uint32_t k = 0; k < sites; ++k) total += 1.0 / (k + 1);
  uint32_t site = 0;
  for (double left = quantile * total - 1; left >= 0 && site + 1 < sites; left -= 1.0 / (site + 1)) ++site;
  return static_cast<SiteId>(site);
}

SiteId first_site(const CitySpec& city, const Group& group, uint32_t rank) {
  if (group.placement == Placement::kListed) return group.sites[rank % group.sites.size()];
  if (group.placement == Placement::kZipf) return zipf_site(city.sites, (rank + 0.5) / group.count);
  return static_cast<SiteId>(rank % city.sites);
}

SiteId site_in_another_metro(const CitySpec& city, SiteId from, Dice dice) {
  const uint32_t next_metro = (city.metro_of(from) + 1) * city.sites_per_metro();
  return static_cast<SiteId>((next_metro + dice.below(city.sites - city.sites_per_metro())) % city.sites);
}

void plan_handoffs(const Scenario& scenario, const Group& group, Dice dice, std::vector<CarPlan>& cars) {
  if (group.handoff_every_s.high == 0 || scenario.city.sites == 1) return;
  SiteId site = cars.front().site_first;
  RunTime moved{};
  for (uint64_t move = 0;; ++move) {
    const Dice move_dice = dice[move];
    moved += from_seconds(move_dice.of("every").within(group.handoff_every_s));
    if (moved >= scenario.duration()) return;
    const std::vector<SiteId> choices = scenario.city.neighbours(site);
    const bool in_time = group.trips_end_s == 0 || moved <= from_seconds(group.trips_end_s);
    const bool trip = scenario.city.metros > 1 && in_time && move_dice.of("trip").chance(group.trip_share);
    if (!trip && choices.empty()) continue;
    site = trip ? site_in_another_metro(scenario.city, site, move_dice.of("site"))
                : choices[move_dice.of("site").below(choices.size())];
    const Duration way = trip ? from_seconds(move_dice.of("way").within(group.trip_s)) : 0us;
    RunTime time = moved;
    for (size_t position = 0; position < cars.size(); ++position) {
      std::vector<Handoff>& handoffs = cars[position].handoffs;
      if (position > 0) time += from_seconds(move_dice.of("gap")[position].within(group.handoff_gap_s));
      // The tail of a long convoy may still be busy with the move before.
      if (!handoffs.empty()) time = std::max(time, handoffs.back().outage.until + 1ms);
      const double outage_ms = move_dice.of("outage")[position].within(group.cellular.handoff_outage_ms);
      handoffs.push_back({{time, time + way + from_ms(outage_ms)}, site, way});
    }
    moved += way;
  }
}

// To a neighbouring site and back, unless the car is changing site meanwhile anyway.
void add_detour(const Scenario& scenario, const Group& group, const Event& event, Dice dice, CarPlan& car) {
  const Duration outage =
      std::min(from_ms(group.cellular.handoff_outage_ms.low), (event.until - event.at) / 2);
  const auto next = std::ranges::find_if(
      car.handoffs, [&](const Handoff& handoff) { return handoff.outage.until >= event.at; });
  const SiteId home = car.site_at(event.at);
  const std::vector<SiteId> choices = scenario.city.neighbours(home);
  if (choices.empty() || (next != car.handoffs.end() && next->outage.from <= event.until + outage)) return;
  car.handoffs.insert(next, {{{event.at, event.at + outage}, choices[dice.below(choices.size())]},
                             {{event.until, event.until + outage}, home}});
}

std::vector<CameraSession> plan_sessions(RunTime end, const Group& group, Dice dice, size_t receivers) {
  // Cameras are not in step with each other, even when all start "at once".
  RunTime start =
      from_seconds(dice.of("start").within(group.start_s) + dice.of("phase").unit() / group.video.fps);
  std::vector<CameraSession> sessions;
  while (start < end) {
    const Dice session_dice = dice[sessions.size()];
    CameraSession session{{start, end}};
    if (group.session_s.high > 0)
      session.span.until =
          std::min(end, start + from_seconds(session_dice.of("length").within(group.session_s)));
    for (size_t i = 0; i < receivers; ++i)
      session.joins.push_back(start + from_seconds(session_dice.of("join")[i].within(group.join_s)));
    start = session.span.until + from_seconds(session_dice.of("idle").within(group.idle_s));
    sessions.push_back(std::move(session));
  }
  return sessions;
}

}  // namespace

Instant CarClock::read(RunTime time) const {
  const auto drift = static_cast<int64_t>(static_cast<double>(time.count()) * drift_ppm * 1e-6);
  return Instant{kUptimeAtStart + offset + time + Duration{drift}};
}

RunTime CarClock::when(Instant reading) const {
  if (reading >= kNever - 24h * 365) return kEndOfTime;
  const Duration elapsed = reading - read(RunTime{});
  if (drift_ppm == 0 || elapsed <= 0us) return elapsed;
  RunTime time{static_cast<int64_t>(static_cast<double>(elapsed.count()) / (1 + drift_ppm * 1e-6)) - 2};
  while (read(time) < reading) ++time;
  return time;
}

size_t CarPlan::handoffs_begun(RunTime time) const {
  const auto begins = [](const Handoff& handoff) { return handoff.outage.from; };
  return std::ranges::upper_bound(handoffs, time, {}, begins) - handoffs.begin();
}

SiteId CarPlan::site_at(RunTime time) const {
  const size_t begun = handoffs_begun(time);
  return begun == 0 ? site_first : handoffs[begun - 1].site;
}

bool CarPlan::in_handoff_outage(RunTime time) const {
  const size_t begun = handoffs_begun(time);
  return begun > 0 && handoffs[begun - 1].outage.covers(time);
}

bool CarPlan::suffers(Fault fault, RunTime time) const {
  return std::ranges::any_of(
      faults, [&](const Event* event) { return event->fault == fault && event->covers(time); });
}

std::vector<Span> watch_spans(const ConvoyPlan& plan, uint32_t position, uint32_t sender) {
  std::vector<Span> spans;
  for (const CameraSession& session : plan.cars[sender].sessions) {
    const uint32_t rank = position - sender - 1;
    if (position <= sender || rank >= session.joins.size() || session.joins[rank] >= session.span.until)
      continue;
    const Span span{session.joins[rank], session.span.until + kFrameDeadline};
    if (!spans.empty() && spans.back().until >= span.from) {
      spans.back().until = span.until;
    } else {
      spans.push_back(span);
    }
  }
  for (const Event* kill : plan.cars[position].faults) {
    if (kill->fault != Fault::kKillCar) continue;
    std::vector<Span> alive;
    for (const Span& span : spans) {
      if (span.from < kill->at) alive.push_back({span.from, std::min(span.until, kill->at)});
      if (kill->until < span.until) alive.push_back({std::max(span.from, kill->until), span.until});
    }
    spans = std::move(alive);
  }
  return spans;
}

bool is_urgent(const Scenario& scenario, uint32_t convoy) {
  const ConvoyPlace place = find_convoy(scenario, convoy);
  const double share = scenario.groups[place.group].corner ? 1 : scenario.groups[place.group].urgent_share;
  return std::ceil((place.rank + 1) * share) > std::ceil(place.rank * share);
}

ConvoyPlan plan_convoy(const Scenario& scenario, uint32_t convoy) {
  const ConvoyPlace place = find_convoy(scenario, convoy);
  const Group& group = scenario.groups[place.group];
  const Dice dice = Dice(scenario.seed).of("plan")[convoy];
  ConvoyPlan plan{convoy, place.group, std::vector<CarPlan>(group.cars)};
  for (uint32_t position = 0; position < group.cars; ++position) {
    CarPlan& car = plan.cars[position];
    car.id = CarId{place.car_first + position};
    car.site_first = first_site(scenario.city, group, place.rank);
    car.clock.offset = from_ms(dice.of("offset")[position].within(group.clock_offset_ms));
    car.clock.drift_ppm = dice.of("drift")[position].within(group.clock_drift_ppm);
    const uint32_t behind = std::min(group.receivers, group.cars - 1 - position);
    if (behind > 0 && (position == 0 || group.chain || group.corner))
      car.sessions =
          plan_sessions(scenario.duration(), group, dice.of("sessions")[position], group.corner ? 0 : behind);
  }
  plan_handoffs(scenario, group, dice.of("handoffs"), plan.cars);
  for (const Event& event : scenario.events) {
    if (!strikes_a_car(event.fault) || event.convoy != convoy) continue;
    if (event.fault == Fault::kDetour) {
      add_detour(scenario, group, event, dice.of("detour")[event.car], plan.cars[event.car]);
    } else {
      plan.cars[event.car].faults.push_back(&event);
    }
  }
  return plan;
}

std::vector<Event> for_each_car_at(const Scenario& scenario, const Event& event) {
  std::vector<Event> events;
  Event one = event;
  one.sites.clear();
  for (one.convoy = 0; one.convoy < scenario.convoy_count(); ++one.convoy) {
    const ConvoyPlan plan = plan_convoy(scenario, one.convoy);
    for (one.car = 0; one.car < plan.cars.size(); ++one.car) {
      if (event.names(plan.cars[one.car].site_at(event.at))) events.push_back(one);
    }
  }
  return events;
}

CarPlace place_of(const Scenario& scenario, CarId car) {
  CarPlace place;
  uint32_t rank = raw(car) - 1;
  for (const Group& group : scenario.groups) {
    if (rank < group.count * group.cars)
      return {place.group, place.convoy + rank / group.cars, rank % group.cars};
    rank -= group.count * group.cars;
    place.convoy += group.count;
    ++place.group;
  }
  invariant_failed("the car is in the scenario", __FILE__, __LINE__);
}

uint32_t cell_of(const Scenario& scenario, CarId car, SiteId site) {
  const uint32_t cells = scenario.city.cells_per_site;
  if (cells == 1) return raw(site);
  const CarPlace place = place_of(scenario, car);
  const Group& group = scenario.groups[place.group];
  return raw(site) * cells + (group.cell > 0 ? group.cell - 1 : place.convoy / scenario.city.sites % cells);
}

CarId car_at(const Scenario& scenario, uint32_t convoy, uint32_t position) {
  return CarId{find_convoy(scenario, convoy).car_first + position};
}

uint32_t group_of(const Scenario& scenario, uint32_t convoy) { return find_convoy(scenario, convoy).group; }

ConvoyRange neighbours_of(const Scenario& scenario, uint32_t convoy) {
  const ConvoyPlace place = find_convoy(scenario, convoy);
  const Group& group = scenario.groups[place.group];
  if (group.channel == 0) return {convoy};
  const uint32_t before = place.rank % group.channel;
  return {convoy - before, std::min(group.channel, group.count - (place.rank - before)), true};
}

std::vector<ConvoyRange> neighbourhoods(const Scenario& scenario) {
  std::vector<ConvoyRange> all;
  for (uint32_t convoy = 0; convoy < scenario.convoy_count(); convoy = all.back().end())
    all.push_back(neighbours_of(scenario, convoy));
  return all;
}

}  // namespace sidelink::lab
