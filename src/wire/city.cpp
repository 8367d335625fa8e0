#include "wire/city.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cmath>

namespace sidelink::wire {

const Site* City::find(SiteId id) const {
  if (raw(id) < sites.size() && sites[raw(id)].id == id) return &sites[raw(id)];
  const auto found = std::ranges::find(sites, id, &Site::id);
  return found == sites.end() ? nullptr : &*found;
}

SiteId City::nearest(const Position& position) const {
  if (sites.empty() ||
      !std::ranges::all_of(sites, [](const Site& site) { return site.position.has_value(); }))
    return kNoSite;
  const auto distance = [&](const Site& site) { return offset_between(position, *site.position).length(); };
  return std::ranges::min_element(sites, {}, distance)->id;
}

Result<> check_domain_name(std::string_view name) {
  constexpr size_t kLengthMax = 64;
  const auto plain = [](char letter) {
    return absl::ascii_isalnum(letter) || absl::StrContains("._-", letter);
  };
  if (name.size() <= kLengthMax && std::ranges::all_of(name, plain)) return {};
  return fail("must be at most {} letters, digits, dots, dashes and underscores", kLengthMax);
}

std::vector<Site> grid_sites(size_t count, const Position& origin) {
  const int size = static_cast<int>(count);
  const int width = static_cast<int>(std::ceil(std::sqrt(size)));
  std::vector<Site> sites(count);
  for (int i = 0; i < size; ++i) {
    const int row = i / width;
    const int column = i % width;
    sites[i].id = static_cast<SiteId>(i);
    sites[i].position = moved(origin, {1000.0 * column, 1000.0 * row});
    for (int other = 0; other < size; ++other) {
      if (other != i && std::abs(other / width - row) <= 1 && std::abs(other % width - column) <= 1)
        sites[i].neighbours.push_back(static_cast<SiteId>(other));
    }
  }
  return sites;
}

}  // namespace sidelink::wire
