// `sidelink enrol`: keys for more cars, roadside cameras, operators or readers. Relays need not be told.
#include <fmt/format.h>

#include "car/ahead/fixes.h"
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
  std::vector<double> at;
  std::optional<double> heading;
  std::optional<double> altitude;
  std::vector<double> approach;
};

// A roadside camera has a car's keys, and a config file that says where it stands.
Result<std::string> roadside_table(const Options& options, size_t ids) {
  if (options.role != "camera") {
    if (!options.at.empty() || options.heading || options.altitude || !options.approach.empty())
      return fail("--at, --heading, --approach and --altitude are for a camera");
    return "";
  }
  if (ids != 1) return fail("enrol one camera at a time, since each has its own place");
  if (options.at.empty() || !options.heading || options.radio.empty())
    return fail("a camera needs --at LATITUDE,LONGITUDE, --heading and --radio");
  car::Mount mount{{options.at[0], options.at[1]}, *options.heading, options.altitude};
  const std::vector<double>& approach = options.approach;
  if (!approach.empty()) mount.approach = {{approach[0], approach[1]}, approach[2]};
  return check(mount).map([&] {
    return fmt::format(
        "[roadside]\nlatitude = {}\nlongitude = {}\nheading = {}\n{}{}", mount.position.latitude,
        mount.position.longitude, mount.heading,
        mount.altitude
            ? fmt::format("altitude = {}\n", *mount.altitude)
            : "# altitude = 12  # of the road. Give it if another road passes over or under it nearby\n",
        mount.approach
            ? fmt::format("approach = [{}]\n", fmt::join(approach, ", "))
            : "# approach = [latitude, longitude, heading]  # of the drivers, as they come to the corner\n");
  });
}

Result<int> run(const Options& options) {
  const wire::Role role = wire::role_named(options.role).value_or(wire::Role::kCar);
  if (role != wire::Role::kCar && !options.radio.empty()) return fail("--radio is for cars");
  const Result<std::vector<uint32_t>> ids = parse_ids(options.ids);
  if (!ids) return fail(ids.error());
  const Result<std::string> roadside = roadside_table(options, ids->size());
  if (!roadside) return fail(roadside.error());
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
          .and_then([&] {
            if (!roadside->empty())
              return write_camera_config(*folder, ids->front(), options.radio, *roadside);
            return options.radio.empty() ? Result<>() : write_car_config(*folder, options.radio);
          })
          .and_then([&] { return folder->save_credentials(); });
  if (!done) return fail(done.error());
  if (ids->size() <= fleet::kListedMax) {
    for (const uint32_t id : *ids) fmt::print("{}\n", folder->key_path(role, id).string());
    if (!roadside->empty()) fmt::print("{}\n", camera_config_path(*folder, ids->front()).string());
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
      ->check(CLI::IsMember({"car", "camera", "operator", "reader"}));
  add_ids_option(app, options->ids);
  app.add_option("--radio", options->radio,
                 "Also write car.toml, if it is missing, with this direct-radio interface");
  app.add_option("--at", options->at, "Where a roadside camera stands: LATITUDE,LONGITUDE")
      ->delimiter(',')
      ->expected(2);
  app.add_option("--heading", options->heading, "The way that it looks, in degrees clockwise from north");
  app.add_option("--approach", options->approach,
                 "Where drivers come to its corner, and the way that they drive: LATITUDE,LONGITUDE,HEADING")
      ->delimiter(',')
      ->expected(3);
  app.add_option("--altitude", options->altitude, "That of its road, in metres above the sea");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"enrol", "Make keys for more cars, roadside cameras, operators or readers",
                                  "sidelink enrol car 5-20 --radio wlan0 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
