// The packets since the last key frame that only cellular has brought in time. A repair may merely have
// beaten a slow original or a resend, and the frames that build on it then owe it nothing.
#pragma once

#include <deque>
#include <utility>

#include "wire/packet.h"

namespace sidelink::car {

class NeededRepairs {
 public:
  void note_repair(const wire::PacketHeader& header) {
    if (packets_.size() == kKept) packets_.pop_front();
    packets_.push_back({header.frame, header.index});
  }
  void note_direct_copy(const wire::PacketHeader& header) {
    std::erase(packets_, Packet{header.frame, header.index});
  }
  void note_key_frame(FrameNumber key) {
    std::erase_if(packets_, [&](const Packet& each) { return wire::ahead(each.first, key) < 0; });
  }
  bool empty() const { return packets_.empty(); }

  // A frame is whole in time. By then it is known whether the one before it needed its repairs.
  void note_in_time(FrameNumber frame, bool in_burst) {
    const FrameNumber last = std::exchange(last_in_time_, frame).value_or(frame - 1);
    if (std::ranges::count(packets_, last, &Packet::first) > 0) misses_ = 0;
    if (frame != last + 1 && !in_burst && misses_ < UINT8_MAX) ++misses_;
  }
  uint8_t misses() const { return misses_; }  // as wire::Feedback::Resends has them

 private:
  using Packet = std::pair<FrameNumber, uint16_t>;
  static constexpr size_t kKept = 64;

  std::deque<Packet> packets_;
  std::optional<FrameNumber> last_in_time_;
  uint8_t misses_ = 0;
};

}  // namespace sidelink::car
