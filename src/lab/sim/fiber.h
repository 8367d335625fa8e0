// Runs blocking code by turns with its caller, on a stack of its own but on the same thread. A thread could
// do the same, but each turn would wait for the scheduler, and every allocation of the process would take a
// lock.
#pragma once

#include <ucontext.h>

#include <functional>
#include <memory>

namespace sidelink::lab::sim {

class Fiber {
 public:
  explicit Fiber(std::function<void()> work);
  ~Fiber();  // the work must have ended, or never begun
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  void resume();  // runs the work until it yields or ends
  void yield();   // for the work: gives the turn back

 private:
  static void enter();

  std::function<void()> work_;
  void* stack_;
  bool under_way_ = false;
  ucontext_t own_{};
  ucontext_t callers_{};
};

}  // namespace sidelink::lab::sim
