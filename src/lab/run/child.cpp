#include "lab/run/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>

namespace sidelink::lab::run {
namespace {

constexpr int kExitNoProgram = 127;

// Between fork and exec, where only system calls are safe.
[[noreturn]] void become_worker(pid_t parent, std::vector<int>& descriptors, const char* const* arguments) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(kExitNoProgram);
  setpgid(0, 0);  // Ctrl-C goes to the supervisor alone, which then stops the others in order
  signal(SIGTTOU, SIG_IGN);
  const int end = kChannelDescriptor + static_cast<int>(descriptors.size());
  for (int& descriptor : descriptors) descriptor = fcntl(descriptor, F_DUPFD, end);
  for (size_t i = 0; i < descriptors.size(); ++i)
    dup2(descriptors[i], kChannelDescriptor + static_cast<int>(i));
  closefrom(end);
  execv("/proc/self/exe", const_cast<char* const*>(arguments));
  _exit(kExitNoProgram);
}

}  // namespace

Result<std::unique_ptr<Child>> Child::start(node::EventLoop& loop, Setup setup) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    return fail("cannot start {}: {}", setup.name, last_error());
  ControlChannel ours{Descriptor(ends[0])};
  ours.send(setup.orders);  // waiting for it when it starts
  const Descriptor theirs(ends[1]);
  std::vector<int> descriptors{theirs.get()};
  descriptors.insert(descriptors.end(), setup.descriptors.begin(), setup.descriptors.end());
  const std::array<const char*, 5> arguments{"sidelink", "role", "worker", setup.name.c_str(), nullptr};

  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid < 0) return fail("cannot start {}: {}", setup.name, last_error());
  if (pid == 0) become_worker(parent, descriptors, arguments.data());
  return std::unique_ptr<Child>(new Child(loop, pid, std::move(ours), std::move(setup)));
}

Child::Child(node::EventLoop& loop, pid_t pid, ControlChannel channel, Setup setup)
    : pid_(pid),
      channel_(std::move(channel)),
      setup_(std::move(setup)),
      task_(loop, [this] { return listen(); }) {
  task_.watch(channel_.descriptor());
}

Child::~Child() {
  if (ended()) return;
  kill(pid_, SIGKILL);
  (void)reap();
}

void Child::freeze() {
  if (!ended()) kill(pid_, SIGSTOP);
}

void Child::await_frozen() {
  if (ended()) return;
  siginfo_t info{};
  while (waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT) != 0 && errno == EINTR) continue;
}

void Child::thaw() {
  if (!ended()) kill(pid_, SIGCONT);
}

Instant Child::listen() {
  if (ended()) return kNever;
  while (const auto message = channel_.receive()) {
    if (message->contains("error"))
      last_words_ = message->at("error");
    else if (setup_.on_message)
      setup_.on_message(*message);
  }
  if (channel_.closed()) {
    task_.unwatch(channel_.descriptor());
    setup_.on_end(reap());
  }
  return kNever;
}

Result<> Child::reap() {
  int status = 0;
  while (waitpid(pid_, &status, 0) < 0 && errno == EINTR) continue;
  pid_ = 0;
  if (!last_words_.empty()) return fail("{}: {}", setup_.name, last_words_);
  if (WIFSIGNALED(status)) return fail("{} died: {}", setup_.name, strsignal(WTERMSIG(status)));
  if (WEXITSTATUS(status) != 0) return fail("{} exited with code {}", setup_.name, WEXITSTATUS(status));
  return {};
}

}  // namespace sidelink::lab::run
