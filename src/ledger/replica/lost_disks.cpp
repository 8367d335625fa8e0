#include "ledger/replica/lost_disks.h"

#include <algorithm>
#include <set>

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

  std::set<SiteId> absent;
  for (const std::span<const HomeDisk> homes : {now, before}) {
    for (const HomeDisk& home : homes) {
      if (home.disk == Disk::kAbsent) absent.insert(home.site);
    }
  }

  LostDisks lost;
  // An entry was acknowledged by a majority of one of the two.
  for (const std::span<const HomeDisk> homes : {now, before}) {
    if (homes.empty()) continue;
    const size_t count = std::ranges::count_if(homes, counts);
    const size_t size = std::min(homes.size(), kHomesMax);
    const size_t majority = size / 2 + 1;
    const size_t beyond = count - std::min(count, size - majority);
    lost.beyond_cover = std::max(lost.beyond_cover, beyond);
    // The first to return may be those that are not among these homes.
    const size_t others = absent.size() - std::ranges::count(homes, Disk::kAbsent, &HomeDisk::disk);
    if (beyond > 0) lost.wanted_back = std::max(lost.wanted_back, beyond + others);
    lost.majority |= count >= majority;
    for (const HomeDisk& home : homes) {
      if (counts(home) && home.disk != Disk::kAbsent && std::ranges::count(lost.emptied, home.site) == 0)
        lost.emptied.push_back(home.site);
    }
  }
  return lost;
}

}  // namespace sidelink::ledger
