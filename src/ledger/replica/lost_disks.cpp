#include "ledger/replica/lost_disks.h"

#include <algorithm>

namespace sidelink::ledger {

LostDisks count_lost_disks(std::span<const HomeDisk> homes, bool begun) {
  const auto number_of = [&](Disk disk) {
    return static_cast<size_t>(std::ranges::count(homes, disk, &HomeDisk::disk));
  };
  const size_t majority = homes.size() / 2 + 1;
  const size_t holders = number_of(Disk::kSound) + number_of(Disk::kSuspect);
  // Then those who saw an empty disk hold the shard may be just the ones who cannot say so.
  const bool witnesses_missing = number_of(Disk::kAbsent) > 0 || (begun && holders == 0);
  // Then no home can have caught up in this epoch without one of the holders.
  const bool holders_saw_all = holders > 0 && holders + majority >= homes.size();
  const auto counts = [&](Disk disk) {
    return disk == Disk::kLost || disk == Disk::kAbsent ||
           (witnesses_missing && (disk == Disk::kEmpty || (disk == Disk::kOutdated && !holders_saw_all)));
  };
  LostDisks lost;
  size_t count = 0;
  for (const auto& [site, disk] : homes) {
    if (!counts(disk)) continue;
    ++count;
    if (disk != Disk::kAbsent) lost.emptied.push_back(site);
  }
  // They count only if they make a majority with lost disks, which may have been their only witnesses.
  if (count > 0 && count < majority && count + number_of(Disk::kSuspect) >= majority) {
    count = majority;
    for (const auto& [site, disk] : homes) {
      if (disk == Disk::kSuspect) lost.emptied.push_back(site);
    }
  }
  lost.beyond_cover = count - std::min(count, homes.size() - majority);
  lost.majority = count >= majority;
  return lost;
}

}  // namespace sidelink::ledger
