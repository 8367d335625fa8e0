// Counts the cars of the shards that this relay leads. Each shard has one leader, so the relays' counts add
// up to the city's.
#pragma once

#include <map>

#include "ledger/rows/store.h"
#include "node/service/member_config.h"
#include "node/service/metrics.h"

namespace sidelink::node {

struct CarCensus {
  uint64_t expiring = 0;
  std::map<std::string, uint64_t> by_version;  // of those that have been seen
  std::map<uint32_t, uint64_t> by_settings;

  void add_metrics(Metrics& out) const;
};

// It reads the store, and so it blocks.
Result<CarCensus> take_census(const ledger::RowSource& store, const ledger::Layout& layout,
                              const MemberFiles& files, SiteId site, WallTime now);

}  // namespace sidelink::node
