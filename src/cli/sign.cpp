// `sidelink sign`: credentials for members that made their own keys.
#include "base/file.h"
#include "cli/fleet_options.h"
#include "fleet/enrolment.h"

namespace sidelink::cli {
namespace {

using fleet::Request;

struct Options : fleet::SigningOptions {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> paths;
  std::filesystem::path out;
};

Result<std::vector<Request>> read_requests(const std::vector<std::filesystem::path>& paths) {
  std::vector<Request> requests;
  for (const std::filesystem::path& given : paths) {
    const size_t before = requests.size();
    for (const auto& file :
         fleet::files_at(given, [](const std::string& name) { return name.ends_with(".csv"); })) {
      const Result<std::vector<wire::Listed>> read = wire::read_credentials(file);
      if (!read) return fail(read.error());
      for (const wire::Listed& listed : *read) requests.push_back({listed.credential, file});
    }
    if (requests.size() == before) return fail("{}: holds no requests", given.string());
    if (requests.size() > fleet::kMembersAtOnceMax)
      return fail("one command takes at most {} requests", fleet::kMembersAtOnceMax);
  }
  return requests;
}

// Only an earlier answer may be replaced.
Result<> check_out(const std::filesystem::path& out, const FleetFolder& folder) {
  std::error_code error;
  if (!std::filesystem::exists(out, error)) return {};
  for (const std::filesystem::path& own : {folder.credentials_path(), folder.known_keys_path()}) {
    if (std::filesystem::equivalent(out, own, error))
      return fail("--out {} is the fleet's own list; name another file", out.string());
  }
  if (std::filesystem::is_empty(out, error) || wire::read_credentials(out)) return {};
  return fail("--out {} is not a list of credentials, and would be lost; name another file", out.string());
}

// The requests are read before the folder is locked, since `keygen` may be writing them from that folder.
Result<int> run(const Options& options) {
  const Result<std::vector<Request>> requests = read_requests(options.paths);
  if (!requests) return fail("{}. Nothing was signed", requests.error().message);
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  if (const Result<> free = check_out(options.out, *folder); !free) return fail(free.error());
  const Result<wire::CredentialList> made = answer_all(*folder, *requests, options);
  if (!made) return fail("{}. Nothing was signed", made.error().message);
  for (const auto& [member, listed] : made->members()) folder->credentials().add(listed);
  Result<> saved = folder->save_credentials();
  if (saved && !options.out.empty())
    saved = write_file_atomically(fleet::behind_link(options.out), wire::to_csv(*made));
  if (!saved) return fail(saved.error());
  fmt::print(
      "Signed {}. Give each of these members {}, as {} beside its city file.\n", made->members().size(),
      (options.out.empty() ? folder->credentials_path() : options.out).string(), wire::kCredentialListName);
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("requests", options->paths, "Files that `sidelink keygen` printed, or folders of them")
      ->required()
      ->type_name("PATH");
  app.add_option("--out", options->out, "Also write a file with only these members' credentials")
      ->type_name("PATH");
  app.add_option("--new-keys", options->new_keys,
                 "Revoked members whose requests you know to be for new keys, where the folder cannot tell")
      ->delimiter(',')
      ->allow_extra_args(false);
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"sign", "Enrol cars or operators that made their own keys",
                                  "sidelink sign car-17.csv --out for-car-17.csv --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
