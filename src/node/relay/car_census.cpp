#include "node/relay/car_census.h"

#include "ledger/query/standings.h"

namespace sidelink::node {

void CarCensus::add_metrics(Metrics& out) const {
  out.gauge("cars_expiring", "This relay's part of the city's cars whose credential ends within 14 days",
            expiring);
  for (const auto& [version, cars] : by_version)
    out.gauge("cars_seen", "This relay's part of the city's cars, by the release that they last ran", cars,
              {{"version", version}});
}

Result<CarCensus> take_census(const ledger::RowSource& store, const ledger::Layout& layout,
                              const MemberFiles& files, SiteId site, WallTime now) {
  ledger::ShardSet led;
  for (size_t shard = 0; shard < ledger::kShards; ++shard) {
    const std::span<const SiteId> homes = layout.homes(shard);
    led[shard] = homes[shard % homes.size()] == site;
  }
  return ledger::read_standings(ledger::lone_layout(), ask_store(store, led))
      .map([&](const ledger::Standings& standings) {
        const wire::Trust& trust = files.city->trust;
        CarCensus census;
        for (const auto& each :
             ledger::expiring_cars(*files.credentials, standings, trust, now + ledger::kExpiryNotice))
          census.expiring += led[ledger::shard_of(each.car)] ? 1 : 0;
        for (const auto& [car, standing] : standings) {
          if (trust.revoked(wire::Role::kCar, raw(car), standing.serial)) continue;
          if (standing.version != Version{}) ++census.by_version[to_string(standing.version)];
          ++census.by_settings[standing.settings_version];
        }
        return census;
      });
}

}  // namespace sidelink::node
