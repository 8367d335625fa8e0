#include "ledger/query/fibers.h"

#include <sys/mman.h>
#include <ucontext.h>

#include <map>
#include <system_error>
#include <thread>
#include <utility>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/common_interface_defs.h>
#endif
#ifdef __SANITIZE_THREAD__
#include <sanitizer/tsan_interface.h>
#endif

namespace sidelink::ledger {
namespace {

constexpr size_t kStackBytes = 1 << 20;   // of which only those that are touched take memory
constexpr size_t kGuardBytes = 64 << 10;  // a whole number of pages on every processor

// Its threads start when they are needed. They never end, since one that ends while the program exits races
// with OpenSSL's cleaning up.
class Pool {
 public:
  explicit Pool(size_t threads_max) : threads_max_(threads_max) {}

  // Gives false if it has no thread, and the system allows none.
  bool post(std::function<void()> task, Duration after = {}) {
    const std::scoped_lock lock(mutex_);
    if (tasks_.size() >= idle_ && threads_ < threads_max_ && !add_thread() && threads_ == 0) return false;
    tasks_.emplace(std::chrono::steady_clock::now() + after, std::move(task));
    changed_.notify_one();
    return true;
  }

 private:
  bool add_thread() {
    try {
      std::thread([this] { serve(); }).detach();
    } catch (const std::system_error&) {
      return false;
    }
    ++threads_;
    ++idle_;
    return true;
  }

  [[noreturn]] void serve() {
    for (std::unique_lock lock(mutex_);;) {
      changed_.wait(lock, [&] { return !tasks_.empty(); });
      if (const auto due = tasks_.begin()->first; due > std::chrono::steady_clock::now()) {
        changed_.wait_until(lock, due);
        continue;
      }
      std::function<void()> task = std::move(tasks_.extract(tasks_.begin()).mapped());
      --idle_;
      if (!tasks_.empty()) changed_.notify_one();  // this may have been the only one that watched the time
      lock.unlock();
      std::exchange(task, nullptr)();
      lock.lock();
      ++idle_;
    }
  }

  const size_t threads_max_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<std::chrono::steady_clock::time_point, std::function<void()>> tasks_;
  size_t threads_ = 0;
  size_t idle_ = 0;
};

struct Shared {
  Pool running{kFiberThreadsMax};
  Pool blocking{kBlockingThreadsMax};
  std::mutex mutex;
  std::vector<Fiber*> spare;
};

// Like its threads, it outlives the program's statics.
Shared& shared() {
  static auto* const kShared = new Shared;
  return *kShared;
}

// Where a thread or a fiber left off, and what the sanitizers must be told of it.
struct Place {
  ucontext_t registers{};
  const void* stack = nullptr;
  size_t stack_bytes = 0;
  void* race_state = nullptr;
};

void note_arrival([[maybe_unused]] Place* from, [[maybe_unused]] void* frames = nullptr) {
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_finish_switch_fiber(frames, from ? &from->stack : nullptr, from ? &from->stack_bytes : nullptr);
#endif
}

// Gives what note_arrival() needs, once something has jumped back. AddressSanitizer warns of swapcontext().
void* jump(Place& from, const Place& to) {
  void* frames = nullptr;
  volatile bool has_left = false;
  getcontext(&from.registers);
  if (has_left) return frames;
  has_left = true;
#ifdef __SANITIZE_ADDRESS__
  __sanitizer_start_switch_fiber(&frames, to.stack, to.stack_bytes);
#endif
#ifdef __SANITIZE_THREAD__
  from.race_state = __tsan_get_current_fiber();
  __tsan_switch_to_fiber(to.race_state, 0);
#endif
  setcontext(&to.registers);
  std::abort();
}

thread_local Fiber* running_here = nullptr;

// Not inlined, or its caller could go on using the last thread's variable.
[[gnu::noinline]] Fiber* this_fiber() { return *static_cast<Fiber* volatile*>(&running_here); }

}  // namespace

// It does one piece of work after another, and is kept for good.
class Fiber {
 public:
  static Fiber* take() {
    if (const std::scoped_lock lock(shared().mutex); !shared().spare.empty()) {
      Fiber* spare = shared().spare.back();
      shared().spare.pop_back();
      return spare;
    }
    void* memory = mmap(nullptr, kGuardBytes + kStackBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    if (memory == MAP_FAILED) return nullptr;
    if (mprotect(memory, kGuardBytes, PROT_NONE) == 0)
      return new Fiber(static_cast<char*>(memory) + kGuardBytes);
    munmap(memory, kGuardBytes + kStackBytes);
    return nullptr;
  }

  bool begin(std::function<void()> work) {
    work_ = std::move(work);
    if (resume()) return true;
    work_ = nullptr;
    give_back();
    return false;
  }

  bool resume(Duration after = {}) {
    return shared().running.post([this] { run(); }, after);
  }

  // Its thread calls `then` once it has left this stack. That sees to it that the fiber is resumed.
  void suspend(std::function<void()> then) {
    then_ = std::move(then);
    note_arrival(&thread_, jump(own_, thread_));
  }

 private:
  explicit Fiber(void* stack) : own_{.stack = stack, .stack_bytes = kStackBytes} {
    getcontext(&own_.registers);
    own_.registers.uc_stack = {.ss_sp = stack, .ss_flags = 0, .ss_size = kStackBytes};
    makecontext(&own_.registers, &Fiber::live, 0);
#ifdef __SANITIZE_THREAD__
    own_.race_state = __tsan_create_fiber(0);
#endif
  }

  [[noreturn]] static void live() {
    Fiber& self = *this_fiber();
    for (note_arrival(&self.thread_);; self.suspend([&self] { self.give_back(); }))
      std::exchange(self.work_, nullptr)();
  }

  void run() {
    running_here = this;
    note_arrival(nullptr, jump(thread_, own_));
    running_here = nullptr;
    std::exchange(then_, nullptr)();
  }

  void give_back() {
    const std::scoped_lock lock(shared().mutex);
    shared().spare.push_back(this);
  }

  Place own_;
  Place thread_;  // of the one that runs it now
  std::function<void()> work_;
  std::function<void()> then_;
};

bool run_on_a_fiber(std::function<void()> work) {
  Fiber* fiber = Fiber::take();
  return fiber != nullptr && fiber->begin(std::move(work));
}

void block_on(const std::function<void()>& work) {
  Fiber* fiber = this_fiber();
  if (fiber == nullptr) return work();
  std::exception_ptr thrown;
  const auto work_and_resume = [&work, &thrown, fiber] {
    try {
      work();
    } catch (...) {
      thrown = std::current_exception();
    }
    fiber->resume();
  };
  fiber->suspend([work_and_resume] {
    if (!shared().blocking.post(work_and_resume)) work_and_resume();
  });
  if (thrown) std::rethrow_exception(thrown);
}

void pause_for(Duration span) {
  Fiber* fiber = this_fiber();
  if (fiber == nullptr) return std::this_thread::sleep_for(span);
  fiber->suspend([fiber, span] { fiber->resume(span); });
}

void Signal::wait(std::unique_lock<std::mutex>& lock, const std::function<bool()>& done) {
  Fiber* fiber = this_fiber();
  if (fiber == nullptr) return threads_.wait(lock, done);
  for (; !done(); lock.lock()) {
    lock.unlock();
    fiber->suspend([this, fiber, &done, &mutex = *lock.mutex()] {
      const std::scoped_lock again(mutex);
      done() ? void(fiber->resume()) : fibers_.push_back(fiber);
    });
  }
}

void Signal::notify_all() {
  threads_.notify_all();
  for (Fiber* fiber : std::exchange(fibers_, {})) fiber->resume();
}

void Turn::lock() {
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [&] { return !taken_; });
  taken_ = true;
}

void Turn::unlock() {
  const std::scoped_lock lock(mutex_);
  taken_ = false;
  freed_.notify_all();
}

}  // namespace sidelink::ledger
