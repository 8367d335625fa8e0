// Counts the disks of one shard that may lack what was acknowledged with them. Catching up, `sidelink
// recover`, rebuilding a damaged file and the record of a loss all go by this. docs/development/lost-disks.md
// has its table.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "ledger/homes/shards.h"

namespace sidelink::ledger {

enum class Disk : uint8_t {
  kSound,   // it holds the shard
  kEmpty,   // it does not, and nobody here has seen it do so
  kLost,    // it was seen with more of the shard than it has now. A retired site's has nothing now
  kAbsent,  // it cannot be asked
};

struct HomeDisk {
  SiteId site{};
  Disk disk = Disk::kSound;
};

// So many of these absent disks bring some homes within the cover.
struct WantedBack {
  size_t count = 0;
  std::vector<SiteId> of;
};

struct LostDisks {
  std::vector<SiteId> emptied;            // those that count, and are not absent
  size_t beyond_cover = 0;                // how many more there are than the ledger covers
  bool majority = false;                  // some entry may have been on these alone
  std::array<WantedBack, 2> wanted_back;  // for the present homes, and the earlier ones
};

// `before` has the shard's homes before a change that it has yet to get through, if there is one. `begun`
// says that a majority of its homes were seen with it.
LostDisks count_lost_disks(std::span<const HomeDisk> now, std::span<const HomeDisk> before = {},
                           bool begun = false);

}  // namespace sidelink::ledger
