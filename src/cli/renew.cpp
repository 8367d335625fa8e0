// `sidelink renew`: a later expiry for the same keys, signed by the newest fleet key.
#include "base/parallel.h"
#include "cli/fleet_folder.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> paths;
  int days = 0;
};

// A folder stands for the members' key files in it.
std::vector<std::filesystem::path> key_files(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_directory(path, error)) return {path};
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    const std::string name = entry.path().filename();
    if (name.ends_with(".key") && wire::role_named(name.substr(0, name.find('-'))))
      files.push_back(entry.path().lexically_normal());
  }
  std::ranges::sort(files);
  return files;
}

Result<WallTime> renew(FleetFolder& folder, const std::filesystem::path& path, int days) {
  Result<wire::Identity> identity = wire::load_identity(path);
  if (!identity) return fail(identity.error());
  if (const Result<> ours = folder.check_ours(identity->credential, path); !ours) return fail(ours.error());
  identity->credential = renewed(folder.fleet(), identity->credential, days);
  return wire::save_identity(path, *identity).map([&] { return identity->credential.expiry; });
}

// One bad file does not hold up the rest of the fleet.
Result<int> run(const Options& options) {
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  std::vector<std::filesystem::path> all;
  for (const std::filesystem::path& given : options.paths) {
    const std::vector<std::filesystem::path> files = key_files(given);
    if (files.empty()) return fail("{}: holds no key files of cars, relays or operators", given.string());
    all.insert(all.end(), files.begin(), files.end());
  }
  std::vector<Result<WallTime>> expiries(all.size());
  std::ignore = for_each_index(all.size(), kKeyFilesAtOnce, [&](size_t i) {
    expiries[i] = renew(*folder, all[i], options.days);
    return Result<>();
  });
  size_t failures = 0;
  WallTime earliest = WallTime::max();
  for (size_t i = 0; i < all.size(); ++i) {
    if (const Result<WallTime>& expiry = expiries[i]) {
      earliest = std::min(earliest, *expiry);
      if (all.size() <= kListedMax)
        fmt::print("{}: good until {}\n", all[i].string(), wire::date_of(*expiry));
    } else if (++failures <= kListedMax) {
      fmt::print(stderr, "sidelink: {}\n", expiry.error().message);
    }
  }
  if (all.size() > std::max(kListedMax, failures))
    fmt::print("Renewed {} key files, good until {}\n", all.size() - failures, wire::date_of(earliest));
  if (failures > 0) return fail("key files not renewed: {}", failures);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("files", options->paths, "Key files, or folders of them, renewed in place")
      ->required()
      ->type_name("PATH");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"renew", "Extend credentials",
                                  "sidelink renew fleet/car-7.key --days 90 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
