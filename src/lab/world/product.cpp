#include "lab/world/product.h"

#include <map>
#include <variant>

#include "base/number.h"
#include "car/common/config.h"
#include "lab/link/nr_pool.h"
#include "lab/scenario/draw.h"
#include "lab/scenario/keys.h"
#include "lab/scenario/plan.h"

namespace sidelink::lab {
namespace {

// Each run of each relay checks the whole list, which would take a large city longer than its scenario does.
constexpr uint32_t kListedCarsMax = 256;

using Setting = std::variant<bool*, double*>;

// What `--set` can change.
std::map<std::string, Setting> settings_of(car::Policy& car, relay::Config& relay) {
  return {
      {"request_copy", &car.request_copy},
      {"resend_airtime_share", &car.resend_airtime_share},
      {"overload_control", &relay.overload_control},
  };
}

Result<> assign(const std::map<std::string, Setting>& settings, const std::string& text) {
  const size_t equals = text.find('=');
  const auto found = settings.find(text.substr(0, equals));
  if (equals == std::string::npos || found == settings.end()) {
    std::string names;
    for (const auto& [name, setting] : settings) names += (names.empty() ? "" : ", ") + name;
    return fail("--set {}: expected NAME=VALUE, with one of these names: {}", text, names);
  }
  const std::string_view value = std::string_view(text).substr(equals + 1);
  if (bool* const* flag = std::get_if<bool*>(&found->second)) {
    if (value != "on" && value != "off") return fail("--set {}: the value must be on or off", text);
    **flag = value == "on";
    return {};
  }
  const std::optional<double> number = parse_number<double>(value);
  if (!number || !Limits{0, 1e9}.allow(*number))
    return fail("--set {}: the value must be a number from 0 to 1e9", text);
  *std::get<double*>(found->second) = *number;
  return {};
}

// A radio of its own need leave no room for others, and its car has to find out for itself if it is slow. In
// a chain each car has such a radio, so the streams that it overhears take nothing from it.
car::ChannelSettings channel_settings(const Group& group) {
  const DirectSpec& direct = group.direct;
  if (const std::optional<NrSpec>& radio = direct.nr_v2x) {
    const NrPool pool(*radio);
    car::ChannelSettings settings{pool.rate_mbps(), direct.channel_share, false};
    if (radio->described)
      settings.set_slots(
          {pool.slot(), pool.block_bytes(), from_ms(radio->window_ms), from_ms(radio->short_window_ms)});
    return settings;
  }
  if (group.channel > 0) return {direct.rate_mbps, direct.channel_share, direct.turns, direct.priority};
  return {std::max(direct.rate_mbps, car::ChannelSettings{}.rate_mbps),
          1,
          direct.turns,
          direct.priority,
          !group.chain,
          false};
}

}  // namespace

std::vector<wire::Site> sites_of(const CitySpec& city) {
  std::vector<wire::Site> sites;
  for (uint32_t metro = 0; metro < city.metros; ++metro) {
    for (wire::Site& site : wire::grid_sites(city.sites_per_metro(), {0, 1.5 * metro})) {
      site.id = static_cast<SiteId>(sites.size());
      site.neighbours = city.neighbours(site.id);
      if (city.metros > 1) site.metro = std::to_string(metro);
      sites.push_back(std::move(site));
    }
  }
  if (city.domains > 0)
    for (wire::Site& site : sites) site.domain = std::to_string(raw(site.id) % city.domains);
  return sites;
}

wire::Fleet fleet_of(const Scenario& scenario) {
  SeededEntropy entropy(Dice(scenario.seed).of("fleet").bits());
  return wire::Fleet(entropy);
}

Result<Product> Product::configure(const Scenario& scenario, const AddressOf& address_of) {
  Product product(scenario, fleet_of(scenario));

  wire::City city{.sites = sites_of(scenario.city), .trust = product.fleet_.trust()};
  for (wire::Site& site : city.sites) {
    site.address = site.query = address_of(site.id);
    product.sites_[{site.address.ip, site.address.port}] = site.id;
    site.key = product.identity(wire::Role::kRelay, raw(site.id)).credential.exchange_key;
  }
  product.city_ = std::make_shared<const wire::City>(std::move(city));
  if (const Result<> planned = product.plan_files(); !planned) return fail(planned.error());
  if (scenario.city.heal_after_s > 0)
    product.relay_config_.heal_after = from_seconds(scenario.city.heal_after_s);

  product.car_policy_->repair = scenario.policy.repair;
  product.car_policy_->direct_resend = scenario.policy.direct_resend;
  product.car_policy_->budget_share = scenario.policy.budget_percent / 100;
  // The larger of the two ends' counts is billed, so a relay must not count more than any car's carrier does.
  const auto overhead = [](const Group& group) { return group.cellular.overhead_bytes; };
  product.relay_config_.overhead_bytes = overhead(std::ranges::min(scenario.groups, {}, overhead));
  const auto ipv6 = [](const wire::Site& site) {
    return is_destination(site.address) && !is_ipv4(site.address);
  };
  if (product.relay_config_.overhead_bytes < kIpv6HeaderBytes &&
      std::ranges::any_of(product.city_->sites, ipv6))
    return fail("relays on IPv6 need a scenario with cellular.overhead_bytes of {} or more",
                kIpv6HeaderBytes);

  // In half of the runs, cars are strangers.
  if (scenario.seed % 2 == 0 && scenario.car_count() <= kListedCarsMax) {
    const auto list = std::make_shared<wire::CredentialList>();
    for (uint32_t car = 1; car <= scenario.car_count(); ++car)
      list->add(product.identity(wire::Role::kCar, car).credential);
    product.relay_config_.credentials = list;
  }

  const auto settings = settings_of(*product.car_policy_, product.relay_config_);
  for (const std::string& text : scenario.policy.settings) {
    if (const Result<> assigned = assign(settings, text); !assigned) return fail(assigned.error());
  }
  return product;
}

Result<> Product::plan_files() {
  files_[RunTime{}];
  for (const Event& event : scenario_->events) {
    if (event.fault == Fault::kRetire) files_.insert({{event.at, nullptr}, {event.until, nullptr}});
  }
  uint32_t version = city_->version;
  for (auto& file : files_) {
    wire::City city{.version = version++, .trust = city_->trust};
    for (const wire::Site& site : city_->sites) {
      const bool out = std::ranges::any_of(scenario_->events, [&](const Event& event) {
        return event.fault == Fault::kRetire && event.covers(file.first) && event.names(site.id);
      });
      (out ? city.retired : city.sites).push_back(site);
    }
    if (city.sites.empty()) return fail("at {} s every site is retired", to_seconds(file.first));
    file.second = std::make_shared<const wire::City>(std::move(city));
  }
  return {};
}

wire::Identity Product::identity(wire::Role role, uint32_t id) const {
  SeededEntropy entropy(Dice(scenario_->seed).of("identity")[raw(role)][id].bits());
  return fleet_.issue(role, id, entropy);
}

car::Config Product::car_config(CarId car) const {
  car::Config config{.identity = identity(wire::Role::kCar, raw(car)), .city = city_, .policy = *car_policy_};
  const Group& group = scenario_->groups[place_of(*scenario_, car).group];
  config.policy.overhead_bytes = group.cellular.overhead_bytes;
  config.policy.adaptive = group.video.adapts();
  config.policy.direct_resend = car_policy_->direct_resend && !group.cellular_alone;
  config.policy.shared_clock = group.shared_clock_ms > 0;
  config.policy.radio_delay_min = from_ms(group.direct.delay_ms.low);
  config.policy.channel = channel_settings(group);
  if (group.direct.station_share < 1) config.policy.channel.station_share = group.direct.station_share;
  return config;
}

relay::Config Product::relay_config(SiteId site) const {
  relay::Config config = relay_config_;
  config.site = site;
  config.identity = identity(wire::Role::kRelay, raw(site));
  config.city = city_;
  return config;
}

}  // namespace sidelink::lab
