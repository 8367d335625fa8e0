// One thread's scheduler. It runs a task when one of its descriptors is readable, or its wake-up has come.
// Any number of cars and relays may share a loop. All instants here are on the system clock.
// Making a loop or watching a descriptor throws std::system_error if the kernel refuses. If a task or posted
// work throws one, it is logged and the loop goes on. Such a task runs again in a moment.
#pragma once

#include <functional>
#include <memory>

#include "base/time.h"

namespace sidelink::node {

class EventLoop {
 public:
  EventLoop();
  ~EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Until stop() is called, or `until` has come.
  void run(Instant until = kNever);

  // The only three that another thread may call. Work runs in order, and never beside a task or other work.
  void stop();
  void post(std::function<void()> work);
  // As post(), for a frame's way. If the loop is waiting, the caller stands in for it and does the work,
  // which saves waking it. The loop waits for the caller meanwhile, so a thread of low priority must not use
  // this.
  void dispatch(std::function<void()> work);

 private:
  friend class Task;
  struct State;
  std::unique_ptr<State> state_;
};

// A recurring piece of work, which first runs on the loop's next turn. `cycle` does a bounded amount and
// returns when it next wants to run: kNever for only on input, or a past instant for once the others have had
// their turn. It may destroy other tasks, but not its own. The loop must outlive its tasks.
class Task {
 public:
  Task(EventLoop& loop, std::function<Instant()> cycle);
  ~Task();
  Task(const Task&) = delete;
  Task& operator=(const Task&) = delete;

  // Also runs for as long as `descriptor` is readable. Negative descriptors are ignored.
  void watch(int descriptor);
  void watch_for_room(int descriptor);  // runs each time that it becomes writable, or loses its reader
  void unwatch(int descriptor);

  // Runs no later than this.
  void wake(Instant at = kLongAgo);

 private:
  friend class EventLoop;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::node
