#include "ledger/replica/lost_disks.h"

#include <algorithm>

namespace sidelink::ledger {

LostDisks count_lost_disks(std::span<const HomeDisk> homes, bool begun) {
  const auto any = [&](Disk disk) { return std::ranges::count(homes, disk, &HomeDisk::disk) > 0; };
  // Then those who saw an empty disk hold the shard may be just the ones who cannot say so.
  const bool witnesses_missing = any(Disk::kAbsent) || (begun && !any(Disk::kSound) && !any(Disk::kSuspect));
  LostDisks lost;
  size_t count = 0;
  for (const auto& [site, disk] : homes) {
    if (disk == Disk::kSound || disk == Disk::kSuspect || (disk == Disk::kEmpty && !witnesses_missing))
      continue;
    ++count;
    if (disk != Disk::kAbsent) lost.emptied.push_back(site);
  }
  const size_t majority = homes.size() / 2 + 1;
  // They count only if they make a majority with lost disks, which may have been their only witnesses.
  if (count > 0 && count < majority &&
      count + std::ranges::count(homes, Disk::kSuspect, &HomeDisk::disk) >= majority) {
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
