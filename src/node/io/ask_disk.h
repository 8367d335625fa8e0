// For what a car reads or writes on its way to showing video. A disk that hangs must not hold that up.
#pragma once

#include "base/detached.h"
#include "base/overdue.h"

namespace sidelink::node {

inline constexpr Duration kDiskPatience = 2s;

inline Overdue& disk_questions() {
  static auto& questions = *new Overdue;  // a car in a library may outlive the static objects
  return questions;
}

template <typename Future>
bool is_answered(const Future& answer) {
  return answer.wait_for(0s) == std::future_status::ready;
}

// A read may fail once and then work. Gives the first result that is `settled`, or else the last.
template <typename Read, typename Settled>
auto read_with_retries(Read read, Settled settled) {
  constexpr int kTries = 3;
  auto result = read();
  for (int tries = 1; tries < kTries && !settled(result); ++tries) result = read();
  return result;
}

// Waits for the answer, but only a moment if an earlier question is still open. The work must own all that it
// uses, since it may be left behind.
template <typename Work>
auto ask_disk(Work work) {
  const Duration patience = disk_questions().within(kDiskPatience / 2) ? kDiskPatience : kDiskPatience / 20;
  auto answer =
      run_detached([work = std::move(work), job = disk_questions().begin("asking the disk")]() mutable {
        const Overdue::Job ending = std::move(job);
        return work();
      });
  answer.wait_for(patience);
  return answer;
}

// The same, where `otherwise` will do in place of a late answer.
template <typename Work, typename T>
T ask_disk(Work work, T otherwise) {
  auto answer = ask_disk(std::move(work));
  return is_answered(answer) ? T(answer.get()) : std::move(otherwise);
}

}  // namespace sidelink::node
