// For a call that nothing can interrupt, such as one to a disk or a name server.
#pragma once

#include <future>
#include <thread>

namespace sidelink {

// OpenSSL frees a thread's state as that thread ends, and every thread's as the program does. The two must
// not meet, and the program may end as soon as it has its answer.
struct CryptoUser {
  ~CryptoUser();
};

// Runs `work` on a thread that nobody joins. Unlike that of std::async, the future may be dropped without
// waiting, so the work must own all that it uses. If no thread can be started, this throws std::system_error.
template <typename Work>
auto run_detached(Work work) {
  std::packaged_task<decltype(work())()> task([work = std::move(work)]() mutable {
    const CryptoUser user;
    return work();
  });
  auto answer = task.get_future();
  std::thread(std::move(task)).detach();
  return answer;
}

}  // namespace sidelink
