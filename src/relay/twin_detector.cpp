#include "relay/twin_detector.h"

#include <algorithm>

namespace sidelink::relay {
namespace {

constexpr size_t kProcessesMax = 4;
constexpr int kReturnsOfTwins = 4;

// Late datagrams from before a restart come in one burst, so returns this close together count as one.
constexpr Duration kReturnGapMin = 100ms;

constexpr Duration kReturnGapMax = 10s;

}  // namespace

void TwinDetector::note(SiteId site, WriterId process, const Address& from, Instant now) {
  auto& [processes, returns, returned] = sites_[site];
  if (!processes.empty() && processes.back().name == process) return;
  const bool known = std::erase_if(processes, [&](const Process& each) { return each.name == process; }) > 0;
  if (processes.size() == kProcessesMax) processes.erase(processes.begin());
  processes.push_back({process, from});
  if (!known || now - returned < kReturnGapMin) return;
  returns = now - returned > kReturnGapMax ? 1 : std::min(returns + 1, kReturnsOfTwins);
  returned = now;
}

std::vector<Twins> TwinDetector::twins(Instant now) const {
  std::vector<Twins> found;
  for (const auto& [id, site] : sites_) {
    if (site.returns < kReturnsOfTwins || now - site.returned > kReturnGapMax) continue;
    found.push_back({id, site.processes.rbegin()[1].from, site.processes.back().from});
  }
  return found;
}

}  // namespace sidelink::relay
