// The store of a real relay: one SQLite file in the relay's folder, written by a thread of its own.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "ledger/rows/store.h"
#include "ledger/sqlite/fleet_mark.h"

namespace sidelink::ledger {

struct SqliteOptions {
  std::filesystem::path folder;  // made if it is missing
  std::string vfs;               // the SQLite file system to use; empty for the system's
  // Called on the store's thread when poll() has something new. The driver then wakes, and ticks its
  // RelayWithLedger.
  std::function<void()> on_ready;
  Duration read_patience = 20s;  // a file whose reads fail for this long counts as damaged
  Duration write_patience = 5s;  // a disk that takes longer over one batch hangs
  FleetMark fleet{};
  // Damage in the log costs every shard its last entries, so a store that ends folds it for up to this long.
  Duration last_folds{};
};

// With a damaged file or a full disk it opens all the same, and its jobs fail. A folder that is in use, or a
// file that it may not write or that is another fleet's or a newer release's, is an error. Destroying the
// store finishes the jobs that it was given.
Result<std::unique_ptr<Store>> open_sqlite_store(SqliteOptions options);

}  // namespace sidelink::ledger
