#include "car/path/site_sweep.h"

#include "wire/slips.h"

namespace sidelink::car {
namespace {

constexpr Duration kGap = 10s;
constexpr Duration kHurriedGap = 1s;
// The place is rounded on its way, and the relay may know of more sites there.
constexpr size_t kSurelyTold = wire::kSitesAround / 2;

}  // namespace

SiteId SiteSweep::next(const wire::City& city, bool hurries, Instant now) const {
  const size_t count = city.sites.size();
  if (count <= wire::kSitesAround || known_.size() >= count ||
      now - asked_at_ < (hurries ? kHurriedGap : kGap))
    return kNoSite;
  for (size_t step = 0; step < count; ++step) {
    if (const SiteId site = city.sites[(seed_ % count + step) % count].id; !known_.contains(site))
      return site;
  }
  return kNoSite;
}

void SiteSweep::note_answered(const wire::City& city, SiteId site) {
  known_.insert(site);
  const wire::Site* centre = city.find(site);
  if (centre == nullptr || !centre->position) return;
  std::vector<std::pair<double, SiteId>> nearest;
  for (const wire::Site& each : city.sites) {
    if (each.position)
      nearest.emplace_back(offset_between(*centre->position, *each.position).length(), each.id);
  }
  std::ranges::sort(nearest);
  nearest.resize(std::min(nearest.size(), kSurelyTold));
  for (const auto& [metres, id] : nearest) known_.insert(id);
}

}  // namespace sidelink::car
