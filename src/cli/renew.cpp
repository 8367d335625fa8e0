// `sidelink renew`: a later expiry for the same keys, signed by the newest fleet key.
#include "base/parallel.h"
#include "cli/fleet_options.h"
#include "fleet/renewing.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> paths;
  int days = 0;
};

Result<int> renew_list(FleetFolder& folder, int days) {
  const std::vector<Result<wire::Credential>> all = renew_all(folder, days);
  size_t failures = 0;
  for (const Result<wire::Credential>& each : all) {
    if (!each && ++failures <= fleet::kListedMax) fmt::print(stderr, "sidelink: {}\n", each.error().message);
  }
  if (const Result<> saved = folder.save_credentials(); !saved) return fail(saved.error());
  fmt::print(
      "Renewed {} credentials, good until {} or later.\n"
      "Deliver {} with `sidelink apply`. Cars take theirs as they drive.\n",
      all.size() - failures, wire::date_of(fleet::expiry_after(days)), folder.credentials_path().string());
  if (failures > 0) return fail("credentials not renewed: {}", failures);
  return kExitOk;
}

// One bad file does not hold up the rest of the fleet.
Result<int> run(const Options& options, bool days_given) {
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  if (options.paths.empty()) return renew_list(*folder, options.days);
  std::vector<std::filesystem::path> all;
  for (const std::filesystem::path& given : options.paths) {
    const std::vector<std::filesystem::path> files = fleet::files_at(given, fleet::is_key_file_name);
    if (files.empty()) return fail("{}: holds no key files of cars, relays or operators", given.string());
    all.insert(all.end(), files.begin(), files.end());
  }
  std::vector<Result<wire::Identity>> made(all.size());
  std::ignore = for_each_index(all.size(), fleet::kKeyFilesAtOnce, [&](size_t i) {
    made[i] = renew(*folder, all[i], days_given ? std::optional(options.days) : std::nullopt);
    return Result<>();
  });
  if (const Result<> saved = save_renewed(*folder, all, made); !saved) return fail(saved.error());
  size_t failures = 0;
  WallTime earliest = WallTime::max();
  for (size_t i = 0; i < all.size(); ++i) {
    if (made[i]) {
      const WallTime expiry = made[i]->credential.expiry;
      earliest = std::min(earliest, expiry);
      if (all.size() <= fleet::kListedMax)
        fmt::print("{}: good until {}\n", all[i].string(), wire::date_of(expiry));
    } else if (++failures <= fleet::kListedMax) {
      fmt::print(stderr, "sidelink: {}\n", made[i].error().message);
    }
  }
  if (all.size() > std::max(fleet::kListedMax, failures))
    fmt::print("Renewed {} key files, good until {}\n", all.size() - failures, wire::date_of(earliest));
  if (failures > 0) return fail("key files not renewed: {}", failures);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option(
         "files", options->paths,
         "Key files, or folders of them, to renew in place. With none, all of credentials.csv is renewed")
      ->type_name("PATH");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options, &app] { return run(*options, app.count("--days") > 0); };
}

const Registration kRegistration({"renew", "Extend credentials", "sidelink renew --days 90 --fleet fleet",
                                  define});

}  // namespace
}  // namespace sidelink::cli
