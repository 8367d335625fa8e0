// `sidelink renew`: a later expiry for the same keys, signed by the newest fleet key.
#include "base/parallel.h"
#include "cli/fleet_folder.h"
#include "wire/renewal.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> paths;
  int days = 0;
};

// A link does not: if the file behind it cannot be written, a change that has it could never be finished.
bool lies_in(const FleetFolder& folder, const std::filesystem::path& path) {
  std::error_code error;
  return behind_link(path) == path &&
         std::filesystem::equivalent(std::filesystem::absolute(path, error).parent_path(),
                                     std::filesystem::absolute(folder.city_path(), error).parent_path(),
                                     error);
}

Result<wire::Identity> renew(const FleetFolder& folder, const std::filesystem::path& path, int days) {
  Result<wire::Identity> identity = wire::load_identity(path);
  if (!identity) return fail(identity.error());
  if (const Result<> ours = folder.check_ours(identity->credential, path); !ours) return fail(ours.error());
  identity->credential = folder.fleet().renew(identity->credential, expiry_after(days));
  return identity;
}

Result<wire::Credential> renew(const FleetFolder& folder, const wire::Credential& listed, int days) {
  const std::string source =
      fmt::format("{}: {} {}", folder.credentials_path().string(), name_of(listed.role), listed.id);
  return folder.check_ours(listed, source).map([&] { return renewed(folder.fleet(), listed, days); });
}

// The list may have a credential for the same keys that lasts longer than a renewed key file's. That one is
// signed again too, or the list would be left with a signature that a rotation of the fleet's key voids.
void list_renewed_file(FleetFolder& folder, const wire::Credential& in_file) {
  const wire::Listed* listed = folder.credentials().find(in_file.role, in_file.id);
  const bool outlasted = listed != nullptr && wire::same_keys(listed->credential, in_file) &&
                         listed->credential.expiry >= in_file.expiry;
  folder.credentials().add(outlasted ? renewed(folder.fleet(), listed->credential, 0) : in_file);
}

Result<int> renew_list(FleetFolder& folder, int days) {
  std::vector<Result<wire::Credential>> all;
  for (const auto& [member, listed] : folder.credentials().members()) {
    if (!folder.fleet().trust().revoked(member.first, member.second, listed.credential.serial))
      all.emplace_back(listed.credential);
  }
  std::ignore = for_each_index(all.size(), kKeyFilesAtOnce, [&](size_t i) {
    all[i] = renew(folder, *all[i], days);
    return Result<>();
  });
  size_t failures = 0;
  for (const Result<wire::Credential>& each : all) {
    if (each) {
      folder.credentials().add(*each);
    } else if (++failures <= kListedMax) {
      fmt::print(stderr, "sidelink: {}\n", each.error().message);
    }
  }
  if (const Result<> saved = folder.save_credentials(); !saved) return fail(saved.error());
  fmt::print(
      "Renewed {} credentials, good until {} or later.\n"
      "Put {} beside each relay's city file, and send the relay SIGHUP. Cars take theirs as they drive.\n",
      all.size() - failures, wire::date_of(expiry_after(days)), folder.credentials_path().string());
  if (failures > 0) return fail("credentials not renewed: {}", failures);
  return kExitOk;
}

// A file in the fleet's folder changes together with the list. Any other is written only after the list,
// since a member whose credential outlasts the listed one would be offered no renewal. If that fails, `made`
// says why.
Result<> save(FleetFolder& folder, const std::vector<std::filesystem::path>& paths,
              std::vector<Result<wire::Identity>>& made) {
  for (const Result<wire::Identity>& identity : made) {
    if (identity) list_renewed_file(folder, identity->credential);
  }
  std::vector<uint8_t> elsewhere(paths.size());  // not bits, since several threads write it
  const auto draft = [&](size_t i) {
    if (!made[i]) return Result<>();
    if (lies_in(folder, paths[i])) return wire::save_identity(folder.draft_of(paths[i]), *made[i]);
    elsewhere[i] = 1;
    return Result<>();
  };
  const auto write_elsewhere = [&](size_t i) {
    if (elsewhere[i] == 0) return Result<>();
    if (const Result<> saved = wire::save_identity(behind_link(paths[i]), *made[i]); !saved)
      made[i] = fail(saved.error());
    return Result<>();
  };
  return for_each_index(paths.size(), kKeyFilesAtOnce, draft)
      .and_then([&] { return folder.save_credentials(); })
      .and_then([&] { return for_each_index(paths.size(), kKeyFilesAtOnce, write_elsewhere); });
}

// One bad file does not hold up the rest of the fleet.
Result<int> run(const Options& options) {
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  if (options.paths.empty()) return renew_list(*folder, options.days);
  std::vector<std::filesystem::path> all;
  for (const std::filesystem::path& given : options.paths) {
    const std::vector<std::filesystem::path> files = files_at(given, is_key_file_name);
    if (files.empty()) return fail("{}: holds no key files of cars, relays or operators", given.string());
    all.insert(all.end(), files.begin(), files.end());
  }
  std::vector<Result<wire::Identity>> made(all.size());
  std::ignore = for_each_index(all.size(), kKeyFilesAtOnce, [&](size_t i) {
    made[i] = renew(*folder, all[i], options.days);
    return Result<>();
  });
  if (const Result<> saved = save(*folder, all, made); !saved) return fail(saved.error());
  size_t failures = 0;
  WallTime earliest = WallTime::max();
  for (size_t i = 0; i < all.size(); ++i) {
    if (made[i]) {
      const WallTime expiry = made[i]->credential.expiry;
      earliest = std::min(earliest, expiry);
      if (all.size() <= kListedMax) fmt::print("{}: good until {}\n", all[i].string(), wire::date_of(expiry));
    } else if (++failures <= kListedMax) {
      fmt::print(stderr, "sidelink: {}\n", made[i].error().message);
    }
  }
  if (all.size() > std::max(kListedMax, failures))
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
  return [options] { return run(*options); };
}

const Registration kRegistration({"renew", "Extend credentials", "sidelink renew --days 90 --fleet fleet",
                                  define});

}  // namespace
}  // namespace sidelink::cli
