#include "ledger/homes/membership.h"

namespace sidelink::ledger {

Bytes encode_details(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint16_t>(membership.homes.size()));
  for (const SiteId site : membership.homes) out.put(site);
  out.put(uint16_t{0});
  for (const SiteIncarnation& known : membership.incarnations) {
    out.put(known.site);
    out.put(known.incarnation);
  }
  return bytes;
}

bool decode_details(ByteReader& in, Membership& membership) {
  for (auto count = in.get<uint16_t>(); count > 0; --count) membership.homes.push_back(in.get<SiteId>());
  in.get_bytes(in.get<uint16_t>() * sizeof(SiteId));  // the homes before an old release's change
  while (in.remaining() > 1) membership.incarnations.push_back({in.get<SiteId>(), in.get<Incarnation>()});
  return in.remaining() == 0;
}

Bytes encode_moves(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  const DiskRecord& record = membership.record;
  for (const ShardSet& shards : {record.filled, record.outdated, record.owed}) put_shards(out, shards);
  out.put(static_cast<uint16_t>(membership.epochs.size()));
  for (const Epoch& epoch : membership.epochs) put_epoch(out, epoch);
  for (const auto& [shard, promise] : record.promises) {
    out.put(shard);
    put_promise(out, promise);
  }
  return bytes;
}

void decode_moves(ByteReader& in, Membership& membership) {
  DiskRecord& record = membership.record;
  for (ShardSet* shards : {&record.filled, &record.outdated, &record.owed}) *shards = get_shards(in);
  for (auto count = in.get<uint16_t>(); count > 0; --count) membership.epochs.push_back(get_epoch(in));
  while (in.remaining() > 0) {
    const auto shard = in.get<Shard>();
    record.promises[shard] = get_promise(in);
  }
}

void convert_old_record(Membership& membership, SiteId self) {
  DiskRecord& record = membership.record;
  if (record.held.none() || record.caught_up_in != Incarnation{} || membership.sites.empty()) return;
  const Layout layout(membership.sites, membership.homes);
  // Nothing says how far the others had come, so only one that is emptied shows.
  constexpr DiskPosition kLowest{Incarnation{1}};
  for (const auto& [site, life] : membership.incarnations) {
    if (site == self) {
      record.caught_up_in = life;
    } else {
      record.seen[site].add({kLowest, layout.shards_of(site)});
    }
  }
}

}  // namespace sidelink::ledger
