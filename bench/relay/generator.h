// One thread's share of the load: when each of its convoys sends what. The load is open: it does not slow
// down when the relay does.
#pragma once

#include <queue>

#include "lab/scenario/draw.h"
#include "relay/convoy.h"

namespace sidelink::bench {

// Rates are for the mean convoy. Repairs and feedback come at random, and rounds evenly.
struct Traffic {
  double rounds_per_s = 1;
  double report_share = 0;  // of rounds
  double feedback_per_s = 0;
  double repairs_per_s = 0;
  double repair_packets = 1;    // on average, and exactly if it is a whole number
  double repair_receivers = 1;  // likewise
  double released_share = 0;    // of repairs
};

// The convoys take each step one after another, spread evenly over its span.
struct Schedule {
  struct Span {
    Instant from;
    Duration length{};

    Instant end() const { return from + length; }
  };
  Span connecting;
  Span repairing;  // each begins once its turn has come and it is connected
  Span measured;
  Instant quiet;  // from then on, convoys only close
  Span closing;
  bool watched = false;  // see Convoy::watch()
  Instant give_up;
};

class Generator {
 public:
  Generator(const Traffic& traffic, uint64_t seed) : traffic_(traffic), dice_(seed) {}

  CarSocket& socket() { return socket_; }
  Meter& meter() { return meter_; }
  // In the order of their cars' numbers, with no gaps. `weight` multiplies its repairs and feedback.
  void add(std::unique_ptr<Convoy> convoy, double weight);

  void run(const Schedule& schedule);
  const std::vector<std::unique_ptr<Convoy>>& convoys() const { return convoys_; }
  Instant turn_to_repair(size_t convoy) const { return turn_of(convoy, schedule_.repairing); }
  Duration lag_max() const { return lag_max_; }  // behind its own schedule, while it was measured

 private:
  enum class Step : uint8_t { kConnect, kFirstRepair, kClose };
  using Due = std::tuple<Instant, size_t, Step>;

  Instant turn_of(size_t convoy, const Schedule::Span& span) const;
  void plan(Step step, const Schedule::Span& span);
  bool is_active(size_t convoy, Instant now) const;
  Instant take(Step step, size_t index, Instant now);
  void plan_watch(Convoy& convoy, Instant now);
  // These three give when theirs is due, and do it if it is.
  Instant step_next(Instant now);
  Instant send_next(Instant now);
  Instant watch_next(Instant now);
  void beat(Instant now);
  lab::Dice draw() { return dice_[++draws_]; }
  Convoy* draw_convoy(Instant now);

  Traffic traffic_;
  lab::Dice dice_;
  uint64_t draws_ = 0;
  CarSocket socket_;
  Meter meter_;
  std::vector<std::unique_ptr<Convoy>> convoys_;
  std::vector<double> weights_;  // summed up to each
  Schedule schedule_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> steps_;
  std::deque<std::pair<Instant, Convoy*>> watches_;
  Duration lag_max_{};

  // Seconds since the start. Microseconds would round away the gaps between events.
  double beat_next_s_ = 0;
  double feedback_next_s_ = 0;
  double repair_next_s_ = 0;
  uint64_t beats_ = 0;
};

}  // namespace sidelink::bench
