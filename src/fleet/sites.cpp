#include "fleet/sites.h"

#include <fmt/format.h>

#include <set>

#include "fleet/sites_file.h"
#include "wire/neighbours.h"

namespace sidelink::fleet {
namespace {

// Up to here plain placement is even enough, and relays of release 0.5.0 can take part.
constexpr size_t kPlainSitesMax = 16;
constexpr size_t kDisksCoveredMax = 2;

Result<> retire_one(FleetFolder& folder, uint16_t number) {
  const Result<wire::Site*> found = folder.site(number);
  if (!found) return fail(found.error());
  std::vector<wire::Site>& sites = folder.city().sites;
  if (sites.size() == 1) return fail("site {} is the only one, and holds the whole ledger", number);
  const wire::Site gone = **found;
  std::erase(sites, gone);
  for (wire::Site& site : sites) std::erase(site.neighbours, gone.id);
  // A site whose only neighbour has gone would leave its cars nowhere to fail over to.
  for (wire::Site& site : sites) {
    if (!site.neighbours.empty() || !site.serves_cars) continue;
    for (const SiteId id : gone.neighbours) wire::make_neighbours(site, **folder.site(raw(id)));
  }
  return {};
}

bool is_revoked(const wire::City& city, const wire::Site& site) {
  return city.trust.revoked(wire::Role::kRelay, raw(site.id), site.key_serial);
}

// Relays know each other by number, so the new one would hide the old one and all that it holds.
Error number_in_use(const wire::Site& retired) {
  return {fmt::format(
      "the retired site {0} at {1} may still hold a part of the ledger, so give the new one another number. "
      "{0} is free again after `sidelink revoke relay {0}`, once `sidelink status` has exited 0",
      raw(retired.id), to_string(retired.address))};
}

// A site that has left stays known as retired, so that it can hand its shards over.
void settle(wire::City& city, const wire::City& old) {
  std::erase_if(city.retired, [&](const wire::Site& site) { return city.find(site.id) != nullptr; });
  for (const uint16_t number : numbers_beyond(old, city)) city.retired.push_back(*old.find(SiteId{number}));
  city.even_placement |= old.sites.size() <= kPlainSitesMax && city.sites.size() > kPlainSitesMax;
}

}  // namespace

// A trial on this machine stands on a grid. Real addresses say nothing of where their sites are, so each of
// those may fail over to any other.
void place_sites(std::vector<wire::Site>& sites, const std::optional<Position>& first) {
  const auto on_loopback = [](const wire::Site& site) { return site.address.ip == loopback_address(0).ip; };
  if (std::ranges::all_of(sites, on_loopback)) {
    for (wire::Site& spot : wire::grid_sites(sites.size(), first.value_or(Position{}))) {
      sites[raw(spot.id)].position = spot.position;
      sites[raw(spot.id)].neighbours = std::move(spot.neighbours);
    }
    return;
  }
  sites[0].position = first;
  for (wire::Site& site : sites) {
    for (size_t step = 1; step < sites.size(); ++step)
      site.neighbours.push_back(sites[(raw(site.id) + step) % sites.size()].id);
  }
}

Result<> add_site(FleetFolder& folder, wire::Site site, const std::vector<uint16_t>& neighbours, int days) {
  const wire::City old = folder.city();
  std::vector<wire::Site>& sites = folder.city().sites;
  if (old.find(site.id) != nullptr) return fail("there is a site {} already", raw(site.id));
  if (const wire::Site* retired = old.find_relay(site.id); retired != nullptr && !is_revoked(old, *retired))
    return fail(number_in_use(*retired));
  if (std::ranges::count(sites, site.address, &wire::Site::address) > 0)
    return fail("another site is at {}", to_string(site.address));
  if (sites.size() == wire::kSitesMax) return fail("a city has at most {} sites", wire::kSitesMax);
  for (const uint16_t id : neighbours) {
    const Result<wire::Site*> neighbour = folder.site(id);
    if (!neighbour) return fail(neighbour.error());
    wire::make_neighbours(site, **neighbour);
  }
  if (neighbours.empty()) {
    if (old.nearest(site.position.value()) == kNoSite)
      return fail("not every site has a position, so give --neighbours");
    std::vector<wire::Site> all = sites;
    all.push_back(site);
    for (const SiteId id : wire::sites_next_to(all, sites.size()))
      wire::make_neighbours(site, **folder.site(raw(id)));
  }
  return folder.issue(site, days).map([&] {
    sites.insert(std::ranges::upper_bound(sites, site.id, {}, &wire::Site::id), site);
    settle(folder.city(), old);
  });
}

Result<> retire_sites(FleetFolder& folder, const std::vector<SiteId>& ids) {
  const wire::City old = folder.city();
  for (const SiteId id : ids) {
    if (Result<> done = retire_one(folder, raw(id)); !done) return done;
  }
  settle(folder.city(), old);
  return {};
}

Result<> set_sites(FleetFolder& folder, std::vector<wire::Site> sites, int days) {
  const wire::City old = folder.city();
  folder.city().sites = std::move(sites);
  for (wire::Site& site : folder.city().sites) {
    const wire::Site* known = old.find_relay(site.id);
    const bool retired = known != nullptr && old.find(site.id) == nullptr;
    if (known != nullptr && !(retired && is_revoked(old, *known))) {
      if (retired && known->address != site.address) return fail(number_in_use(*known));
      site.key = known->key;
      site.key_serial = known->key_serial;
    } else if (Result<> added = folder.issue(site, days); !added) {
      return added;
    }
  }
  settle(folder.city(), old);
  return {};
}

std::vector<uint16_t> numbers_beyond(const wire::City& city, const wire::City& other) {
  std::vector<uint16_t> numbers;
  for (const wire::Site& site : city.sites) {
    if (other.find(site.id) == nullptr) numbers.push_back(raw(site.id));
  }
  return numbers;
}

Result<std::vector<std::string>> follow_names(wire::City& city) {
  std::vector<std::string> moved;
  for (wire::Site& site : city.sites) {
    for (const auto& [host, address] : {std::pair{site.host, &site.address},
                                        {site.backhaul_host, site.backhaul ? &*site.backhaul : nullptr}}) {
      if (host.empty() || address == nullptr) continue;
      const Result<Address> found = look_up(host, *address);
      if (!found) return fail("site {}: {}", raw(site.id), found.error().message);
      if (*found == *address) continue;
      const auto has_it = [&](const wire::Site& other) {
        return &other != &site && (other.address == *found || other.backhaul == *found);
      };
      if (!is_destination(*found) || std::ranges::any_of(city.sites, has_it))
        return fail("site {}: {} is now {}, which it cannot have", raw(site.id), host, to_string(*found));
      moved.push_back(fmt::format("Site {}: {} is now {}.", raw(site.id), host, ip_to_string(*found)));
      if (site.query.ip == address->ip) site.query.ip = found->ip;
      *address = *found;
    }
  }
  return moved;
}

// A delivery is lost with the relay's disk. Relays that all start empty take their city for a new one, and
// begin a ledger. So one loss that the fleet is to survive must not take all the sites of the older file.
Result<> check_outgrows_safely(const wire::City& own, const wire::City& next) {
  if (numbers_beyond(next, own).empty()) return {};
  const auto all_in_one = [&](std::string wire::Site::*place) {
    std::set<std::string> of_own, of_all;
    for (const wire::Site& site : next.sites) {
      of_all.insert(site.*place);
      if (own.find(site.id) != nullptr) of_own.insert(site.*place);
    }
    const bool apart = place == &wire::Site::domain && of_own.contains("");  // each is its own
    return of_own.size() == 1 && of_all.size() > 1 && !apart;
  };
  if (own.sites.size() > kDisksCoveredMax && !all_in_one(&wire::Site::metro) &&
      !all_in_one(&wire::Site::domain))
    return {};
  return fail(
      "all the sites of its own city file could lose their disks at once, and would then begin a second "
      "ledger; copy the new file over that one");
}

}  // namespace sidelink::fleet
