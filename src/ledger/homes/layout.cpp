#include "ledger/homes/layout.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

std::vector<SiteId> ids_of(const std::vector<wire::Site>& sites) {
  std::vector<SiteId> ids(sites.size());
  std::ranges::transform(sites, ids.begin(), &wire::Site::id);
  return ids;
}

wire::City city_of(const std::vector<SiteId>& sites) {
  wire::City city;
  for (const SiteId id : sites) city.sites.push_back({.id = id});
  return city;
}

std::vector<SiteId> in_turn(const Placement& placement) {
  std::vector<SiteId> all;
  for (const std::vector<SiteId>& homes : placement) all.insert(all.end(), homes.begin(), homes.end());
  return all;
}

}  // namespace

// Domains that move no home leave the fingerprint as it is.
Layout::Layout(std::vector<SiteId> sites, const std::vector<SiteId>& homes) : sites_(std::move(sites)) {
  std::ranges::sort(sites_);
  SIDELINK_ASSERT(!sites_.empty() && std::ranges::adjacent_find(sites_) == sites_.end());
  places_ = std::make_shared<const wire::City>(city_of(sites_));
  const std::vector<SiteId> plain = in_turn(place_shards(*places_));
  moved_ = !homes.empty() && homes != plain;
  uint64_t fingerprint = 0;
  for (const SiteId site : sites_) fingerprint = mix(fingerprint ^ raw(site));
  for (size_t i = 0; moved_ && i < homes.size(); ++i) fingerprint = mix(fingerprint ^ raw(homes[i]));

  const std::span<const SiteId> all = moved_ ? homes : plain;
  const size_t count = all.size() / kShards;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::span<const SiteId> own = all.subspan(shard * count, count);
    epochs_.push_back({.ledger = fingerprint, .number = kFirstEpoch, .homes = {own.begin(), own.end()}});
  }
}

Layout::Layout(const wire::City& city) : Layout(ids_of(city.sites), in_turn(place_shards(city))) {
  // One retired site always counts, or new relays could take the city for that of a new fleet.
  std::vector<wire::Site> retired = city.retired;
  std::erase_if(retired, [&](const wire::Site& site) {
    return city.trust.revoked(wire::Role::kRelay, raw(site.id), site.key_serial);
  });
  if (retired.empty() && !city.retired.empty()) retired = {city.retired.back()};
  retired_ = ids_of(retired);
  places_ = std::make_shared<const wire::City>(wire::City{.sites = city.sites, .retired = city.retired});
}

std::vector<const wire::Site*> Layout::newcomers(Shard shard, std::span<const SiteId> homes,
                                                 Heard heard) const {
  const std::vector<SiteId>& planned = epochs_[shard].homes;
  std::vector<const wire::Site*> added;
  for (const SiteId site : planned) {
    if (std::ranges::count(homes, site) == 0) added.push_back(places_->find(site));
  }
  // Three homes cover one disk, as four do, and any three of four may catch up among themselves.
  const bool only_a_fourth = homes.size() == 3 && planned.size() == 4 && added.size() == 1;
  const bool one_would_know = heard == Heard::kAll && homes.size() / 2 + 1 > kHomesMax / 2;
  if (!added.empty() && (homes.size() >= planned.size() || only_a_fourth || one_would_know) &&
      std::ranges::includes(vital_places(*places_, planned), vital_places(*places_, homes)))
    added.clear();
  return added;
}

std::vector<SiteId> Layout::moved_homes() const {
  Placement placement;
  if (moved_) std::ranges::transform(epochs_, std::back_inserter(placement), &Epoch::homes);
  return in_turn(placement);
}

bool Layout::has(SiteId site) const {
  return std::ranges::binary_search(sites_, site) || std::ranges::count(retired_, site) > 0;
}

ShardSet Layout::shards_of(SiteId site) const {
  ShardSet shards;
  for (size_t shard = 0; shard < kShards; ++shard) shards[shard] = is_home(site, shard);
  return shards;
}

void Layout::follow(Shard shard, Epoch epoch) const {
  const std::scoped_lock lock(followed_.mutex);
  followed_.newest[shard] = &followed_.all.emplace_front(std::move(epoch));
}

Layout::Followed& Layout::Followed::operator=(const Followed& other) {
  if (this == &other) return *this;
  for (auto& epoch : newest) epoch = nullptr;
  return *this;
}

Plan::Plan(const std::vector<SiteId>& sites, const std::vector<SiteId>& homes)
    : Layout(sites, homes), city_(std::make_shared<const wire::City>(city_of(sites))) {}

}  // namespace sidelink::ledger
