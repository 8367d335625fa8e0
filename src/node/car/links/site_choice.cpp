#include "node/car/links/site_choice.h"

#include "base/random.h"

namespace sidelink::node {
namespace {

// Handoffs cost bytes, and the fixes of a car parked on a border fall on both sides of it.
constexpr double kWanderMetres = 30;

}  // namespace

void SiteChoice::move_to(const wire::Position& position, const wire::City& city) {
  if (entered_at_ && (city.nearest(position) == city.nearest(*entered_at_) ||
                      offset_between(*entered_at_, position).length() < kWanderMetres))
    return;
  entered_at_ = position;
}

SiteId SiteChoice::site(const wire::City& city) const {
  if (named_ && city.find(*named_) != nullptr) return *named_;
  if (const SiteId nearest = entered_at_ ? city.nearest(*entered_at_) : kNoSite; nearest != kNoSite)
    return nearest;
  if (initial_ && city.find(*initial_) != nullptr) return *initial_;
  return city.sites.empty() ? kNoSite : city.sites[mix(raw(car_)) % city.sites.size()].id;
}

}  // namespace sidelink::node
