// One thread's share of the load: when each of its convoys sends what. The load is open: it does not slow
// down when the relay does.
#pragma once

#include <set>
#include <vector>

#include "lab/scenario/draw.h"
#include "relay/convoy.h"

namespace sidelink::bench {

// Rates are for each convoy. Repairs and feedback come at random, and heartbeats evenly.
struct Traffic {
  double heartbeats_per_s = 0;  // for each car
  double report_share = 0;      // of heartbeats
  double feedback_per_s = 0;
  double answered_share = 0;  // of feedback
  double repairs_per_s = 0;
  double repair_packets = 1;  // on average, and exactly if it is a whole number
  double released_share = 0;  // of repairs
};

class Generator {
 public:
  Generator(const Traffic& traffic, uint64_t seed);

  std::deque<Expected>& expected() { return expected_; }
  Meter& meter() { return meter_; }
  void add(std::unique_ptr<Convoy> convoy) { convoys_.push_back(std::move(convoy)); }

  // Cars connect one after another between `start` and `ramp_end`, and all else begins after that.
  void run(Instant start, Instant ramp_end, Instant until);
  size_t connected_cars() const;
  Instant last_connected() const;
  Duration lag_max() const { return lag_max_; }  // how far it ever fell behind its own schedule

 private:
  Instant send_next();  // if it is due. Returns when it is, or was
  void beat();
  void poll_connecting(Instant now);
  lab::Dice draw() { return dice_[++draws_]; }
  Convoy* draw_convoy();

  Traffic traffic_;
  lab::Dice dice_;
  uint64_t draws_ = 0;
  std::deque<Expected> expected_;
  std::set<Convoy*> connecting_;
  Instant polled_ = kLongAgo;
  Duration lag_max_{};
  Meter meter_;
  std::vector<std::unique_ptr<Convoy>> convoys_;

  // Seconds since start_. Microseconds would round away the gaps between events.
  Instant start_;
  double ramp_s_ = 0;
  double beat_next_s_ = 0;
  double feedback_next_s_ = 0;
  double repair_next_s_ = 0;
  uint64_t beats_ = 0;
};

}  // namespace sidelink::bench
