// `sidelink sign`: credentials for members that made their own keys.
#include "base/file.h"
#include "base/parallel.h"
#include "cli/fleet_folder.h"
#include "wire/renewal.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::filesystem::path folder;
  std::vector<std::filesystem::path> paths;
  std::filesystem::path out;
  std::vector<uint32_t> new_keys;
  int days = 0;
};

struct Request {
  wire::Credential credential;
  std::filesystem::path source;
};

Result<std::vector<Request>> read_requests(const std::vector<std::filesystem::path>& paths) {
  std::vector<Request> requests;
  for (const std::filesystem::path& given : paths) {
    const size_t before = requests.size();
    for (const auto& file : files_at(given, [](const std::string& name) { return name.ends_with(".csv"); })) {
      const Result<std::vector<wire::Listed>> read = wire::read_credentials(file);
      if (!read) return fail(read.error());
      for (const wire::Listed& listed : *read) requests.push_back({listed.credential, file});
    }
    if (requests.size() == before) return fail("{}: holds no requests", given.string());
    if (requests.size() > kMembersAtOnceMax)
      return fail("one command takes at most {} requests", kMembersAtOnceMax);
  }
  return requests;
}

// A request has no date, so only its keys can show that it is from before a revocation.
Result<> check_never_revoked(const FleetFolder& folder, const wire::Credential& asked,
                             const Options& options) {
  const std::vector<wire::Credential> revoked = folder.revoked_keys(asked.role, asked.id);
  if (std::ranges::any_of(revoked, [&](const auto& old) { return wire::same_keys(asked, old); }))
    return fail("these keys were revoked; delete its key file, and make new ones");
  const wire::Listed* listed = folder.credentials().find(asked.role, asked.id);
  if (revoked.size() >= folder.fleet().trust().times_revoked(asked.role, asked.id) ||
      (listed != nullptr && wire::same_keys(asked, listed->credential)) ||
      std::ranges::count(options.new_keys, asked.id) > 0)
    return {};
  return fail(
      "it was revoked, and this folder does not have the keys that were. If it made this request's keys "
      "since then, give --new-keys {}",
      asked.id);
}

// A request that is repeated gets the credential that it already has, if that is still good.
Result<wire::Credential> answer(const FleetFolder& folder, const Request& request, const Options& options) {
  wire::Credential asked = request.credential;
  const wire::Trust& trust = folder.fleet().trust();
  const std::string who = fmt::format("{}: {} {}", request.source.string(), name_of(asked.role), asked.id);
  if (asked.role == wire::Role::kRelay || !wire::is_request(asked))
    return fail("{}: this is not a request from `sidelink keygen`, or it is damaged", who);
  if (const Result<> fresh = check_never_revoked(folder, asked, options); !fresh)
    return fail("{}: {}", who, fresh.error().message);
  const wire::Listed* listed = folder.credentials().find(asked.role, asked.id);
  if (listed == nullptr || trust.revoked(asked.role, asked.id, listed->credential.serial)) {
    asked.serial = folder.fleet().serial();
    return folder.fleet().renew(asked, expiry_after(options.days));
  }
  const wire::Credential& held = listed->credential;
  if (!wire::same_keys(asked, held))
    return fail("{} is already enrolled with other keys; revoke it first", who);
  const bool good = held.issuer == trust.keys().back().number && held.expiry > expiry_after(0);
  return good ? held : renewed(folder.fleet(), held, options.days);
}

Result<wire::CredentialList> answer_all(const FleetFolder& folder, const std::vector<Request>& requests,
                                        const Options& options) {
  std::vector<wire::Credential> answers(requests.size());
  const Result<> done = for_each_index(requests.size(), kKeyFilesAtOnce, [&](size_t i) {
    return answer(folder, requests[i], options).map([&](const wire::Credential& made) { answers[i] = made; });
  });
  if (!done) return fail(done.error());
  wire::CredentialList list;
  list.set_records(folder.fleet().trust().records_to_newest_key());
  for (const wire::Credential& each : answers) {
    const wire::Listed* other = list.find(each.role, each.id);
    if (other != nullptr && !wire::same_keys(each, other->credential))
      return fail("{} {} has two requests, with different keys", name_of(each.role), each.id);
    list.add(each);
  }
  return list;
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
    saved = write_file_atomically(behind_link(options.out), wire::to_csv(*made));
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
