#include "node/relay/cores.h"

#include <sched.h>

#include <algorithm>
#include <cmath>
#include <fstream>

namespace sidelink::node {
namespace {

// Version 2 has both numbers in one file, and says "max" for none. Version 1 says -1.
double quota_of(const std::filesystem::path& group) {
  int64_t quota = 0, period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? static_cast<double>(quota) / static_cast<double>(period) : INFINITY;
}

}  // namespace

std::optional<double> cpu_quota(const std::filesystem::path& root) {
  double cores = INFINITY;
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string number, controllers, name; std::getline(groups, number, ':') &&
                                              std::getline(groups, controllers, ':') &&
                                              std::getline(groups, name);) {
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    cores = std::min(cores, quota_of(group));
    for (const auto& part : std::filesystem::path(name).relative_path())
      cores = std::min(cores, quota_of(group /= part));
  }
  return std::isinf(cores) ? std::nullopt : std::optional(cores);
}

size_t usable_cores(const std::filesystem::path& root) {
  cpu_set_t allowed;
  const double cores =
      sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
  return static_cast<size_t>(std::clamp(cpu_quota(root).value_or(cores), 1.0, cores));
}

}  // namespace sidelink::node
