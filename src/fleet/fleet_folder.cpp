#include "fleet/fleet_folder.h"

#include <fmt/format.h>

#include <future>
#include <mutex>
#include <set>
#include <thread>

#include "base/file.h"
#include "base/number.h"
#include "base/parallel.h"
#include "ledger/homes/placement.h"
#include "wire/renewal.h"

namespace sidelink::fleet {
namespace {

using wire::kFleetKeyName;

// Release 0.4.0 leaves a new fleet key here if it is interrupted after the city file has announced it.
constexpr const char* kNextFleetKeyName = "fleet.next.key";
constexpr std::chrono::seconds kSerialWaitMax{3};  // further ahead, it is the clock that was wrong

Result<> adopt_next_key(const std::filesystem::path& folder) {
  if (rename((folder / kNextFleetKeyName).c_str(), (folder / kFleetKeyName).c_str()) == 0) return {};
  return fail("{}: cannot replace it: {}", (folder / kFleetKeyName).string(), last_error());
}

// Other programs write in the folder too, so only the drafts that hold secret keys are removed.
void remove_key_drafts(const std::filesystem::path& folder) {
  const auto is_draft = [](const std::string& name) { return name.find(".key.draft-") != std::string::npos; };
  for (std::error_code ignored; const std::filesystem::path& path : files_at(folder, is_draft))
    std::filesystem::remove(path, ignored);
}

}  // namespace

Result<FleetFolder> FleetFolder::create(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return fail("{}: cannot make the folder: {}", path.string(), error.message());
  Result<FolderChange> change = FolderChange::begin(path);
  if (!change) return fail(change.error());
  if (!std::filesystem::is_empty(path, error))
    return fail("{}: is not empty; a new fleet needs a new folder", path.string());
  SystemEntropy entropy;
  return FleetFolder(path, std::move(*change), {.version = 0}, wire::Fleet(entropy));
}

Result<FleetFolder> FleetFolder::open(const std::filesystem::path& path) {
  Result<FolderChange> change = FolderChange::begin(path);
  if (!change) return fail(change.error());
  Result<wire::City> city = wire::load_city(path / kCityName);
  if (!city) return fail("{} (--fleet names the folder that `sidelink init` made)", city.error().message);
  if (wire::load_fleet(path / kNextFleetKeyName, city->trust)) {
    if (const Result<> adopted = adopt_next_key(path); !adopted) return fail(adopted.error());
  }
  Result<wire::Fleet> fleet = wire::load_fleet(path / kFleetKeyName, city->trust);
  if (!fleet) return fail(fleet.error());
  remove_key_drafts(path);
  FleetFolder folder(path, std::move(*change), std::move(*city), std::move(*fleet));
  folder.history_ = CityHistory(folder.city_.history);
  // An edit by hand belongs to the version under which it is signed.
  if (wire::is_signed(folder.city_, folder.city_.trust)) folder.history_.note(layout_of(folder.city_));
  folder.keys_in_file_ = load_earlier_keys(path / kFleetKeyName);
  folder.keys_in_file_.push_back(folder.fleet_.keys());
  return folder.load_lists().and_then([&] { return folder.list_key_files(); }).map([&] {
    return std::move(folder);
  });
}

// The list cannot be the folder's only memory. It keeps a revoked credential only until its member has new
// keys, and it is copied about, so it may be lost or give way to an older one.
Result<> FleetFolder::load_lists() {
  const auto is_missing = [](const std::filesystem::path& path) {
    std::error_code error;
    return !std::filesystem::exists(path, error) && !error;
  };
  auto reading = std::async(std::launch::async, [&] {
    return is_missing(credentials_path()) ? wire::CredentialList()
                                          : wire::load_credential_list(credentials_path());
  });
  const auto known =
      is_missing(known_keys_path()) ? std::vector<wire::Listed>() : wire::read_credentials(known_keys_path());
  if (!known) return fail(known.error());
  for (const wire::Listed& line : *known) remember(line);
  return reading.get().map([&](const wire::CredentialList& list) {
    const auto same = [](const auto& left, const auto& right) {
      const auto values = [](const wire::Listed& line) {
        return std::tie(line.credential, line.first_expiry, line.old_key_expiry, line.void_expiry);
      };
      return values(left.second) == values(right.second);
    };
    credentials_.set_records(list.records());
    const bool undated = list.records().empty() && fleet_.trust().keys().size() > 1;
    lists_changed_ = undated || list.members().empty() ||
                     !std::ranges::equal(credentials_.members(), list.members(), same);
    if (lists_changed_) take_credentials(list);
  });
}

void FleetFolder::take_credentials(const wire::CredentialList& list) {
  std::vector<wire::Credential> foreign;
  // Release 0.4.0 does not list the old key's last date. While its rotation is under way, any credential
  // before the new key's is taken for the old one's.
  const bool undated = list.records().empty() && fleet_.trust().keys().size() > 1;
  for (auto [member, line] : list.members()) {
    const wire::Credential& held = line.credential;
    if (undated && held.issuer == fleet_.trust().newest_issuer()) line.old_key_expiry = held.expiry - 1s;
    const wire::Listed* known = credentials_.find(held.role, held.id);
    if ((known != nullptr && known->credential == held) || fleet_.trust().once_issued(held) ||
        fleet_.trust().revoked(held.role, held.id, held.serial))
      remember(line);
    else
      foreign.push_back(held);
  }
  if (foreign.empty()) return;
  fmt::print(stderr, "sidelink: passed over in {}, since this fleet never signed them: {}\n",
             credentials_path().string(), name_members(foreign));
}

void FleetFolder::remember(const wire::Listed& line) {
  const wire::Credential& held = line.credential;
  if (fleet_.trust().revoked(held.role, held.id, held.serial)) note_unlisted(line);
  // A site that was added twice has had two sets of keys with one serial. The city file names those in use.
  const wire::Listed* known = credentials_.find(held.role, held.id);
  if (held.role == wire::Role::kRelay && known != nullptr && known->credential.serial == held.serial &&
      !wire::same_keys(known->credential, held)) {
    const Result<wire::Site*> its = site(held.id);
    if (its && (*its)->key == known->credential.exchange_key) return;
  }
  if (known != nullptr && !wire::same_keys(known->credential, held))
    note_unlisted(held.serial >= known->credential.serial ? *known : line);
  credentials_.add(line);
}

// Of two sets of keys with one serial, both are in force. This folder's stay in the list.
std::vector<wire::Credential> FleetFolder::take_in(const wire::CredentialList& list) {
  std::vector<wire::Credential> added;
  for (const auto& [member, line] : list.members()) {
    const wire::Credential& held = line.credential;
    const wire::Listed* known = credentials_.find(held.role, held.id);
    const bool revoked = fleet_.trust().revoked(held.role, held.id, held.serial);
    if ((known != nullptr && wire::same_keys(known->credential, held) &&
         !wire::supersedes(held, known->credential)) ||
        (!revoked && !fleet_.trust().once_issued(held)))
      continue;
    lists_changed_ = true;
    const bool other_keys = known != nullptr && !wire::same_keys(known->credential, held);
    if (!revoked && (known == nullptr || (other_keys && held.serial >= known->credential.serial)))
      added.push_back(held);
    if (other_keys && held.serial == known->credential.serial)
      note_unlisted(line);
    else
      remember(line);
  }
  return added;
}

void FleetFolder::note_unlisted(const wire::Listed& listed) {
  const wire::Credential& held = listed.credential;
  const auto same = [&](const auto& other) { return wire::same_keys(held, other.second.credential); };
  if (const auto [first, end] = unlisted_keys_.equal_range({held.role, held.id});
      std::none_of(first, end, same))
    unlisted_keys_.emplace(std::pair(held.role, held.id), listed);
}

// A member that the list lacks would never be renewed. The list may have been lost, or an earlier release may
// have been interrupted before it wrote it.
Result<> FleetFolder::list_key_files() {
  const auto is_listed = [&](wire::Role role, uint32_t id) {
    const wire::Listed* line = credentials_.find(role, id);
    return line != nullptr && !fleet_.trust().revoked(role, id, line->credential.serial);
  };
  std::vector<std::filesystem::path> files = files_at(path_, is_key_file_name);
  std::erase_if(files, [&](const std::filesystem::path& file) {
    const std::string name = file.stem();
    const size_t dash = name.find('-');
    const std::optional<uint32_t> id = parse_number<uint32_t>(std::string_view(name).substr(dash + 1));
    const std::optional<wire::Role> role = wire::role_named(name.substr(0, dash));
    return role && id && name.substr(dash + 1) == std::to_string(*id) && is_listed(*role, *id);
  });
  std::vector<Result<wire::Identity>> found(files.size());
  std::ignore = for_each_index(files.size(), kKeyFilesAtOnce, [&](size_t i) {
    found[i] = wire::load_identity(files[i]);
    return Result<>();
  });
  std::error_code error;
  const bool anew = !std::filesystem::exists(credentials_path(), error);
  bool changed = anew;
  std::set<std::pair<wire::Role, uint32_t>> added;
  for (size_t i = 0; i < files.size(); ++i) {
    if (found[i] && fleet_.trust().once_issued(found[i]->credential)) {
      const wire::Credential& own = found[i]->credential;
      if (is_listed(own.role, own.id) && !added.contains({own.role, own.id})) continue;
      added.emplace(own.role, own.id);
      credentials().add(own);
      changed = true;
    } else if (anew) {
      fmt::print(stderr, "sidelink: left out of {}: {}\n", wire::kCredentialListName,
                 (found[i] ? check_ours(found[i]->credential, files[i]).error() : found[i].error()).message);
    }
  }
  return changed ? save_credentials() : Result<>();
}

Result<> FleetFolder::save_credentials() {
  lists_changed_ = true;
  return draft_lists().and_then([&] { return change_.commit(); });
}

Result<> FleetFolder::draft_lists() {
  std::vector<Bytes> records = fleet_.trust().records_to_newest_key();
  if (!lists_changed_ && records == credentials_.records()) return {};
  wait_for_serials();
  credentials_.set_records(std::move(records));
  std::vector<wire::Listed> known;
  known.reserve(unlisted_keys_.size() + credentials_.members().size());
  for (const auto& [member, line] : unlisted_keys_) known.push_back(line);
  for (const auto& [member, line] : credentials_.members()) known.push_back(line);
  return write_file_atomically(draft_of(credentials_path()), wire::to_csv(credentials_)).and_then([&] {
    return write_file_atomically(draft_of(kKnownKeysName), wire::to_csv(known, credentials_.records()));
  });
}

std::filesystem::path FleetFolder::credentials_path() const {
  return city_path().replace_filename(wire::kCredentialListName);
}

std::filesystem::path FleetFolder::known_keys_path() const { return path_ / kKnownKeysName; }

std::filesystem::path FleetFolder::city_path() const { return (path_ / kCityName).lexically_normal(); }

std::filesystem::path FleetFolder::key_path(wire::Role role, uint32_t id) const {
  return (path_ / fmt::format("{}-{}.key", name_of(role), id)).lexically_normal();
}

std::filesystem::path FleetFolder::config_path(wire::Role role, uint32_t id) const {
  return key_path(role, id).replace_extension(".toml");
}

Result<wire::Identity> FleetFolder::write_new_keys(wire::Role role, uint32_t id, int days,
                                                   const std::optional<wire::ExchangeKeys>& previous) const {
  SystemEntropy entropy;
  wire::Identity identity = fleet_.issue(role, id, entropy, expiry_after(days));
  identity.previous_exchange = previous;
  identity.needs_signed_city = saved_city_.signature || saved_city_.version == 0;
  if (role == wire::Role::kRelay) {
    // The end of a rotation revokes all lower serials.
    wire::Credential& made = identity.credential;
    made.serial = std::max(made.serial, serial_max(role, id)) + (previous ? 1 : 0);
    // An added site's serial dates it, which tells the ledger which relays have run since before then.
    if (saved_city_.version != 0 && saved_city_.find(static_cast<SiteId>(id)) == nullptr)
      made.serial = std::max(made.serial, static_cast<uint32_t>(expiry_after(0).time_since_epoch() / 1s));
    made = fleet_.renew(made, made.expiry);
  }
  return write_key_file(identity).map([&] { return identity; });
}

Result<> FleetFolder::write_key_file(const wire::Identity& identity) const {
  return wire::save_identity(draft_of(key_path(identity.credential.role, identity.credential.id)), identity);
}

Result<wire::Identity> FleetFolder::issue(wire::Role role, uint32_t id, int days,
                                          const std::optional<wire::ExchangeKeys>& previous) {
  return write_new_keys(role, id, days, previous).map([&](const wire::Identity& identity) {
    if (const wire::Listed* replaced = credentials_.find(role, id)) note_unlisted(*replaced);
    credentials().add(identity.credential);
    return identity;
  });
}

Result<> FleetFolder::issue_all(wire::Role role, const std::vector<uint32_t>& ids, int days) {
  std::mutex mutex;
  return for_each_index(ids.size(), kKeyFilesAtOnce, [&](size_t i) {
    return write_new_keys(role, ids[i], days, {}).map([&](const wire::Identity& identity) {
      const std::scoped_lock lock(mutex);
      credentials().add(identity.credential);
    });
  });
}

Result<> FleetFolder::issue(wire::Site& site, int days, const std::optional<wire::ExchangeKeys>& previous) {
  return issue(wire::Role::kRelay, raw(site.id), days, previous).map([&](const wire::Identity& identity) {
    site.key = identity.credential.exchange_key;
    site.key_serial = identity.credential.serial;
  });
}

Result<> FleetFolder::check_ours(const wire::Credential& credential,
                                 const std::filesystem::path& source) const {
  if (fleet_.trust().revoked(credential.role, credential.id, credential.serial))
    return fail("{}: {} {} was revoked, and needs new keys", source.string(), name_of(credential.role),
                credential.id);
  const wire::Listed* listed = credentials_.find(credential.role, credential.id);
  if (listed != nullptr && wire::same_keys(credential, listed->credential) &&
      credential.serial == listed->credential.serial && fleet_.trust().once_issued(listed->credential))
    return {};
  if (fleet_.trust().issued(credential)) return {};
  return fail("{}: is another fleet's, or was signed by a fleet key that is now retired and is not in {}",
              source.string(), wire::kCredentialListName);
}

// Of the member's keys that this folder has a trace of.
uint32_t FleetFolder::serial_max(wire::Role role, uint32_t id) const {
  uint32_t most = 0;
  const auto pass = [&](const wire::Credential& held) {
    if (held.serial > most && fleet_.trust().once_issued(held)) most = held.serial;
  };
  if (const wire::Listed* listed = credentials_.find(role, id)) pass(listed->credential);
  if (const Result<wire::Identity> file = wire::load_identity(key_path(role, id))) pass(file->credential);
  return most;
}

// The clock covers the keys that the folder has never seen, and the folder covers a clock that has gone back.
void FleetFolder::revoke(wire::Role role, const std::vector<uint32_t>& ids) {
  WallTime now = expiry_after(0);
  for (const uint32_t id : ids) {
    if (const wire::Listed* listed = credentials_.find(role, id)) note_unlisted(*listed);
    now = std::max(now, WallTime(std::chrono::seconds(serial_max(role, id))));
  }
  fleet_.revoke(role, ids, now);
}

// Keys that follow a revocation at once have a serial just ahead of the clock, and must not leave before it.
void FleetFolder::wait_for_serials() const {
  const WallTime now = expiry_after(0);
  for (const auto& [member, line] : credentials_.members()) {
    const WallTime due{std::chrono::seconds(line.credential.serial)};
    if (now < due && due <= now + kSerialWaitMax) std::this_thread::sleep_until(due);
  }
}

std::vector<wire::Credential> FleetFolder::revoked_keys(wire::Role role, uint32_t id) const {
  std::vector<wire::Credential> keys;
  for (auto [each, end] = unlisted_keys_.equal_range({role, id}); each != end; ++each) {
    if (fleet_.trust().revoked(role, id, each->second.credential.serial))
      keys.push_back(each->second.credential);
  }
  return keys;
}

Result<wire::Site*> FleetFolder::site(uint32_t id) {
  const auto found = std::ranges::find(city_.sites, id, [](const wire::Site& each) { return raw(each.id); });
  if (found == city_.sites.end()) return fail("{}: there is no site {}", city_path().string(), id);
  return &*found;
}

Result<> FleetFolder::save() {
  if (city_.sites != saved_city_.sites) {
    if (const Result<> taken = ledger::check_domains(city_); !taken)
      return fail("nothing was changed, because relays would refuse that city: {}", taken.error().message);
  }
  const bool keys_changed = city_.trust.keys() != fleet_.trust().keys();
  std::erase_if(keys_in_file_, [&](const auto& each) { return each.public_key == fleet_.keys().public_key; });
  city_.trust = fleet_.trust();
  ++city_.version;
  return (keys_changed ? save_fleet_keys(draft_of(kFleetKeyName), fleet_, keys_in_file_) : Result<>())
      .and_then([&] { return sign_city(); });
}

Result<> FleetFolder::sign_city() {
  if (city_.version == saved_city_.version) history_.begin_with(layout_of(saved_city_));
  if (saved_city_.version != 0) history_.note_file(saved_city_);
  wire::sign(city_, fleet_);
  history_.note_file(city_);
  history_.note(layout_of(city_));
  city_.history = history_.text();
  if (Result<> saved = wire::save_city(draft_of(kCityName), city_); !saved) return saved;
  if (const Result<wire::City> read = wire::load_city(draft_of(kCityName)); !read)
    return fail("nothing was changed, because no member could read that city: {}", read.error().message);
  return draft_lists().and_then([&] { return change_.commit(); });
}

WallTime expiry_after(int days) {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + std::chrono::days(days);
}

wire::Credential renewed(const wire::Fleet& fleet, const wire::Credential& listed, int days) {
  return fleet.renew(listed, std::max(expiry_after(days), listed.expiry + 1s));
}

std::vector<std::filesystem::path> files_at(const std::filesystem::path& path,
                                            bool (*wanted)(const std::string&)) {
  std::error_code error;
  if (!std::filesystem::is_directory(path, error)) return {path};
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(path, error)) {
    if (wanted(entry.path().filename())) files.push_back(entry.path().lexically_normal());
  }
  std::ranges::sort(files);
  return files;
}

bool is_key_file_name(const std::string& name) {
  return name.ends_with(".key") && wire::role_named(name.substr(0, name.find('-')));
}

std::string name_members(const std::vector<wire::Credential>& members) {
  std::vector<std::string> names;
  for (const wire::Credential& each : std::span(members).first(std::min(members.size(), kListedMax)))
    names.push_back(fmt::format("{} {}", name_of(each.role), each.id));
  return fmt::format(
      "{}{}", fmt::join(names, ", "),
      members.size() > kListedMax ? fmt::format(" and {} more", members.size() - kListedMax) : "");
}

}  // namespace sidelink::fleet
