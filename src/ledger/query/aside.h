// Work that waits for a relay, done on a fiber meanwhile.
#pragma once

#include <memory>
#include <optional>

#include "ledger/query/fibers.h"

namespace sidelink::ledger {

// Unless it is begun `at_once` and finds a fiber, the work is done when its result is wanted, or never.
// Work that has begun is waited for.
template <typename Value>
class Aside {
 public:
  Aside(bool at_once, std::function<Value()> work) : work_(std::move(work)) {
    if (!at_once) return;
    outcome_ = std::make_shared<Outcome>();
    if (!run_on_a_fiber([outcome = outcome_, work = work_] { outcome->make(work); })) outcome_.reset();
  }
  Aside(Aside&&) noexcept = default;
  Aside& operator=(Aside&&) = delete;
  ~Aside() {
    if (outcome_) outcome_->wait();
  }

  // Only once.
  Value get() {
    if (!outcome_) return work_();
    outcome_->wait();
    if (outcome_->thrown) std::rethrow_exception(outcome_->thrown);
    return std::move(*outcome_->value);
  }

 private:
  struct Outcome {
    void make(const std::function<Value()>& work) {
      try {
        value.emplace(work());
      } catch (...) {
        thrown = std::current_exception();
      }
      const std::scoped_lock lock(mutex);
      made = true;
      changed.notify_all();
    }
    void wait() {
      std::unique_lock lock(mutex);
      changed.wait(lock, [&] { return made; });
    }

    std::mutex mutex;
    Signal changed;
    bool made = false;
    std::optional<Value> value;
    std::exception_ptr thrown;
  };

  std::function<Value()> work_;
  std::shared_ptr<Outcome> outcome_;  // if a fiber has the work
};

}  // namespace sidelink::ledger
