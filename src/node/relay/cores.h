// How many cores this process may keep busy, and how many workers suit them.
#pragma once

#include <filesystem>
#include <optional>

namespace sidelink::node {

// In cores: the tightest of its cgroup and those above it. `root` is for tests.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");
// By that and its affinity, rounded down.
size_t usable_cores(const std::filesystem::path& root = "/");

// One core in eight is left for the ledger and its disk.
constexpr size_t workers_for(size_t cores) { return std::min<size_t>(cores - (cores + 7) / 8, 16); }

}  // namespace sidelink::node
