// Bounds how much all fibers are reading at once. A read that is over the bound is made alone.
#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "ledger/query/fibers.h"

namespace sidelink::ledger {

class InFlight {
 public:
  explicit InFlight(uint64_t size_max) : size_max_(size_max) {}

  // `work` must not call it again.
  Result<> hold_during(uint64_t size, const std::function<Result<>()>& work) {
    std::unique_lock lock(mutex_);
    freed_.wait(lock, [&] { return size_ == 0 || size_ + size <= size_max_; });
    size_ += size;
    lock.unlock();
    const auto release = [size](InFlight* self) {
      const std::scoped_lock again(self->mutex_);
      self->size_ -= size;
      self->freed_.notify_all();
    };
    const std::unique_ptr<InFlight, decltype(release)> held(this, release);
    return work();
  }

 private:
  const uint64_t size_max_;
  std::mutex mutex_;
  Signal freed_;
  uint64_t size_ = 0;
};

}  // namespace sidelink::ledger
