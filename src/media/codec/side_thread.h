// A thread that does one piece of work at a time for another. Starting a thread for each tile would cost a
// tenth of the codec's time.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace sidelink::media {

class SideThread {
 public:
  // Work that has not begun when more is offered is dropped, so its owner must be able to do it too.
  void offer(std::function<void()> work) {
    {
      const std::lock_guard lock(mutex_);
      work_ = std::move(work);
    }
    offered_.notify_one();
  }

 private:
  void run(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (offered_.wait(lock, stop, [this] { return work_ != nullptr; })) {
      const std::function<void()> work = std::exchange(work_, nullptr);
      lock.unlock();
      work();
      lock.lock();
    }
  }

  std::mutex mutex_;
  std::condition_variable_any offered_;
  std::function<void()> work_;
  std::jthread thread_{
      [this](const std::stop_token& stop) { run(stop); }};  // last, so that it is joined first
};

}  // namespace sidelink::media
