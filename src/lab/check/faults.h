// The faults that struck a run's sites, and which paths they left open.
#pragma once

#include <algorithm>
#include <span>

#include "lab/check/convoy.h"
#include "lab/record/listing.h"

namespace sidelink::lab::check {

using record::SiteFault;
using record::SiteTrouble;

template <typename Fault>
bool in_force(const Fault& fault, Instant at) {
  return fault.at <= at && at < fault.until;
}

// Sorts a list, and drops the repeats that come of several processes recording the same fault.
template <typename Fault>
void sort_distinct(std::vector<Fault>& faults) {
  std::ranges::sort(faults, [](const Fault& a, const Fault& b) { return a.fields() < b.fields(); });
  const auto same = [](const Fault& a, const Fault& b) { return a.fields() == b.fields(); };
  faults.erase(std::unique(faults.begin(), faults.end(), same), faults.end());
}

// The faults after which a repair path must be seen again: a crash, a pause, a cut, or a lag that leaves no
// time.
inline bool fails_relay(const SiteFault& fault) {
  return fault.trouble == SiteTrouble::kKilled || fault.trouble == SiteTrouble::kPaused ||
         fault.trouble == SiteTrouble::kCut || fault.trouble == SiteTrouble::kLagging;
}

// Those in which a relay may answer a stream, and yet lose its repairs.
inline bool loses_repairs(const SiteFault& fault) {
  return fault.trouble == SiteTrouble::kRepairsDropped || fault.trouble == SiteTrouble::kFlooded;
}

class SiteFaults {
 public:
  SiteFaults(const record::RunInfo& run, std::vector<SiteFault> faults);

  // Those of the scenario, in order. Measured stalls are not among them.
  const std::vector<SiteFault>& injected() const { return injected_; }

  // A relay's pauses and measured stalls, in order.
  std::span<const SiteFault> freezes(SiteId site) const;

  size_t site_count() const { return run_.neighbours.size(); }

  // Whether any relay is crashed, paused or cut off.
  bool any_relay_failed(Instant at) const;

  bool sound(SiteId relay, Instant at) const;  // it would serve the cars that can reach it
  bool too_slow(SiteId relay, Instant at) const { return has(relay, SiteTrouble::kLagging, at); }

  std::vector<SiteId> relays_in_reach(SiteId site, Instant at) const;  // and sound
  // Whether some working relay is in reach of both sites. Relays pass no car's message to one another.
  bool path_exists(SiteId one, SiteId other, Instant at) const;

 private:
  bool has(SiteId site, SiteTrouble trouble, Instant at) const;
  bool running(SiteId relay, Instant at) const;

  const record::RunInfo& run_;
  std::vector<SiteFault> injected_;
  std::map<SiteId, std::vector<SiteFault>> freezes_;
};

// A car's serving site; kNoSite if none is on record.
SiteId site_of(const Convoy& convoy, CarId car, Instant at);

}  // namespace sidelink::lab::check
