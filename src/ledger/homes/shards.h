// Cars are hashed to shards, each of which a few relays keep.
#pragma once

#include <bitset>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/random.h"

namespace sidelink::ledger {

inline constexpr size_t kShards = 256;
inline constexpr size_t kHomesMax = 5;

using Shard = uint8_t;
using ShardSet = std::bitset<kShards>;

constexpr Shard shard_of(CarId car) { return static_cast<Shard>(mix(raw(car))); }

inline void put_shards(ByteWriter& out, const ShardSet& shards) {
  const ShardSet mask(UINT64_MAX);
  for (size_t at = 0; at < kShards; at += 64) out.put(uint64_t{(shards >> at & mask).to_ullong()});
}

inline ShardSet get_shards(ByteReader& in) {
  ShardSet shards;
  for (size_t at = 0; at < kShards; at += 64) shards |= ShardSet(in.get<uint64_t>()) << at;
  return shards;
}

}  // namespace sidelink::ledger
