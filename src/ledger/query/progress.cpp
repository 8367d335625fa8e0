#include "ledger/query/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <mutex>
#include <vector>

namespace sidelink::ledger {
namespace {

std::mutex mutex;
std::vector<Progress*> passes;

}  // namespace

Progress::Progress(const char* doing, const ShardSet& shards) : doing_(doing), total_(shards.count()) {
  const std::scoped_lock lock(mutex);
  passes.push_back(this);
}

Progress::~Progress() {
  const std::scoped_lock lock(mutex);
  std::erase(passes, this);
  if (terminal_ != nullptr) std::fputs("\x1b[K", terminal_);
}

void Progress::show(std::FILE* out, std::chrono::seconds waited) {
  const std::scoped_lock lock(mutex);
  if (passes.empty()) return;
  Progress& last = *passes.back();
  last.terminal_ = isatty(fileno(out)) == 1 ? out : nullptr;
  const std::string line =
      fmt::format("sidelink: {}: {} of {} shards, after {} s{}", last.doing_, last.done_.load(), last.total_,
                  waited.count(), last.terminal_ != nullptr ? "\x1b[K\r" : "\n");
  std::fputs(line.c_str(), out);
}

}  // namespace sidelink::ledger
