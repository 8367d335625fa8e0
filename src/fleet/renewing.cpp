#include "fleet/renewing.h"

#include "base/parallel.h"
#include "wire/renewal.h"

namespace sidelink::fleet {
namespace {

// A link does not: if the file behind it cannot be written, a change that has it could never be finished.
bool lies_in(const FleetFolder& folder, const std::filesystem::path& path) {
  std::error_code error;
  return behind_link(path) == path &&
         std::filesystem::equivalent(std::filesystem::absolute(path, error).parent_path(),
                                     std::filesystem::absolute(folder.city_path(), error).parent_path(),
                                     error);
}

// The list may have a credential for the same keys that lasts longer than a renewed key file's. That one is
// signed again too, or the list would be left with a signature that a rotation of the fleet's key voids.
void list_renewed_file(FleetFolder& folder, const wire::Credential& in_file) {
  const wire::Listed* listed = folder.credentials().find(in_file.role, in_file.id);
  const bool outlasted = listed != nullptr && wire::same_keys(listed->credential, in_file) &&
                         listed->credential.expiry >= in_file.expiry;
  folder.credentials().add(outlasted ? renewed(folder.fleet(), listed->credential, 0) : in_file);
  folder.credentials().note_held(in_file);
}

Result<wire::Credential> renew_listed(const FleetFolder& folder, const wire::Credential& listed, int days) {
  const std::string source =
      fmt::format("{}: {} {}", folder.credentials_path().string(), name_of(listed.role), listed.id);
  return folder.check_ours(listed, source).map([&] { return renewed(folder.fleet(), listed, days); });
}

}  // namespace

Result<wire::Identity> renew(const FleetFolder& folder, const std::filesystem::path& path,
                             std::optional<int> days) {
  Result<wire::Identity> identity = wire::load_identity(path);
  if (!identity) return fail(identity.error());
  if (const Result<> ours = folder.check_ours(identity->credential, path); !ours) return fail(ours.error());
  wire::Credential& own = identity->credential;
  own =
      folder.fleet().renew(own, days ? expiry_after(*days) : std::max(expiry_after(kValidDays), own.expiry));
  return identity;
}

std::vector<Result<wire::Credential>> renew_all(FleetFolder& folder, int days) {
  std::vector<Result<wire::Credential>> all;
  for (const auto& [member, listed] : folder.credentials().members()) {
    if (!folder.fleet().trust().revoked(member.first, member.second, listed.credential.serial))
      all.emplace_back(listed.credential);
  }
  std::ignore = for_each_index(all.size(), kKeyFilesAtOnce, [&](size_t i) {
    all[i] = renew_listed(folder, *all[i], days);
    return Result<>();
  });
  for (const Result<wire::Credential>& each : all) {
    if (each) folder.credentials().add(*each);
  }
  return all;
}

Result<> save_renewed(FleetFolder& folder, const std::vector<std::filesystem::path>& paths,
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

}  // namespace sidelink::fleet
