// How many cores this process may keep busy, and how many workers suit them.
#pragma once

#include <sched.h>

#include <filesystem>
#include <optional>

namespace sidelink::node {

// By its affinity, and by the quotas of its cgroup and those above it, rounded down. `root` is for tests.
size_t usable_cores(const std::filesystem::path& root = "/");

// One core in eight is left for the ledger and its disk.
constexpr size_t ledgers_cores(size_t cores) { return (cores + 7) / 8; }
constexpr size_t workers_for(size_t cores) { return std::min<size_t>(cores - ledgers_cores(cores), 16); }

// A worker that polls never leaves its core idle, so a ledger's thread that wakes may take that core, and
// hold repairs up for milliseconds. A busy relay therefore keeps the two kinds apart.
struct CoreSplit {
  // Nothing if no core is to spare, or if so many are that the kernel finds an idle one.
  static std::optional<CoreSplit> of(const cpu_set_t& all, size_t workers);

  cpu_set_t all{};
  cpu_set_t workers{};
  cpu_set_t ledger{};
};

cpu_set_t cores_of(pid_t thread);      // 0 is the caller
void keep_to(const cpu_set_t& cores);  // the calling thread. The kernel may refuse, which only costs latency

}  // namespace sidelink::node
