#include "fleet/publishing.h"

#include <fmt/format.h>

#include <set>

#include "base/file.h"
#include "fleet/fleet_folder.h"
#include "fleet/settings_edition.h"
#include "wire/renewal.h"

namespace sidelink::fleet {
namespace {

// No member has it, since no serial is ahead of the time at which it was issued.
constexpr uint32_t kCourierSerial = UINT32_MAX;
constexpr std::string_view kCityAppliedName = "applied-city-file";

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

// The folder's own copy has all that it has signed. It keeps replaced keys too, so its last expiry never goes
// back.
Result<bool> is_older(const wire::CredentialList& list, const std::filesystem::path& own_copy,
                      WallTime expiry_max, WallTime expiry_applied) {
  std::error_code error;
  const auto known = std::filesystem::exists(own_copy, error) ? wire::read_credentials(own_copy)
                                                              : std::vector<wire::Listed>();
  if (!known) return fail(known.error());
  for (const wire::Listed& line : *known) {
    const wire::Credential& held = line.credential;
    const wire::Listed* listed = list.find(held.role, held.id);
    if (listed == nullptr || listed->credential.serial < held.serial ||
        (wire::same_keys(listed->credential, held) && listed->credential.expiry < held.expiry))
      return true;
    expiry_max = std::max(expiry_max, held.expiry);
  }
  return expiry_max < expiry_applied;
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
  return wire::load_fleet(folder / wire::kFleetKeyName, city->trust).map([&](const wire::Fleet& fleet) {
    return Original{std::move(*change), *text, *city, fleet};
  });
}

}  // namespace

Result<Courier> courier_of(const std::filesystem::path& folder) {
  return read_original(folder).map([&](const Original& read) {
    SystemEntropy entropy;
    const auto id = static_cast<uint32_t>(entropy.next());
    wire::Identity identity = read.fleet.issue(wire::Role::kOperator, id, entropy);
    identity.credential.serial = kCourierSerial;
    identity.credential = read.fleet.renew(identity.credential, expiry_after(kValidDays));
    return Courier{read.city, identity, read.fleet.keys(), load_earlier_keys(folder / wire::kFleetKeyName)};
  });
}

bool is_courier(const wire::Credential& credential) {
  return credential.role == wire::Role::kOperator && credential.serial == kCourierSerial;
}

wire::Trust with_records(wire::Trust trust, const std::vector<Bytes>& records) {
  for (const Bytes& record : records) trust.apply_revocations(record);
  return trust;
}

std::filesystem::path applied_path(const std::filesystem::path& folder, Part part) {
  return folder / fmt::format("applied-{}", name_of(part));
}

Result<std::shared_ptr<const Edition>> last_applied(const std::filesystem::path& folder, Part part) {
  return load_edition(applied_path(folder, part));
}

Result<> Publication::load_last() {
  for (const Part part : kParts) {
    const auto last = last_applied(folder_, part);
    if (!last && !overwrite_) return fail("{}; --overwrite does without it", last.error().message);
    last_[raw(part)] = last.value_or(nullptr);
  }
  return {};
}

void Publication::issue(Part part, const std::function<Edition(uint32_t)>& make,
                        const std::vector<EditionIds>& at_relays) {
  const EditionId last = edition_ids_of(last_)[raw(part)];
  uint32_t ahead = 0;
  for (const EditionIds& each : at_relays) {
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
  if (std::error_code error; !std::filesystem::exists(path, error)) {
    if (!last_[raw(Part::kSettings)]) return {};
    return fail(
        "{}: is missing, though settings have been applied. An empty file returns every car to its config",
        path.string());
  }
  return load_settings(path).map([&](const SettingsPlan& plan) { settings_ = plan; });
}

Result<> Publication::read_list() {
  const auto list = wire::load_credential_list((folder_ / wire::kCredentialListName).lexically_normal());
  if (!list) return fail("{}; `sidelink sign-city` makes a list that is missing", list.error().message);
  if (Result<> good = check_list(*list, city_.trust); !good) return good;
  credentials_ = edition_of(*list);
  const auto& last = last_[raw(Part::kCredentials)];
  if (!last || credentials_.head.id.digest == last->head.id.digest || overwrite_) return {};
  const Result<bool> older =
      is_older(*list, folder_ / kKnownKeysName, credentials_.head.expiry_max, last->head.expiry_max);
  if (!older || !*older) return older.map([](bool) {});
  return fail(
      "{}: is older than the list that was last applied; `sidelink sign-city` mends it, and --overwrite "
      "sends it as it is",
      wire::kCredentialListName);
}

Result<Publication> Publication::read(const std::filesystem::path& folder, bool overwrite) {
  Result<Original> original = read_original(folder);
  if (!original) return fail(original.error());
  if (!wire::is_signed(original->city, original->city.trust))
    return fail("{}: is not signed as it stands; raise its version, and run `sidelink sign-city`",
                (folder / kCityName).lexically_normal().string());
  Publication made(folder, std::move(original->change), original->city, original->fleet, overwrite);
  Edition of_city = edition_of(made.city_, original->text);
  of_city.sign(made.city_.version, made.fleet_);
  made.editions_[raw(Part::kCity)] = std::make_shared<const Edition>(std::move(of_city));
  return made.load_last()
      .and_then([&] { return made.read_settings(); })
      .and_then([&] { return made.read_list(); })
      .map([&] { return std::move(made); });
}

// Cars order settings by their date, since a folder and its relays that are all put back count a version
// twice. Those that have no date are signed anew, since cars may hold dated ones from before them.
Edition Publication::dated_settings(uint32_t version, WallTime told) const {
  const auto& last = last_[raw(Part::kSettings)];
  WallTime date = last ? last->head.expiry_max : WallTime{};
  if (date == WallTime{} || version != last->head.id.version)
    date = std::max({expiry_after(0), date + 1s, told + 1s});
  return settings_edition(*settings_, version, date, fleet_.keys());
}

void Publication::sign(const std::vector<EditionIds>& at_relays, Told told) {
  const auto of_settings = [&](uint32_t version) { return dated_settings(version, told.settings_date); };
  // A folder from before the first settings would otherwise leave the relays' in force.
  const auto has_settings = [](const EditionIds& each) { return each[raw(Part::kSettings)].version > 0; };
  lacks_settings_file_ =
      !settings_ && (told.has_revoked_settings || std::ranges::any_of(at_relays, has_settings));
  if (lacks_settings_file_) settings_ = *parse_settings(kNoSettings, kSettingsName);
  if (settings_) issue(Part::kSettings, of_settings, at_relays);
  if (const auto& last = last_[raw(Part::kSites)]) add_slips(*last, told.sites);
  const Edition sites = edition_of(Part::kSites, site_slips(city_, told.sites, fleet_.keys()));
  issue(
      Part::kSites, [&](uint32_t) { return Edition(sites); }, at_relays);
  issue(
      Part::kCredentials, [&](uint32_t) { return credentials_; }, at_relays);
}

std::optional<wire::City> Publication::city_applied() const {
  const auto edition = load_edition(folder_ / kCityAppliedName).value_or(nullptr);
  if (!edition) return std::nullopt;
  return city_in(*edition)
      .map([](const wire::City& city) { return std::optional(city); })
      .value_or(std::nullopt);
}

// The credentials' chunks are not read again. The city only spares a later refusal, so it need not be saved.
Result<> Publication::remember() {
  bool changed = false;
  if (lacks_settings_file_) {
    Result<> made = write_file_atomically(change_.draft_of(folder_ / kSettingsName), kNoSettings);
    if (!made) return made;
  }
  for (const Part part : {Part::kSettings, Part::kSites, Part::kCredentials}) {
    const auto& edition = editions_[raw(part)];
    if (!edition || edition->head.id == edition_ids_of(last_)[raw(part)]) continue;
    Result<> saved = save_edition(change_.draft_of(applied_path(folder_, part)),
                                  part == Part::kCredentials ? Edition{edition->head} : *edition);
    if (!saved) return saved;
    changed = true;
  }
  if (Result<> committed = changed ? change_.commit() : Result<>(); !committed) return committed;
  const Edition& of_city = *editions_[raw(Part::kCity)];
  const auto last = load_edition(folder_ / kCityAppliedName).value_or(nullptr);
  if (!last || last->head.id != of_city.head.id)
    std::ignore = save_edition(folder_ / kCityAppliedName, of_city);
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
