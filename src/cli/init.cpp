// `sidelink init`: a new fleet, with its city file, keys and configs that run as they are.
#include <numeric>

#include "base/number.h"
#include "cli/member_templates.h"
#include "fleet/sites.h"
#include "fleet/sites_file.h"

namespace sidelink::cli {
namespace {

using wire::Role;

struct Options {
  std::filesystem::path folder;
  std::string sites;  // a file or a number. Empty: one for each address, or kSitesDefault
  uint32_t cars = 4;
  std::vector<std::string> addresses;
  std::vector<double> position;
  std::string radio;
  int days = 0;
};

constexpr size_t kSitesDefault = 3;

Result<std::vector<wire::Site>> plan_sites(const Options& options) {
  const std::optional<size_t> asked = parse_number<size_t>(options.sites);
  if (!asked && !options.sites.empty()) {
    if (!options.addresses.empty() || !options.position.empty())
      return fail(
          "a file of sites has their addresses and positions, so leave out --addresses and --position");
    return fleet::load_sites(options.sites);
  }
  const std::vector<std::string> addresses =
      options.addresses.empty() ? std::vector<std::string>{"127.0.0.1:7400"} : options.addresses;
  const size_t given = addresses.size();
  const size_t count = asked.value_or(given > 1 ? given : kSitesDefault);
  if (count == 0 || count > wire::kSitesMax) return fail("a city has 1 to {} sites", wire::kSitesMax);
  if (given > 1 && given != count) return fail("--addresses lists {}, but --sites is {}", given, count);
  std::vector<wire::Site> sites(count);
  for (size_t i = 0; i < count; ++i) {
    sites[i].id = static_cast<SiteId>(i);
    Result<Address> address = fleet::parse_site_address(addresses[i % given], sites[i].host);
    if (!address) return fail(address.error());
    if (address->port + i / given > UINT16_MAX)
      return fail("--addresses: {} ports do not fit after {}", count, address->port);
    address->port += i / given;
    if (std::ranges::count(sites, *address, &wire::Site::address) > 0)
      return fail("--addresses lists {} twice", to_string(*address));
    sites[i].address = sites[i].query = *address;
  }
  const Result<Position> first = options.position.empty() ? Position{} : parse_position(options.position);
  if (!first) return fail(first.error());
  fleet::place_sites(sites, options.position.empty() ? std::nullopt : std::optional(*first));
  return sites;
}

Result<> enrol_members(FleetFolder& folder, const Options& options) {
  for (const wire::Site& site : folder.city().sites) {
    if (Result<> done = write_relay_config(folder, site); !done) return done;
  }
  std::vector<uint32_t> cars(options.cars);
  std::iota(cars.begin(), cars.end(), 1);
  if (Result<> issued = folder.issue_all(Role::kCar, cars, options.days); !issued) return issued;
  for (uint32_t id = 1; options.radio.empty() && id <= options.cars; ++id) {
    if (Result<> done = write_trial_car_config(folder, id, options.cars); !done) return done;
  }
  return folder.issue(Role::kOperator, 1, options.days).and_then([&](const wire::Identity&) {
    return options.radio.empty() ? Result<>() : write_car_config(folder, options.radio);
  });
}

Result<int> run(const Options& options) {
  Result<std::vector<wire::Site>> sites = plan_sites(options);
  if (!sites) return fail(sites.error());
  if (options.radio.empty() && options.cars > kTrialCarsMax)
    return fail("a trial on one machine has at most {} cars; for real cars, give --radio", kTrialCarsMax);
  Result<FleetFolder> folder = FleetFolder::create(options.folder);
  if (!folder) return fail(folder.error());
  const Result<> done = set_sites(*folder, *sites, options.days)
                            .and_then([&] { return enrol_members(*folder, options); })
                            .and_then([&] { return folder->save(); });
  if (!done) return fail(done.error());

  fmt::print("Made a fleet in {} (sites: {}, cars: {}). Its credentials last {} days.\n",
             options.folder.string(), sites->size(), options.cars, options.days);
  fmt::print(
      "Keep fleet.key off relays and cars, and back it up together with city.toml.\nStart each relay and car "
      "like this:\n");
  fmt::print("  sidelink relay {}\n", folder->config_path(Role::kRelay, raw(sites->front().id)).string());
  if (!options.radio.empty())
    fmt::print("  sidelink car {}    (with that car's key file beside it as car.key)\n",
               car_config_path(*folder).string());
  else if (options.cars > 0)
    fmt::print("  sidelink car {}\n", folder->config_path(Role::kCar, 1).string());
  if (folder->city().nearest({}) == kNoSite)
    fmt::print(
        "Not every site has a position, so a car cannot find its nearest. To give them, use --sites FILE.\n");
  fleet::warn_of_weak_spots(folder->city());
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("folder", options->folder, "A new or empty folder")->required()->type_name("DIR");
  app.add_option("--sites", options->sites,
                 "A CSV file with the columns id, address, latitude and longitude; or how many sites "
                 "(default: one for each address, or 3)")
      ->type_name("FILE|N");
  app.add_option("--cars", options->cars, "Cars to enrol, numbered from 1")
      ->check(CLI::Range(size_t{0}, fleet::kMembersAtOnceMax))
      ->capture_default_str();
  app.add_option(
         "--addresses", options->addresses,
         "IP:PORT of each relay, or of the first if the others take the next ports (default: 127.0.0.1:7400)")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--position", options->position, "LATITUDE,LONGITUDE of site 0")
      ->delimiter(',')
      ->expected(2);
  app.add_option("--radio", options->radio,
                 "The cars' direct-radio interface. Without it, they are set up for a trial on this machine");
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"init", "Make a new fleet: a city file, keys and configs",
                                  "sidelink init city --sites sites.csv --cars 500 --radio wlan0", define});

}  // namespace
}  // namespace sidelink::cli
