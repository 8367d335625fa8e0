// `sidelink rotate`: replaces relays' keys or the fleet's, in two steps with an overlap between them.
#include <map>

#include "cli/fleet_folder.h"

namespace sidelink::cli {
namespace {

using wire::Role;

struct Options {
  std::filesystem::path folder;
  std::string whose;
  std::vector<std::string> ids;
  bool finish = false;
  int days = 0;
};

// Each step gives what the operator must do next.
using NextStep = std::string_view;

Result<> check_all_renewed(const FleetFolder& folder) {
  const wire::Trust& trust = folder.fleet().trust();
  std::vector<wire::Credential> left;
  for (const auto& [member, listed] : folder.credentials().members()) {
    const wire::Credential& held = listed.credential;
    if (held.issuer != trust.keys().back().number && !trust.revoked(held.role, held.id, held.serial))
      left.push_back(held);
  }
  if (left.empty()) return {};
  return fail(
      "this would shut out {}, whose credentials only the old key has signed. First run `sidelink renew` and "
      "deliver {}, or revoke them",
      name_members(left), wire::kCredentialListName);
}

Result<NextStep> rotate_fleet(FleetFolder& folder, bool finish) {
  if (finish) {
    if (folder.fleet().trust().keys().size() == 1) return fail("no rotation of the fleet key is under way");
    if (const Result<> safe = check_all_renewed(folder); !safe) return fail(safe.error());
    folder.fleet().retire_old_keys();
    folder.credentials().note_old_keys_retired();
    return folder.save().map([] {
      return NextStep(
          "Give the city file to every relay. A car that has not taken its renewal then needs "
          "credentials.csv.");
    });
  }
  SystemEntropy entropy;
  folder.fleet().rotate_key(entropy);
  return folder.save().map([] {
    return NextStep(
        "Back up the new fleet.key, and give the city file to every relay. Then renew every credential,\n"
        "and once all are in use, run this again with --finish.");
  });
}

struct Rotation {
  wire::Site* site;
  std::optional<wire::Identity> identity;  // none if the site's keys are void
};

Result<std::vector<Rotation>> load_relays(FleetFolder& folder, const std::vector<uint32_t>& ids) {
  std::vector<Rotation> relays;
  for (const uint32_t id : ids) {
    const Result<wire::Site*> site = folder.site(id);
    if (!site) return fail(site.error());
    relays.push_back({*site, std::nullopt});
    if (folder.fleet().trust().revoked(Role::kRelay, id, (*site)->key_serial)) continue;
    const Result<wire::Identity> identity = wire::load_identity(folder.key_path(Role::kRelay, id));
    if (!identity) return fail(identity.error());
    relays.back().identity = *identity;
  }
  return relays;
}

// The key that cars address now. It is the file's previous one if an earlier release was cut short.
Result<wire::ExchangeKeys> keys_in_city(const wire::Identity& identity, const wire::Site& site) {
  if (identity.previous_exchange && identity.previous_exchange->public_key == site.key)
    return *identity.previous_exchange;
  if (identity.credential.exchange_key != site.key)
    return fail(
        "relay {0}'s key file does not match the city file. If the city file is the right one, run "
        "`sidelink revoke relay {0}`, and then this again",
        raw(site.id));
  if (identity.previous_exchange)
    return fail("relay {} is in a rotation already; end that with --finish first", raw(site.id));
  return identity.exchange_keys();
}

Result<NextStep> begin_relays(FleetFolder& folder, const std::vector<Rotation>& relays, int days) {
  std::vector<std::optional<wire::ExchangeKeys>> previous(relays.size());
  for (size_t i = 0; i < relays.size(); ++i) {
    const auto& [site, identity] = relays[i];
    if (!identity) continue;
    const Result<wire::ExchangeKeys> keys = keys_in_city(*identity, *site);
    if (!keys) return fail(keys.error());
    previous[i] = *keys;
  }
  for (size_t i = 0; i < relays.size(); ++i) {
    if (const Result<> issued = folder.issue(*relays[i].site, days, previous[i]); !issued)
      return fail(issued.error());
  }
  return folder.save().map([] {
    return NextStep(
        "Give each of these relays its new key file first, and then the city file to every relay and car.\n"
        "Old keys that were not revoked still work; once cars have the file, run this again with --finish.");
  });
}

Result<NextStep> finish_relays(FleetFolder& folder, std::vector<Rotation>& relays) {
  std::map<uint32_t, std::vector<uint32_t>> by_serial;
  for (auto& [site, identity] : relays) {
    if (!identity || identity->credential.exchange_key != site->key)
      return fail("no rotation of relay {}'s key is under way", raw(site->id));
    if (!identity->previous_exchange) continue;
    identity->previous_exchange.reset();
    if (const Result<> written = folder.write_key_file(*identity); !written) return fail(written.error());
    by_serial[site->key_serial].push_back(raw(site->id));
  }
  if (by_serial.empty()) return fail("no rotation of these relays' keys is under way");
  for (const auto& [serial, ids] : by_serial) folder.fleet().revoke_before(serial, Role::kRelay, ids);
  return folder.save().map([] {
    return NextStep(
        "The old keys are void. Give each of these relays its key file, and the city file to every relay.");
  });
}

Result<NextStep> rotate(FleetFolder& folder, const Options& options) {
  if (options.whose == "fleet") return rotate_fleet(folder, options.finish);
  Result<std::vector<Rotation>> relays =
      parse_ids(options.ids).and_then([&](const auto& ids) { return load_relays(folder, ids); });
  if (!relays) return fail(relays.error());
  return options.finish ? finish_relays(folder, *relays) : begin_relays(folder, *relays, options.days);
}

Result<int> run(const Options& options) {
  if (options.ids.empty() != (options.whose == "fleet"))
    return fail("give either `fleet`, or `relay` and the ids of sites");
  Result<FleetFolder> folder = FleetFolder::open(options.folder);
  if (!folder) return fail(folder.error());
  return rotate(*folder, options).map([&](NextStep advice) {
    fmt::print("Wrote {} (version {}).\n{}\n", folder->city_path().string(), folder->city().version, advice);
    return kExitOk;
  });
}

Action define(CLI::App& app) {
  auto options = std::make_shared<Options>();
  app.add_option("whose", options->whose, "Whose key")->required()->check(CLI::IsMember({"relay", "fleet"}));
  app.add_option("ids", options->ids, "For relays: site numbers, or ranges such as 0-59");
  app.add_flag("--finish", options->finish, "End the overlap: the old key stops working");
  add_fleet_option(app, options->folder);
  add_days_option(app, options->days);
  return [options] { return run(*options); };
}

const Registration kRegistration({"rotate", "Replace relays' keys or the fleet's key",
                                  "sidelink rotate relay 0-2 --fleet fleet", define});

}  // namespace
}  // namespace sidelink::cli
