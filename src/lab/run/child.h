// A worker process, as its parent holds it. It is this same program, started as `sidelink role worker`.
// It cannot outlive its parent: the kernel kills it when the thread that started it ends, however that
// happens.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "lab/run/control_channel.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

// Where a worker finds its control channel. The descriptors that it was handed follow, in order.
inline constexpr int kChannelDescriptor = 3;

class Child {
 public:
  struct Setup {
    std::string name;       // as `ps` and error messages show it, such as "relay-2"
    ControlMessage orders;  // the first message that it receives
    std::vector<int> descriptors;
    std::function<void(const ControlMessage&)> on_message;
    // It ended by itself. The error says how, unless it finished its work.
    std::function<void(const Result<>&)> on_end;
  };

  // Neither callback may destroy the Child.
  static Result<std::unique_ptr<Child>> start(node::EventLoop& loop, Setup setup);
  ~Child();  // SIGKILL, and waits until it is gone

  void send(const ControlMessage& message) { channel_.send(message); }
  void freeze();
  void await_frozen();  // after freeze(): until every thread has stopped
  void thaw();
  bool ended() const { return pid_ == 0; }

 private:
  Child(node::EventLoop& loop, pid_t pid, ControlChannel channel, Setup setup);
  Instant listen();
  Result<> reap();

  pid_t pid_;
  ControlChannel channel_;
  Setup setup_;
  std::string last_words_;
  node::Task task_;
};

}  // namespace sidelink::lab::run
