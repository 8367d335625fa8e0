// A gauge for each cell that senders have named. A cell's streams are spread over the workers, so they share
// it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "relay/cell_gauge.h"
#include "relay/shared_map.h"

namespace sidelink::relay {

class SharedGauge {
 public:
  void observe(StreamId stream, Duration delay, size_t bytes, Instant now);
  wire::CellRoom room(Instant now) {
    return crowded_ ? gauge_.use([&](const CellGauge& gauge) { return gauge.room(now); }) : wire::kRoomFull;
  }

 private:
  std::atomic<bool> crowded_ = false;  // it seldom changes, so every worker's cache keeps it
  alignas(64) Guarded<CellGauge> gauge_;
};

class CellGauges {
 public:
  std::shared_ptr<SharedGauge> find(wire::CellId cell);
  const std::shared_ptr<SharedGauge>& unnamed() const { return unnamed_; }
  wire::CellRoom least_room(Instant now);

 private:
  Guarded<absl::flat_hash_map<wire::CellId, std::shared_ptr<SharedGauge>>> gauges_;
  size_t in_use_ = 0;  // when the idle ones were last dropped
  std::shared_ptr<SharedGauge> unnamed_ = find(wire::kNoCell);
};

}  // namespace sidelink::relay
