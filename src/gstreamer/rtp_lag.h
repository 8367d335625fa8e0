// Tells a backlog of RTP by comparing the times at which its packets are read with the camera's own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <utility>

#include "slow_clock.h"

namespace sidelink::gstreamer {

class RtpLag {
 public:
  struct Packet {
    uint16_t sequence = 0;
    uint32_t ticks = 0;
    uint32_t source = 0;

    bool operator==(const Packet&) const = default;
  };

  // False for the packets of a picture that has waited longer than the quickest, or that shows that those
  // before it had all waited.
  bool is_prompt(const Packet& packet, int64_t read_ns) {
    const std::optional<Packet> last = std::exchange(last_, packet);
    const bool same_camera = last && last->source == packet.source;
    if (!same_camera || packet.sequence != static_cast<uint16_t>(last->sequence + 1))
      steady_since_ns_ = read_ns;
    if (same_camera && packet.ticks == last->ticks) return prompt_ && read_ns - begun_ns_ <= kSpreadMaxNs;
    const int64_t waited_ns = read_ns - std::exchange(begun_ns_, read_ns);
    const int64_t filmed_ns =
        same_camera ? static_cast<int32_t>(packet.ticks - last->ticks) * kSecondNs / kTicksPerSecond : 0;
    const int64_t growth_ns = same_camera ? waited_ns - filmed_ns - drift_in(waited_ns, filmed_ns) : 0;
    const bool were_late = !same_camera || lag_ns_ + growth_ns < -kGainMaxNs;
    lag_ns_ = were_late ? 0 : std::max<int64_t>(lag_ns_ + growth_ns, 0);
    forgive_a_step(growth_ns, read_ns);
    return prompt_ = !were_late && lag_ns_ <= kLagMaxNs;
  }

  // When the newest picture would have begun to come, had it been as quick as the quickest.
  int64_t due_ns() const { return begun_ns_ - lag_ns_; }

 private:
  static constexpr int64_t kSecondNs = 1'000'000'000;
  static constexpr int64_t kTicksPerSecond = 90'000;
  static constexpr int64_t kLagMaxNs = 15'000'000;
  static constexpr int64_t kSpreadMaxNs = 35'000'000;  // from a picture's first packet to its last
  static constexpr int64_t kGainMaxNs = 4'000'000;     // half the gap between pictures at the highest rate
  static constexpr int64_t kForgivenAfterNs = 2 * kSecondNs;

  // A lag that has been seen is never worn away. It is spared only what the camera's clock lost before it
  // began, for as long as that goes on.
  int64_t drift_in(int64_t waited_ns, int64_t filmed_ns) {
    clock_.on_picture(waited_ns, waited_ns - filmed_ns);
    const bool lags = lag_ns_ > kLagMaxNs;
    if (!lags) loss_before_ = clock_.loss();
    if (clock_.loss() == 0) loss_before_ = 0;
    const double loss = lags ? std::min(loss_before_, clock_.loss()) : SlowClock::kLossMax;
    return static_cast<int64_t>(static_cast<double>(waited_ns) * loss);
  }

  // A queue that is read at the camera's pace would empty, and a full one would lose packets. So a sudden lag
  // that does neither is a step of the camera's clock. None is forgiven on top of another lag: if it then
  // ended, it would come off that one.
  void forgive_a_step(int64_t growth_ns, int64_t read_ns) {
    if (std::abs(lag_ns_ - steady_lag_ns_) > kLagMaxNs) {
      steady_lag_ns_ = lag_ns_;
      steady_since_ns_ = read_ns;
    }
    if (step_ns_ == 0) crept_ns_ = std::max<int64_t>(lag_ns_ - growth_ns, 0);
    if (growth_ns > kLagMaxNs) step_ns_ += growth_ns;
    step_ns_ = std::min(step_ns_, lag_ns_ - crept_ns_);  // What drains, however slowly, was a queue.
    if (step_ns_ <= kLagMaxNs) step_ns_ = 0;
    if (step_ns_ == 0 || crept_ns_ > kLagMaxNs || read_ns - steady_since_ns_ <= kForgivenAfterNs) return;
    steady_lag_ns_ = lag_ns_ = std::max<int64_t>(lag_ns_ - std::exchange(step_ns_, 0), 0);
  }

  SlowClock clock_;
  double loss_before_ = 0;
  std::optional<Packet> last_;
  int64_t begun_ns_ = 0;  // when the newest picture's first packet was read
  bool prompt_ = false;   // that packet
  int64_t lag_ns_ = 0;    // behind the quickest picture
  int64_t steady_lag_ns_ = 0;
  int64_t steady_since_ns_ = 0;
  int64_t step_ns_ = 0;   // the part of the lag that came suddenly
  int64_t crept_ns_ = 0;  // and the part that was there before
};

}  // namespace sidelink::gstreamer
