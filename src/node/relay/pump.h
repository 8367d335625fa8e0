// Moves datagrams between ports and one Relay, and tells it which of its downlinks left. It has no timers.
#pragma once

#include <functional>

#include "node/io/clock.h"
#include "node/io/histogram.h"
#include "node/io/tickets.h"
#include "relay/counter.h"
#include "relay/relay.h"

namespace sidelink::node {

// Since the start.
struct Traffic {
  Counters<relay::Counter> counters;
  PortCounters port;
  Histogram hold;  // from a datagram's arrival at the machine to the end of the send that it caused
  std::vector<Duration> work;  // of each thread, without its waiting

  Traffic& operator+=(const Traffic& other);
};

class Pump {
 public:
  struct Read {
    size_t count = 0;
    bool drained = true;
    Duration lag{};  // how long the last had waited, if more were behind it
  };

  static constexpr Duration kGrantsMayWait = 3ms;

  // It sends by `port`. All three must outlive it.
  Pump(const Clock& clock, relay::Relay& relay, Port& port, bool merges_runs = true)
      : clock_(clock), relay_(relay), port_(port), merges_runs_(merges_runs) {}

  // `elsewhere` gives true if it has taken a datagram that is for another thread.
  void pass_on(std::function<bool(const Arrival&)> elsewhere) { elsewhere_ = std::move(elsewhere); }

  Instant now() const { return now_; }  // as the relay was last told
  Instant read_clock() { return now_ = std::max(now_, clock_.now()); }

  Read read(Port& from);      // one batch, whose answers wait for transmit()
  Read catch_up(Port& from);  // as many as leave now() at a time when little was unread, with their answers
  void feed(const Arrival& arrival);
  void transmit();
  void settle();  // counts the downlinks that have left
  bool is_settled() const { return relay_.output().sends.empty() && !tickets_.any_open(); }
  bool keeps_back() const { return port_.keeps_back(); }
  Instant follow_port();  // when to call settle() and this again

  // Tells the relay of a turn, and gives how long it took. Its thread was woken `late`.
  Duration finish_turn(Instant began, Duration lag, Duration late = {});
  void note_work(Duration span) { work_ += span; }
  Traffic traffic() const { return {relay_.counters(), port_.counters(), hold_, {work_}}; }

 private:
  auto settler();
  void note_turn(Duration work, Duration lag, Duration late);

  const Clock& clock_;
  relay::Relay& relay_;
  Port& port_;
  const bool merges_runs_;
  std::function<bool(const Arrival&)> elsewhere_;
  Tickets<relay::Charge> tickets_{port_};
  Instant now_ = clock_.now();
  std::vector<ByteView> expected_;
  Histogram hold_;
  Duration work_{};
  std::optional<Duration>
      off_core_;  // the time, less what its thread has used, as of a last turn that lagged
};

}  // namespace sidelink::node
