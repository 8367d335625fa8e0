// Merges a backup into the folder of a relay that is stopped.
#pragma once

#include <filesystem>
#include <optional>

#include "ledger/homes/layout.h"
#include "ledger/sqlite/fleet_mark.h"

namespace sidelink::ledger {

struct RestoreOrder {
  SiteId site{};
  FleetMark fleet{};
  // With none it takes every shard, since no file can say where the shards will be once the relays run.
  // Otherwise it takes these, and any that the folder's own files give the site.
  std::optional<ShardSet> only{};
  bool of_this_fleet = false;  // the operator's word, for a backup that has no mark, or an earlier one
};

struct Restored {
  size_t rows = 0;
  size_t files = 0;  // of closed days, whose rows are not counted
  size_t shards = 0;
  // The folder's own file, if that was damaged. What could be read of it is merged too.
  std::optional<std::filesystem::path> set_aside;
  std::string doubt;  // in which the backup was made
};

// It refuses another fleet's backup, and another fleet's or site's folder. No other site's relay takes this
// one.
Result<Restored> restore_backup(const std::filesystem::path& backup, const std::filesystem::path& folder,
                                const RestoreOrder& order);

}  // namespace sidelink::ledger
