// What a receiver tells its sender about the datagrams that came from it over cellular: when the newest
// arrived, and how far apart the packets of one repair do.
#pragma once

#include <algorithm>
#include <array>

#include "wire/direct.h"

namespace sidelink::car {

class CellularArrivals {
 public:
  void note_notice(uint32_t counter, Instant arrived) { note(false, counter, arrived); }

  void note_repair(const wire::PacketHeader& header, Instant arrived) {
    if (header.frame != frame_) {
      note(true, header.frame, arrived);
    } else if (!header.is_last()) {  // a frame's last packet is short
      gaps_[gap_count_++ % gaps_.size()] = arrived - repair_at_;
    }
    frame_ = header.frame;
    repair_at_ = arrived;
  }

  std::optional<wire::Feedback::Delivered> newest() const { return newest_; }

 private:
  void note(bool repair, uint32_t number, Instant arrived) {
    // The median, because packets that were granted apart also arrive apart.
    auto gaps = gaps_;
    std::ranges::sort(gaps);
    newest_ = {repair, static_cast<uint16_t>(number), wire::stamp(arrived), gaps[gaps.size() / 2]};
  }

  std::optional<wire::Feedback::Delivered> newest_;
  std::optional<FrameNumber> frame_;  // of the last repair
  Instant repair_at_;
  std::array<Duration, 7> gaps_{};
  size_t gap_count_ = 0;
};

}  // namespace sidelink::car
