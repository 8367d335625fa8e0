// `sidelink keygen`: a member makes its own keys, and prints the public half for the operator to sign.
#include "cli/command.h"
#include "fleet/folder_change.h"
#include "wire/city_file.h"
#include "wire/credential_list.h"
#include "wire/renewal.h"

namespace sidelink::cli {
namespace {

struct Options {
  std::string role;
  uint32_t id = 0;
  std::filesystem::path file;
};

// Keys that are already there are kept, so that a request that went astray can be printed again.
Result<wire::Identity> keys_in(const std::filesystem::path& file, wire::Role role, uint32_t id) {
  const Result<Descriptor> lock = fleet::lock_folder(file.has_parent_path() ? file.parent_path() : ".");
  if (!lock) return fail(lock.error());
  if (std::error_code error; std::filesystem::exists(file, error)) return wire::load_identity(file);
  SystemEntropy entropy;
  wire::Identity identity = wire::make_keys(role, id, entropy);
  identity.needs_signed_city = true;
  return wire::save_identity(file, identity).map([&] { return identity; });
}

Result<int> run(const Options& options) {
  const wire::Role role = wire::role_named(options.role).value();
  const Result<wire::Identity> identity = keys_in(options.file, role, options.id);
  if (!identity) return fail(identity.error());
  if (const wire::Credential& held = identity->credential; held.role != role || held.id != options.id)
    return fail("{}: it has the keys of {} {} already", options.file.string(), name_of(held.role), held.id);
  wire::CredentialList request;
  request.add(wire::request_of(*identity));
  fmt::print("{}", wire::to_csv(request));
  if (std::fflush(stdout) != 0) return fail("cannot write the request; run the command again");
  return kExitOk;
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("role", options->role, "Whose keys")
      ->required()
      ->check(CLI::IsMember({"car", "operator", "reader"}));
  app.add_option("id", options->id, "Its number")->required();
  app.add_option("file", options->file, "The key file to make. One that exists is kept")
      ->required()
      ->type_name("PATH");
  return [options] { return run(*options); };
}

const Registration kRegistration({"keygen", "On a car: make its own keys, and print the request to sign them",
                                  "sidelink keygen car 17 /etc/sidelink/car.key > car-17.csv", define});

}  // namespace
}  // namespace sidelink::cli
