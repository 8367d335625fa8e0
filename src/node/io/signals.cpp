// A pipe rather than signalfd, which needs the signals blocked: child processes would inherit that.
#include "node/io/signals.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

#include "base/system_call.h"

namespace sidelink::node {
namespace {

std::array<int, 2> pipe_ends{-1, -1};

void on_signal(int number) {
  const int saved = errno;
  const auto byte = static_cast<uint8_t>(number);
  [[maybe_unused]] const ssize_t written = write(pipe_ends[1], &byte, 1);
  errno = saved;
}

}  // namespace

void block_broken_pipe() {
  sigset_t broken_pipe;
  sigemptyset(&broken_pipe);
  sigaddset(&broken_pipe, SIGPIPE);
  pthread_sigmask(SIG_BLOCK, &broken_pipe, nullptr);
}

Signals::Signals(EventLoop& loop, std::map<int, std::function<void()>> handlers)
    : handlers_(std::move(handlers)), task_(loop, [this] { return deliver(); }) {
  if (pipe_ends[0] < 0)
    require_call(pipe2(pipe_ends.data(), O_NONBLOCK | O_CLOEXEC) == 0, "cannot make a pipe");
  task_.watch(pipe_ends[0]);
  for (const auto& [number, handler] : handlers_) std::signal(number, on_signal);
}

Signals::~Signals() {
  for (const auto& [number, handler] : handlers_) std::signal(number, SIG_DFL);
}

Instant Signals::deliver() {
  for (uint8_t number = 0; read(pipe_ends[0], &number, 1) == 1;)
    if (const auto found = handlers_.find(number); found != handlers_.end()) found->second();
  return kNever;
}

}  // namespace sidelink::node
