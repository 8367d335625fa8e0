// A relay tells a car only of the sites around one place. So once in each run, a car in a large city asks
// about the other places too. It could not reach a relay there whose key had changed, and so could never ask
// there.
#pragma once

#include <set>

#include "wire/city.h"

namespace sidelink::car {

class SiteSweep {
 public:
  explicit SiteSweep(uint64_t seed) : seed_(seed) {}

  // The site to ask about now, or kNoSite. It hurries if some sites are known to have changed.
  SiteId next(const wire::City& city, bool hurries, Instant now) const;
  void note_asked(Instant now) { asked_at_ = now; }
  void note_answered(const wire::City& city, SiteId site);

 private:
  const uint64_t seed_;  // short runs must not all begin at one end
  std::set<SiteId> known_;
  Instant asked_at_ = kLongAgo;
};

}  // namespace sidelink::car
