#include "ledger/service/uplink.h"

#include <absl/cleanup/cleanup.h>

namespace sidelink::ledger {

void Uplink::send(size_t bytes, const std::function<bool()>& request) {
  constexpr Duration kQuick = 1s;
  constexpr size_t kGrowthMax = 8;
  if (bytes < kLargeBytes) return void(request());
  std::unique_lock lock(mutex_);
  freed_.wait(lock, [&] { return under_way_ == 0 || under_way_ + bytes <= room_; });
  const auto began = std::chrono::steady_clock::now();
  if (under_way_ == 0 || began - counted_since_ >= kQuick)
    std::tie(counted_since_, counted_) = std::pair(began, 0);
  under_way_ += bytes;
  lock.unlock();
  bool through = false;
  const absl::Cleanup release = [&] {
    const std::scoped_lock again(mutex_);
    const auto now = std::chrono::steady_clock::now();
    const auto span = std::chrono::duration_cast<Duration>(now - counted_since_);
    if (through && began >= counted_since_ && span < kQuick) {
      counted_ += bytes;
      // At the same rate, all of the new room would go in about that time.
      const size_t growth = std::clamp<size_t>(kQuick / std::max<Duration>(span, 1ms), 2, kGrowthMax);
      room_ = std::max(room_, growth * counted_);
    }
    if (now - began > 2 * kQuick) room_ = std::max(kRoomMin, room_ / 2);
    under_way_ -= bytes;
    freed_.notify_all();
  };
  through = request();
}

size_t Uplink::room() const {
  const std::scoped_lock lock(mutex_);
  return room_;
}

}  // namespace sidelink::ledger
