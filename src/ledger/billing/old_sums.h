// Release 0.5.0 kept each shard's bytes of each day in bills-seen.txt. Sums cannot be turned into stamps, so
// a shard is compared with them until it has its first stamp. A doubt that 0.5.0 had then outlasts the
// upgrade.
#pragma once

#include <filesystem>

#include "ledger/query/query.h"

namespace sidelink::ledger {

// A user who may not look into the folder has noted nothing there.
bool is_absent(const std::filesystem::path& witness);

class OldSums {
 public:
  static Result<OldSums> load(const std::filesystem::path& path);

  // The first day of which the shard has fewer bytes than were noted. Later adjustments make up a closed one.
  Result<std::optional<Day>> first_short_day(const Layout& layout, Shard shard, const ClosedDays& days,
                                             const AskSite& ask) const;

 private:
  std::map<Day, std::array<uint64_t, kShards>> bytes_;
};

}  // namespace sidelink::ledger
