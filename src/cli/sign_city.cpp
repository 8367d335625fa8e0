// `sidelink sign-city`: vouches for a city file that was edited by hand, or made by an earlier release.
#include "cli/fleet_options.h"
#include "fleet/sites.h"
#include "fleet/sites_file.h"

namespace sidelink::cli {
namespace {

Result<int> run(const std::filesystem::path& path) {
  Result<FleetFolder> folder = FleetFolder::open(path);
  if (!folder) return fail(folder.error());
  const Result<> saved = fleet::follow_names(folder->city()).and_then([&](const auto& moved) {
    for (const std::string& line : moved) fmt::print("{}\n", line);
    return moved.empty() ? folder->sign_city() : folder->save();
  });
  if (!saved) return fail(saved.error());
  fleet::warn_of_weak_spots(folder->city());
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
