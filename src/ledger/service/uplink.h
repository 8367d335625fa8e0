// Shares a machine's uplink among one query's requests. A relay allows each only a few seconds, so on a slow
// link they must not all go at once.
#pragma once

#include <functional>
#include <mutex>

#include "ledger/query/fibers.h"

namespace sidelink::ledger {

// Any thread may call it.
class Uplink {
 public:
  static constexpr size_t kLargeBytes = 8 << 10;  // a smaller request never waits

  // Calls `request` once there is room for that many bytes. It says whether they got through.
  void send(size_t bytes, const std::function<bool()>& request);
  size_t room() const;  // no request should be larger

 private:
  static constexpr size_t kRoomMin = 24 << 10;  // which takes 3 s at 64 kbit/s

  mutable std::mutex mutex_;
  Signal freed_;
  size_t room_ = kRoomMin;  // grows with what gets through quickly, and is halved by a slow request
  size_t under_way_ = 0;
  // Only bytes that both left and got through since then say what the link carries. One request can be quick
  // while others wait.
  std::chrono::steady_clock::time_point counted_since_;
  size_t counted_ = 0;
};

}  // namespace sidelink::ledger
