#include "cli/progress_line.h"

#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/time.h"
#include "ledger/query/progress.h"

namespace sidelink::cli {
namespace {

void show(const std::stop_token& stop) {
  const std::chrono::seconds gap = isatty(STDERR_FILENO) == 1 ? 1s : 30s;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  for (std::chrono::seconds waited = gap;; waited += gap) {
    std::condition_variable_any().wait_for(lock, stop, gap, [] { return false; });
    if (stop.stop_requested()) return;
    ledger::Progress::show(stderr, waited);
  }
}

}  // namespace

ProgressLine::ProgressLine() {
  try {
    thread_ = std::jthread(show);
  } catch (const std::system_error&) {
    return;  // under a limit on threads, the work needs them more
  }
}

}  // namespace sidelink::cli
