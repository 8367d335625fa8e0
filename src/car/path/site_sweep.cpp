#include "car/path/site_sweep.h"

#include "wire/slips.h"

namespace sidelink::car {
namespace {

constexpr Duration kGap = 10s;
constexpr Duration kHurriedGap = 1s;
constexpr Duration kRest = 10min;
// Far sites must not take the repairs' bytes, so each place waits until the video has paid for the last.
constexpr double kShareOfCap = 1.0 / 32;  // for each car
constexpr double kExchangeBytes = 400;    // a question, and a reply with a slip
// The place is rounded on its way, and the relay may know of more sites there.
constexpr size_t kSurelyTold = wire::kSitesAround / 2;

}  // namespace

SiteId SiteSweep::next(const Knowledge& known, Instant now) {
  const std::vector<wire::Site>& sites = known.city.sites;
  const size_t count = sites.size();
  if (known.keys != keys_ || (known_.size() >= count && now - asked_at_ >= kRest)) {
    keys_ = known.keys;
    known_.clear();
  }
  if (count <= wire::kSitesAround || known_.size() >= count ||
      now - asked_at_ < (known.sites_have_changed ? kHurriedGap : kGap))
    return kNoSite;
  size_t place = seed_ % count;
  while (known_.contains(sites[place].id)) place = (place + 1) % count;
  if (sites[place].id == begun_) return begun_;
  const double owed = kExchangeBytes * (1 + known.slips_fetched - slips_then_);
  if (kShareOfCap * known.budget_share * static_cast<double>(video_since_) < owed) return kNoSite;
  video_since_ = 0;
  slips_then_ = known.slips_fetched;
  return begun_ = sites[place].id;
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
