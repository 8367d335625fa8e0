#include "ledger/service/uplink.h"

#include <absl/cleanup/cleanup.h>

namespace sidelink::ledger {

void Uplink::send(size_t bytes, const std::function<void()>& request) {
  constexpr Duration kQuick = 1s;
  constexpr size_t kGrowthMax = 8;
  if (bytes < kLargeBytes) return request();
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [&] { return under_way_ == 0 || under_way_ + bytes <= room_; });
  const size_t together = under_way_ += bytes;
  lock.unlock();
  const absl::Cleanup release = [&, began = std::chrono::steady_clock::now()] {
    const auto took = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - began);
    const std::scoped_lock again(mutex_);
    // At the same rate, all of the new room would go in about that time.
    const size_t growth = std::clamp<size_t>(kQuick / std::max<Duration>(took, 1ms), 2, kGrowthMax);
    if (took < kQuick) room_ = std::max(room_, growth * together);
    if (took > 2 * kQuick) room_ = std::max(kRoomMin, room_ / 2);
    under_way_ -= bytes;
    freed_.notify_all();
  };
  request();
}

size_t Uplink::room() const {
  const std::scoped_lock lock(mutex_);
  return room_;
}

}  // namespace sidelink::ledger
