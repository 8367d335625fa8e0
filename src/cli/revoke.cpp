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
  const wire::Role role = wire::role_named(options.role).value();
  std::vector<wire::Credential> unknown, namesakes;
  std::optional<WallTime> last_expiry;
  for (const uint32_t id : *ids) {
    if (const wire::Listed* listed = std::as_const(*folder).credentials().find(role, id);
        listed && role == wire::Role::kCar)
      last_expiry = std::max(last_expiry.value_or(WallTime{}), listed->credential.expiry);
    if (folder->knows(role, id)) continue;
    unknown.push_back({role, id});
    const wire::Role other = role == wire::Role::kOperator ? wire::Role::kReader : wire::Role::kOperator;
    if (role >= wire::Role::kOperator && folder->knows(other, id)) namesakes.push_back({other, id});
  }
  // A folder from a backup may never have seen the member, so the record is signed in any case.
  folder->revoke(role, *ids);
  if (const Result<> saved = folder->save(); !saved) return fail(saved.error());
  if (!unknown.empty())
    fmt::print("This folder has never enrolled {}. Any such keys from another copy of it are now void.\n",
               fleet::name_members(unknown));
  if (!namesakes.empty())
    fmt::print("Not revoked: {}. If you meant that role, run this again with it.\n",
               fleet::name_members(namesakes));
  fmt::print(
      "Revoked {} of role {}. It takes effect once the relays have {} (version {}): run `sidelink apply`.\n"
      "Cars in a stream then learn of it from their relays within seconds.\n",
      ids->size() - unknown.size(), options.role, folder->city_path().string(), folder->city().version);
  if (last_expiry && folder->fleet().radio())
    fmt::print(
        "Those keys can still read which cars are near, and where, until the end of {} (UTC). To end that "
        "sooner, rotate the fleet's key.\n",
        wire::date_of(*last_expiry + wire::kExpiryGrace));
  else if (last_expiry)
    fmt::print(
        "Those keys can still read which cars are near, and where, until you rotate the fleet's key.\n");
  return namesakes.empty() ? kExitOk : kExitFailed;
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
