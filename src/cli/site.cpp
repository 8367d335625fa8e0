// `sidelink site`: adds sites to the city file, and retires others.
#include <fmt/format.h>

#include "cli/member_templates.h"
#include "fleet/sites.h"
#include "fleet/sites_file.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string change;
  std::vector<std::string> sites;  // numbers, or a file
  std::string address;
  std::vector<double> position;
  std::vector<uint16_t> neighbours;
  std::string domain;
  std::string metro;
  std::string name;
  int days = 0;
};

Result<std::vector<SiteId>> ids_of(const Options& options) {
  return parse_ids(options.sites)
      .and_then([](const std::vector<uint32_t>& numbers) -> Result<std::vector<SiteId>> {
        if (numbers.back() >= raw(kNoSite)) return fail("a site's number is from 0 to {}", raw(kNoSite) - 1);
        std::vector<SiteId> ids(numbers.size());
        std::ranges::transform(numbers, ids.begin(),
                               [](uint32_t number) { return static_cast<SiteId>(number); });
        return ids;
      });
}

Result<> add(FleetFolder& folder, const Options& options) {
  const Result<std::vector<SiteId>> ids = ids_of(options);
  if (!ids) return fail(ids.error());
  if (ids->size() > 1)
    return fail("to add several sites at once, list all of the city's in a file for `site set`");
  const uint16_t number = raw(ids->front());
  if (options.address.empty() || options.position.empty())
    return fail("a new site needs --address and --position");
  std::string host;
  const Result<Address> address = fleet::parse_site_address(options.address, host);
  if (!address) return fail(address.error());
  const Result<wire::Position> position = parse_position(options.position);
  if (!position) return fail(position.error());
  if (const Result<> named = wire::check_domain_name(options.domain); !named)
    return fail("--domain {}", named.error().message);
  if (const Result<> named = wire::check_domain_name(options.metro); !named)
    return fail("--metro {}", named.error().message);
  if (const Result<> named = wire::check_site_name(options.name); !named)
    return fail("--name {}", named.error().message);
  const wire::Site site{.id = SiteId{number},
                        .address = *address,
                        .position = *position,
                        .query = *address,
                        .domain = options.domain,
                        .metro = options.metro,
                        .host = host,
                        .name = options.name};
  return add_site(folder, site, options.neighbours, options.days);
}

Result<> retire(FleetFolder& folder, const Options& options) {
  return ids_of(options).and_then([&](const std::vector<SiteId>& ids) { return retire_sites(folder, ids); });
}

Result<> set(FleetFolder& folder, const Options& options) {
  if (options.sites.size() > 1) return fail("`site set` takes one file");
  return fleet::load_sites(options.sites.front()).and_then([&](const std::vector<wire::Site>& sites) {
    return set_sites(folder, sites, options.days);
  });
}

Result<int> run(const Options& options) {
  if (options.change != "add" && !(options.address.empty() && options.position.empty() &&
                                   options.neighbours.empty() && options.domain.empty()))
    return fail("--address, --position, --neighbours and --domain are for a new site");
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  wire::City& city = folder->city();
  const wire::City old = city;
  const auto change = options.change == "add" ? add : (options.change == "retire" ? retire : set);
  if (const Result<> changed = change(*folder, options); !changed) return fail(changed.error());
  const std::vector<uint16_t> added = fleet::numbers_beyond(city, old);
  const std::vector<uint16_t> retired = fleet::numbers_beyond(old, city);
  for (const uint16_t number : added) {
    if (const Result<> written = write_relay_config(*folder, *city.find(SiteId{number})); !written)
      return fail(written.error());
  }
  if (const Result<> saved = folder->save(); !saved) return fail(saved.error());
  fleet::warn_of_weak_spots(city);

  fmt::print("Wrote {} (version {}). Deliver it with `sidelink apply`.\n", folder->city_path().string(),
             city.version);
  for (const uint16_t number : added)
    fmt::print("Start the new relay with: sidelink relay {}\n",
               folder->config_path(wire::Role::kRelay, number).string());
  if (!retired.empty())
    fmt::print(
        "Retired relays hand their shards over, so leave them running until `sidelink status` exits 0.\n"
        "Then stop them, and void their keys with: sidelink revoke relay {}\n",
        fmt::join(retired, " "));
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("change", options->change, "What to do")
      ->required()
      ->check(CLI::IsMember({"add", "retire", "set"}));
  app.add_option("sites", options->sites,
                 "The number to add, or the numbers and ranges to retire, or a CSV file of all the sites to "
                 "have, as for `init --sites`")
      ->required();
  app.add_option("--address", options->address, "IP:PORT of the new relay");
  app.add_option("--position", options->position, "Its LATITUDE,LONGITUDE")->delimiter(',')->expected(2);
  app.add_option("--neighbours", options->neighbours,
                 "The sites whose relays its cars can also reach (default: those next to it)")
      ->delimiter(',');
  app.add_option("--domain", options->domain, "Its failure domain, such as its power feed");
  app.add_option("--metro", options->metro, "Its metro")->needs("--address");
  app.add_option("--name", options->name, "What people call it")->needs("--address");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration(
    {"site", "Add relay sites to the city, or retire them",
     "sidelink site add 3 --address 192.0.2.4:7400 --position 59.34,18.08 --neighbours 0,1,2 --fleet fleet",
     define});

}  // namespace
}  // namespace sidelink::cli
