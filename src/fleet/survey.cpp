#include "fleet/survey.h"

#include <future>
#include <set>

#include "wire/city_file.h"

namespace sidelink::fleet {
namespace {

constexpr Duration kStragglersWait = 300ms;

// Whether the city with that edition id and those records differs from ours in nothing else.
bool has_same_sites(wire::City own, const EditionId& theirs, const std::vector<Bytes>& records) {
  own.version = theirs.version;
  own.trust = wire::Trust(own.trust.root());
  for (const Bytes& record : records) own.trust.apply_revocations(record);
  return wire::digest_of(own) == theirs.digest;
}

// Relays that are behind a city which the folder has applied are stale, or have been put back. But the city
// file may have been put back too, from a backup.
EditionId settled_by(const std::optional<wire::City>& applied, const EditionId& own,
                     const CityHistory& history) {
  if (!applied) return {};
  const EditionId edition_id{applied->version, wire::digest_of(*applied)};
  return edition_id == own || history.surely_follows(edition_id.digest, layout_of(*applied)) ? edition_id
                                                                                             : EditionId{};
}

// The delivery that brought the city in use. Nothing, if that came as a file.
std::optional<EditionId> delivered_as(const EditionId& in_use, const DepotCall& relay) {
  const EditionId delivered = edition_ids_at(relay).value_or(EditionIds{})[raw(Part::kCity)];
  return delivered.version == in_use.version ? std::optional(delivered) : std::nullopt;
}

}  // namespace

bool is_ahead(const EditionId& theirs, const EditionId& ours) {
  return theirs.version >= ours.version && theirs != ours;
}

Survey::Survey(Depots relays, Depots last_resort, size_t wanted)
    : relays_(std::move(relays)), last_resort_(std::move(last_resort)), wanted_(wanted) {
  ask_all();
}

void Survey::ask_all() {
  ended_ = 0;
  for (const auto& each : relays_) threads_.emplace_back([this, site = each.first] { ask(site); });
}

void Survey::ask(SiteId site) {
  const Result<EditionIds> in_use = edition_ids_in_use_at(relays_.at(site));
  const std::scoped_lock lock(mutex_);
  ++ended_;
  if (in_use) answers_[site] = *in_use;
  changed_.notify_all();
}

std::map<SiteId, EditionIds> Survey::answers() {
  std::unique_lock lock(mutex_);
  const auto settled = [&] { return ended_ == relays_.size() || answers_.size() >= wanted_; };
  changed_.wait(lock, settled);
  if (answers_.empty() && !last_resort_.empty()) {
    relays_ = std::exchange(last_resort_, {});
    ask_all();
    changed_.wait(lock, settled);
  }
  if (!std::exchange(waited_, true))
    changed_.wait_for(lock, kStragglersWait, [&] { return ended_ == relays_.size(); });
  return answers_;
}

Fleetwide Survey::compare_with(const wire::City& city, const std::optional<wire::City>& applied) {
  Fleetwide all;
  const EditionId own{city.version, wire::digest_of(city)};
  const CityHistory history(city.history);
  const EditionId settled = settled_by(applied, own, history);
  const auto comes_from = [&](const EditionId& theirs, const std::optional<Layout>& layout) {
    return theirs == own || !is_ahead(theirs, settled) || history.surely_follows(theirs.digest, layout);
  };
  std::set<uint64_t> followed;
  std::set<uint64_t> judged;
  std::set<uint64_t> read;
  std::set<Bytes> records;
  const std::map<SiteId, EditionIds> in_use = answers();
  for (const auto& [site, held] : in_use) {
    const DepotCall& relay = relays_.at(site);
    const EditionId theirs = all.edition_ids.emplace_back(held)[raw(Part::kCity)];
    all.city_version_max = std::max(all.city_version_max, theirs.version);
    all.city_is_ahead |= is_ahead(theirs, own);
    bool follows = theirs == own;
    if (!follows && !judged.contains(theirs.digest)) {
      std::optional<Layout> layout;
      if (const Result<Layout> told = layout_in_use_at(relay)) layout = *told;
      all.city_is_ahead |= layout && !history.may_have_had(*layout);
      // No folder has been applied to a relay whose city is unsigned.
      follows =
          comes_from(theirs, layout) || (layout && layout->signature == 0 && !delivered_as(theirs, relay));
      // Revocations that came alone have changed the digest of the city in use.
      if (const auto given = follows || layout ? std::nullopt : delivered_as(theirs, relay))
        follows = comes_from(*given, std::nullopt);
      if (layout) judged.insert(theirs.digest);
    }
    if (theirs != own && !read.contains(theirs.digest)) {
      if (const auto found = records_at(relay)) {
        read.insert(theirs.digest);
        records.insert(found->begin(), found->end());
        follows = follows || has_same_sites(city, theirs, *found);
      }
    }
    if (!follows) continue;
    judged.insert(theirs.digest);
    followed.insert(theirs.digest);
  }
  all.records = read.empty() ? city.trust.records() : std::vector(records.begin(), records.end());
  wire::Trust both = city.trust;
  for (const Bytes& record : records) both.apply_revocations(record);
  all.city_is_ahead |= !city.trust.extends(both);
  uint32_t unknown_max = 0;  // the latest version of theirs that ours is not seen to come from
  for (const EditionIds& held : all.edition_ids) {
    const EditionId& theirs = held[raw(Part::kCity)];
    if (!followed.contains(theirs.digest)) unknown_max = std::max(unknown_max, theirs.version);
  }
  // A later delivery shows those relays to be stale. A file that was copied by hand was compared with
  // nothing.
  const auto vouches = [&](const auto& each) {
    const EditionId& theirs = each.second[raw(Part::kCity)];
    if (!followed.contains(theirs.digest) || theirs.version < unknown_max) return false;
    const std::optional<EditionId> given = delivered_as(theirs, relays_.at(each.first));
    return given && (*given == theirs || comes_from(*given, std::nullopt));
  };
  all.is_guess = !all.city_is_ahead && unknown_max > 0 && std::ranges::none_of(in_use, vouches);
  all.city_is_ahead |= all.is_guess;
  return all;
}

Result<wire::Slips> Survey::newest_sites() {
  const std::map<SiteId, EditionIds> all = answers();
  const auto newest = std::ranges::max_element(
      all, {}, [](const auto& each) { return each.second[raw(Part::kSites)].version; });
  return newest == all.end() ? wire::Slips() : site_slips_at(relays_.at(newest->first));
}

std::vector<DepotCall> Survey::holders_of(Part part) {
  std::set<uint64_t> digests;
  std::vector<DepotCall> holders;
  for (const auto& [site, held] : answers()) {
    if (held[raw(part)].version > 0 && digests.insert(held[raw(part)].digest).second)
      holders.push_back(relays_.at(site));
  }
  return holders;
}

std::map<SiteId, std::string> give_revocations(const wire::Trust& trust, const EarlierKeys& earlier,
                                               const Depots& relays) {
  std::map<SiteId, std::future<Result<>>> outcomes;
  for (const auto& [site, call] : relays)
    outcomes[site] = std::async(std::launch::async, hand_over_revocations, trust, call, earlier);
  std::map<SiteId, std::string> lacking;
  for (auto& [site, outcome] : outcomes) {
    if (const Result<> given = outcome.get(); !given) lacking[site] = given.error().message;
  }
  return lacking;
}

}  // namespace sidelink::fleet
