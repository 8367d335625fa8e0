// Counts the disks of one shard that may lack what was acknowledged with them. Catching up, `sidelink
// recover`, rebuilding a damaged file and the record of a loss all go by this. docs/development/lost-disks.md
// has its table.
#pragma once

#include <span>
#include <vector>

#include "ledger/homes/shards.h"

namespace sidelink::ledger {

enum class Disk : uint8_t {
  kSound,     // it holds the shard
  kEmpty,     // it does not, and nobody here has seen it do so
  kLost,      // it was seen with more of the shard than it has now
  kAbsent,    // it cannot be asked
  kSuspect,   // it holds the shard, and there is cause to think that it was put back unseen
  kOutdated,  // it is empty, but has an earlier epoch of the shard, and no sign that it was put back
};

struct HomeDisk {
  SiteId site{};
  Disk disk = Disk::kSound;
};

struct LostDisks {
  std::vector<SiteId> emptied;  // those that count, and are not absent
  size_t beyond_cover = 0;      // how many more there are than the ledger covers
  bool majority = false;        // some entry may have been on these alone
};

// `begun` says that a majority of the homes were seen with the shard.
LostDisks count_lost_disks(std::span<const HomeDisk> homes, bool begun = false);

}  // namespace sidelink::ledger
