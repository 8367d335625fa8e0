#include "car/channel/slot_plan.h"

#include <cmath>
#include <utility>

#include "wire/direct.h"
#include "wire/packet.h"

namespace sidelink::car {
namespace {

constexpr Duration kShowingTime = 4ms;     // from the last slot until the frame is on a display
constexpr Duration kQuickestRepair = 6ms;  // over both cellular legs
constexpr double kSizeChangeBorne = 0.2;
constexpr Duration kPeriodChangeBorne = 1ms;

}  // namespace

void SlotPlan::note_frame(Instant capture, Instant ready) {
  age_ += (std::min<Duration>(ready - capture, kFrameDeadline) - age_) / 16;
}

void SlotPlan::fill_blocks(std::vector<Bytes>& datagrams, size_t first, Instant now) {
  const auto release = [&] {
    std::ranges::move(std::exchange(kept_, {}), std::back_inserter(datagrams));
    kept_until_ = kNever;
  };
  std::vector<Bytes> made;
  std::ranges::move(std::span(datagrams).subspan(first), std::back_inserter(made));
  datagrams.resize(first);
  for (Bytes& datagram : made) {
    if (wire::kind_of(datagram) != wire::Kind::kVideo) {
      datagrams.push_back(std::move(datagram));
      continue;
    }
    const wire::PacketHeader header = wire::parse_packet(wire::parse_direct(datagram).value().body).value();
    block_fill_ = (header.index == 0 ? 0 : block_fill_) + datagram.size() + Slots::kHeaderBytes;
    if (block_fill_ > slots_.block_bytes) release();
    block_fill_ %= slots_.block_bytes;
    kept_.push_back(std::move(datagram));
    kept_until_ = std::min(kept_until_, header.is_last() ? now : now + slots_.window);
  }
  if (now >= kept_until_) release();
}

void SlotPlan::review(Duration period, double frame_bytes) {
  const double bytes = frame_bytes * (wire::kDatagramBytesMax + Slots::kHeaderBytes) / wire::kPayloadBytesMax;
  if (std::abs(bytes - static_cast<double>(reservation_.bytes)) > kSizeChangeBorne * bytes ||
      std::chrono::abs(period - reservation_.period) > kPeriodChangeBorne)
    reservation_ = {period, static_cast<size_t>(bytes)};
}

RadioFit SlotPlan::fit() const {
  const Duration on_air =
      static_cast<int64_t>((reservation_.bytes + slots_.block_bytes - 1) / slots_.block_bytes) * slots_.slot;
  // An older frame is the source's fault, and is named as such.
  const Duration age = std::min<Duration>(age_, kFrameDeadline * 3 / 5);
  const Duration left = kFrameDeadline - age - std::max(slots_.window, on_air) - kShowingTime;
  if (left < 0us || on_air > reservation_.period) return RadioFit::kNoFrame;
  return left < slots_.short_window + kQuickestRepair ? RadioFit::kNoRepair : RadioFit::kFits;
}

}  // namespace sidelink::car
