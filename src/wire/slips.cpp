#include "wire/slips.h"

#include "wire/credential_record.h"
#include "wire/fields.h"

namespace sidelink::wire {
namespace {

constexpr size_t kBodyBytesMax = kRevocationBytesMax - kRecordBytesMin;
constexpr size_t kRangeBytesMax = 10;
constexpr double kValueSteps = 1000;
constexpr Setting kVersion{255};
constexpr double kDegreeSteps = 1e7;

Bytes signed_part_of_slip(ByteView unsigned_slip) {
  Bytes message;
  ByteWriter out(message);
  out.put_bytes(bytes_of("sidelink slip 1\n"));
  out.put_bytes(unsigned_slip);
  return message;
}

Bytes make_slip(uint32_t version, RecordKind kind, ByteView body, const SigningKeys& fleet) {
  SIDELINK_ASSERT(body.size() <= kBodyBytesMax);
  Bytes slip;
  ByteWriter out(slip);
  out.put(version);
  out.put(kind);
  out.put_bytes(body);
  out.put_bytes(fleet.sign(signed_part_of_slip(slip)));
  return slip;
}

void put_degrees(ByteWriter& out, double degrees) {
  out.put(static_cast<uint32_t>(std::llround((degrees + 180) * kDegreeSteps)));
}

double get_degrees(ByteReader& in) { return in.get<uint32_t>() / kDegreeSteps - 180; }

// Each slip has the same `front`, and as many of the cars as fit.
void add_slips(std::vector<Bytes>& slips, uint32_t rank, RecordKind kind, const Bytes& front,
               std::span<const CarRange> cars, const SigningKeys& fleet) {
  SIDELINK_ASSERT(front.size() + kRangeBytesMax <= kBodyBytesMax);
  while (!cars.empty()) {
    Bytes body = front;
    ByteWriter out(body);
    for (uint32_t from = 0; !cars.empty() && body.size() + kRangeBytesMax <= kBodyBytesMax;
         cars = cars.subspan(1)) {
      out.put_varint(cars[0].first - std::exchange(from, cars[0].last));
      out.put_varint(cars[0].last - cars[0].first);
    }
    slips.push_back(make_slip(rank, kind, body, fleet));
  }
}

std::vector<CarRange> get_cars(ByteReader& in) {
  std::vector<CarRange> cars;
  while (in.ok() && in.remaining() > 0) {
    const auto first = static_cast<uint32_t>((cars.empty() ? 0 : cars.back().last) + in.get_varint());
    cars.push_back({first, static_cast<uint32_t>(first + in.get_varint())});
  }
  return cars;
}

bool is_signed_by(ByteView slip, const PublicKey& key) {
  return verify(key, signed_part_of_slip(slip.first(slip.size() - sizeof(Signature))),
                ByteReader(slip.last(sizeof(Signature))).get_array<sizeof(Signature)>());
}

uint32_t fingerprint_of(const std::vector<Credential>& signers) {
  return signers.empty() ? 0 : ByteReader(signers.back().signature).get<uint32_t>();
}

}  // namespace

std::vector<Bytes> settings_slips(const Settings& values, std::span<const CarRange> cars, uint32_t version,
                                  const SigningKeys& fleet, WallTime date) {
  const auto seconds = static_cast<uint32_t>(date.time_since_epoch() / 1s);
  Bytes front;
  ByteWriter out(front);
  out.put(static_cast<uint8_t>(values.size() + (seconds > 0 ? 1 : 0)));
  if (seconds > 0) {
    out.put(kVersion);
    out.put_varint(version);
  }
  for (const auto& [setting, value] : values) {
    out.put(setting);
    out.put_varint(std::llround(value * kValueSteps));
  }
  std::vector<Bytes> slips;
  add_slips(slips, seconds > 0 ? seconds : version, RecordKind::kSettings, front, cars, fleet);
  return slips;
}

std::vector<Bytes> pool_slips(const Pools& pools, WallTime date, const SigningKeys& fleet) {
  std::vector<Bytes> slips;
  for (const auto& [name, pool] : pools) {
    Bytes front;
    ByteWriter out(front);
    out.put_varint(name.size());
    out.put_bytes(bytes_of(name));
    out.put_varint(pool.limit);
    add_slips(slips, static_cast<uint32_t>(date.time_since_epoch() / 1s), RecordKind::kPool, front, pool.cars,
              fleet);
  }
  return slips;
}

Bytes signer_slip(const Credential& signer) {
  Bytes slip;
  ByteWriter out(slip);
  out.put(uint32_t{0});
  out.put(RecordKind::kSigner);
  put_credential(out, signer);
  return slip;
}

std::optional<Credential> signer_in(ByteView slip) {
  ByteReader in(slip);
  if (in.get<uint32_t>() != 0 || in.get<RecordKind>() != RecordKind::kSigner) return {};
  const Credential signer = get_credential(in);
  return in.finished() ? std::optional(signer) : std::nullopt;
}

bool may_sign_settings(const Credential& signer, WallTime date, const Trust& trust) {
  return signer.role == Role::kOperator && date <= signer.expiry + kExpiryGrace && trust.issued(signer);
}

Bytes site_slip(const Site& site, uint32_t version, const SigningKeys& fleet) {
  Bytes body;
  ByteWriter out(body);
  out.put(site.id);
  out.put_bytes(site.address.ip);
  out.put(site.address.port);
  out.put_bytes(site.key);
  out.put(site.key_serial);
  put_flags(out, site.serves_cars, site.position.has_value());
  if (site.position) {
    put_degrees(out, site.position->latitude);
    put_degrees(out, site.position->longitude);
  }
  for (const SiteId neighbour : site.neighbours) {
    const size_t before = body.size();
    out.put_varint(raw(neighbour));
    if (body.size() > kBodyBytesMax) body.resize(before);
  }
  return make_slip(version, RecordKind::kSite, body, fleet);
}

bool is_slip(ByteView record) {
  return record.size() >= kRecordBytesMin && record.size() <= kRevocationBytesMax &&
         record_kind(record) >= RecordKind::kSettings && record_kind(record) <= RecordKind::kSigner;
}

bool is_signed_slip(ByteView record, const Trust& trust) {
  return is_slip(record) && std::ranges::any_of(trust.keys(), [&](const FleetKey& each) {
           return is_signed_by(record, each.key);
         });
}

bool Slips::add_if_signed(ByteView slip, const Trust& trust) {
  if (!is_slip(slip)) return false;
  if (const auto offered = signer_in(slip)) return may_sign_settings(*offered, {}, trust) && add(slip);
  const bool is_settings = record_kind(slip) == RecordKind::kSettings;
  const auto signer = std::ranges::find_if(signers_, [&](const Credential& each) {
    return is_settings && is_signed_by(slip, each.signing_key) &&
           may_sign_settings(each, WallTime(std::chrono::seconds(record_number(slip))), trust);
  });
  const bool by_operator = signer != signers_.end();
  if (!(by_operator || is_signed_slip(slip, trust)) || !add(slip)) return false;
  if (is_settings) signer_ = by_operator ? std::optional(*signer) : std::nullopt;
  return true;
}

bool Slips::add(ByteView slip) {
  if (!is_slip(slip)) return false;
  if (record_kind(slip) == RecordKind::kSettings) return add_settings(record_number(slip), slip);
  if (record_kind(slip) == RecordKind::kPool) return add_pool(record_number(slip), slip);
  if (const auto signer = signer_in(slip)) return add_signer(*signer);
  return record_kind(slip) == RecordKind::kSite && add_site(record_number(slip), slip);
}

bool Slips::add_settings(uint32_t rank, ByteView slip) {
  ByteReader in(record_body(slip));
  Settings values;
  uint32_t version = rank;
  for (auto count = in.get<uint8_t>(); count > 0; --count) {
    const auto setting = in.get<Setting>();
    const uint64_t steps = in.get_varint();
    if (setting == kVersion) version = static_cast<uint32_t>(steps);
    const auto* rule = std::ranges::find(kSettingRules, setting, &SettingRule::setting);
    const double value = static_cast<double>(steps) / kValueSteps;
    if (rule != kSettingRules.end()) values[rule->setting] = std::clamp(value, rule->min, rule->max);
    if (is_limit(setting)) values[setting] = std::min<double>(value, kLimitMax);
  }
  const std::vector<CarRange> cars = get_cars(in);
  if (!in.ok() || cars.empty() || rank < settings_rank_) return false;
  if (rank > std::exchange(settings_rank_, rank)) {
    settings_version_ = version;
    settings_.clear();
    ranges_.clear();
    pools_.clear();
  }
  if (ranges_.contains(cars.front().last)) return false;
  for (const auto& [first, last] : cars) ranges_[last] = {first, settings_.size()};
  settings_.push_back({std::move(values), {slip.begin(), slip.end()}});
  return true;
}

// Pools follow the settings that they belong to.
bool Slips::add_pool(uint32_t rank, ByteView slip) {
  ByteReader in(record_body(slip));
  const ByteView name = in.get_bytes(in.get_varint());
  const int64_t limit = get_amount(in);
  const std::vector<CarRange> cars = get_cars(in);
  if (!in.ok() || cars.empty() || rank != settings_rank_) return false;
  Pool& pool = pools_[std::string(name.begin(), name.end())];
  if (!pool.cars.empty() && cars.front().first <= pool.cars.back().last) return false;
  pool.limit = limit;
  pool.cars.insert(pool.cars.end(), cars.begin(), cars.end());
  return true;
}

bool Slips::add_signer(const Credential& signer) {
  if (!signers_.empty() && signers_.back() == signer) return false;
  std::erase(signers_, signer);
  signers_.push_back(signer);
  return true;
}

bool Slips::add_site(uint32_t version, ByteView slip) {
  ByteReader in(record_body(slip));
  Site site{.id = in.get<SiteId>(),
            .address = {in.get_array<sizeof(Address::ip)>(), in.get<uint16_t>()},
            .key = in.get_array<sizeof(PublicKey)>(),
            .key_serial = in.get<uint32_t>()};
  bool placed = false;
  get_flags(in, site.serves_cars, placed);
  if (placed) site.position = Position{get_degrees(in), get_degrees(in)};
  while (in.ok() && in.remaining() > 0) site.neighbours.push_back(static_cast<SiteId>(in.get_varint()));
  if (!in.ok() || (sites_.contains(site.id) && sites_.at(site.id).version >= version)) return false;
  site_version_max_ = std::max(site_version_max_, version);
  sites_[site.id] = {version, site, {slip.begin(), slip.end()}};
  return true;
}

std::vector<Bytes> Slips::all() const {
  std::vector<Bytes> slips;
  slips.reserve(settings_.size() + sites_.size());
  if (signer_) slips.push_back(signer_slip(*signer_));
  for (const OfCars& each : settings_) slips.push_back(each.bytes);
  for (const auto& [id, each] : sites_) slips.push_back(each.bytes);
  return slips;
}

const Slips::OfCars* Slips::find(CarId car) const {
  const auto range = ranges_.lower_bound(raw(car));
  return range == ranges_.end() || range->second.first > raw(car) ? nullptr
                                                                  : &settings_[range->second.second];
}

std::optional<Settings> Slips::settings_of(CarId car) const {
  const OfCars* found = find(car);
  return found == nullptr ? std::nullopt : std::optional(found->values);
}

std::optional<double> Slips::value_of(CarId car, Setting setting) const {
  const OfCars* found = find(car);
  if (found == nullptr || !found->values.contains(setting)) return {};
  return found->values.at(setting);
}

bool Slips::has_limits() const {
  return !pools_.empty() || std::ranges::any_of(settings_, [](const OfCars& each) {
    return each.values.contains(Setting::kCarLimit);
  });
}

City Slips::laid_over(City city) const {
  for (const auto& [id, each] : sites_) {
    if (each.version <= city.version) continue;
    const auto place = std::ranges::lower_bound(city.sites, id, {}, &Site::id);
    if (place != city.sites.end() && place->id == id)
      *place = each.site;
    else
      city.sites.insert(place, each.site);
  }
  for (Site& site : city.sites)
    std::erase_if(site.neighbours,
                  [&](SiteId id) { return city.find(id) == nullptr || !city.find(id)->serves_cars; });
  return city;
}

// The car's home comes first, however far away it is.
std::vector<const Slips::OfSite*> Slips::around(const Holdings& held, size_t count) const {
  if (site_version_max_ <= held.city_version) return {};
  std::vector<std::pair<double, SiteId>> nearest;
  for (const auto& [id, each] : sites_) {
    const bool placed = held.position && each.site.position;
    const double metres = placed ? offset_between(*held.position, *each.site.position).length() : HUGE_VAL;
    nearest.emplace_back(id == held.home ? -1 : metres, id);
  }
  count = std::min(count, nearest.size());
  std::ranges::partial_sort(nearest, nearest.begin() + static_cast<ptrdiff_t>(count));
  std::vector<const OfSite*> found;
  for (const auto& [metres, id] : std::span(nearest).first(count)) {
    if (sites_.at(id).version > held.city_version) found.push_back(&sites_.at(id));
  }
  return found;
}

Holdings Slips::holdings(uint32_t city_version, SiteId home, const std::optional<Position>& position) const {
  Holdings held{settings_rank_, city_version, home};
  held.signer = fingerprint_of(signers_);
  if (position) held.position = Holdings::rounded(*position);
  for (const OfSite* each : around(held, Holdings::kSitesMax))
    held.sites.emplace_back(each->site.id, each->version);
  return held;
}

std::optional<Bytes> Slips::news_for(CarId car, const Holdings& held) const {
  if (const OfCars* own = find(car); own != nullptr && settings_rank_ > held.settings_version)
    return !signers_.empty() && held.signer != fingerprint_of(signers_) ? signer_slip(signers_.back())
                                                                        : own->bytes;
  for (const OfSite* each : around(held, kSitesAround)) {
    const auto is_it = [&](const auto& has) {
      return has.first == each->site.id && has.second >= each->version;
    };
    if (std::ranges::none_of(held.sites, is_it)) return each->bytes;
  }
  return {};
}

}  // namespace sidelink::wire
