// Decides when a busy relay next reads its socket.
//
// Waking costs more than serving a datagram, and a frame that is read whole can be sent as one. So a busy
// relay lets datagrams gather for a moment. A quiet one serves each as it comes.
#pragma once

#include "base/time.h"

namespace sidelink::node {

class Pacer {
 public:
  struct Settings {
    // A timer's wake-up is dearer than a datagram's, so it must stand in for several.
    double busy_per_second = 20'000;
    Duration hold_aim = 500us;  // the wait and the work together
    Duration pause_min{};
  };

  explicit Pacer(const Settings& settings) : settings_(settings) {}

  bool is_busy() const { return busy_; }
  // After each turn of work, which read that many datagrams. kNever: as soon as one arrives.
  Instant next_read(size_t datagrams, Instant began, Instant ended);

 private:
  Settings settings_;
  Instant counting_since_ = kLongAgo;
  size_t counted_ = 0;
  bool busy_ = false;
};

}  // namespace sidelink::node
