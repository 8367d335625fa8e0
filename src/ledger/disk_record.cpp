#include "ledger/disk_record.h"

namespace sidelink::ledger {

bool Sightings::add(const Sighting& sighting) {
  const auto join = [](Sighting& into, const Sighting& other) {
    const bool news = other.stamp.life > into.stamp.life || (other.shards & ~into.shards).any();
    into = {std::max(into.stamp, other.stamp), into.shards | other.shards};
    return news;
  };
  if (sighting.stamp.life > newest.stamp.life) join(earlier, std::exchange(newest, {}));
  return join(sighting.stamp.life >= newest.stamp.life ? newest : earlier, sighting);
}

Sighting Sightings::before(Incarnation life) const {
  Sighting all;
  for (const Sighting* sighting : {&earlier, &newest}) {
    if (sighting->stamp.life < life)
      all = {std::max(all.stamp, sighting->stamp), all.shards | sighting->shards};
  }
  return all;
}

ShardSet Sightings::lost_by(Incarnation life, const Claim& claim) const {
  const auto [reached, had] = before(life);
  return claim.at_start < reached ? (had | claim.held) & ~claim.regained : had & ~claim.held;
}

void put_stamp(ByteWriter& out, const Stamp& stamp) {
  out.put(stamp.life);
  out.put(stamp.commits);
}

Stamp get_stamp(ByteReader& in) { return {in.get<Incarnation>(), in.get<uint64_t>()}; }

Bytes encode(const DiskRecord& record) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(record.site.value_or(kNoSite));
  put_shards(out, record.held);
  out.put(record.held_since);
  out.put(record.caught_up_in);
  put_shards(out, record.moved);
  put_stamp(out, record.found_at);
  for (const auto& [site, sightings] : record.seen) {
    out.put(site);
    for (const Sighting* sighting : {&sightings.newest, &sightings.earlier}) {
      put_stamp(out, sighting->stamp);
      put_shards(out, sighting->shards);
    }
  }
  return bytes;
}

DiskRecord decode_disk_record(ByteReader in) {
  DiskRecord record{in.get<SiteId>(), get_shards(in), in.get<Incarnation>(), in.get<Incarnation>()};
  record.moved = get_shards(in);
  record.found_at = get_stamp(in);
  if (record.site == kNoSite) record.site.reset();
  while (in.remaining() > 0) {
    const auto site = in.get<SiteId>();
    record.seen[site] = {{get_stamp(in), get_shards(in)}, {get_stamp(in), get_shards(in)}};
  }
  return record;
}

}  // namespace sidelink::ledger
