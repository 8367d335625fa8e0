#include "ledger/layout.h"

#include <fmt/format.h>

#include <algorithm>

namespace sidelink::ledger {

Layout::Layout(std::vector<SiteId> sites)
    : sites_(std::move(sites)), homes_per_shard_(std::min(kHomesMax, sites_.size())) {
  std::ranges::sort(sites_);
  SIDELINK_ASSERT(!sites_.empty() && std::ranges::adjacent_find(sites_) == sites_.end());
  for (const SiteId site : sites_) fingerprint_ = mix(fingerprint_ ^ raw(site));

  std::vector<SiteId> ranked = sites_;
  const auto cut = ranked.begin() + static_cast<ptrdiff_t>(homes_per_shard_);
  for (uint64_t shard = 0; shard < kShards; ++shard) {
    std::ranges::nth_element(ranked, cut, {}, [&](SiteId site) { return mix(shard << 16 | raw(site)); });
    std::sort(ranked.begin(), cut);
    homes_.insert(homes_.end(), ranked.begin(), cut);
  }
}

bool Layout::has(SiteId site) const { return std::ranges::binary_search(sites_, site); }

std::span<const SiteId> Layout::homes(Shard shard) const {
  return std::span(homes_).subspan(shard * homes_per_shard_, homes_per_shard_);
}

bool Layout::is_home(SiteId site, Shard shard) const { return std::ranges::count(homes(shard), site) > 0; }

ShardSet Layout::shards_of(SiteId site) const {
  ShardSet shards;
  for (size_t shard = 0; shard < kShards; ++shard) shards[shard] = is_home(site, shard);
  return shards;
}

Layout layout_of(const wire::City& city) {
  std::vector<SiteId> sites(city.sites.size());
  std::ranges::transform(city.sites, sites.begin(), &wire::Site::id);
  return Layout(std::move(sites));
}

namespace {

std::vector<SiteId> difference(const std::vector<SiteId>& a, const std::vector<SiteId>& b) {
  std::vector<SiteId> sites;
  std::ranges::set_symmetric_difference(a, b, std::back_inserter(sites));
  return sites;
}

std::string list(const std::vector<SiteId>& sites) {
  std::vector<unsigned> numbers(sites.size());
  std::ranges::transform(sites, numbers.begin(), raw<SiteId>);
  return fmt::format("{}", fmt::join(numbers, ", "));
}

}  // namespace

Bytes encode_details(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto* homes : {&membership.current_homes, &membership.previous_homes}) {
    out.put(static_cast<uint16_t>(homes->size()));
    for (const SiteId site : *homes) out.put(site);
  }
  for (const Witness& witness : membership.incarnations) {
    out.put(witness.site);
    out.put(witness.incarnation);
  }
  return bytes;
}

void decode_details(ByteReader& in, Membership& membership) {
  for (auto* homes : {&membership.current_homes, &membership.previous_homes}) {
    for (auto count = in.get<uint16_t>(); count > 0; --count) homes->push_back(in.get<SiteId>());
  }
  while (in.remaining() > 0) membership.incarnations.push_back({in.get<SiteId>(), in.get<Incarnation>()});
}

Result<Membership> change_membership(const Membership& known, const Layout& next) {
  if (known.current.empty()) return Membership{next.sites(), {}};
  if (next.sites() == known.current) return known;
  if (!known.previous.empty() && next.sites() != known.previous) {
    return fail(
        "the ledger is still moving entries for the change of site {}; wait until every relay has caught up, "
        "or undo that change first",
        list(difference(known.previous, known.current)));
  }
  const std::vector<SiteId> changed = difference(known.current, next.sites());
  if (changed.size() > 1) {
    return fail("adding or retiring sites {} at once could strand ledger entries; change one site at a time",
                list(changed));
  }
  return Membership{next.sites(), known.current};
}

}  // namespace sidelink::ledger
