#include "lab/check/faults.h"

#include <algorithm>

namespace sidelink::lab::check {
namespace {

bool contains(const std::vector<SiteId>& sites, SiteId site) { return std::ranges::count(sites, site) > 0; }

}  // namespace

SiteFaults::SiteFaults(const record::RunInfo& run, std::vector<SiteFault> faults) : run_(run) {
  sort_distinct(faults);
  for (const SiteFault& fault : faults) {
    if (fault.trouble != SiteTrouble::kStalled) injected_.push_back(fault);
    if (fault.trouble == SiteTrouble::kStalled || fault.trouble == SiteTrouble::kPaused)
      freezes_[fault.site].push_back(fault);
  }
}

std::span<const SiteFault> SiteFaults::freezes(SiteId site) const {
  const auto found = freezes_.find(site);
  return found == freezes_.end() ? std::span<const SiteFault>{} : found->second;
}

bool SiteFaults::any_relay_failed(Instant at) const {
  return std::ranges::any_of(
      injected_, [&](const SiteFault& fault) { return fails_relay(fault) && in_force(fault, at); });
}

bool SiteFaults::has(SiteId site, SiteTrouble trouble, Instant at) const {
  return std::ranges::any_of(injected_, [&](const SiteFault& fault) {
    return fault.site == site && fault.trouble == trouble && in_force(fault, at);
  });
}

bool SiteFaults::running(SiteId relay, Instant at) const {
  return !has(relay, SiteTrouble::kKilled, at) && !has(relay, SiteTrouble::kPaused, at);
}

bool SiteFaults::sound(SiteId relay, Instant at) const {
  return running(relay, at) && !too_slow(relay, at) &&
         std::ranges::none_of(injected_, [&](const SiteFault& fault) {
           return fault.site == relay && (fault.cut_from_cars || loses_repairs(fault)) && in_force(fault, at);
         });
}

std::vector<SiteId> SiteFaults::relays_in_reach(SiteId site, Instant at) const {
  if (raw(site) >= run_.neighbours.size() || has(site, SiteTrouble::kCellOutage, at)) return {};
  std::vector<SiteId> relays = run_.neighbours[raw(site)];
  relays.push_back(site);
  std::erase_if(relays, [&](SiteId relay) { return !sound(relay, at); });
  return relays;
}

bool SiteFaults::path_exists(SiteId one, SiteId other, Instant at) const {
  const std::vector<SiteId> goals = relays_in_reach(other, at);
  return std::ranges::any_of(relays_in_reach(one, at), [&](SiteId relay) { return contains(goals, relay); });
}

SiteId site_of(const Convoy& convoy, CarId car, Instant at) {
  const auto& moves = convoy.all<record::Moved>();
  auto move = std::ranges::upper_bound(moves, at, {}, &record::Moved::at);
  while (move != moves.begin())
    if ((--move)->car == car) return move->site;
  return kNoSite;
}

}  // namespace sidelink::lab::check
