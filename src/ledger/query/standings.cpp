#include "ledger/query/standings.h"

namespace sidelink::ledger {

Result<Standings> read_standings(const Layout& layout, const AskSite& ask, size_t threads,
                                 const Filter& shards) {
  std::mutex mutex;
  Standings standings;
  // A car's rows come in the order of their serials, and then those for later fleet keys in the order of
  // those.
  const auto take = [&](const std::vector<Row>& rows) {
    const std::scoped_lock lock(mutex);
    for (const Row& row : rows) {
      if (row.up == 0 && row.down == 0) continue;  // so far only its settings are known
      const CarStanding read = to_standing(to_entry(row));
      CarStanding& kept = standings.try_emplace(read.car, read).first->second;
      if (read.serial > kept.serial)
        kept = read;
      else if (read.serial == kept.serial)
        kept.by_later_key = read.by_later_key;
    }
    return Result<>{};
  };
  const auto read = [&](Shard shard) {
    return read_rows(layout, {layout.fingerprint(), shard, {.section = Section::kStandings}}, ask, take);
  };
  return for_each_shard(shards, threads, read).map([&] { return std::move(standings); });
}

std::vector<ExpiringCar> expiring_cars(const wire::CredentialList& list, const Standings& standings,
                                       const wire::Trust& trust, WallTime until) {
  const auto revoked = [&](CarId car, uint32_t serial) {
    return trust.revoked(wire::Role::kCar, raw(car), serial);
  };
  std::map<CarId, ExpiringCar> cars;
  for (const auto& [car, standing] : standings) {
    if (!revoked(car, standing.serial))
      cars[car] = {.car = car, .expiry = standing.expiry, .standing = standing};
  }
  for (const auto& [member, listed] : list.members()) {
    const CarId id{member.second};
    if (member.first != wire::Role::kCar || revoked(id, listed.credential.serial)) continue;
    ExpiringCar& car = cars.try_emplace(id, ExpiringCar{id, listed.first_expiry}).first->second;
    const bool listed_is_void = !trust.still_valid(listed.credential, listed.credential.expiry);
    const auto* later = car.standing && car.standing->by_later_key ? &*car.standing->by_later_key : nullptr;
    const bool has_newest_key = later != nullptr && later->issuer == trust.newest_issuer();
    // A list from a backup may never have had the longest credential that an earlier key signed.
    const bool outlasts_list =
        car.expiry > listed.credential.expiry && listed.credential.issuer != trust.root().number;
    const bool lacks_listed_key =
        outlasts_list && (later == nullptr || later->issuer != listed.credential.issuer) && !has_newest_key;
    if (has_newest_key && (car.expiry <= listed.old_key_expiry || outlasts_list)) car.expiry = later->expiry;
    if ((listed.credential.expiry > car.expiry || lacks_listed_key) && !listed_is_void)
      car.renewal = listed.credential.expiry;
    const bool rotating = trust.keys().size() > 1;
    car.is_void = listed_is_void || (lacks_listed_key && !rotating) ||
                  (!has_newest_key && car.expiry <= (rotating ? listed.void_expiry : listed.old_key_expiry));
    // Release 0.4.0 kept no dates of its rotations, so only the listed credential itself is known to be good.
    const bool seen_good =
        later != nullptr && std::ranges::count(trust.keys(), later->issuer, &wire::FleetKey::number) > 0;
    car.key_unknown = !car.is_void && !seen_good && trust.keys().front() != trust.root() &&
                      (rotating ? listed.void_expiry : listed.old_key_expiry) == WallTime{} &&
                      car.expiry < listed.credential.expiry;
  }
  std::vector<ExpiringCar> expiring;
  for (const auto& [id, car] : cars) {
    if (car.is_void || car.key_unknown || car.expiry <= until) expiring.push_back(car);
  }
  std::ranges::stable_sort(expiring, {}, &ExpiringCar::expiry);
  return expiring;
}

}  // namespace sidelink::ledger
