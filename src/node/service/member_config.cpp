#include "node/service/member_config.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "node/service/clock_monitor.h"
#include "wire/city_file.h"

namespace sidelink::node {

MemberConfig read_member_config(const TomlTable& file, std::optional<Address> http_default) {
  MemberConfig config{.city = file.path("city", TomlTable::kRequired),
                      .identity = file.path("identity", TomlTable::kRequired),
                      .data = file.path("data", TomlTable::kRequired),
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
  return table.has("overhead_bytes") ? table.integer("overhead_bytes", TomlTable::kRequired, 1, 200) : 0;
}

tl::unexpected<Error> blame(const std::optional<TomlTable>& table, std::string_view key, const Error& cause) {
  if (!table) return fail(cause);
  table->reject(key, cause.message);
  return fail(table->finish().error());
}

void log_reload(const Result<>& outcome) {
  if (outcome)
    spdlog::info("reloaded the city file and the identity");
  else
    spdlog::error("not reloaded, so the old files stay in use: {}", outcome.error().message);
}

size_t header_bytes(const wire::City& city) {
  return std::ranges::all_of(city.sites, is_ipv4, &wire::Site::address) ? kIpv4HeaderBytes : kIpv6HeaderBytes;
}

Result<MemberFiles> load_member_files(const MemberConfig& config, wire::Role role, WallTime wall,
                                      const MemberFiles* running) {
  Result<wire::City> city = wire::load_city(config.city);
  if (!city) return fail(city.error());
  Result<wire::Identity> identity = wire::load_identity(config.identity);
  if (!identity) return fail(identity.error());

  const wire::Credential& credential = identity->credential;
  const std::string name = config.identity.string();
  if (credential.role != role)
    return fail("{}: its role is {}, and {} is needed", name, name_of(credential.role), name_of(role));
  if (running != nullptr) {
    if (const uint32_t id = running->identity.credential.id; credential.id != id)
      return fail("{}: is for {} {}, and this is {} {}", name, name_of(role), credential.id, name_of(role),
                  id);
    if (city->trust.root() != running->city->trust.root())
      return fail("{}: is another fleet's city", config.city.string());
    if (city->version < running->city->version)
      return fail("{}: version {} is older than the one in use, {}", config.city.string(), city->version,
                  running->city->version);
  }
  if (city->trust.revoked(role, credential.id, credential.serial))
    return fail("{}: this credential is revoked in {}", name, config.city.string());
  if (wall > credential.expiry + wire::kExpiryGrace)
    return fail("{}: this credential has expired: it lasted until {}, and this machine's clock reads {}",
                name, text_of(credential.expiry), text_of(wall));
  if (!city->trust.accepts(credential, wall))
    return fail("{}: not signed by the fleet of {}", name, config.city.string());
  return MemberFiles{std::make_shared<const wire::City>(std::move(*city)), *identity};
}

}  // namespace sidelink::node
