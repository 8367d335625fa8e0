// Asks the other relays for revocations at the moments when a running relay must not go by its own: when it
// wakes from a pause, and before it lets an operator write sites off.
#pragma once

#include "fleet/inquiry.h"

namespace sidelink::node {

class Vigil {
 public:
  // They are called from its thread.
  struct Calls {
    std::function<std::unique_ptr<fleet::Inquiry>()> inquire;
    std::function<void(const wire::Trust&)> take_records;
  };

  explicit Vigil(Calls calls);

  // Any thread may call these. They return once what was heard is in force.
  void await_if_woken();
  bool ask_now();  // whether any peer answered

 private:
  void keep(const std::stop_token& stop);

  const Calls calls_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Instant awake_at_;  // it has missed nothing by a pause up to then
  Instant wanted_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;  // by the last inquiry that has ended
  bool answered_ = false;
  std::jthread thread_;
};

}  // namespace sidelink::node
