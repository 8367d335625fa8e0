#include "cli/fleet_folder.h"

#include <fcntl.h>
#include <sys/file.h>

#include <mutex>
#include <set>

#include "base/file.h"
#include "base/number.h"
#include "base/parallel.h"

namespace sidelink::cli {
namespace {

constexpr const char* kCityName = "city.toml";
constexpr const char* kFleetKeyName = "fleet.key";
// A new fleet key waits here until the city file announces it, so a crash between the two loses neither.
constexpr const char* kNextFleetKeyName = "fleet.next.key";

Result<Descriptor> lock_folder(const std::filesystem::path& path) {
  Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || flock(folder.get(), LOCK_EX) != 0)
    return fail("{}: cannot open the fleet's folder: {}", path.string(), last_error());
  return folder;
}

Result<> adopt_next_key(const std::filesystem::path& folder) {
  if (rename((folder / kNextFleetKeyName).c_str(), (folder / kFleetKeyName).c_str()) == 0) return {};
  return fail("{}: cannot replace it: {}", (folder / kFleetKeyName).string(), last_error());
}

}  // namespace

Result<FleetFolder> FleetFolder::create(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) return fail("{}: cannot make the folder: {}", path.string(), error.message());
  Result<Descriptor> lock = lock_folder(path);
  if (!lock) return fail(lock.error());
  if (!std::filesystem::is_empty(path, error))
    return fail("{}: is not empty; a new fleet needs a new folder", path.string());
  SystemEntropy entropy;
  return FleetFolder(path, std::move(*lock), {.version = 0}, wire::Fleet(entropy));
}

Result<FleetFolder> FleetFolder::open(const std::filesystem::path& path) {
  Result<Descriptor> lock = lock_folder(path);
  if (!lock) return fail(lock.error());
  Result<wire::City> city = wire::load_city(path / kCityName);
  if (!city) return fail("{} (--fleet names the folder that `sidelink init` made)", city.error().message);
  if (wire::load_fleet(path / kNextFleetKeyName, city->trust)) {
    if (const Result<> adopted = adopt_next_key(path); !adopted) return fail(adopted.error());
  }
  Result<wire::Fleet> fleet = wire::load_fleet(path / kFleetKeyName, city->trust);
  if (!fleet) return fail(fleet.error());
  FleetFolder folder(path, std::move(*lock), std::move(*city), std::move(*fleet));
  return folder.load_credentials().map([&] { return std::move(folder); });
}

// A folder of release 0.2.0 has no list, and gets one from its key files.
Result<> FleetFolder::load_credentials() {
  if (std::error_code error; std::filesystem::exists(credentials_path(), error)) {
    return wire::load_credential_list(credentials_path()).map([&](wire::CredentialList list) {
      credentials_ = std::move(list);
    });
  }
  const std::vector<std::filesystem::path> files = files_at(path_, is_key_file_name);
  std::vector<Result<wire::Credential>> found(files.size());
  std::ignore = for_each_index(files.size(), kKeyFilesAtOnce, [&](size_t i) {
    found[i] = wire::load_identity(files[i]).and_then([&](const wire::Identity& identity) {
      return check_ours(identity.credential, files[i]).map([&] { return identity.credential; });
    });
    return Result<>();
  });
  for (const Result<wire::Credential>& credential : found) {
    credential ? credentials_.add(*credential)
               : fmt::print(stderr, "sidelink: left out of {}: {}\n", wire::kCredentialListName,
                            credential.error().message);
  }
  return save_credentials();
}

Result<> FleetFolder::save_credentials() const {
  return write_file_atomically(credentials_path(), wire::to_csv(credentials_));
}

std::filesystem::path FleetFolder::credentials_path() const {
  return city_path().replace_filename(wire::kCredentialListName);
}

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
  return wire::save_identity(key_path(role, id), identity).map([&] { return identity; });
}

Result<wire::Identity> FleetFolder::issue(wire::Role role, uint32_t id, int days,
                                          const std::optional<wire::ExchangeKeys>& previous) {
  return write_new_keys(role, id, days, previous).and_then([&](const wire::Identity& identity) {
    credentials_.add(identity.credential);
    return save_credentials().map([&] { return identity; });
  });
}

// After a failure, the key files that were written are listed all the same.
Result<> FleetFolder::issue_all(wire::Role role, const std::vector<uint32_t>& ids, int days) {
  std::mutex mutex;
  const Result<> written = for_each_index(ids.size(), kKeyFilesAtOnce, [&](size_t i) {
    return write_new_keys(role, ids[i], days, {}).map([&](const wire::Identity& identity) {
      const std::scoped_lock lock(mutex);
      credentials_.add(identity.credential);
    });
  });
  const Result<> listed = save_credentials();
  return written ? listed : written;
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
  if (!fleet_.trust().issued(credential))
    return fail("{}: is another fleet's, or was signed by a fleet key that is now retired", source.string());
  return {};
}

Result<wire::Site*> FleetFolder::site(uint32_t id) {
  const auto found = std::ranges::find(city_.sites, id, [](const wire::Site& each) { return raw(each.id); });
  if (found == city_.sites.end()) return fail("{}: there is no site {}", city_path().string(), id);
  return &*found;
}

Result<> FleetFolder::save() {
  const bool key_is_new =
      city_.trust.keys().empty() || city_.trust.keys().back().key != fleet_.keys().public_key;
  city_.trust = fleet_.trust();
  ++city_.version;
  if (!key_is_new) return wire::save_city(city_path(), city_);
  return wire::save_fleet(path_ / kNextFleetKeyName, fleet_)
      .and_then([&] { return wire::save_city(city_path(), city_); })
      .and_then([&] { return adopt_next_key(path_); });
}

WallTime expiry_after(int days) {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) + std::chrono::days(days);
}

wire::Credential renewed(const wire::Fleet& fleet, const wire::Credential& credential, int days) {
  return fleet.renew(credential, expiry_after(days));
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

void add_fleet_option(CLI::App& options, std::filesystem::path& path) {
  path = ".";
  options.add_option("--fleet", path, "The folder that `sidelink init` made (default: this one)")
      ->type_name("DIR");
}

void add_days_option(CLI::App& options, int& days) {
  days = kValidDays;
  options.add_option("--days", days, "How long credentials last")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
}

void add_ids_option(CLI::App& options, std::vector<std::string>& ids) {
  options.add_option("ids", ids, "Numbers, or ranges such as 10-20")->required();
}

Result<std::vector<uint32_t>> parse_ids(const std::vector<std::string>& words) {
  std::set<uint32_t> ids;
  for (const std::string_view word : words) {
    const size_t dash = word.find('-');
    const std::optional<uint32_t> first = parse_number<uint32_t>(word.substr(0, dash));
    const std::optional<uint32_t> last =
        dash == std::string_view::npos ? first : parse_number<uint32_t>(word.substr(dash + 1));
    if (!first || !last || *last < *first)
      return fail("'{}' is not a number from 0 to {}, or a range such as 10-20", word, UINT32_MAX);
    for (uint64_t id = *first; id <= *last; ++id) {
      ids.insert(static_cast<uint32_t>(id));
      if (ids.size() > kMembersAtOnceMax) return fail("one command takes at most {} ids", kMembersAtOnceMax);
    }
  }
  return std::vector(ids.begin(), ids.end());
}

Result<Address> parse_site_address(const std::string& text) {
  Result<Address> address = parse_address(text);
  if (address && !is_destination(*address)) return fail("'{}' is not an address that cars can send to", text);
  return address;
}

Result<wire::Position> parse_position(const std::vector<double>& degrees) {
  if (degrees.size() == 2 && std::abs(degrees[0]) <= 89 && std::abs(degrees[1]) <= 180)
    return wire::Position{degrees[0], degrees[1]};
  return fail(
      "--position takes a latitude from -89 to 89 and a longitude from -180 to 180, as in 59.33,18.06");
}

}  // namespace sidelink::cli
