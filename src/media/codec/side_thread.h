// A thread that does one piece of work at a time for another. Starting a thread for each tile would cost a
// tenth of the codec's time.
#pragma once

#include <pthread.h>
#include <sched.h>

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/background.h"

namespace sidelink::media {

class SideThread {
 public:
  // Two that work for one owner at the same time take different halves of the cores that it leaves.
  enum class Cores : uint8_t { kAll, kOneHalf, kOtherHalf };

  explicit SideThread(Cores cores = Cores::kAll) : cores_(cores) {}

  // Work that has not begun when more is offered is dropped, so its owner must be able to do it too.
  void offer(std::function<void()> work) {
    keep_off(sched_getcpu());
    {
      const std::lock_guard lock(mutex_);
      work_ = std::move(work);
    }
    offered_.notify_one();
  }

  // Does work(0) here and work(1) there, or here too if that has not begun by then.
  void share(const std::function<void(size_t)>& work) {
    const std::shared_future<void> aside = std::async(std::launch::deferred, [&work] { work(1); });
    offer([aside] { aside.wait(); });
    std::future<void> here = std::async(std::launch::deferred, [&work] { work(0); });
    here.wait();  // Nothing is thrown until both have ended.
    aside.get();
    here.get();
  }

 private:
  // A kernel that takes sleeping cores for busy, as in a virtual machine, would wake it behind another.
  void keep_off(int core) {
    cpu_set_t cores;
    if (core == std::exchange(avoided_, core) || sched_getaffinity(0, sizeof cores, &cores) != 0) return;
    CPU_CLR(core, &cores);
    if (cores_ != Cores::kAll && CPU_COUNT(&cores) > 1) {
      bool kept = cores_ == Cores::kOneHalf;
      for (int each = 0; each < CPU_SETSIZE; ++each)
        if (CPU_ISSET(each, &cores) && !std::exchange(kept, !kept)) CPU_CLR(each, &cores);
    }
    pthread_setaffinity_np(thread_.native_handle(), sizeof cores, &cores);  // refused if none is left
  }

  void run(const std::stop_token& stop) {
    run_for_frames();
    std::unique_lock lock(mutex_);
    while (offered_.wait(lock, stop, [this] { return work_ != nullptr; })) {
      const std::function<void()> work = std::exchange(work_, nullptr);
      lock.unlock();
      work();
      lock.lock();
    }
  }

  const Cores cores_;
  int avoided_ = -1;
  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::function<void()> work_;
  std::jthread thread_{
      [this](const std::stop_token& stop) { run(stop); }};  // last, so that it is joined first
};

}  // namespace sidelink::media
