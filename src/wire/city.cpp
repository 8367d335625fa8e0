#include "wire/city.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <cmath>

#include "base/toml_table.h"

namespace sidelink::wire {

const Site* City::find(SiteId id) const {
  if (raw(id) < sites.size() && sites[raw(id)].id == id) return &sites[raw(id)];
  const auto found = std::ranges::find(sites, id, &Site::id);
  return found == sites.end() ? nullptr : &*found;
}

const Site* City::find_relay(SiteId id) const {
  const auto found = std::ranges::find(retired, id, &Site::id);
  return found == retired.end() ? find(id) : &*found;
}

SiteId City::nearest(const Position& position) const {
  std::pair best{HUGE_VAL, kNoSite};
  for (const Site& site : sites) {
    if (!site.serves_cars) continue;
    if (!site.position) return kNoSite;
    best = std::min(best, {offset_between(position, *site.position).length(), site.id});
  }
  return best.second;
}

bool City::places_evenly() const {
  return even_placement ||
         std::ranges::any_of(sites, [](const Site& site) { return !site.metro.empty() || site.weight != 1; });
}

Result<> check_site_name(std::string_view name) {
  constexpr size_t kLengthMax = 100;
  std::string unquoted(name);
  std::erase_if(unquoted, [](char letter) { return letter == '"' || letter == '\\'; });
  if (is_toml_text(unquoted) && name.size() <= kLengthMax && std::ranges::none_of(name, absl::ascii_iscntrl))
    return {};
  return fail("must be one line of at most {} bytes of UTF-8", kLengthMax);
}

Result<> check_domain_name(std::string_view name) {
  constexpr size_t kLengthMax = 64;
  const auto plain = [](unsigned char letter) {
    return !absl::ascii_isascii(letter) || absl::ascii_isalnum(letter) ||
           absl::StrContains("._-' ", static_cast<char>(letter));
  };
  if (!is_toml_text(name)) return fail("must be plain text in UTF-8");
  if (name.size() <= kLengthMax && std::ranges::all_of(name, plain) && !name.starts_with(' ') &&
      !name.ends_with(' '))
    return {};
  return fail("must be at most {} letters, digits, dots, dashes, underscores, apostrophes and inner spaces",
              kLengthMax);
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
