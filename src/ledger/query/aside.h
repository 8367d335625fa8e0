// Work that waits for a relay, done on another thread meanwhile. A bill asks ten thousand questions like
// that, and starting a thread for each took longer than their round trips. So threads are kept.
#pragma once

#include <functional>
#include <future>
#include <memory>

namespace sidelink::ledger {

// Gives false if there is none, and the system allows no more.
bool run_on_a_spare_thread(std::function<void()> work);

// Unless it is begun `at_once` and finds a thread, the work is done when its result is wanted, or never.
// Work that has begun is waited for.
template <typename Value>
class Aside {
 public:
  Aside(bool at_once, std::function<Value()> work)
      : task_(std::make_shared<std::packaged_task<Value()>>(std::move(work))), result_(task_->get_future()) {
    if (at_once && run_on_a_spare_thread([task = task_] { (*task)(); })) task_.reset();
  }
  Aside(Aside&&) noexcept = default;
  Aside& operator=(Aside&&) = delete;
  ~Aside() {
    if (!task_ && result_.valid()) result_.wait();
  }

  // Only once.
  Value get() {
    if (task_) (*task_)();
    return result_.get();
  }

 private:
  std::shared_ptr<std::packaged_task<Value()>> task_;  // unless a thread has it
  std::future<Value> result_;
};

}  // namespace sidelink::ledger
