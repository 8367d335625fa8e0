#include "wire/concerns.h"

#include "wire/city.h"
#include "wire/fields.h"

namespace sidelink::wire {
namespace {

constexpr int kRoleBits = 2;

uint32_t narrowed(ByteReader& in, uint64_t value) {
  if (value > UINT32_MAX) in.reject();
  return static_cast<uint32_t>(value);
}

size_t get_count(ByteReader& in, size_t most) {
  const auto count = in.get<uint8_t>();
  if (count > most) in.reject();
  return in.ok() ? count : 0;
}

constexpr double kDegreeSteps = 100;

uint16_t steps_of(double degrees) {
  return static_cast<uint16_t>(std::lround((degrees + 180) * kDegreeSteps));
}
double degrees_of(uint16_t steps) { return steps / kDegreeSteps - 180; }

void put_holdings(ByteWriter& out, const Holdings& held) {
  out.put_varint(held.settings_version);
  out.put_varint(held.city_version);
  out.put(held.home);
  put_flags(out, held.position.has_value(), held.signer != 0, held.month.has_value());
  if (held.signer != 0) out.put(held.signer);
  if (held.month) put_wish(out, *held.month);
  if (held.position) {
    out.put(steps_of(held.position->latitude));
    out.put(steps_of(held.position->longitude));
  }
  out.put(static_cast<uint8_t>(held.sites.size()));
  for (const auto& [site, version] : held.sites) {
    out.put(site);
    out.put_varint(version);
  }
  if (held.placement) out.put(*held.placement);
}

Holdings get_holdings(ByteReader& in) {
  Holdings held{narrowed(in, in.get_varint()), narrowed(in, in.get_varint()), in.get<SiteId>()};
  bool placed = false;
  bool has_signer = false;
  bool has_month = false;
  get_flags(in, placed, has_signer, has_month);
  if (has_signer) held.signer = in.get<uint32_t>();
  if (has_month) held.month = get_wish(in);
  if (placed) held.position = Position{degrees_of(in.get<uint16_t>()), degrees_of(in.get<uint16_t>())};
  held.sites.resize(get_count(in, Holdings::kSitesMax));
  for (auto& each : held.sites) each = {in.get<SiteId>(), narrowed(in, in.get_varint())};
  if (in.remaining() >= sizeof(uint32_t)) held.placement = in.get<uint32_t>();
  return held;
}

}  // namespace

Position Holdings::rounded(const Position& position) {
  return {degrees_of(steps_of(position.latitude)), degrees_of(steps_of(position.longitude))};
}

uint32_t placement_digest(const City& city) {
  uint64_t digest = mix(2 * city.homes_per_domain.value_or(0) + (city.even_placement ? 1 : 0));
  const auto add = [&](uint64_t value) { digest = mix(digest ^ value); };
  for (const Site& site : city.sites) {
    add(raw(site.id));
    add(site.key_serial);  // a number can be used again
    add(std::lround(site.weight / kWeightStep));
    for (const char letter : site.domain + '\n' + site.metro) add(static_cast<uint8_t>(letter));
  }
  for (const Site& site : city.retired) add(raw(site.id));
  return static_cast<uint32_t>(digest);
}

void put_concerns(ByteWriter& out, const Concerns& concerns) {
  out.put(static_cast<uint8_t>(concerns.members.size()));
  for (const auto& [role, id, serial] : concerns.members) {
    out.put_varint(uint64_t{id} << kRoleBits | static_cast<uint8_t>(role));
    out.put_varint(serial);
  }
  out.put(static_cast<uint8_t>(concerns.key_records.size()));
  for (const uint32_t fingerprint : concerns.key_records) out.put(fingerprint);
  out.put_varint(concerns.key_records_after);
  if (concerns.holdings) put_holdings(out, *concerns.holdings);
}

Concerns get_concerns(ByteReader& in) {
  Concerns concerns;
  concerns.members.resize(get_count(in, Concerns::kMembersMax));
  for (Concerns::Member& member : concerns.members) {
    const uint64_t name = in.get_varint();
    member = {static_cast<Role>(name % (1 << kRoleBits)), narrowed(in, name >> kRoleBits),
              narrowed(in, in.get_varint())};
  }
  concerns.key_records.resize(get_count(in, Concerns::kKeyRecordsMax));
  for (uint32_t& fingerprint : concerns.key_records) fingerprint = in.get<uint32_t>();
  concerns.key_records_after = narrowed(in, in.get_varint());
  ByteReader rest = in;  // between cars, it is padding
  if (Holdings held = get_holdings(rest); rest.ok()) concerns.holdings = std::move(held);
  return concerns;
}

}  // namespace sidelink::wire
