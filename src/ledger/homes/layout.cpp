#include "ledger/homes/layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "ledger/homes/placement.h"

namespace sidelink::ledger {

namespace {

uint64_t rank(uint64_t shard, SiteId site) { return mix(shard << 16 | raw(site)); }

std::vector<SiteId> ids_of(const wire::City& city) {
  std::vector<SiteId> sites(city.sites.size());
  std::ranges::transform(city.sites, sites.begin(), &wire::Site::id);
  return sites;
}

}  // namespace

Layout::Layout(std::vector<SiteId> sites, std::vector<SiteId> homes)
    : sites_(std::move(sites)), homes_per_shard_(std::min(kHomesMax, sites_.size())) {
  std::ranges::sort(sites_);
  SIDELINK_ASSERT(!sites_.empty() && std::ranges::adjacent_find(sites_) == sites_.end());
  for (const SiteId site : sites_) fingerprint_ = mix(fingerprint_ ^ raw(site));

  std::vector<SiteId> ranked = sites_;
  const auto cut = ranked.begin() + static_cast<ptrdiff_t>(homes_per_shard_);
  for (uint64_t shard = 0; shard < kShards; ++shard) {
    std::ranges::nth_element(ranked, cut, {}, [&](SiteId site) { return rank(shard, site); });
    std::sort(ranked.begin(), cut);
    homes_.insert(homes_.end(), ranked.begin(), cut);
  }
  index_shards();
  if (!homes.empty()) move_homes(std::move(homes));
}

Layout::Layout(const wire::City& city) : Layout(ids_of(city)) {
  if (!check_domains(city)) crowded_domain_ = ledger::crowded_domain(city);
  std::vector<SiteId> homes;
  for (const std::vector<SiteId>& each : place_shards(city))
    homes.insert(homes.end(), each.begin(), each.end());
  move_homes(std::move(homes));
}

// Domains that move no home leave the fingerprint as it is.
void Layout::move_homes(std::vector<SiteId> homes) {
  SIDELINK_ASSERT(homes.size() == homes_.size());
  moved_ = homes != homes_;
  if (!moved_) return;
  homes_ = std::move(homes);
  index_shards();
  for (const SiteId site : homes_) fingerprint_ = mix(fingerprint_ ^ raw(site));
}

void Layout::index_shards() {
  shards_.assign(sites_.size(), {});
  for (size_t i = 0; i < homes_.size(); ++i) {
    const auto site = std::ranges::lower_bound(sites_, homes_[i]);
    if (site != sites_.end() && *site == homes_[i]) shards_[site - sites_.begin()].set(i / homes_per_shard_);
  }
}

std::vector<SiteId> Layout::moved_homes() const { return moved_ ? homes_ : std::vector<SiteId>{}; }

bool Layout::has(SiteId site) const { return std::ranges::binary_search(sites_, site); }

std::span<const SiteId> Layout::homes(Shard shard) const {
  return std::span(homes_).subspan(shard * homes_per_shard_, homes_per_shard_);
}

bool Layout::is_home(SiteId site, Shard shard) const { return std::ranges::count(homes(shard), site) > 0; }

ShardSet Layout::shards_of(SiteId site) const {
  return has(site) ? shards_[std::ranges::lower_bound(sites_, site) - sites_.begin()] : ShardSet{};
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

bool moves_two_homes_of_a_shard(const Layout& from, const Layout& to) {
  for (size_t shard = 0; shard < kShards; ++shard) {
    const auto is_new = [&](SiteId site) { return !from.is_home(site, shard); };
    if (std::ranges::count_if(to.homes(shard), is_new) > 1) return true;
  }
  return false;
}

}  // namespace

std::optional<Layout> Membership::previous_layout() const {
  return previous.empty() ? std::nullopt : std::optional(Layout(previous, previous_homes));
}

void Membership::finish_change() {
  previous.clear();
  previous_homes.clear();
  joined_from.reset();
}

Bytes encode_details(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto* homes : {&membership.current_homes, &membership.previous_homes}) {
    out.put(static_cast<uint16_t>(homes->size()));
    for (const SiteId site : *homes) out.put(site);
  }
  for (const SiteIncarnation& known : membership.incarnations) {
    out.put(known.site);
    out.put(known.incarnation);
  }
  return bytes;
}

bool decode_details(ByteReader& in, Membership& membership) {
  for (auto* homes : {&membership.current_homes, &membership.previous_homes}) {
    for (auto count = in.get<uint16_t>(); count > 0; --count) homes->push_back(in.get<SiteId>());
  }
  while (in.remaining() > 1) membership.incarnations.push_back({in.get<SiteId>(), in.get<Incarnation>()});
  return in.remaining() == 0;
}

void convert_old_record(Membership& membership, SiteId self) {
  DiskRecord& record = membership.record;
  if (record.held.none() || record.caught_up_in != Incarnation{} || membership.current.empty()) return;
  // A site that is new in an unfinished change may have held nothing yet.
  const Layout layout =
      membership.previous_layout().value_or(Layout(membership.current, membership.current_homes));
  // Nothing says how far the others had come, so only one that is emptied shows.
  constexpr Stamp kLowest{Incarnation{1}};
  for (const auto& [site, life] : membership.incarnations) {
    if (site == self) {
      record.caught_up_in = life;
    } else {
      record.seen[site].add({kLowest, layout.shards_of(site)});
    }
  }
}

Result<Membership> change_membership(const Membership& known, const Layout& next) {
  if (!next.crowded_domain().empty()) {
    return fail(
        "the failure domain \"{}\" would hold most of a shard's homes, as there are too few sites outside "
        "it; "
        "divide it, or name no domains",
        next.crowded_domain());
  }
  const Membership changing{next.sites(),        known.current,      next.moved_homes(),
                            known.current_homes, known.incarnations, known.record};
  if (known.current.empty()) return changing;
  if (next.sites() == known.current && changing.current_homes == known.current_homes) return known;
  const std::optional<Layout> previous = known.previous_layout();
  if (known.changing() && next.fingerprint() != (previous ? previous->fingerprint() : known.joined_from)) {
    const std::vector<SiteId> sites = difference(known.previous, known.current);
    const std::string what = sites.empty() ? "failure domains" : "site " + list(sites);
    return fail(
        "the ledger is still moving entries for the change of {}; wait until every relay has caught up, "
        "or undo that change first",
        previous ? what : "sites");
  }
  const std::vector<SiteId> changed = difference(known.current, next.sites());
  if (changed.size() > 1) {
    return fail("adding or retiring sites {} at once could strand ledger entries; change one site at a time",
                list(changed));
  }
  if (moves_two_homes_of_a_shard(Layout(known.current, known.current_homes), next)) {
    return fail(
        "these failure domains would move several homes of a shard at once, which could strand ledger "
        "entries; "
        "change one site's domain at a time, or step `homes_per_domain` by one (to bring domains in: 4, then "
        "3, "
        "then leave it out)");
  }
  return changing;
}

}  // namespace sidelink::ledger
