// How many cores this process may keep busy, and how many workers suit them.
#pragma once

#include <filesystem>

namespace sidelink::node {

// By its affinity, and by the quotas of its cgroup and those above it, rounded down. `root` is for tests.
size_t usable_cores(const std::filesystem::path& root = "/");

// One core in eight is left for the ledger and its disk.
constexpr size_t workers_for(size_t cores) { return std::min<size_t>(cores - (cores + 7) / 8, 16); }

}  // namespace sidelink::node
