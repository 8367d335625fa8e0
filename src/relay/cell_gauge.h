// Finds out whether the cell's uplink has a standing queue, and says how much room senders have.
//
// One car's delay says nothing, since it ranges over 20 ms and spikes. But a queue delays every car, so the
// least delay among a dozen streams rises only with the queue.
#pragma once

#include <utility>
#include <vector>

#include "wire/cellular.h"

namespace sidelink::relay {

class CellGauge {
 public:
  // `delay` is from the sender's stamp to the relay's handling, so a relay short of CPU counts as a queue.
  void observe(StreamId stream, Duration delay, size_t bytes, Instant now);

  wire::CellRoom room(Instant now) const;

 private:
  // Since the cell was last seen without a queue.
  struct Spell {
    Instant since = kLongAgo;
    double rate_max = 0;
    double room = wire::kRoomFull;  // before it
  };

  void conclude(Instant now);

  std::vector<StreamId> streams_;  // heard from since the last conclusion
  Duration least_ = Duration::max();
  Instant began_ = kLongAgo;
  std::optional<Duration> baseline_;  // the least delay with no queue
  double room_ = wire::kRoomFull;     // as of cut_at_
  size_t bytes_ = 0;
  std::optional<double> capacity_;  // bytes a second, once the cell has been seen full
  Duration queue_{};
  Spell spell_;
  bool idle_ = false;  // at the last conclusion, the delay stood although the load was low
  Instant cut_at_ = kLongAgo;
};

}  // namespace sidelink::relay
