// What this process has used so far.
#pragma once

#include <sys/resource.h>

#include <ctime>

namespace sidelink {

inline double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

inline double megabytes_written() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_oublock) * 512 / 1e6;
}

}  // namespace sidelink
