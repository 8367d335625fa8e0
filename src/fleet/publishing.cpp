#include "fleet/publishing.h"

#include <fmt/format.h>

#include <set>

#include "base/file.h"
#include "fleet/fleet_folder.h"
#include "fleet/survey.h"

namespace sidelink::fleet {
namespace {

// A slip keeps its version until its site changes, so a car fetches only those that its file lacks. A site
// that has left the city keeps a slip, which says that it serves no cars.
std::vector<Bytes> site_slips(const wire::City& city, const wire::Slips& before,
                              const wire::SigningKeys& fleet) {
  std::map<SiteId, wire::Site> sites;
  for (const auto& [id, old] : before.sites()) sites[id] = old.site;
  for (const wire::Site& site : city.retired) sites[site.id] = site;
  for (auto& [id, site] : sites) site.serves_cars = false;
  for (const wire::Site& site : city.sites) sites[site.id] = site;
  std::vector<Bytes> slips;
  for (const auto& [id, site] : sites) {
    const auto old = before.sites().find(id);
    const bool same =
        old != before.sites().end() && wire::site_slip(site, old->second.version, fleet) == old->second.bytes;
    slips.push_back(same ? old->second.bytes : wire::site_slip(site, city.version, fleet));
  }
  return slips;
}

// A relay checks each credential as it uses it, so a sample is enough to catch the wrong file.
Result<> check_list(const wire::CredentialList& list, const wire::Trust& trust) {
  constexpr size_t kSampleSize = 200;
  const size_t stride = list.members().size() / kSampleSize + 1;
  for (size_t place = 0; const auto& [member, listed] : list.members()) {
    const wire::Credential& held = listed.credential;
    if (place++ % stride == 0 && !trust.revoked(held.role, held.id, held.serial) && !trust.once_issued(held))
      return fail("{}: this fleet never signed the credential of {} {}; `sidelink sign-city` mends the list",
                  wire::kCredentialListName, name_of(held.role), held.id);
  }
  return {};
}

struct Original {
  FolderChange change;
  std::string text;
  wire::City city;
  wire::Fleet fleet;
};

// This first finishes what an interrupted command left.
Result<Original> read_original(const std::filesystem::path& folder) {
  Result<FolderChange> change = FolderChange::begin(folder);
  if (!change) return fail(change.error());
  const std::filesystem::path path = (folder / kCityName).lexically_normal();
  const Result<std::string> text = read_text_file(path);
  if (!text) return fail("{} (--fleet names the folder that `sidelink init` made)", text.error().message);
  const Result<wire::City> city = wire::parse_city(*text, path);
  if (!city) return fail(city.error());
  if (!wire::is_signed(*city, city->trust))
    return fail("{}: is not signed as it stands; raise its version, and run `sidelink sign-city`",
                path.string());
  return wire::load_fleet(folder / wire::kFleetKeyName, city->trust).map([&](const wire::Fleet& fleet) {
    return Original{std::move(*change), *text, *city, fleet};
  });
}

}  // namespace

Result<Courier> courier_of(const std::filesystem::path& folder) {
  return read_original(folder).map([](const Original& read) {
    SystemEntropy entropy;
    const auto id = static_cast<uint32_t>(entropy.next());
    return Courier{read.city, read.fleet.issue(wire::Role::kOperator, id, entropy, expiry_after(kValidDays))};
  });
}

std::filesystem::path Publication::path_of(Part part) const {
  return folder_ / fmt::format("applied-{}", name_of(part));
}

Result<> Publication::load_last() {
  for (const Part part : kParts) {
    const auto last = load_edition(path_of(part));
    if (!last && !overwrite_) return fail("{}; --overwrite does without it", last.error().message);
    last_[raw(part)] = last.value_or(nullptr);
  }
  return {};
}

void Publication::issue(Part part, const std::function<Edition(uint32_t)>& make,
                        const std::vector<Stamps>& at_relays) {
  const Stamp last = stamps_of(last_)[raw(part)];
  uint32_t ahead = 0;
  for (const Stamps& each : at_relays) {
    if (is_ahead(each[raw(part)], last)) ahead = std::max(ahead, each[raw(part)].version);
  }
  if (ahead > 0 && !overwrite_) {
    behind_ = true;
    return;
  }
  Edition edition = make(last.version);
  edition.sign(last.version, fleet_);
  if (ahead > 0 || last.version == 0 || edition.head.signature != last_[raw(part)]->head.signature) {
    const uint32_t next = std::max(ahead, last.version) + 1;
    edition = make(next);
    edition.sign(next, fleet_);
  }
  editions_[raw(part)] = std::make_shared<const Edition>(std::move(edition));
}

Result<> Publication::read_settings() {
  const std::filesystem::path path = (folder_ / kSettingsName).lexically_normal();
  if (std::error_code error; !last_[raw(Part::kSettings)] && !std::filesystem::exists(path, error)) return {};
  return load_settings(path).map([&](const SettingsPlan& plan) { settings_ = plan; });
}

Result<> Publication::read_list() {
  const auto list = wire::load_credential_list((folder_ / wire::kCredentialListName).lexically_normal());
  if (!list) return fail("{}; `sidelink sign-city` makes a list that is missing", list.error().message);
  if (Result<> good = check_list(*list, city_.trust); !good) return good;
  credentials_ = edition_of(*list);
  const auto& last = last_[raw(Part::kCredentials)];
  if (!last || credentials_.head.expiry_max >= last->head.expiry_max || overwrite_) return {};
  return fail(
      "{}: is older than the list that was last applied; `sidelink sign-city` mends it, and --overwrite "
      "sends it as it is",
      wire::kCredentialListName);
}

Result<Publication> Publication::read(const std::filesystem::path& folder, bool overwrite) {
  Result<Original> original = read_original(folder);
  if (!original) return fail(original.error());
  Publication made(folder, std::move(original->change), original->city, original->fleet, overwrite);
  Edition of_city = edition_of(made.city_, original->text);
  of_city.sign(made.city_.version, made.fleet_);
  made.editions_[raw(Part::kCity)] = std::make_shared<const Edition>(std::move(of_city));
  return made.load_last()
      .and_then([&] { return made.read_settings(); })
      .and_then([&] { return made.read_list(); })
      .map([&] { return std::move(made); });
}

void Publication::sign(const std::vector<Stamps>& at_relays, wire::Slips told) {
  const auto of_settings = [&](uint32_t version) {
    return edition_of(Part::kSettings, slips_of(*settings_, version, fleet_.keys()));
  };
  // A folder from before the first settings would otherwise leave the relays' in force.
  const auto has_settings = [](const Stamps& each) { return each[raw(Part::kSettings)].version > 0; };
  if (!settings_ && std::ranges::any_of(at_relays, has_settings))
    settings_ = SettingsPlan{{{}, {{0, UINT32_MAX}}}};
  if (settings_) issue(Part::kSettings, of_settings, at_relays);
  if (const auto& last = last_[raw(Part::kSites)]) add_slips(*last, told);
  const Edition sites = edition_of(Part::kSites, site_slips(city_, told, fleet_.keys()));
  issue(
      Part::kSites, [&](uint32_t) { return Edition(sites); }, at_relays);
  issue(
      Part::kCredentials, [&](uint32_t) { return credentials_; }, at_relays);
}

// Only the sites' chunks are read again.
Result<> Publication::remember() {
  bool changed = false;
  for (const Part part : {Part::kSettings, Part::kSites, Part::kCredentials}) {
    const auto& edition = editions_[raw(part)];
    if (!edition || edition->head.stamp == stamps_of(last_)[raw(part)]) continue;
    Result<> saved = save_edition(change_.draft_of(path_of(part)),
                                  part == Part::kSites ? *edition : Edition{edition->head});
    if (!saved) return saved;
    changed = true;
  }
  return changed ? change_.commit() : Result<>();
}

Result<> catch_up(const std::filesystem::path& folder, const std::vector<Bytes>& records,
                  uint32_t city_version) {
  Result<FleetFolder> opened = FleetFolder::open(folder);
  if (!opened) return fail(opened.error());
  wire::Trust trust = opened->fleet().trust();
  for (const Bytes& record : records) trust.apply_revocations(record);
  const wire::SigningKeys keys = opened->fleet().keys();
  if (!trust.is_newest(keys.public_key))
    return fail("the relays have a later fleet key than this folder's {}; use the folder that has it",
                wire::kFleetKeyName);
  opened->fleet() = wire::Fleet(keys, trust);
  opened->city().version = std::max(opened->city().version, city_version);
  return opened->save();
}

Result<> check_has_all(const wire::City& city, const wire::Slips& at_relays) {
  for (const auto& [id, slip] : at_relays.sites()) {
    if (slip.site.serves_cars && city.find_relay(id) == nullptr &&
        !city.trust.revoked(wire::Role::kRelay, raw(id), slip.site.key_serial))
      return fail(
          "the relays have site {} at {}, which this folder lacks. Add it again with `sidelink site add`, "
          "and "
          "give its relay the new key file",
          raw(id), to_string(slip.site.address));
  }
  return {};
}

std::vector<std::string> describe_news(const wire::Trust& trust, const std::vector<Bytes>& known) {
  const std::set<Bytes> old(known.begin(), known.end());
  std::vector<std::string> lines;
  std::vector<wire::Credential> revoked;
  for (const Bytes& record : trust.records()) {
    if (old.contains(record)) continue;
    const wire::RecordKind kind = wire::record_kind(record);
    if (kind == wire::RecordKind::kAddKey) lines.emplace_back("adds a fleet key");
    if (kind == wire::RecordKind::kRetireOldKeys) lines.emplace_back("retires the old fleet keys");
    if (kind != wire::RecordKind::kRevoke) continue;
    const wire::Revocation said = wire::revocation_in(record);
    for (const uint32_t id : said.ids) revoked.push_back({said.role, id});
  }
  if (!revoked.empty()) lines.push_back("revokes " + name_members(revoked));
  return lines;
}

}  // namespace sidelink::fleet
