#include "ledger/homes/placement.h"

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <numeric>

namespace sidelink::ledger {
namespace {

constexpr int64_t kOnePlace = 1 << 16;  // quotas are in such parts
constexpr int kQuotaRounds = 64;

// The sites by metro, or by failure domain. One that names none is a group of its own.
struct Groups {
  Groups(const wire::City& city, std::string wire::Site::*name, size_t homes, size_t wanted) : fill(wanted) {
    std::map<std::string_view, size_t> first_of;
    std::vector<size_t> sizes(city.sites.size());
    for (const wire::Site& site : city.sites) {
      of.push_back((site.*name).empty() ? of.size() : first_of.emplace(site.*name, of.size()).first->second);
      ++sizes[of.back()];
    }
    const auto room = [&](size_t sum, size_t size) { return sum + std::min(size, fill); };
    while (std::accumulate(sizes.begin(), sizes.end(), size_t{0}, room) < homes)
      fill = city.places_evenly() ? fill + 1 : homes;
  }

  size_t count(std::span<const size_t> homes, size_t site) const {
    return std::ranges::count(homes, of[site], [&](size_t home) { return of[home]; });
  }

  std::vector<size_t> of;  // each site's group
  size_t fill;             // of one shard's homes
};

// Sites are named by their place in the city's list.
class Placer {
 public:
  explicit Placer(const wire::City& city)
      : sites_(city.sites),
        homes_per_domain_(city.homes_per_domain),
        even_(city.places_evenly()),
        metros_(city, &wire::Site::metro, homes_per_shard_, fill_wanted_),
        domains_(city, &wire::Site::domain, homes_per_shard_, fill_wanted_) {
    if (even_) fill_quotas();
    for (size_t shard = 0; shard < kShards; ++shard) {
      while (homes_[shard].size() < homes_per_shard_) {
        take(shard, *best(homes_[shard], [&](size_t site) {
               return std::tuple(crowding(homes_[shard], site), weight(site) == 0, even_ ? -room_[site] : 0,
                                 rank(shard, site));
             }));
      }
    }
  }

  bool is_for(const wire::City& city) const {
    return sites_ == city.sites && homes_per_domain_ == city.homes_per_domain &&
           even_ == city.places_evenly();
  }

  std::vector<SiteId> homes(size_t shard, const std::set<SiteId>& dead) const {
    const auto is_dead = [&](size_t site) { return dead.contains(sites_[site].id); };
    std::vector<size_t> homes = homes_[shard];
    for (const size_t home : homes_[shard]) {
      if (!is_dead(home)) continue;
      std::erase(homes, home);
      homes.push_back(*best(homes, [&](size_t site) {
        const bool unfit = is_dead(site) || crowding(homes, site) > 0;
        return std::tuple(unfit && site != home, unfit, rank(shard, site));
      }));
    }
    std::vector<SiteId> ids(homes.size());
    std::ranges::transform(homes, ids.begin(), [&](size_t site) { return sites_[site].id; });
    std::ranges::sort(ids);
    return ids;
  }

  std::string crowded_domain() const {
    for (const std::vector<size_t>& homes : homes_) {
      for (const size_t site : homes) {
        if (metros_.count(homes, site) > fill_wanted_) return sites_[site].metro;
        if (domains_.count(homes, site) > fill_wanted_) return sites_[site].domain;
      }
    }
    return {};
  }

 private:
  int64_t weight(size_t site) const { return std::llround(sites_[site].weight / wire::kWeightStep); }

  // The lower, the better.
  uint64_t rank(uint64_t shard, size_t site) const {
    const uint64_t hash = mix(shard << 16 | raw(sites_[site].id));
    if (!even_) return hash;
    return weight(site) == 0 ? hash | uint64_t{1} << 63 : (hash >> 1) / weight(site);
  }

  int crowding(std::span<const size_t> homes, size_t site) const {
    return (metros_.count(homes, site) >= metros_.fill ? 2 : 0) +
           (domains_.count(homes, site) >= domains_.fill ? 1 : 0);
  }

  // Of the sites that are not among those homes, the one with the least cost.
  std::optional<size_t> best(std::span<const size_t> homes, const auto& cost) const {
    std::optional<size_t> found;
    decltype(cost(0)) least{};
    for (size_t site = 0; site < sites_.size(); ++site) {
      if (std::ranges::count(homes, site) > 0) continue;
      if (const auto own = cost(site); !found || own < least) std::tie(found, least) = std::pair(site, own);
    }
    return found;
  }

  void take(size_t shard, size_t site) {
    homes_[shard].push_back(site);
    room_[site] -= kOnePlace;
  }

  // What a site or a group cannot hold goes to the others.
  void set_quotas() {
    const auto limit = [&](const std::vector<size_t>& group_of, size_t homes, bool exactly) {
      const auto most = static_cast<int64_t>(homes * kShards) * kOnePlace;
      std::vector<int64_t> sums(sites_.size());
      for (size_t site = 0; site < sites_.size(); ++site) sums[group_of[site]] += room_[site];
      for (size_t site = 0; site < sites_.size(); ++site) {
        const int64_t sum = sums[group_of[site]];
        if (sum > (exactly ? 0 : most)) room_[site] = room_[site] * most / sum;
      }
    };
    std::vector<size_t> each_alone(sites_.size());
    std::iota(each_alone.begin(), each_alone.end(), 0);
    for (const size_t site : each_alone) room_[site] = weight(site);
    for (int round = 0; round < kQuotaRounds; ++round) {
      limit(std::vector<size_t>(sites_.size()), homes_per_shard_, true);
      limit(metros_.of, metros_.fill, false);
      limit(domains_.of, domains_.fill, false);
      limit(each_alone, 1, false);
    }
  }

  // Each site first gets the whole places of its quota, and only then one for what is left of it.
  void fill_quotas() {
    set_quotas();
    std::vector<std::tuple<uint64_t, uint32_t, uint32_t>> pairs;
    pairs.reserve(kShards * sites_.size());
    for (uint32_t shard = 0; shard < kShards; ++shard) {
      for (uint32_t site = 0; site < sites_.size(); ++site)
        pairs.emplace_back(rank(shard, site), shard, site);
    }
    std::ranges::sort(pairs);
    for (const int64_t room_min : {kOnePlace, int64_t{1}}) {
      for (const auto& [rank, shard, site] : pairs) {
        const std::vector<size_t>& homes = homes_[shard];
        if (room_[site] >= room_min && homes.size() < homes_per_shard_ &&
            std::ranges::count(homes, site) == 0 && crowding(homes, site) == 0)
          take(shard, site);
      }
    }
  }

  const std::vector<wire::Site> sites_;
  const std::optional<size_t> homes_per_domain_;
  const bool even_;
  const size_t homes_per_shard_ = std::min(kHomesMax, sites_.size());
  // With four homes, two are no majority, but their loss would leave none.
  const size_t fill_wanted_ =
      homes_per_domain_.value_or(std::max<size_t>((homes_per_shard_ - (even_ ? 1 : 0)) / 2, 1));
  const Groups metros_;
  const Groups domains_;
  std::vector<int64_t> room_ = std::vector<int64_t>(sites_.size());  // what is left of each quota
  std::array<std::vector<size_t>, kShards> homes_;
};

// A process asks about one city many times, and a simulation has all its relays ask.
std::shared_ptr<const Placer> placer_for(const wire::City& city) {
  constexpr size_t kKeptMax = 4;
  static std::mutex mutex;
  static std::vector<std::shared_ptr<const Placer>> kept;
  const std::scoped_lock lock(mutex);
  for (const auto& placer : kept) {
    if (placer->is_for(city)) return placer;
  }
  if (kept.size() == kKeptMax) kept.erase(kept.begin());
  return kept.emplace_back(std::make_shared<const Placer>(city));
}

}  // namespace

Placement place_shards(const wire::City& city, const std::set<SiteId>& dead) {
  const std::shared_ptr<const Placer> placer = placer_for(city);
  Placement placement(kShards);
  for (size_t shard = 0; shard < kShards; ++shard) placement[shard] = placer->homes(shard, dead);
  return placement;
}

std::string crowded_domain(const wire::City& city) { return placer_for(city)->crowded_domain(); }

Places vital_places(const wire::City& city, std::span<const SiteId> homes) {
  std::map<Places::value_type, size_t> counts;
  Places vital;
  for (const SiteId home : homes) {
    const wire::Site* site = city.find_relay(home);
    if (site == nullptr) continue;
    for (const Places::value_type& place : {std::pair(true, site->metro), {false, site->domain}}) {
      if (!place.second.empty() && 2 * ++counts[place] >= homes.size()) vital.insert(place);
    }
  }
  return vital;
}

Result<> check_domains(const wire::City& city) {
  if (city.places_evenly() || crowded_domain(city).empty()) return {};
  return fail(
      "the failure domain \"{}\" would hold most of a shard's homes, as there are too few sites outside it; "
      "divide it, or name no domains",
      crowded_domain(city));
}

}  // namespace sidelink::ledger
