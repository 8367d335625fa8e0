// `sidelink sign-city`: vouches for a city file that was edited by hand, or made by an earlier release.
#include "cli/fleet_options.h"

namespace sidelink::cli {
namespace {

// Says whether any name has a new address.
Result<bool> follow_names(wire::City& city) {
  bool changed = false;
  for (wire::Site& site : city.sites) {
    for (const auto& [host, address] : {std::pair{site.host, &site.address},
                                        {site.backhaul_host, site.backhaul ? &*site.backhaul : nullptr}}) {
      if (host.empty() || address == nullptr) continue;
      const Result<Address> found = look_up(host, *address);
      if (!found) return fail("site {}: {}", raw(site.id), found.error().message);
      if (*found == *address) continue;
      const auto has_it = [&](const wire::Site& other) {
        return &other != &site && (other.address == *found || other.backhaul == *found);
      };
      if (!is_destination(*found) || std::ranges::any_of(city.sites, has_it))
        return fail("site {}: {} is now {}, which it cannot have", raw(site.id), host, to_string(*found));
      fmt::print("Site {}: {} is now {}.\n", raw(site.id), host, ip_to_string(*found));
      if (site.query.ip == address->ip) site.query.ip = found->ip;
      *address = *found;
      changed = true;
    }
  }
  return changed;
}

Result<int> run(const std::filesystem::path& path) {
  Result<FleetFolder> folder = FleetFolder::open(path);
  if (!folder) return fail(folder.error());
  const Result<> saved = follow_names(folder->city()).and_then([&](bool changed) {
    return changed ? folder->save() : folder->sign_city();
  });
  if (!saved) return fail(saved.error());
  fmt::print("Signed {} (version {}). It is ready to deliver.\n", folder->city_path().string(),
             folder->city().version);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto folder = std::make_shared<std::filesystem::path>();
  add_fleet_option(app, *folder);
  return [folder] { return run(*folder); };
}

const Registration kRegistration({"sign-city", "Sign the city file, after you have edited it",
                                  "sidelink sign-city --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
