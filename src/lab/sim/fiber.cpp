#include "lab/sim/fiber.h"

#include <sys/mman.h>

#include "base/result.h"

namespace sidelink::lab::sim {
namespace {

constexpr size_t kStackBytes = 1 << 20;
constexpr size_t kGuardBytes = 64 << 10;  // at its far end, so that an overflow crashes

thread_local Fiber* resumed;  // makecontext() cannot pass a pointer

}  // namespace

Fiber::Fiber(std::function<void()> work)
    : work_(std::move(work)),
      stack_(mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1,
                  0)) {
  SIDELINK_ASSERT(stack_ != MAP_FAILED && mprotect(stack_, kGuardBytes, PROT_NONE) == 0 &&
                  getcontext(&own_) == 0);
  own_.uc_stack = {.ss_sp = stack_, .ss_size = kStackBytes};
  own_.uc_link = &callers_;
  makecontext(&own_, enter, 0);
}

Fiber::~Fiber() {
  SIDELINK_ASSERT(!under_way_);
  munmap(stack_, kStackBytes);
}

void Fiber::enter() {
  Fiber& fiber = *resumed;
  fiber.under_way_ = true;
  fiber.work_();
  fiber.under_way_ = false;
}

void Fiber::resume() {
  resumed = this;
  SIDELINK_ASSERT(swapcontext(&callers_, &own_) == 0);
}

void Fiber::yield() { SIDELINK_ASSERT(swapcontext(&own_, &callers_) == 0); }

}  // namespace sidelink::lab::sim
