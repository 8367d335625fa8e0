#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>
#include <vector>

namespace sidelink {

Result<> for_each_index(size_t count, size_t threads, const std::function<Result<>(size_t)>& work) {
  std::atomic<size_t> next = 0;
  std::mutex mutex;
  Result<> outcome;
  const auto work_on = [&] {
    for (size_t index = next++; index < count; index = next++) {
      Result<> done = work(index);
      const std::scoped_lock lock(mutex);
      if (outcome) outcome = std::move(done);
      if (!outcome) return;
    }
  };
  {
    std::vector<std::jthread> workers;
    const auto add_worker = [&] {
      try {
        workers.emplace_back(work_on);
        return true;
      } catch (const std::system_error&) {
        return false;  // under a limit on threads, those that there are do it all
      }
    };
    while (workers.size() + 1 < std::min(threads, count) && add_worker()) {
    }
    work_on();
  }
  return outcome;
}

}  // namespace sidelink
