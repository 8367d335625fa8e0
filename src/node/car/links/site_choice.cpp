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
  const auto serves = [&](std::optional<SiteId> id) {
    return id && city.find(*id) != nullptr && city.find(*id)->serves_cars;
  };
  if (serves(named_)) return *named_;
  if (const SiteId nearest = entered_at_ ? city.nearest(*entered_at_) : kNoSite; nearest != kNoSite)
    return nearest;
  if (serves(initial_)) return *initial_;
  // The cars of a site that has left must stay together, and within reach.
  if (const wire::Site* left = city.find_relay(named_.value_or(initial_.value_or(kNoSite)))) {
    if (const SiteId nearest = left->position ? city.nearest(*left->position) : kNoSite; nearest != kNoSite)
      return nearest;
    if (const auto next = std::ranges::find_if(left->neighbours, serves); next != left->neighbours.end())
      return *next;
  }
  for (size_t step = 0; step < city.sites.size(); ++step) {
    const wire::Site& site = city.sites[(mix(raw(car_)) + step) % city.sites.size()];
    if (site.serves_cars) return site.id;
  }
  return kNoSite;
}

}  // namespace sidelink::node
