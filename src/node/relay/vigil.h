// Asks the other relays for revocations at the moments when a running relay must not go by its own: when it
// wakes from a pause, and before it lets an operator write sites off.
#pragma once

#include <deque>

#include "fleet/inquiry.h"
#include "node/relay/pauses.h"

namespace sidelink::node {

class Vigil {
 public:
  struct Calls {
    std::function<std::unique_ptr<fleet::Inquiry>()> inquire;
    std::function<void(const wire::Trust&)> take_records;
    std::function<void()> on_long_pause;
    std::function<void(const PauseGate&)> let_cars_in;  // after the records that it must follow
  };

  explicit Vigil(Calls calls);

  // Any thread may call these. They return once what was heard is in force.
  void await_if_woken();
  size_t ask_now();  // gives how many peers answered

 private:
  Instant last_woken();
  size_t ask_unless_asked_since(Instant since);
  void guard_cars(const std::stop_token& stop);

  const Calls calls_;
  const std::shared_ptr<Pauses> pauses_;
  std::mutex clock_mutex_;
  Instant looked_at_;
  Instant woke_at_ = kLongAgo;
  std::mutex asking_mutex_;
  Instant asked_at_ = kLongAgo;
  size_t answers_ = 0;
  // With when each began. To end one is to wait for its silent peers.
  std::deque<std::pair<Instant, std::unique_ptr<fleet::Inquiry>>> inquiries_;
  std::jthread thread_;
  std::jthread cars_thread_;
};

}  // namespace sidelink::node
