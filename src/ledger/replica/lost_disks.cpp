#include "ledger/replica/lost_disks.h"

#include <algorithm>

namespace sidelink::ledger {

LostDisks count_lost_disks(std::span<const HomeDisk> now, std::span<const HomeDisk> before, bool begun) {
  const auto any = [&](Disk disk) {
    return std::ranges::count(now, disk, &HomeDisk::disk) +
               std::ranges::count(before, disk, &HomeDisk::disk) >
           0;
  };
  // Then those who saw an empty disk hold the shard may be just the ones who cannot say so.
  const bool witnesses_missing = any(Disk::kAbsent) || (begun && !any(Disk::kSound));
  const auto counts = [&](const HomeDisk& home) {
    const bool newcomer = !before.empty() && std::ranges::count(before, home.site, &HomeDisk::site) == 0;
    return home.disk == Disk::kEmpty ? witnesses_missing && !newcomer : home.disk != Disk::kSound;
  };

  LostDisks lost;
  // An entry was acknowledged by a majority of one of the two.
  for (const size_t which : {0, 1}) {
    const std::span<const HomeDisk> homes = which == 0 ? now : before;
    if (homes.empty()) continue;
    const size_t count = std::ranges::count_if(homes, counts);
    const size_t size = std::min(homes.size(), kHomesMax);
    const size_t majority = size / 2 + 1;
    const size_t beyond = count - std::min(count, size - majority);
    lost.beyond_cover = std::max(lost.beyond_cover, beyond);
    lost.wanted_back[which].count = beyond;
    lost.majority |= count >= majority;
    for (const HomeDisk& home : homes) {
      if (home.disk == Disk::kAbsent) lost.wanted_back[which].of.push_back(home.site);
      if (counts(home) && home.disk != Disk::kAbsent && std::ranges::count(lost.emptied, home.site) == 0)
        lost.emptied.push_back(home.site);
    }
  }
  return lost;
}

}  // namespace sidelink::ledger
