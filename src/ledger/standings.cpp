#include "ledger/standings.h"

namespace sidelink::ledger {

Result<Standings> read_standings(const Layout& layout, const AskSite& ask, size_t threads) {
  std::mutex mutex;
  Standings standings;
  // A car's rows come in the order of their serials.
  const auto take = [&](const std::vector<Row>& rows) {
    const std::scoped_lock lock(mutex);
    for (const Row& row : rows) standings[to_entry_key(row.key).car] = to_standing(to_entry(row));
    return Result<>{};
  };
  const auto read = [&](Shard shard) {
    return read_rows(layout, {layout.fingerprint(), shard, {.section = Section::kStandings}}, ask, take);
  };
  return for_each_shard({}, threads, read).map([&] { return std::move(standings); });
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
    if (listed.credential.expiry > car.expiry && !listed_is_void) car.renewal = listed.credential.expiry;
    const bool rotating = trust.keys().size() > 1;
    car.is_void = listed_is_void || car.expiry <= (rotating ? listed.void_expiry : listed.old_key_expiry);
  }
  std::vector<ExpiringCar> expiring;
  for (const auto& [id, car] : cars) {
    if (car.is_void || car.expiry <= until) expiring.push_back(car);
  }
  std::ranges::stable_sort(expiring, {}, &ExpiringCar::expiry);
  return expiring;
}

}  // namespace sidelink::ledger
