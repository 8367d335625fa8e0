#include "fleet/survey.h"

#include <future>
#include <set>

#include "wire/city_file.h"

namespace sidelink::fleet {
namespace {

constexpr Duration kStragglersWait = 300ms;

// Whether the city with that stamp and those records differs from ours in nothing else.
bool has_same_sites(wire::City own, const Stamp& theirs, const std::vector<Bytes>& records) {
  own.version = theirs.version;
  own.trust = wire::Trust(own.trust.root());
  for (const Bytes& record : records) own.trust.apply_revocations(record);
  return wire::digest_of(own) == theirs.digest;
}

}  // namespace

bool is_ahead(const Stamp& theirs, const Stamp& ours) {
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
  const Result<Stamps> in_use = stamps_in_use_at(relays_.at(site));
  const std::scoped_lock lock(mutex_);
  ++ended_;
  if (in_use) answers_[site] = *in_use;
  changed_.notify_all();
}

std::map<SiteId, Stamps> Survey::answers() {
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

Fleetwide Survey::compare_with(const wire::City& city) {
  Fleetwide all;
  const Stamp own{city.version, wire::digest_of(city)};
  const CityHistory history(city.history);
  uint32_t followed_max = 0;  // the latest version of theirs that ours is seen to come from
  std::set<uint64_t> judged;
  std::set<uint64_t> read;
  std::set<Bytes> records;
  for (const auto& [site, held] : answers()) {
    const Stamp theirs = all.stamps.emplace_back(held)[raw(Part::kCity)];
    all.city_version_max = std::max(all.city_version_max, theirs.version);
    all.city_is_ahead |= is_ahead(theirs, own);
    bool follows = theirs == own;
    if (!follows && !judged.contains(theirs.digest)) {
      const std::optional<Layout> layout = layout_in_use_at(relays_.at(site)).value_or(std::nullopt);
      all.city_is_ahead |= layout && !history.may_have_had(*layout);
      follows = history.surely_follows(theirs.digest, layout);
      if (layout) judged.insert(theirs.digest);
    }
    if (theirs != own && !read.contains(theirs.digest)) {
      if (const auto found = records_at(relays_.at(site))) {
        read.insert(theirs.digest);
        records.insert(found->begin(), found->end());
        follows = follows || has_same_sites(city, theirs, *found);
      }
    }
    if (!follows) continue;
    judged.insert(theirs.digest);
    followed_max = std::max(followed_max, theirs.version);
  }
  all.records = read.empty() ? city.trust.records() : std::vector(records.begin(), records.end());
  wire::Trust both = city.trust;
  for (const Bytes& record : records) both.apply_revocations(record);
  all.city_is_ahead |= !city.trust.extends(both);
  all.is_guess = !all.city_is_ahead && followed_max < all.city_version_max;
  all.city_is_ahead |= all.is_guess;
  return all;
}

Result<wire::Slips> Survey::newest_sites() {
  const std::map<SiteId, Stamps> all = answers();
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
