// A disk that can be slow, fill up or lose power under a real relay process. It is an SQLite file system on
// top of the real one: before each write it notes in a side file what the write replaces, and a sync clears
// the notes. So after SIGKILL the folder is the `kept` disk, and cut_power() makes it the `power_loss` one.
// For `old`, copy the folder while the process is stopped.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"
#include "base/time.h"

namespace sidelink::lab {

// Must outlive the store that uses it. Any thread may switch the faults.
class FaultyDisk {
 public:
  FaultyDisk();
  ~FaultyDisk();

  const std::string& vfs() const;  // for ledger::SqliteOptions

  void set_sync_extra(Duration extra);
  void set_full(bool full);
  // As on Linux, what a failed sync did not save can still be read, and no later sync saves it.
  void set_syncs_failing(bool of_log, bool of_database);
  // Syncs do nothing, as if the store never asked for them. It shows that a power loss then loses entries.
  void set_syncs_ignored(bool ignored);

  struct State;

 private:
  std::unique_ptr<State> state_;
};

// Takes back every write that was not synced. The process that used the folder must be dead.
Result<> cut_power(const std::filesystem::path& folder);

}  // namespace sidelink::lab
