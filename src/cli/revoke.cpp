// `sidelink revoke`: voids members' keys, by a signed record in the city file.
#include "cli/fleet_options.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string role;
  std::vector<std::string> ids;
};

Result<int> run(const Options& options) {
  const Result<std::vector<uint32_t>> ids = parse_ids(options.ids);
  if (!ids) return fail(ids.error());
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  folder->revoke(wire::role_named(options.role).value(), *ids);
  if (const Result<> saved = folder->save(); !saved) return fail(saved.error());
  fmt::print(
      "Revoked {} of role {}. It takes effect once the relays have {} (version {}): run `sidelink apply`.\n"
      "Cars in a stream then learn of it from their relays within seconds.\n",
      ids->size(), options.role, folder->city_path().string(), folder->city().version);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("role", options->role, "Whose keys")
      ->required()
      ->check(CLI::IsMember({"car", "relay", "operator", "reader"}));
  add_ids_option(app, options->ids);
  add_fleet_option(app, options->folder);
  return [options] { return run(*options); };
}

const Registration kRegistration({"revoke", "Void stolen or retired keys",
                                  "sidelink revoke car 7 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
