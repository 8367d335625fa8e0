// A bill has two thousand questions under way at once, each asked by plain code that waits for its answer.
// That code runs on fibers: stacks that share a few threads, and give theirs up while they wait.
//
// So what may run on a fiber waits for other fibers and for relays only by the means that are here, and holds
// no std::mutex meanwhile. It may then go on on another thread. All of these work on an ordinary thread too.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <vector>

#include "base/time.h"

namespace sidelink::ledger {

inline constexpr size_t kFiberThreadsMax = 16;
inline constexpr size_t kBlockingThreadsMax = 64;

// Gives false if the system allows no thread or stack for it. The work must not throw.
bool run_on_a_fiber(std::function<void()> work);

// Does work that waits in a system call. A fiber leaves that to a thread that runs no fibers.
void block_on(const std::function<void()>& work);
void pause_for(Duration span);

class Fiber;

// A condition variable. Its mutex is held for every call.
class Signal {
 public:
  void wait(std::unique_lock<std::mutex>& lock, const std::function<bool()>& done);
  void notify_all();

 private:
  std::condition_variable threads_;
  std::vector<Fiber*> fibers_;
};

// A mutex that may be held while its holder waits.
class Turn {
 public:
  void lock();
  void unlock();

 private:
  std::mutex mutex_;
  Signal freed_;
  bool taken_ = false;
};

}  // namespace sidelink::ledger
