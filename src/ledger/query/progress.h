// How far a long pass over the shards has come, for a command to show while its operator waits.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdio>

#include "ledger/homes/shards.h"

namespace sidelink::ledger {

// Any thread may call these.
class Progress {
 public:
  Progress(const char* doing, const ShardSet& shards);
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress();

  void note_shard_done() { ++done_; }

  // Writes a line on the pass of this process that began last, if any goes on. A terminal's line is kept
  // fresh, and goes with its pass.
  static void show(std::FILE* out, std::chrono::seconds waited);

 private:
  const char* doing_;
  const size_t total_;
  std::atomic<size_t> done_ = 0;
  std::FILE* terminal_ = nullptr;  // on which its line stands
};

}  // namespace sidelink::ledger
