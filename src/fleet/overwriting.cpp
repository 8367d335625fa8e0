#include "fleet/overwriting.h"

#include "fleet/fleet_folder.h"

namespace sidelink::fleet {
namespace {

tl::unexpected<Error> unread(Part part, const Error& cause) {
  return fail("the relays' {} cannot be read, so run this again: {}", name_of(part), cause.message);
}

Result<> take_records_and_keys(FleetFolder& folder, const Fleetwide& relays, const wire::Slips& sites) {
  const wire::Trust trust = with_records(folder.fleet().trust(), relays.records);
  const wire::SigningKeys keys = folder.fleet().keys();
  if (!trust.is_newest(keys.public_key))
    return fail("the relays have a later fleet key than this folder's {}; use the folder that has it",
                wire::kFleetKeyName);
  folder.fleet() = wire::Fleet(keys, trust, folder.fleet().radio());
  folder.city().version = std::max(folder.city().version, relays.city_version_max);
  folder.forget_history();
  for (std::vector<wire::Site>* listed : {&folder.city().sites, &folder.city().retired}) {
    for (wire::Site& site : *listed) {
      const auto told = sites.sites().find(site.id);
      if (told == sites.sites().end() || told->second.site.key_serial <= site.key_serial ||
          !wire::is_signed_slip(told->second.bytes, trust))
        continue;
      site.key = told->second.site.key;
      site.key_serial = told->second.site.key_serial;
    }
  }
  return {};
}

// Whoever has the lost fleet.key may have enrolled them, so each role has a line of its own.
Result<std::vector<std::string>> take_credentials(FleetFolder& folder, Survey& survey) {
  std::vector<std::string> lines;
  std::map<wire::Role, std::vector<wire::Credential>> added;
  for (const DepotCall& call : survey.holders_of(Part::kCredentials)) {
    const auto edition = edition_at(call, Part::kCredentials, folder.fleet().trust().root());
    if (!edition) return unread(Part::kCredentials, edition.error());
    for (const wire::Credential& each : folder.take_in(credentials_in(*edition)))
      added[each.role].push_back(each);
  }
  lines.reserve(added.size());
  for (const auto& [role, members] : added)
    lines.push_back(fmt::format("Took in keys that this folder lacked. Revoke any that you do not know: {}",
                                name_members(members)));
  return lines;
}

}  // namespace

Result<Told> read_told(Survey& survey, WallTime settings_date) {
  Result<wire::Slips> sites = survey.newest_sites();
  if (!sites) return unread(Part::kSites, sites.error());
  return Told{std::move(*sites), settings_date};
}

// A slip does not say whether its site keeps the ledger, or has handed it over. Only a revocation does.
Result<> check_has_all(const wire::City& city, const wire::Slips& at_relays,
                       const std::vector<Bytes>& records) {
  const wire::Trust trust = with_records(city.trust, records);
  for (const auto& [id, slip] : at_relays.sites()) {
    // A retired site's number may have been used again.
    const wire::Site* own = city.find_relay(id);
    if (trust.revoked(wire::Role::kRelay, raw(id), slip.site.key_serial)) continue;
    const bool replaced = own != nullptr && own->key_serial < slip.site.key_serial &&
                          trust.revoked(wire::Role::kRelay, raw(id), own->key_serial);
    const bool retired = own != nullptr && city.find(id) == nullptr;
    const bool free = retired && city.trust.revoked(wire::Role::kRelay, raw(id), own->key_serial);
    if (replaced && !free && (own->address != slip.site.address || (retired && slip.site.serves_cars)))
      return fail(
          "the relays have a later site {0}, at {1}, than this folder's. Run {2}`sidelink revoke relay {0}`, "
          "add "
          "it again with `sidelink site add`, and give its relay the new key file and the city file",
          raw(id), to_string(slip.site.address),
          retired ? "" : fmt::format("`sidelink site retire {}` and ", raw(id)));
    if (own == nullptr || (replaced && free))
      return fail(
          "the relays have site {0} at {1}, which this folder lacks. Add it again with `sidelink site add`, "
          "and give its relay the new key file and the city file. If it was retired and has handed "
          "everything over, run `sidelink revoke relay {0}`",
          raw(id), to_string(slip.site.address));
  }
  return {};
}

Result<std::vector<std::string>> catch_up(const std::filesystem::path& folder, Survey& survey,
                                          const Fleetwide& relays, const wire::Slips& sites) {
  Result<FleetFolder> opened = FleetFolder::open(folder);
  if (!opened) return fail(opened.error());
  if (relays.city_is_ahead) {
    if (const Result<> taken = take_records_and_keys(*opened, relays, sites); !taken)
      return fail(taken.error());
  }
  return take_credentials(*opened, survey).and_then([&](const std::vector<std::string>& lines) {
    return (relays.city_is_ahead ? opened->save() : opened->save_credentials()).map([&] { return lines; });
  });
}

}  // namespace sidelink::fleet
