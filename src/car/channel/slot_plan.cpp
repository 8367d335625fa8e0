#include "car/channel/slot_plan.h"

#include <cmath>
#include <utility>

#include "wire/direct.h"
#include "wire/packet.h"

namespace sidelink::car {
namespace {

constexpr Duration kShowingTime = 4ms;     // from the last slot until the frame is on a display
constexpr Duration kQuickestRepair = 6ms;  // over both cellular legs
constexpr size_t kPacketWrapBytes = 12 + wire::kPacketHeaderBytes + wire::kTagBytes + Slots::kHeaderBytes;
constexpr size_t kPiecesMost = 10;  // of one frame. A small frame has no more than packets
constexpr Duration kBeaconPeriod = 100ms;
constexpr int kReservationsForVideo = 3;  // a radio holds four, and beacons take one
constexpr int kUsesLostMax = 3;           // of one reservation, in a row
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
    if (block_fill_ > slots_.block_bytes && !whole_frames_) release();
    block_fill_ %= slots_.block_bytes;
    kept_.push_back(std::move(datagram));
    kept_until_ = std::min(kept_until_, header.is_last() ? now : now + slots_.window);
  }
  if (now >= kept_until_) release();
}

double SlotPlan::in_whole_blocks(double frame_bytes) const {
  double fitted = 0;
  for (size_t room = slots_.block_bytes;; room += slots_.block_bytes) {
    const size_t packets = room / (wire::kPayloadBytesMax + kPacketWrapBytes) + 1;
    const size_t wraps =
        packets * kPacketWrapBytes + std::min(packets, kPiecesMost) * wire::kPieceWrapBytesMax;
    const double video = static_cast<double>(room) - static_cast<double>(wraps);
    if (video > frame_bytes) return fitted;
    fitted = std::max(video, 0.0);
  }
}

// A reservation of 33 ms drifts into beacons and away from its frames, and then begins again unannounced. One
// for each frame of a few beacons' periods does neither, but a radio holds too few for frames of many blocks.
void SlotPlan::review(Duration period, double frame_bytes, bool in_company) {
  double bytes = frame_bytes * (wire::kDatagramBytesMax + Slots::kHeaderBytes) / wire::kPayloadBytesMax;
  frame_period_ = period;
  frame_bytes_ = static_cast<size_t>(bytes);
  const auto block = static_cast<double>(slots_.block_bytes);
  const Duration round = kReservationsForVideo * period;
  const Duration beacons = kBeaconPeriod * ((round + kBeaconPeriod / 2) / kBeaconPeriod);
  if (bytes <= (in_company ? 2 : 1) * block && std::chrono::abs(round - beacons) < kPeriodChangeBorne) {
    bytes = kReservationsForVideo * block;
    period = beacons;
  }
  if (std::abs(bytes - static_cast<double>(reservation_.bytes)) > kSizeChangeBorne * bytes ||
      std::chrono::abs(period - reservation_.period) > kPeriodChangeBorne)
    reservation_ = {period, static_cast<size_t>(bytes), reservation_.renewals};
}

void SlotPlan::note_lost(FrameNumber frame) {
  const int32_t later = wire::ahead(frame, newest_lost_);
  if (later <= 0 && lost_ != 0) return;
  lost_ = (later > 0 && later < 64 ? lost_ << later : 0) | 1;
  newest_lost_ = frame;
  // Any other reservation drifts out of a collision by itself.
  if (reservation_.period <= frame_period_ + kPeriodChangeBorne) return;
  uint64_t uses = 0;
  for (int use = 0; use < kUsesLostMax; ++use) uses |= uint64_t{1} << use * kReservationsForVideo;
  if ((lost_ & uses) != uses) return;
  lost_ = 0;
  ++reservation_.renewals;
}

RadioFit SlotPlan::fit() const {
  const Duration on_air =
      static_cast<int64_t>((frame_bytes_ + slots_.block_bytes - 1) / slots_.block_bytes) * slots_.slot;
  // An older frame is the source's fault, and is named as such.
  const Duration age = std::min<Duration>(age_, kFrameDeadline * 3 / 5);
  const Duration left = kFrameDeadline - age - std::max(slots_.window, on_air) - kShowingTime;
  if (left < 0us || on_air > frame_period_) return RadioFit::kNoFrame;
  return left < slots_.short_window + kQuickestRepair ? RadioFit::kNoRepair : RadioFit::kFits;
}

}  // namespace sidelink::car
