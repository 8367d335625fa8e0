#include "fleet/rotation.h"

#include <map>

namespace sidelink::fleet {
namespace {

using wire::Role;

Result<> check_all_renewed(const FleetFolder& folder) {
  const wire::Trust& trust = folder.fleet().trust();
  std::vector<wire::Credential> left;
  for (const auto& [member, listed] : folder.credentials().members()) {
    const wire::Credential& held = listed.credential;
    if (held.issuer != trust.newest_issuer() && !trust.revoked(held.role, held.id, held.serial))
      left.push_back(held);
  }
  if (left.empty()) return {};
  return fail(
      "this would shut out {}, whose credentials only the old key has signed. First run `sidelink renew` and "
      "deliver {}, or revoke them",
      name_members(left), wire::kCredentialListName);
}

// A folder from a backup learns the relays' later keys from `apply --overwrite`, but not their credentials.
Result<> check_relays_listed(FleetFolder& folder) {
  for (const auto* sites : {&folder.city().sites, &folder.city().retired}) {
    for (const wire::Site& site : *sites) {
      const wire::Listed* listed = folder.credentials().find(Role::kRelay, raw(site.id));
      if (listed != nullptr && listed->credential.serial < site.key_serial &&
          !folder.fleet().trust().revoked(Role::kRelay, raw(site.id), site.key_serial))
        return fail(
            "this would shut out relay {0}, whose present keys {1} lacks. Copy relay-{0}.key from that relay "
            "into this folder, and run `sidelink renew relay-{0}.key` and `sidelink apply`",
            raw(site.id), wire::kCredentialListName);
    }
  }
  return {};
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
        "Give each of these relays its new key file first, and then run `sidelink apply`.\n"
        "Old keys that were not revoked still work; once cars know the new ones, run this again with "
        "--finish.");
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
        "The old keys are void. Run `sidelink apply`, and give each of these relays its key file.");
  });
}

}  // namespace

Result<NextStep> rotate_fleet(FleetFolder& folder, bool finish) {
  if (finish) {
    if (folder.fleet().trust().keys().size() == 1) return fail("no rotation of the fleet key is under way");
    if (const Result<> safe = check_all_renewed(folder); !safe) return fail(safe.error());
    if (const Result<> safe = check_relays_listed(folder); !safe) return fail(safe.error());
    folder.fleet().retire_old_keys();
    folder.credentials().note_old_keys_retired();
    return folder.save().map([] {
      return NextStep(
          "Run `sidelink apply`. A car that has not taken its renewal then needs "
          "credentials.csv.");
    });
  }
  SystemEntropy entropy;
  folder.fleet().rotate_key(entropy);
  return folder.save().map([] {
    return NextStep(
        "Back up the new fleet.key, and run `sidelink apply`. Then renew every credential,\n"
        "and once all are in use, run this again with --finish.");
  });
}

Result<NextStep> rotate_relays(FleetFolder& folder, const std::vector<uint32_t>& ids, bool finish, int days) {
  Result<std::vector<Rotation>> relays = load_relays(folder, ids);
  if (!relays) return fail(relays.error());
  return finish ? finish_relays(folder, *relays) : begin_relays(folder, *relays, days);
}

}  // namespace sidelink::fleet
