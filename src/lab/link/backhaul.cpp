#include "lab/link/backhaul.h"

#include <algorithm>

namespace sidelink::lab {

BackhaulModel::BackhaulModel(const Scenario& scenario)
    : city_(&scenario.city),
      dice_(Dice(scenario.seed).of("backhaul")),
      cuts_(scenario.city.sites),
      starvations_(scenario.city.sites) {
  for (const Event& event : scenario.events) {
    for (const SiteId site : event.sites) {
      if (event.fault == Fault::kCut) cuts_[raw(site)].push_back(&event);
      if (event.fault == Fault::kLag || event.fault == Fault::kDropRepairs)
        starvations_[raw(site)].push_back(&event);
    }
  }
}

std::optional<Duration> BackhaulModel::reach(SiteId cell, SiteId relay) const {
  if (cell == relay) return Duration{};
  if (city_->are_neighbours(cell, relay)) return city_->backhaul_delay();
  return std::nullopt;
}

bool BackhaulModel::hears_cars(SiteId relay, RunTime time) const {
  return std::ranges::none_of(cuts_[raw(relay)], [&](const Event* cut) {
    return cut->covers(time) && cut->cuts_cars() && !cut->one_way;
  });
}

bool BackhaulModel::reaches_cars(SiteId relay, RunTime time) const {
  return std::ranges::none_of(cuts_[raw(relay)],
                              [&](const Event* cut) { return cut->covers(time) && cut->cuts_cars(); });
}

bool BackhaulModel::drops_repairs(SiteId relay, RunTime time) const {
  return std::ranges::any_of(starvations_[raw(relay)], [&](const Event* event) {
    return event->fault == Fault::kDropRepairs && event->covers(time);
  });
}

Duration BackhaulModel::lag(SiteId relay, RunTime time) const {
  double ms = 0;
  for (const Event* event : starvations_[raw(relay)])
    if (event->fault == Fault::kLag && event->covers(time)) ms += event->ms;
  return from_ms(ms);
}

RunTime BackhaulModel::released(SiteId from, SiteId to, RunTime time) const {
  RunTime release = time;
  const auto meet = [&](const Event& cut, SiteId other) {
    if (cut.covers(time) && cut.cuts_relay(other))
      release = std::max(release, cut.held ? cut.until : kEndOfTime);
  };
  for (const Event* cut : cuts_[raw(from)]) meet(*cut, to);
  for (const Event* cut : cuts_[raw(to)]) {
    if (!cut->one_way) meet(*cut, from);
  }
  return release;
}

std::optional<RunTime> BackhaulModel::carry(SiteId from, SiteId to, RunTime now, uint32_t turn) const {
  const RunTime release = released(from, to, now);
  if (release == kEndOfTime || dice_[raw(from)][raw(to)][now.count()][turn].chance(city_->backhaul_loss))
    return std::nullopt;
  const auto [near, far] = std::minmax({city_->metro_of(from), city_->metro_of(to)});
  const double between_ms = near == far ? 0 : dice_.of("metros")[near][far].within(city_->metro_delay_ms);
  return release + city_->backhaul_delay() + from_ms(between_ms);
}

}  // namespace sidelink::lab
