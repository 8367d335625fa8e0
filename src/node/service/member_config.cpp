#include "node/service/member_config.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file.h"
#include "node/io/ask_disk.h"
#include "node/service/clock_monitor.h"
#include "node/service/stored_renewal.h"
#include "wire/city_file.h"
#include "wire/renewal.h"

namespace sidelink::node {
namespace {

constexpr const char* kSignedMarkName = "city-must-be-signed";

std::filesystem::path list_path(const MemberConfig& config) {
  return config.credentials.empty() ? config.city.parent_path() / wire::kCredentialListName
                                    : config.credentials;
}

// In a list that was joined or sorted, a command's own line or the records behind it may lie among the cars'.
Result<wire::CredentialList> load_list_for_command(const std::filesystem::path& path,
                                                   const wire::Credential& own, wire::Trust trust,
                                                   WallTime wall) {
  Result<wire::CredentialList> ends = wire::load_list_without_cars(path, wire::ListPart::kEnds);
  if (!ends) return ends;
  for (const Bytes& record : ends->records()) trust.apply_revocations(record);
  const wire::Listed* listed = ends->find(own.role, own.id);
  return listed != nullptr && trust.accepts(listed->credential, wall) ? ends
                                                                      : wire::load_list_without_cars(path);
}

Result<wire::CredentialList> load_list(const MemberConfig& config, const wire::Credential& own,
                                       const wire::Trust& trust, WallTime wall) {
  const std::filesystem::path path = list_path(config);
  if (std::error_code error; config.credentials.empty() && !std::filesystem::exists(path, error) && !error)
    return {};
  const bool of_a_command = own.role == wire::Role::kOperator || own.role == wire::Role::kReader;
  return of_a_command ? load_list_for_command(path, own, trust, wall) : wire::load_credential_list(path);
}

// No signature covers a grant, so a copy with a damaged one must not displace a sound credential.
void take_if_better(wire::Identity& own, const wire::Credential& other, const wire::Trust& trust) {
  const auto is_sound = [&](const wire::Credential& credential) {
    const wire::Identity with{credential, own.exchange_secret};
    return trust.issued(credential) && (!credential.radio || wire::RadioKeys::of_car(with, trust));
  };
  const wire::Credential& held = own.credential;
  if (wire::same_keys(held, other) && is_sound(other) && (wire::supersedes(other, held) || !is_sound(held)))
    own.credential = other;
}

// A list with no good credential at all is another fleet's, or from before a rotation. It would renew nobody.
void warn_if_foreign(const wire::CredentialList& list, const wire::Trust& trust, const MemberConfig& config) {
  constexpr size_t kTriesMax = 100;
  size_t tries = 0;
  for (const auto& [member, listed] : list.members()) {
    if (trust.revoked(member.first, member.second, listed.credential.serial)) continue;
    if (trust.issued(listed.credential)) return;
    if (++tries == kTriesMax) break;
  }
  if (tries == 0) return;
  spdlog::error("{} renews nobody: it is not signed by a fleet key that {} has in force",
                list_path(config).string(), config.city.string());
}

bool is_from_unknown_key(const wire::Credential& credential, const wire::Trust& trust) {
  return credential.issuer > trust.newest_issuer();
}

Result<> check_credential(const wire::Credential& credential, const wire::Listed* listed,
                          const wire::Trust& trust, const MemberConfig& config, WallTime wall) {
  if (trust.accepts(credential, wall)) return {};
  const std::string name = config.identity.string();
  if (listed != nullptr && wire::same_keys(credential, listed->credential) &&
      listed->credential.expiry > credential.expiry && !trust.once_issued(listed->credential) &&
      !trust.revoked(credential.role, credential.id, listed->credential.serial))
    return fail(
        "{} has a credential for {}, from a fleet key that {} does not know; copy the newest city file too",
        list_path(config).string(), name, config.city.string());
  if (credential.expiry == WallTime{} && listed != nullptr &&
      wire::same_keys(credential, listed->credential) && trust.accepts(listed->credential, wall))
    return fail("{}: the radio keys in the line for {} are damaged; copy the file again",
                list_path(config).string(), name);
  // A member that made its own keys has its credential only in the list, so that one shows what is wrong.
  if (credential.expiry == WallTime{} && listed != nullptr && wire::same_keys(credential, listed->credential))
    return check_credential(listed->credential, nullptr, trust, config, wall);
  if (credential.expiry == WallTime{})
    return fail(
        "{}: these keys have no credential yet. Have them signed with `sidelink sign`, and put the result at "
        "{}",
        name, list_path(config).string());
  if (trust.revoked(credential.role, credential.id, credential.serial))
    return fail("{}: this credential is revoked in {}", name, config.city.string());
  if (wall > credential.expiry + wire::kExpiryGrace)
    return fail(
        "{}: this credential has expired: it lasted until {}, and this machine's clock reads {}. If that is "
        "right, put a list from `sidelink renew` at {}",
        name, text_of(credential.expiry), text_of(wall), list_path(config).string());
  if (trust.once_issued(credential))
    return fail(
        "{}: the fleet key that signed this credential is retired; put a list from `sidelink renew` at {}",
        name, list_path(config).string());
  if (is_from_unknown_key(credential, trust) && credential.role == wire::Role::kRelay)
    return fail("{}: signed by a fleet key that {} does not know; copy the newest city file", name,
                config.city.string());
  if (is_from_unknown_key(credential, trust))
    return fail(
        "{}: signed by a fleet key that {} does not know; copy the newest city file, or put the fleet's {} "
        "at {}",
        name, config.city.string(), wire::kCredentialListName, list_path(config).string());
  return fail("{}: not signed by the fleet of {}", name, config.city.string());
}

// A car waits for a slow disk only if it can do nothing without what is stored there. Gives the read if it is
// still under way, or has failed.
LateRenewal take_stored_renewal(const MemberConfig& config, wire::Identity& own, wire::Trust& trust,
                                WallTime wall, const MemberFiles* running) {
  LateRenewal read = running != nullptr ? running->late_renewal : LateRenewal();
  const bool begun = read.valid() && (!is_answered(read) || read.get().first);
  if (!begun) read = ask_disk([data = config.data, trust] { return read_renewal(data, trust); }).share();
  const bool late = !is_answered(read);
  // What it runs on may have come from that file, or gone into it since the read began.
  if (running != nullptr && (begun || late || !read.get().first))
    take_if_better(own, running->identity.credential, trust);
  if (late && trust.accepts(own.credential, wall)) return read;
  const auto& [stored, known] = read.get();
  if (!stored) {
    spdlog::warn("{}; it will be read again", stored.error().message);
    return read;
  }
  trust.catch_up_with(known);
  if (*stored) take_if_better(own, **stored, trust);
  return {};
}

// The second outlasts the loss of the data folder, but its folder may be read-only.
std::array<std::filesystem::path, 2> signed_marks(const std::filesystem::path& data,
                                                  const std::filesystem::path& key_file) {
  return {data / kSignedMarkName, fmt::format("{}.{}", key_file.string(), kSignedMarkName)};
}

// A disk that does not answer may have the mark.
bool has_used_signed_city(const MemberConfig& config, const MemberFiles* running) {
  if (running != nullptr) return running->signed_city_unasked || running->identity.needs_signed_city;
  const auto look = [marks = signed_marks(config.data, config.identity)] {
    std::error_code ignored;
    return std::filesystem::exists(marks[0], ignored) || std::filesystem::exists(marks[1], ignored);
  };
  return !config.data.empty() && ask_disk(look, true);
}

// A relay may have had its signed city only by delivery. Its own file may then stay as it was, and is not
// used.
Result<> check_origin(const wire::City& city, const wire::Identity& identity, const MemberConfig& config,
                      const MemberFiles* running, const wire::City* delivered) {
  const auto may_be_unsigned = [&] {
    return !identity.needs_signed_city && (delivered != nullptr ? city.version <= delivered->version
                                                                : !has_used_signed_city(config, running));
  };
  if ((city.signature && wire::is_signed(city, city.trust)) || is_original(city, config) ||
      (!city.signature && may_be_unsigned()))
    return {};
  return fail("{}: {}. Run `sidelink sign-city` in the fleet's folder, and copy the file from there",
              config.city.string(),
              city.signature ? "it has been changed since it was signed" : "it is not signed");
}

// A relay passes its records on to every car, so a retired key's are believed only if one in force vouches.
Result<> check_signers(const wire::City& city, wire::Trust known, const MemberConfig& config) {
  if (!known.doubts(city.trust)) return {};
  known.catch_up_with(city.trust);
  if (wire::is_signed(city, known)) return {};
  return fail(
      "{}: has new records that a retired fleet key has signed, so none is taken. Make it again in the "
      "folder that has the newest {}",
      config.city.string(), wire::kFleetKeyName);
}

std::filesystem::path kept_city_path(const MemberConfig& config) { return config.data / "city-in-use.toml"; }

// A relay that is started with an older city file than it has had must not let revoked keys back in.
Result<> restore_kept_records(const MemberConfig& config, wire::City& city, wire::Trust& had_in_files) {
  if (std::error_code error; !std::filesystem::exists(kept_city_path(config), error)) return {};
  const Result<wire::City> kept = wire::load_city(kept_city_path(config));
  if (!kept) spdlog::warn("{}; it is passed over", kept.error().message);
  if (!kept || kept->trust.root() != city.trust.root()) return {};
  return check_signers(city, kept->trust, config).map([&] {
    if (city.trust.extends(kept->trust)) return;
    spdlog::error("{} lacks revocations of {}, which stay in force", config.city.string(),
                  kept_city_path(config).string());
    city.trust.catch_up_with(kept->trust);
    if (kept->version > city.version) had_in_files = kept->trust;
  });
}

Result<> check_follows(const wire::City& city, const wire::City& running, const wire::Trust& needed,
                       wire::Role role, const MemberConfig& config) {
  if (city.trust.root() != running.trust.root())
    return fail("{}: is another fleet's city", config.city.string());
  if (role == wire::Role::kRelay) {
    if (Result<> good = check_signers(city, running.trust, config); !good) return good;
  }
  if (city.version < running.version)
    return fail("{}: version {} is older than the one in use, {}", config.city.string(), city.version,
                running.version);
  if (role != wire::Role::kRelay || city.trust.extends(needed)) return {};
  return fail(
      "{}: lacks revocations that are in force, so it was made from an older copy. Only its own "
      "revocations are taken; `sidelink apply --overwrite` merges them",
      config.city.string());
}

// Records may have come alone since, which does not make it an older copy.
bool is_in_use(wire::City city, const wire::City& running) {
  city.trust.catch_up_with(running.trust);
  return city.version == running.version && wire::digest_of(city) == wire::digest_of(running);
}

// Those addresses are not signed, and in the operator's file they may lead through tunnels.
wire::City with_own_queries(wire::City delivered, const wire::City& own) {
  for (std::vector<wire::Site>* sites : {&delivered.sites, &delivered.retired}) {
    for (wire::Site& site : *sites) {
      const wire::Site* known = own.find_relay(site.id);
      if (known != nullptr && known->address_for_relays() == site.address_for_relays())
        site.query = known->query;
    }
  }
  return delivered;
}

// A car that was parked through a rotation of the fleet's key drops the sites that the old key told it of.
// The list that it is given has the relays' keys too, signed by the new one.
void take_relays_keys(const wire::CredentialList& list, wire::City& city) {
  for (wire::Site& site : city.sites) {
    const wire::Listed* listed = list.find(wire::Role::kRelay, raw(site.id));
    if (listed == nullptr || listed->credential.serial <= site.key_serial ||
        !city.trust.issued(listed->credential))
      continue;
    site.key = listed->credential.exchange_key;
    site.key_serial = listed->credential.serial;
  }
}

using SharedList = std::shared_ptr<const wire::CredentialList>;

SharedList beyond(const SharedList& delivered, const SharedList& own) {
  if (!delivered || !own) return own;
  const auto newer = std::make_shared<wire::CredentialList>();
  for (const auto& [member, line] : own->members()) {
    const wire::Listed* other = delivered->find(member.first, member.second);
    if (other == nullptr || other->credential.serial < line.credential.serial ||
        (other->credential.serial == line.credential.serial &&
         wire::supersedes(line.credential, other->credential)))
      newer->add(line);
  }
  return newer;
}

// It is copied only if the relay's own file has something newer.
SharedList merged(const SharedList& delivered, const SharedList& newer) {
  if (!delivered) return newer;
  if (!newer || newer->members().empty()) return delivered;
  const auto both = std::make_shared<wire::CredentialList>(*delivered);
  for (const auto& [member, line] : newer->members()) both->add(line);
  return both;
}

}  // namespace

Result<MemberFiles> with_delivery(const MemberConfig& config, MemberFiles running, const Delivered& news,
                                  const wire::Trust& of_files) {
  if (news.city) {
    wire::City city = with_own_queries(*news.city, *running.city);
    city.trust.catch_up_with(running.city->trust);
    if (city.version == running.city->version && wire::digest_of(city) != wire::digest_of(*running.city))
      return fail("another city file of version {} is in use", news.city->version);
    const MemberConfig named{.city = "the delivered city file", .data = config.data};
    if (const Result<> next = check_follows(*news.city, *running.city, of_files, wire::Role::kRelay, named);
        !next)
      return fail(next.error());
    running.city = std::make_shared<const wire::City>(std::move(city));
  }
  if (news.credentials) {
    running.only_in_file = beyond(news.credentials, running.only_in_file);
    running.credentials = merged(news.credentials, running.only_in_file);
  }
  const wire::Credential& own = running.identity.credential;
  if (const wire::Listed* listed = running.credentials->find(own.role, own.id))
    take_if_better(running.identity, listed->credential, running.city->trust);
  drop_void_key(running.identity, running.city->trust);
  return running;
}

MemberConfig read_member_config(const TomlTable& file, std::optional<Address> http_default) {
  MemberConfig config{
      .city = file.path("city", TomlTable::kRequired),
      .identity = file.path("identity", TomlTable::kRequired),
      .data = file.path("data", TomlTable::kRequired),
      .credentials = file.has("credentials") ? file.path("credentials", TomlTable::kRequired) : "",
      .http = http_default,
      .file = file};
  if (!file.has("http")) return config;
  config.http.reset();
  if (file.text("http", "") != "off") config.http = file.address("http", TomlTable::kRequired);
  return config;
}

std::optional<Address> optional_address(const TomlTable& table, std::string_view key) {
  if (!table.has(key)) return std::nullopt;
  const Address address = table.address(key, TomlTable::kRequired);
  if (address.port == 0) table.reject(key, "needs a port other than 0");
  return address;
}

size_t read_overhead_bytes(const TomlTable& table) {
  return table.integer("overhead_bytes", kIpv4HeaderBytes, 1, 200);
}

tl::unexpected<Error> blame(const std::optional<TomlTable>& table, std::string_view key, const Error& cause) {
  if (!table) return fail(cause);
  table->reject(key, cause.message);
  return fail(table->finish().error());
}

std::shared_ptr<const wire::City> with_records_on_disk(const MemberConfig& config,
                                                       const wire::City& running) {
  return with_records_of(wire::load_city(config.city).value_or(running), running);
}

std::shared_ptr<const wire::City> with_records_of(const wire::City& refused, const wire::City& running) {
  auto city = std::make_shared<wire::City>(running);
  if (check_signers(refused, running.trust, {})) city->trust.catch_up_with(refused.trust);
  return city;
}

void drop_void_key(wire::Identity& identity, const wire::Trust& trust) {
  const wire::Credential& own = identity.credential;
  if (own.serial > 0 && trust.revoked(own.role, own.id, own.serial - 1)) identity.previous_exchange.reset();
}

// An older file gives the copy nothing but records.
void keep_city(const MemberConfig& config, const wire::City& city) {
  if (city.trust.revocation_version() == 0) return;
  Result<wire::City> kept = wire::load_city(kept_city_path(config));
  const Result<wire::City> on_disk = wire::load_city(config.city);
  if (kept && city.trust.extends(kept->trust) &&
      (kept->version > city.version ||
       !(wire::is_signed(city, city.trust) || (on_disk && on_disk->trust.extends(kept->trust))))) {
    kept->trust = city.trust;
  } else {
    kept = city;
  }
  if (const Result<> saved = wire::save_city(kept_city_path(config), *kept); !saved)
    spdlog::error("{}; until a reload writes it, start this relay with no older city file",
                  saved.error().message);
}

void note_signed_city(const std::filesystem::path& data, const MemberFiles& files) {
  if (!files.signed_city_unasked || data.empty()) return;
  std::error_code error;
  const auto [in_data, beside_key] = signed_marks(data, files.key_file);
  if (!std::filesystem::exists(beside_key, error)) std::ignore = write_file_atomically(beside_key, "yes\n");
  if (std::filesystem::exists(in_data, error)) return;
  std::filesystem::create_directories(data, error);
  if (const Result<> saved = write_file_atomically(in_data, "yes\n"); !saved)
    spdlog::error("{}; until a reload writes it, the next start would take an unsigned city file",
                  saved.error().message);
}

bool is_original(const wire::City& city, const MemberConfig& config) {
  return wire::load_fleet(config.city.parent_path() / wire::kFleetKeyName, city.trust).has_value();
}

std::optional<wire::Trust> records_of_original(const MemberConfig& config) {
  const Result<wire::City> city = wire::load_city(config.city);
  return city && is_original(*city, config) ? std::optional(city->trust) : std::nullopt;
}

RenewalRead read_renewal(const std::filesystem::path& data, wire::Trust known) {
  auto found = read_with_retries([&] { return load_renewal(data, known); },
                                 [](const auto& read) { return read.has_value(); });
  return {std::move(found), std::move(known)};
}

std::vector<std::filesystem::path> files_to_watch(const MemberConfig& config) {
  return {config.city, config.identity, list_path(config)};
}

void log_reload(const Result<>& outcome) {
  if (outcome)
    spdlog::info("reloaded the city file and the identity");
  else
    spdlog::error("not reloaded, so the old files stay in use: {}", outcome.error().message);
}

Result<MemberFiles> load_member_files(const MemberConfig& config, wire::Role role, WallTime wall,
                                      const MemberFiles* running,
                                      const std::function<void(wire::Trust&)>& add_learnt,
                                      Delivered delivered) {
  Result<wire::City> city = wire::load_city(config.city);
  if (!city) return fail(city.error());
  Result<wire::Identity> identity = wire::load_identity(config.identity);
  if (!identity) return fail(identity.error());

  const wire::Credential& credential = identity->credential;
  const std::string name = config.identity.string();
  if (role == wire::Role::kOperator && credential.role == wire::Role::kReader) role = credential.role;
  if (credential.role != role)
    return fail("{}: its role is {}, and {} is needed", name, name_of(credential.role), name_of(role));
  if (delivered.root != city->trust.root().key) delivered = {};
  const wire::Trust in_own_file = city->trust;
  wire::Trust had_in_files = in_own_file;
  if (const Result<> ours = check_origin(*city, *identity, config, running, delivered.city.get()); !ours)
    return fail(ours.error());
  const bool signed_unasked = (city->signature && !identity->needs_signed_city) ||
                              (running != nullptr && running->signed_city_unasked);
  if (delivered.city && (delivered.city->version > city->version ||
                         (delivered.city->version == city->version && !city->signature))) {
    const auto both = with_records_of(*city, *delivered.city);
    // If the relay's own file has a later fleet key, the delivery may be a thief's.
    if (wire::is_signed(*delivered.city, both->trust))
      *city = with_own_queries(*both, *city);
    else if (!city->signature && !is_original(*city, config))
      return fail("{}: it is not signed", config.city.string());
  }
  if (running != nullptr) {
    if (const uint32_t id = running->identity.credential.id; credential.id != id)
      return fail("{}: is for {} {}, and this is {} {}", name, name_of(role), credential.id, name_of(role),
                  id);
    const wire::Trust& needed =
        is_in_use(*city, *running->city) ? running->had_in_files : running->city->trust;
    if (const Result<> next = check_follows(*city, *running->city, needed, role, config); !next)
      return fail(next.error());
    city->trust.catch_up_with(running->city->trust);
  } else if (role == wire::Role::kRelay) {
    if (const Result<> restored = restore_kept_records(config, *city, had_in_files); !restored)
      return fail(restored.error());
  }
  Result<wire::CredentialList> own_list = load_list(config, credential, city->trust, wall);
  if (!own_list) return fail(own_list.error());
  const SharedList only_in_file =
      beyond(delivered.credentials, std::make_shared<const wire::CredentialList>(std::move(*own_list)));
  SharedList list = merged(delivered.credentials, only_in_file);
  if (role != wire::Role::kRelay) {
    for (const Bytes& record : list->records()) city->trust.apply_revocations(record);
  }
  const wire::Listed* listed = list->find(role, credential.id);
  if (listed != nullptr) take_if_better(*identity, listed->credential, city->trust);
  const wire::Trust revocations_given = city->trust;
  if (add_learnt && (is_from_unknown_key(credential, city->trust) ||
                     (listed != nullptr && is_from_unknown_key(listed->credential, city->trust))))
    add_learnt(city->trust);
  const LateRenewal late = role == wire::Role::kCar
                               ? take_stored_renewal(config, *identity, city->trust, wall, running)
                               : LateRenewal();
  // The stored records may have brought the key that signed it.
  if (listed != nullptr) take_if_better(*identity, listed->credential, city->trust);
  // A relay may have heard that a rotation is finished before its renewal came. Only a running one gets that.
  const bool void_in_own_file = in_own_file.once_issued(credential) && !in_own_file.issued(credential);
  const bool awaits_renewal = role == wire::Role::kRelay && running == nullptr && !void_in_own_file &&
                              wall <= credential.expiry + wire::kExpiryGrace &&
                              city->trust.once_issued(credential);
  if (const Result<> good = check_credential(credential, listed, city->trust, config, wall);
      !good && !awaits_renewal) {
    const bool unread = late.valid() && is_answered(late) && !late.get().first;
    return unread
               ? fail("{}. Without that renewal, {}", late.get().first.error().message, good.error().message)
               : fail(good.error());
  }
  if (credential.radio && !wire::RadioKeys::of_car(*identity, city->trust))
    return fail("{}: the radio keys in this credential are damaged; put a list from `sidelink renew` at {}",
                name, list_path(config).string());
  drop_void_key(*identity, city->trust);
  if (role == wire::Role::kRelay) warn_if_foreign(*list, city->trust, config);
  if (role == wire::Role::kCar && in_own_file.newest_issuer() != city->trust.newest_issuer())
    take_relays_keys(*list, *city);
  if (role == wire::Role::kCar) list = std::make_shared<const wire::CredentialList>();
  return MemberFiles{std::make_shared<const wire::City>(std::move(*city)),
                     *identity,
                     list,
                     late,
                     revocations_given,
                     signed_unasked,
                     role == wire::Role::kRelay ? only_in_file : nullptr,
                     config.identity,
                     had_in_files};
}

}  // namespace sidelink::node
