#include "ledger/homes/disk_record.h"

namespace sidelink::ledger {

namespace {

// Format 5 has room for readings of clocks, and for its own changes of sites.
using Unused = uint64_t;
// No clock gave this reading. It says that the rest of that room holds `unproven`, and each site's flags.
constexpr uint64_t kRoomReused = 0x8888'8888'8888'8888;
constexpr uint64_t kMissed = 1;  // format 8 may also have the flag 2, which means nothing now

Sighting joined(const Sighting& known, const Sighting& other) {
  return {std::max(known.position, other.position), known.shards | other.shards};
}

}  // namespace

bool Sightings::add(const Sighting& sighting) {
  const auto join = [](Sighting& into, const Sighting& other) {
    const bool news = other.position.life > into.position.life || (other.shards & ~into.shards).any();
    into = joined(into, other);
    return news;
  };
  if (sighting.position.life > newest.position.life) join(earlier, std::exchange(newest, {}));
  return join(sighting.position.life >= newest.position.life ? newest : earlier, sighting);
}

Sighting Sightings::before(Incarnation life) const {
  Sighting all;
  for (const Sighting* sighting : {&earlier, &newest}) {
    if (sighting->position.life < life) all = joined(all, *sighting);
  }
  return all;
}

ShardSet Sightings::lost_by(Incarnation life, const Claim& claim) const {
  const auto [reached, had] = before(life);
  return claim.at_start < reached ? (had | claim.held) & ~claim.regained : had & ~claim.held;
}

void put_position(ByteWriter& out, const DiskPosition& position) {
  out.put(position.life);
  out.put(position.commits);
}

DiskPosition get_position(ByteReader& in) { return {in.get<Incarnation>(), in.get<uint64_t>()}; }

Bytes encode(const DiskRecord& record) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(record.site.value_or(kNoSite));
  put_shards(out, record.held);
  out.put(kRoomReused);
  out.put(record.caught_up_in);
  put_shards(out, record.unproven);
  put_position(out, record.found_at);
  for (const auto& [site, sightings] : record.seen) {
    out.put(site);
    for (const Sighting* sighting : {&sightings.newest, &sightings.earlier}) {
      put_position(out, sighting->position);
      put_shards(out, sighting->shards);
    }
  }
  out.put(kNoSite);
  for (const auto& [site, sightings] : record.seen) out.put(sightings.missed ? kMissed : 0);
  out.put(Unused{});
  for (const auto& [site, sightings] : record.seen) put_position(out, sightings.heard);
  for (const Start& start : record.unwitnessed) {
    put_position(out, start.found_at);
    out.put(start.life);
    put_shards(out, start.as_found);
    put_shards(out, start.counted);
  }
  put_position(out, {});
  for (const Incarnation life : record.lives) out.put(life);
  return bytes;
}

DiskRecord decode_disk_record(ByteReader in) {
  DiskRecord record{in.get<SiteId>(), get_shards(in)};
  const bool reused = in.get<uint64_t>() == kRoomReused;
  record.caught_up_in = in.get<Incarnation>();
  if (const ShardSet shards = get_shards(in); reused) record.unproven = shards;
  record.found_at = get_position(in);
  if (record.site == kNoSite) record.site.reset();
  while (in.remaining() > 0) {
    const auto site = in.get<SiteId>();
    if (site == kNoSite) break;
    record.seen[site] = {{get_position(in), get_shards(in)}, {get_position(in), get_shards(in)}};
  }
  for (auto& [site, sightings] : record.seen) {
    const auto flags = in.get<uint64_t>();
    sightings.missed = reused && (flags & kMissed) != 0;
  }
  if (in.remaining() > 0) in.get<Unused>();
  for (auto& [site, sightings] : record.seen)
    sightings.heard = in.remaining() > 0 ? get_position(in) : DiskPosition{};
  while (in.remaining() >= sizeof(DiskPosition)) {
    const DiskPosition found_at = get_position(in);
    if (found_at == DiskPosition{}) break;
    record.unwitnessed.push_back({found_at, in.get<Incarnation>(), get_shards(in), get_shards(in)});
  }
  while (in.remaining() >= sizeof(Incarnation)) record.lives.push_back(in.get<Incarnation>());
  return record;
}

}  // namespace sidelink::ledger
