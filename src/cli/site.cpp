// `sidelink site`: adds a site to the city file, or retires one.
#include "cli/member_templates.h"
#include "wire/neighbours.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string change;
  uint16_t id = 0;
  std::string address;
  std::vector<double> position;
  std::vector<uint16_t> neighbours;
  std::string domain;
  std::string metro;
  int days = 0;
};

Result<> add(FleetFolder& folder, const Options& options) {
  if (options.address.empty() || options.position.empty())
    return fail("a new site needs --address and --position");
  std::string host;
  const Result<Address> address = parse_site_address(options.address, host);
  if (!address) return fail(address.error());
  const Result<wire::Position> position = parse_position(options.position);
  if (!position) return fail(position.error());
  if (const Result<> named = wire::check_domain_name(options.domain); !named)
    return fail("--domain {}", named.error().message);
  if (const Result<> named = wire::check_domain_name(options.metro); !named)
    return fail("--metro {}", named.error().message);
  std::vector<wire::Site>& sites = folder.city().sites;
  if (folder.site(options.id)) return fail("there is a site {} already", options.id);
  if (std::ranges::count(sites, *address, &wire::Site::address) > 0)
    return fail("another site is at {}", options.address);
  if (sites.size() == wire::kSitesMax) return fail("a city has at most {} sites", wire::kSitesMax);

  wire::Site site{.id = SiteId{options.id},
                  .address = *address,
                  .position = *position,
                  .query = *address,
                  .domain = options.domain,
                  .metro = options.metro,
                  .host = host};
  for (const uint16_t id : options.neighbours) {
    const Result<wire::Site*> neighbour = folder.site(id);
    if (!neighbour) return fail(neighbour.error());
    wire::make_neighbours(site, **neighbour);
  }
  if (options.neighbours.empty()) {
    if (folder.city().nearest(*position) == kNoSite)
      return fail("not every site has a position, so give --neighbours");
    std::vector<wire::Site> all = sites;
    all.push_back(site);
    for (const SiteId id : wire::sites_next_to(all, sites.size()))
      wire::make_neighbours(site, **folder.site(raw(id)));
  }
  return folder.issue(site, options.days).and_then([&] {
    sites.insert(std::ranges::upper_bound(sites, site.id, {}, &wire::Site::id), site);
    return write_relay_config(folder, site);
  });
}

Result<> retire(FleetFolder& folder, const Options& options) {
  if (!options.address.empty() || !options.position.empty() || !options.neighbours.empty() ||
      !options.domain.empty())
    return fail("--address, --position, --neighbours and --domain are for a new site");
  const Result<wire::Site*> found = folder.site(options.id);
  if (!found) return fail(found.error());
  std::vector<wire::Site>& sites = folder.city().sites;
  if (sites.size() == 1) return fail("site {} is the only one, and holds the whole ledger", options.id);
  const wire::Site gone = **found;
  std::erase(sites, gone);
  for (wire::Site& site : sites) std::erase(site.neighbours, gone.id);
  // A site whose only neighbour has gone would leave its cars nowhere to fail over to.
  for (wire::Site& site : sites) {
    if (!site.neighbours.empty()) continue;
    for (const SiteId id : gone.neighbours) wire::make_neighbours(site, **folder.site(raw(id)));
  }
  return {};
}

Result<int> run(const Options& options) {
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  const bool adding = options.change == "add";
  const Result<> done = (adding ? add : retire)(*folder, options).and_then([&] { return folder->save(); });
  if (!done) return fail(done.error());
  if (!adding)
    fmt::print("First stop relay {} with SIGTERM, while the others still save its last entries.\n",
               options.id);
  fmt::print("Wrote {} (version {}). Give it to every relay that it lists, and then to the cars.\n",
             folder->city_path().string(), folder->city().version);
  if (adding)
    fmt::print("Start the new relay with: sidelink relay {}\n",
               folder->config_path(wire::Role::kRelay, options.id).string());
  fmt::print("Wait until `sidelink status` shows every relay ready before you change another site.\n");
  if (!adding) fmt::print("Then void its key with: sidelink revoke relay {}\n", options.id);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("change", options->change, "What to do")
      ->required()
      ->check(CLI::IsMember({"add", "retire"}));
  app.add_option("id", options->id, "The site's number")->required()->check(CLI::Range(0, raw(kNoSite) - 1));
  app.add_option("--address", options->address, "IP:PORT of the new relay");
  app.add_option("--position", options->position, "Its LATITUDE,LONGITUDE")->delimiter(',')->expected(2);
  app.add_option("--neighbours", options->neighbours,
                 "The sites whose relays its cars can also reach (default: those next to it)")
      ->delimiter(',');
  app.add_option("--domain", options->domain, "Its failure domain, such as its power feed");
  app.add_option("--metro", options->metro, "Its metro")->needs("--address");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration(
    {"site", "Add a relay site to the city, or retire one",
     "sidelink site add 3 --address 192.0.2.4:7400 --position 59.34,18.08 --neighbours 0,1,2 --fleet fleet",
     define});

}  // namespace
}  // namespace sidelink::cli
