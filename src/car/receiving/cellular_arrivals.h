// What a receiver tells its sender about the datagrams that came from it over cellular: when the newest
// arrived, and how far apart the packets of one repair do.
#pragma once

#include <algorithm>
#include <array>

#include "wire/direct.h"

namespace sidelink::car {

class CellularArrivals {
 public:
  // A spacing that is too wide makes the sender refuse the very repairs that would correct it. So one that
  // has not been measured for a while fades, until such a repair is tried again.
  void note_answer(uint16_t probe_counter, Instant arrived) {
    if (arrived - gap_at_ > kSpacingLife) {
      for (Duration& gap : gaps_) gap = gap * 2 / 3;
    }
    note(false, probe_counter, arrived);
  }

  void note_repair(const wire::PacketHeader& header, Instant arrived) {
    if (header.frame != frame_) {
      note(true, header.frame, arrived);
    } else if (!header.is_last()) {  // a frame's last packet is short
      gaps_[gap_count_++ % gaps_.size()] = arrived - repair_at_;
      gap_at_ = arrived;
    }
    frame_ = header.frame;
    repair_at_ = arrived;
  }

  std::optional<wire::Feedback::Delivered> newest() const { return newest_; }

 private:
  static constexpr Duration kSpacingLife = 2s;

  void note(bool repair, uint32_t number, Instant arrived) {
    // The median, because packets that were granted apart also arrive apart.
    auto gaps = gaps_;
    std::ranges::sort(gaps);
    newest_ = {repair, static_cast<uint16_t>(number), wire::timestamp_of(arrived), gaps[gaps.size() / 2]};
  }

  std::optional<wire::Feedback::Delivered> newest_;
  std::optional<FrameNumber> frame_;  // of the last repair
  Instant repair_at_;
  std::array<Duration, 7> gaps_{};
  Instant gap_at_;
  size_t gap_count_ = 0;
};

}  // namespace sidelink::car
