#include "wire/city_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <fmt/format.h>

#include "base/file.h"
#include "base/hash.h"
#include "base/toml_table.h"

namespace sidelink::wire {
namespace {

constexpr auto kRequired = TomlTable::kRequired;
constexpr int kFormat = 1;
constexpr const char* kSignatureRemark = "signature";
constexpr const char* kCityRemark = "city-must-be-signed";
constexpr const char* kPlacementRemark = "placement";  // cars of release 0.5.0 would refuse a key
constexpr const char* kRetiredRemark = "retired";
constexpr const char* kHistoryRemark = "follows";
constexpr const char* kRadioKey = "radio_secrets";
constexpr int64_t kSiteIdMax = raw(kNoSite) - 1;

std::string to_base64(ByteView bytes) { return absl::Base64Escape(std::string(bytes.begin(), bytes.end())); }

Bytes from_base64(const std::string& text) {
  std::string bytes;
  return absl::Base64Unescape(text, &bytes) ? Bytes(bytes.begin(), bytes.end()) : Bytes();
}

template <size_t N = sizeof(PublicKey)>
std::array<uint8_t, N> read_bytes(const TomlTable& table, std::string_view key) {
  const Bytes bytes = from_base64(table.text(key, kRequired));
  if (bytes.size() != N) table.reject(key, fmt::format("must be {} bytes in base64", N));
  return ByteReader(bytes).get_array<N>();
}

void check_format(const TomlTable& file) {
  if (file.integer("format", kRequired, 1) > kFormat)
    file.reject("format", "this file is from a later release of sidelink");
}

Result<TomlTable> load_secret_file(const std::filesystem::path& path) {
  // A missing file is reported when it is loaded below.
  std::error_code missing;
  const std::filesystem::perms mode = std::filesystem::status(path, missing).permissions();
  Result<TomlTable> file = TomlTable::load(path);
  if (!file) return file;
  if ((mode & std::filesystem::perms::others_read) != std::filesystem::perms::none)
    return fail("{0}: a file of secret keys must not be readable by everyone; run: chmod 600 {0}",
                path.string());
  check_format(*file);
  return file;
}

Trust read_trust(const TomlTable& fleet) {
  Trust trust(FleetKey{0, read_bytes(fleet, "root_key")});
  for (const std::string& record : fleet.texts("records")) {
    if (trust.apply_revocations(from_base64(record)) &&
        trust.revocation_version() == trust.last_record_number())
      continue;
    fleet.reject("records", fmt::format("record {} is out of order, damaged or not this fleet's",
                                        trust.revocation_version() + 1));
    break;
  }
  return trust;
}

std::string read_domain(const TomlTable& table, const char* key) {
  std::string name = table.text(key, "");
  if (const Result<> named = check_domain_name(name); !named) table.reject(key, named.error().message);
  return name;
}

Site read_site(const TomlTable& table) {
  Site site;
  site.id = static_cast<SiteId>(table.integer("id", kRequired, 0, kSiteIdMax));
  site.address = table.address("address", kRequired);
  if (!is_destination(site.address)) table.reject("address", "is not an address that cars can send to");
  if (table.has("backhaul")) site.backhaul = table.address("backhaul", kRequired);
  if (site.backhaul && !is_destination(*site.backhaul))
    table.reject("backhaul", "is not an address that relays can send to");
  site.query = table.address("query", site.address_for_relays());
  site.key = read_bytes(table, "key");
  site.key_serial = static_cast<uint32_t>(table.integer("key_serial", 0, 0, UINT32_MAX));
  for (const int64_t id : table.integers("neighbours", 0, kSiteIdMax))
    site.neighbours.push_back(static_cast<SiteId>(id));
  if (table.has("latitude") || table.has("longitude"))
    site.position = {table.number("latitude", 0, -90, 90), table.number("longitude", 0, -180, 180)};
  site.domain = read_domain(table, "domain");
  site.name = table.text("name", "");
  if (const Result<> named = check_site_name(site.name); !named) table.reject("name", named.error().message);
  site.metro = read_domain(table, "metro");
  site.weight = table.number("weight", 1, 0, kWeightMax);
  site.serves_cars = table.boolean("serves_cars", true);
  for (const auto& [key, name] : {std::pair{"host", &site.host}, {"backhaul_host", &site.backhaul_host}}) {
    *name = table.text(key, "");
    if (!is_toml_text(*name)) table.reject(key, "is not a host name");
  }
  return site;
}

// Against the other sites, while they are still in the file's order.
void check_site(const City& city, const Site& site, const TomlTable& table) {
  for (const Site* earlier = city.sites.data(); earlier != &site; ++earlier) {
    if (earlier->id == site.id) table.reject("id", fmt::format("site {} is listed twice", raw(site.id)));
    if (earlier->address == site.address)
      table.reject("address", fmt::format("site {} has it too", raw(earlier->id)));
    else if (earlier->address_for_relays() == site.address_for_relays())
      table.reject(site.backhaul ? "backhaul" : "address",
                   fmt::format("site {} has it too", raw(earlier->id)));
  }
  for (const SiteId neighbour : site.neighbours) {
    if (neighbour == site.id) table.reject("neighbours", "a site is not its own neighbour");
    if (city.find(neighbour) == nullptr)
      table.reject("neighbours", fmt::format("there is no site {}", raw(neighbour)));
    else if (!city.find(neighbour)->serves_cars)
      table.reject("neighbours", fmt::format("site {} serves no cars", raw(neighbour)));
    if (std::ranges::count(site.neighbours, neighbour) > 1)
      table.reject("neighbours", fmt::format("site {} is listed twice", raw(neighbour)));
  }
}

// Each is left out while it has its default, so a fleet that uses none has a file that release 0.5.0 reads.
std::string format_options(const Site& site) {
  std::string text;
  for (const auto& [key, value] : {std::pair{"domain", site.domain},
                                   {"metro", site.metro},
                                   {"backhaul", site.backhaul ? to_string(*site.backhaul) : ""},
                                   {"host", site.host},
                                   {"backhaul_host", site.backhaul_host}}) {
    if (!value.empty()) text += fmt::format("{} = \"{}\"\n", key, value);
  }
  if (!site.name.empty()) text += fmt::format("name = {}\n", toml_quoted(site.name));
  if (site.weight != 1) text += fmt::format("weight = {}\n", site.weight);
  return site.serves_cars ? text : text + "serves_cars = false\n";
}

std::string format_site(const Site& site) {
  std::vector<unsigned> neighbours(site.neighbours.size());
  std::ranges::transform(site.neighbours, neighbours.begin(), raw<SiteId>);
  return fmt::format(
      "\n[[sites]]\nid = {}\naddress = \"{}\"\nquery = \"{}\"\nkey = \"{}\"\nkey_serial = {}\n"
      "neighbours = [{}]\n{}{}",
      raw(site.id), to_string(site.address), to_string(site.query), to_base64(site.key), site.key_serial,
      fmt::join(neighbours, ", "),
      site.position
          ? fmt::format("latitude = {}\nlongitude = {}\n", site.position->latitude, site.position->longitude)
          : "",
      format_options(site));
}

// Their tables are in remarks, so that release 0.5.0 takes them for gone.
std::string format_retired(const std::vector<Site>& sites) {
  std::string text;
  for (const Site& site : sites) {
    text += "\n";
    for (const auto line : absl::StrSplit(format_site(site), '\n', absl::SkipEmpty()))
      text += fmt::format("# {}: {}\n", kRetiredRemark, std::string(line));
  }
  return text;
}

Result<> read_retired(const TomlTable& file, City& city) {
  return file.remarked(kRetiredRemark).and_then([&](const TomlTable& retired) {
    for (const TomlTable& table : retired.tables("sites")) {
      const Site site = read_site(table);
      if (city.find_relay(site.id) == nullptr) city.retired.push_back(site);
    }
    return retired.finish();
  });
}

// Signatures that have been delivered depend on every byte of this.
std::string essence_of(const City& city) {
  std::string text = fmt::format("{} {} {}", city.version, city.homes_per_domain.value_or(0),
                                 to_base64(city.trust.root().key));
  for (const Bytes& record : city.trust.records()) text += to_base64(record);
  if (city.even_placement) text += " even";
  for (const std::vector<Site>* sites : {&city.sites, &city.retired}) {
    for (Site site : *sites) {
      site.query = site.address;
      text += sites == &city.sites ? format_site(site) : format_retired({site});
    }
  }
  return text;
}

std::string signed_part(const City& city) { return "sidelink city 1\n" + essence_of(city); }

Result<City> read_city(const Result<TomlTable>& file) {
  if (!file) return fail(file.error());
  check_format(*file);
  City city;
  city.version = static_cast<uint32_t>(file->integer("version", kRequired, 1, UINT32_MAX));
  if (file->has("homes_per_domain"))
    city.homes_per_domain = file->integer("homes_per_domain", kRequired, 1, 5);
  if (const auto signature = file->remark(kSignatureRemark))
    city.signature = ByteReader(from_base64(*signature)).get_array<sizeof(Signature)>();
  city.even_placement = file->remark(kPlacementRemark) == "even";
  city.history = file->remark(kHistoryRemark).value_or("");
  city.trust = read_trust(file->table("fleet"));
  const std::vector<TomlTable> tables = file->tables("sites");
  if (tables.empty() || tables.size() > kSitesMax)
    file->reject("sites", fmt::format("a city has from 1 to {} sites", kSitesMax));
  for (const TomlTable& table : tables) city.sites.push_back(read_site(table));
  for (size_t i = 0; i < tables.size() && file->ok(); ++i) check_site(city, city.sites[i], tables[i]);
  std::ranges::sort(city.sites, {}, &Site::id);
  return file->finish().and_then([&] { return read_retired(*file, city); }).map([&] {
    return std::move(city);
  });
}

}  // namespace

Result<City> load_city(const std::filesystem::path& path) { return read_city(TomlTable::load(path)); }

Result<City> parse_city(std::string_view text, const std::filesystem::path& name) {
  return read_city(TomlTable::parse(text, name));
}

Result<> save_city(const std::filesystem::path& path, const City& city) {
  std::string text = fmt::format(
      "# A sidelink city. Every relay and car has a copy, and nothing in it is secret.\n{}"
      "format = {}\nversion = {}  # raise it with every change\n{}\n[fleet]\nroot_key = \"{}\"\n"
      "records = [  # signed revocations and fleet key changes, in order\n",
      city.signature ? fmt::format("# {}: {}\n", kSignatureRemark, to_base64(*city.signature)) : "", kFormat,
      city.version,
      city.homes_per_domain ? fmt::format("homes_per_domain = {}\n", *city.homes_per_domain) : "",
      to_base64(city.trust.root().key));
  for (const Bytes& record : city.trust.records()) text += fmt::format("  \"{}\",\n", to_base64(record));
  text += "]\n";
  if (!city.history.empty()) text += fmt::format("\n# {}: {}\n", kHistoryRemark, city.history);
  if (city.even_placement) text += fmt::format("\n# {}: even\n", kPlacementRemark);
  for (const Site& site : city.sites) text += format_site(site);
  return write_file_atomically(path, text + format_retired(city.retired));
}

uint64_t digest_of(const City& city) { return content_hash(bytes_of(essence_of(city))); }

void sign(City& city, const Fleet& fleet) { city.signature = fleet.keys().sign(bytes_of(signed_part(city))); }

bool is_signed(const City& city, const Trust& judge) {
  return city.signature && std::ranges::any_of(judge.keys(), [&](const FleetKey& each) {
           return judge.is_newest(each.key) && verify(each.key, bytes_of(signed_part(city)), *city.signature);
         });
}

Result<Identity> load_identity(const std::filesystem::path& path) {
  const Result<TomlTable> file = load_secret_file(path);
  if (!file) return fail(file.error());
  const Bytes credential = from_base64(file->text("credential", kRequired));
  ByteReader reader(credential);
  Identity identity{get_granted(reader), read_bytes(*file, "exchange_secret"),
                    read_bytes(*file, "signing_secret"), std::nullopt};
  if (!reader.finished()) file->reject("credential", "is damaged");
  if (ExchangeKeys::from_secret(identity.exchange_secret).public_key != identity.credential.exchange_key)
    file->reject("exchange_secret", "does not belong to the credential");
  if (SigningKeys::from_secret(identity.signing_secret).public_key != identity.credential.signing_key)
    file->reject("signing_secret", "does not belong to the credential");
  if (file->has("previous_exchange_secret"))
    identity.previous_exchange = ExchangeKeys::from_secret(read_bytes(*file, "previous_exchange_secret"));
  identity.needs_signed_city = file->remark(kCityRemark).value_or("no") != "no";
  return file->finish().map([&] { return identity; });
}

Result<> save_identity(const std::filesystem::path& path, const Identity& identity) {
  const Credential& credential = identity.credential;
  Bytes bytes;
  ByteWriter writer(bytes);
  put_granted(writer, credential);
  std::string text = fmt::format(
      "# The secret keys of sidelink {} {}, {}.\n"
      "format = {}\ncredential = \"{}\"\nexchange_secret = \"{}\"\nsigning_secret = \"{}\"\n",
      name_of(credential.role), credential.id,
      credential.expiry == WallTime{} ? "which made them itself" : "good until " + date_of(credential.expiry),
      kFormat, to_base64(bytes), to_base64(identity.exchange_secret), to_base64(identity.signing_secret));
  if (identity.previous_exchange)
    text += fmt::format("previous_exchange_secret = \"{}\"\n", to_base64(identity.previous_exchange->secret));
  if (identity.needs_signed_city) text += fmt::format("# {}: yes\n", kCityRemark);
  return write_file_atomically(path, text, FileAccess::kOwnerOnly);
}

Result<Fleet> load_fleet(const std::filesystem::path& path, const Trust& trust) {
  const Result<TomlTable> file = load_secret_file(path);
  if (!file) return fail(file.error());
  const SigningKeys keys = SigningKeys::from_secret(read_bytes(*file, "fleet_secret"));
  if (!trust.is_newest(keys.public_key))
    file->reject("fleet_secret", "is not the newest fleet key of the city file");
  std::optional<RadioKeys> radio;
  if (file->has(kRadioKey)) {
    radio = RadioKeys::unpack(read_bytes<RadioKeys::kPackedBytes>(*file, kRadioKey), kRadioDayMax);
    if (!radio) file->reject(kRadioKey, "is damaged");
  }
  return file->finish().map([&] { return Fleet(keys, trust, radio); });
}

Result<> save_fleet(const std::filesystem::path& path, const Fleet& fleet) {
  std::string text = fmt::format(
      "# The key that admits cars and relays to a sidelink fleet. Keep it off both, and keep a backup.\n"
      "format = {}\nfleet_secret = \"{}\"\n",
      kFormat, to_base64(fleet.keys().secret));
  if (fleet.radio())
    text += fmt::format("{} = \"{}\"\n", kRadioKey, to_base64(fleet.radio()->pack(kRadioDayMax)));
  return write_file_atomically(path, text, FileAccess::kOwnerOnly);
}

std::string date_of(WallTime time) {
  return fmt::format("{:%F}", fmt::gmtime(time.time_since_epoch().count()));
}

}  // namespace sidelink::wire
