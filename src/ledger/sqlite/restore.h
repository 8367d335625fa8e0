// Merges a backup into the folder of a relay that is stopped.
#pragma once

#include <filesystem>
#include <optional>

#include "ledger/homes/layout.h"

namespace sidelink::ledger {

struct Restored {
  size_t rows = 0;
  // The folder's own file, if that was damaged. What could be read of it is merged too.
  std::optional<std::filesystem::path> set_aside;
};

// Takes the rows of that site's shards. It refuses another site's folder, and no other site's relay takes
// this one.
Result<Restored> restore_backup(const std::filesystem::path& backup, const Layout& layout, SiteId site,
                                const std::filesystem::path& folder);

}  // namespace sidelink::ledger
