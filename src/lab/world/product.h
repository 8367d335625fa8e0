// How a scenario configures the product: the fleet's keys, the city, and the cars' and relays' settings.
#pragma once

#include <functional>
#include <map>

#include "base/boxed.h"
#include "car/common/output.h"
#include "lab/scenario/scenario.h"
#include "relay/config.h"
#include "wire/fleet.h"

namespace sidelink::lab {

// Their ids, neighbours and failure domains, without addresses or keys.
std::vector<wire::Site> sites_of(const CitySpec& city);

wire::Fleet fleet_of(const Scenario& scenario);

// All keys follow from the seed, so every process of a run derives the same ones. They protect nothing.
class Product {
 public:
  using AddressOf = std::function<Address(SiteId)>;

  // Fails on a wrong `--set`. The scenario must outlive it.
  static Result<Product> configure(const Scenario& scenario, const AddressOf& address_of);

  // All are safe from many threads.
  const std::shared_ptr<const wire::City>& city() const { return city_; }
  // The operator's newest file. Cars keep the first, which has every site.
  const std::shared_ptr<const wire::City>& city_at(RunTime time) const {
    return std::prev(files_.upper_bound(std::max(time, RunTime{})))->second;
  }
  SiteId site_at(const Address& relay) const { return sites_.at({relay.ip, relay.port}); }
  wire::Identity identity(wire::Role role, uint32_t id) const;
  const wire::SigningKeys& fleet_keys() const { return fleet_.keys(); }
  car::Config car_config(CarId car) const;
  relay::Config relay_config(SiteId site) const;

 private:
  Product(const Scenario& scenario, wire::Fleet fleet) : scenario_(&scenario), fleet_(std::move(fleet)) {}

  Result<> plan_files();

  const Scenario* scenario_;
  wire::Fleet fleet_;
  std::shared_ptr<const wire::City> city_;
  std::map<std::pair<decltype(Address::ip), uint16_t>, SiteId> sites_;
  std::map<RunTime, std::shared_ptr<const wire::City>> files_;
  Boxed<car::Policy> car_policy_;
  relay::Config relay_config_;
};

}  // namespace sidelink::lab
