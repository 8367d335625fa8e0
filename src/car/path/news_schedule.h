// When a car in a stream turns to another relay for the fleet's news, and to which. Any one relay may be cut
// off or stolen, and then hides revocations. So a car hears from two, and in time from all in its reach.
#pragma once

#include <map>
#include <span>

#include "base/ids.h"
#include "car/path/timing.h"

namespace sidelink::car {

inline constexpr Duration kInquiryGap = 5s;

class NewsSchedule {
 public:
  void begin(Instant now) { asked_at_ = now; }
  void note_asked(SiteId site, Instant now) {
    relays_[site].asked = asked_at_ = now;
    awaited_ = site;
  }
  void note_heard(SiteId site, Instant arrived) {
    relays_[site].heard = arrived;
    if (site == awaited_) awaited_ = kNoSite;
  }

  size_t heard_lately(Instant now) const {
    return std::ranges::count_if(relays_, [&](const auto& each) { return each.second.is_fresh(now); });
  }
  bool heard_lately(SiteId site, Instant now) const { return at(site).is_fresh(now); }

  bool is_due(Instant now) const {
    const size_t heard = heard_lately(now);
    return now - asked_at_ >= (heard == 0 ? kFailoverMax : heard == 1 ? kInquiryGap : kThirdRelayGap);
  }

  // The relays take turns, but a question that went unanswered is followed by one to a relay that answers.
  SiteId next(std::span<const SiteId> sites, Instant now) const {
    const auto turn = [&](SiteId site) {
      const Relay relay = at(site);
      return std::tuple(relay.is_fresh(now), awaited_ != kNoSite && relay.heard <= relay.asked, relay.asked);
    };
    return sites.empty() ? kNoSite : std::ranges::min(sites, {}, turn);
  }

 private:
  static constexpr Duration kThirdRelayGap = 30s;

  struct Relay {
    Instant asked = kLongAgo;
    Instant heard = kLongAgo;

    bool is_fresh(Instant now) const { return now - heard < kInquiryGap; }
  };

  Relay at(SiteId site) const { return relays_.contains(site) ? relays_.at(site) : Relay(); }

  std::map<SiteId, Relay> relays_;
  Instant asked_at_ = kLongAgo;
  SiteId awaited_ = kNoSite;
};

}  // namespace sidelink::car
