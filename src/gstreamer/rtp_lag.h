// Tells a backlog of RTP by comparing the times at which its packets are read with the camera's own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <utility>

namespace sidelink::gstreamer {

class RtpLag {
 public:
  struct Packet {
    uint16_t sequence = 0;
    uint32_t ticks = 0;
    uint32_t source = 0;
  };

  // False for a packet that has waited longer than the quickest, and for one that shows that those before it
  // had all waited.
  bool is_prompt(const Packet& packet, int64_t read_ns) {
    const std::optional<Packet> last = std::exchange(last_, packet);
    const int64_t waited_ns = read_ns - std::exchange(read_ns_, read_ns);
    if (!last || last->source != packet.source) return begin_anew(read_ns);
    lag_ns_ += waited_ns - waited_ns / kDriftDivisor -
               static_cast<int32_t>(packet.ticks - last->ticks) * kSecondNs / kTicksPerSecond;
    if (lag_ns_ < -kGainMaxNs) return begin_anew(read_ns);
    lag_ns_ = std::max<int64_t>(lag_ns_, 0);
    // A queue that is read at the camera's pace would empty, and a full one would lose packets. So a lag that
    // does neither is a step of the camera's clock.
    if (packet.sequence != static_cast<uint16_t>(last->sequence + 1) ||
        std::abs(lag_ns_ - steady_lag_ns_) > kLagMaxNs || lag_ns_ <= kLagMaxNs) {
      steady_lag_ns_ = lag_ns_;
      steady_since_ns_ = read_ns;
    }
    return read_ns - steady_since_ns_ > kForgivenAfterNs ? begin_anew(read_ns) : lag_ns_ <= kLagMaxNs;
  }

 private:
  static constexpr int64_t kSecondNs = 1'000'000'000;
  static constexpr int64_t kTicksPerSecond = 90'000;
  static constexpr int64_t kLagMaxNs = 15'000'000;
  static constexpr int64_t kGainMaxNs = 4'000'000;  // half the gap between pictures at the highest rate
  static constexpr int64_t kForgivenAfterNs = 2 * kSecondNs;
  static constexpr int64_t kDriftDivisor = 500;  // The camera's clock may lose one part in so many.

  bool begin_anew(int64_t read_ns) {
    lag_ns_ = steady_lag_ns_ = 0;
    steady_since_ns_ = read_ns;
    return false;
  }

  std::optional<Packet> last_;
  int64_t read_ns_ = 0;
  int64_t lag_ns_ = 0;  // behind the quickest packet
  int64_t steady_lag_ns_ = 0;
  int64_t steady_since_ns_ = 0;
};

}  // namespace sidelink::gstreamer
