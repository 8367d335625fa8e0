#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <mutex>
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
    while (workers.size() + 1 < std::min(threads, count)) workers.emplace_back(work_on);
    work_on();
  }
  return outcome;
}

}  // namespace sidelink
