// A relay tells a car only of the sites around one place. So from time to time, a car in a large city asks
// about the other places too. It could not reach a relay there whose key had changed, and so could never ask
// there.
#pragma once

#include <set>

#include "wire/city.h"

namespace sidelink::car {

class SiteSweep {
 public:
  // What the car knows just now.
  struct Knowledge {
    const wire::City& city;
    const std::vector<wire::FleetKey>& keys;
    bool sites_have_changed = false;
    uint32_t slips_fetched = 0;  // so far
    double budget_share = 0;
  };

  explicit SiteSweep(uint64_t seed) : seed_(seed) {}

  // The site to ask about now, or kNoSite. It hurries if some sites are known to have changed. It begins anew
  // after a rest, and at once if the fleet's keys have changed, since every site is then signed again.
  SiteId next(const Knowledge& known, Instant now);
  void note_video(size_t bytes) { video_since_ += bytes; }
  void note_asked(Instant now) { asked_at_ = now; }
  void note_answered(const wire::City& city, SiteId site);

 private:
  const uint64_t seed_;  // short runs must not all begin at one end
  std::set<SiteId> known_;
  std::vector<wire::FleetKey> keys_;
  Instant asked_at_ = kLongAgo;
  SiteId begun_ = kNoSite;  // the place that the video has last paid for
  uint64_t video_since_ = 0;
  uint32_t slips_then_ = 0;
};

}  // namespace sidelink::car
