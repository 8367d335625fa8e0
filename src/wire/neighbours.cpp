#include "wire/neighbours.h"

#include <algorithm>

namespace sidelink::wire {
namespace {

constexpr size_t kNeighboursMin = 3;
constexpr double kNearMetres = 3000;
constexpr double kOtherMetroMetres = 20'000;
constexpr double kCornerSlack = 0.01;  // of the distance, so that sites which meet only at a corner count

struct Placed {
  SiteId id{};
  Offset offset;
};

// Whether some spot on the line midway between the origin and `to` is no nearer to any other site. Only spots
// near the midpoint count: sites on a city's rim would otherwise meet far outside it.
bool borders(const Offset& to, const std::vector<Placed>& others) {
  double high = std::max(1.0, kNearMetres / (to.length() + 1));
  double low = -high;
  for (const auto& [id, other] : others) {
    if (&other == &to) continue;
    // The spot to / 2 + t x (to, turned left) is nearer to the origin while t x slope <= room.
    const double slope = 2 * (to.east * other.north - to.north * other.east);
    const double room = other.east * (other.east - to.east) + other.north * (other.north - to.north);
    if (slope > 0) high = std::min(high, room / slope);
    if (slope < 0) low = std::max(low, room / slope);
    if (low > high + kCornerSlack || (slope == 0 && room < 0)) return false;
  }
  return true;
}

}  // namespace

std::vector<SiteId> sites_next_to(const std::vector<Site>& sites, size_t place) {
  std::vector<Placed> others;
  for (const Site& site : sites) {
    if (&site == &sites[place] || !site.position || !site.serves_cars || !sites[place].serves_cars) continue;
    const Offset offset = offset_between(sites[place].position.value(), *site.position);
    const bool abroad =
        !site.metro.empty() && !sites[place].metro.empty() && site.metro != sites[place].metro;
    if (offset.length() <= (abroad ? kOtherMetroMetres : kMetroWidthMax)) others.push_back({site.id, offset});
  }
  std::ranges::stable_sort(others, {}, [](const Placed& each) { return each.offset.length(); });
  std::vector<SiteId> next;
  for (const Placed& other : others) {
    if (next.size() < kNeighboursMin || borders(other.offset, others)) next.push_back(other.id);
  }
  return next;
}

void make_neighbours(Site& one, Site& other) {
  if (one.id == other.id) return;
  if (std::ranges::count(one.neighbours, other.id) == 0) one.neighbours.push_back(other.id);
  if (std::ranges::count(other.neighbours, one.id) == 0) other.neighbours.push_back(one.id);
}

}  // namespace sidelink::wire
