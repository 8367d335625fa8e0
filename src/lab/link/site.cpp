#include "lab/link/site.h"

#include <algorithm>

namespace sidelink::lab {
namespace {

constexpr int kCountBits = 40;
constexpr uint64_t kCountMask = (1ULL << kCountBits) - 1;
constexpr int64_t kSlotsRead = 1s / Airtime::kSlot;

uint64_t stamp_of(int64_t slot) { return static_cast<uint64_t>(slot) << kCountBits; }

uint64_t count_in(uint64_t word, int64_t slot) {
  return (word & ~kCountMask) == stamp_of(slot) ? word & kCountMask : 0;
}

}  // namespace

std::optional<RunTime> CellQueue::admit(RunTime now, size_t billed_bytes, double rate_mbps) {
  using std::chrono::nanoseconds;
  const auto service_ns = static_cast<int64_t>(static_cast<double>(billed_bytes) * 8e3 / rate_mbps);
  const int64_t now_ns = nanoseconds(now).count();
  int64_t free_ns = free_ns_.load();
  int64_t done_ns = 0;
  do {
    if (nanoseconds(free_ns - now_ns) > kCellWaitMax) return std::nullopt;
    done_ns = std::max(free_ns, now_ns) + service_ns;
  } while (!free_ns_.compare_exchange_weak(free_ns, done_ns));
  return std::chrono::ceil<RunTime>(nanoseconds(done_ns));
}

void Airtime::count(RunTime now, size_t bytes, bool first_sent_video) {
  const int64_t slot = now / kSlot;
  Slots& slots = first_sent_video ? video_ : other_;
  std::atomic<uint64_t>& word = slots[slot % slots.size()];
  uint64_t seen = word.load();
  while (!word.compare_exchange_weak(seen, stamp_of(slot) | (count_in(seen, slot) + bytes))) {
  }
}

double Airtime::excess(RunTime now) const {
  uint64_t video = 0;
  uint64_t other = 0;
  for (int64_t slot = std::max<int64_t>(0, now / kSlot - kSlotsRead); slot < now / kSlot; ++slot) {
    video += count_in(video_[slot % video_.size()].load(), slot);
    other += count_in(other_[slot % other_.size()].load(), slot);
  }
  return video == 0 ? 0 : static_cast<double>(other) / static_cast<double>(video);
}

}  // namespace sidelink::lab
