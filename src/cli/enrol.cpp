// `sidelink enrol`: keys for more cars, operators or readers. Relays need not be told.
#include "cli/member_templates.h"
#include "fleet/enrolment.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::string role;
  std::vector<std::string> ids;
  std::string radio;
  int days = 0;
};

Result<int> run(const Options& options) {
  const wire::Role role = wire::role_named(options.role).value();
  if (role != wire::Role::kCar && !options.radio.empty()) return fail("--radio is for cars");
  const Result<std::vector<uint32_t>> ids = parse_ids(options.ids);
  if (!ids) return fail(ids.error());
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  for (const uint32_t id : *ids) {
    if (const Result<> free = check_replaceable(*folder, role, id); !free) return fail(free.error());
  }
  if (role == wire::Role::kReader) {
    if (const Result<> apart = check_readers_apart(*folder, *ids); !apart) return fail(apart.error());
  }
  const Result<> done =
      folder->issue_all(role, *ids, options.days)
          .and_then(
              [&] { return options.radio.empty() ? Result<>() : write_car_config(*folder, options.radio); })
          .and_then([&] { return folder->save_credentials(); });
  if (!done) return fail(done.error());
  if (ids->size() <= fleet::kListedMax) {
    for (const uint32_t id : *ids) fmt::print("{}\n", folder->key_path(role, id).string());
  } else {
    fmt::print("Wrote {} key files, from {} to {}\n", ids->size(),
               folder->key_path(role, ids->front()).string(), folder->key_path(role, ids->back()).string());
  }
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("role", options->role, "What to enrol; for a relay, see `sidelink site`")
      ->required()
      ->check(CLI::IsMember({"car", "operator", "reader"}));
  add_ids_option(app, options->ids);
  app.add_option("--radio", options->radio,
                 "Also write car.toml, if it is missing, with this direct-radio interface");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"enrol", "Make keys for more cars, operators or readers",
                                  "sidelink enrol car 5-20 --radio wlan0 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
