// Finds out whether the cell's uplink has a standing queue, and says how much room senders have.
//
// One car's delay says nothing, since it ranges over 20 ms and spikes. But a queue delays every car, so the
// least excess among a dozen streams rises only with the queue. A stream's excess is over its own usual
// delay, since modems and carriers differ by more than a queue would add.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>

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

  struct Stream {
    Duration usual;  // its least delay with no queue, less route_
    Instant first_heard;
    Instant last_heard;
    int intervals = 1;  // in which it was heard
  };

  void begin_interval(Instant now);
  void conclude(Instant now);

  absl::flat_hash_map<StreamId, Stream> streams_;
  Instant swept_at_ = kLongAgo;
  size_t witnesses_ = 0;              // streams that were known before this interval, and are heard in it
  Duration least_ = Duration::max();  // of their excesses
  Instant began_ = kLongAgo;
  Instant queued_at_ = kLongAgo;   // the last conclusion, if it found a queue
  Duration route_{};               // by which every stream's way has become longer
  double room_ = wire::kRoomFull;  // as of cut_at_
  size_t bytes_ = 0;
  std::optional<double> capacity_;  // bytes a second, once the cell has been seen full
  Duration queue_{};
  Spell spell_;
  bool idle_ = false;  // at the last conclusion, the delay stood although the load was low
  Instant cut_at_ = kLongAgo;
};

}  // namespace sidelink::relay
