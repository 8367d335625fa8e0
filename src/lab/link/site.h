// What the cars in one cell share: its two queues, and the direct channel's airtime. These hold only
// lock-free atomics and start from all zeros, so threads may share them, and so may processes that map them.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "lab/scenario/scenario.h"

namespace sidelink::lab {

inline constexpr Duration kCellWaitMax = 200ms;

class CellQueue {
 public:
  // When the datagram has passed the cell, or nothing if it would have waited too long.
  std::optional<RunTime> admit(RunTime now, size_t billed_bytes, double rate_mbps);

 private:
  std::atomic<int64_t> free_ns_{0};
};

// Counts in slots, and answers from finished slots only: the answer does not depend on who counted first.
class Airtime {
 public:
  static constexpr Duration kSlot = 100ms;

  void count(RunTime now, size_t bytes, bool first_sent_video);
  double excess(RunTime now) const;  // other bytes over video bytes in the last second

 private:
  // The slot's number in the high bits, so that a stale count is recognised without a sweep.
  using Slots = std::array<std::atomic<uint64_t>, 16>;
  Slots video_{};
  Slots other_{};
};

struct SiteShare {
  CellQueue uplink;
  CellQueue downlink;
  Airtime airtime;
};

}  // namespace sidelink::lab
