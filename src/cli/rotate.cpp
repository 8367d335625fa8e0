// `sidelink rotate`: replaces relays' keys or the fleet's, in two steps with an overlap between them.
#include "cli/fleet_options.h"
#include "fleet/rotation.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string whose;
  std::vector<std::string> ids;
  bool finish = false;
  int days = 0;
};

Result<fleet::NextStep> rotate(FleetFolder& folder, const Options& options) {
  if (options.whose == "fleet") return rotate_fleet(folder, options.finish);
  return parse_ids(options.ids).and_then([&](const auto& ids) {
    return rotate_relays(folder, ids, options.finish, options.days);
  });
}

Result<int> run(const Options& options) {
  if (options.ids.empty() != (options.whose == "fleet"))
    return fail("give either `fleet`, or `relay` and the ids of sites");
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  return rotate(*folder, options).map([&](fleet::NextStep advice) {
    fmt::print("Wrote {} (version {}).\n{}\n", folder->city_path().string(), folder->city().version, advice);
    return kExitOk;
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("whose", options->whose, "Whose key")->required()->check(CLI::IsMember({"relay", "fleet"}));
  app.add_option("ids", options->ids, "For relays: site numbers, or ranges such as 0-59");
  app.add_flag("--finish", options->finish, "End the overlap: the old key stops working");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"rotate", "Replace relays' keys or the fleet's key",
                                  "sidelink rotate relay 0-2 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
