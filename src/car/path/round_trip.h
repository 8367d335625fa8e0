// How long a round trip to the relay takes outside spikes. One car's way up and another's way down make a
// repair's journey, so this also says how likely a repair is to be in time.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "car/common/output.h"
#include "car/path/timing.h"

namespace sidelink::car {

class RoundTrip {
 public:
  void observe(const RoundTripSample& sample) {
    last_ = sample;
    least_ = std::min(least_, sample.took);
    const bool quick_twice = late_run_ == 0 && sample.took < kFrameDeadline;
    late_run_ = sample.took >= kFrameDeadline ? late_run_ + 1 : 0;
    const double took = to_ms(std::min(sample.took, kSpike));
    // One slow sample is a spike, and says nothing of ordinary times. Several in a row are the ordinary.
    slow_run_ = sample.took >= kSpike ? slow_run_ + 1 : 0;
    if (slow_run_ > 0 && slow_run_ < 6 && weight_ > 0) return;
    // A slow spell is forgotten as soon as it is over, though the mean takes most of a minute to follow.
    const bool far_below = took < mean_ / 2 && took < mean_ - to_ms(kClearFall);
    const bool fell_twice = std::exchange(fell_, far_below) && far_below;
    if ((slow_spell_ && quick_twice) || fell_twice) weight_ = variance_ = 0;
    slow_spell_ = slow_run_ > 0 || (slow_spell_ && !quick_twice);
    weight_ = std::min(weight_ + 1, kMemory);
    const double error = took - mean_;
    mean_ += error / weight_;
    variance_ += (error * (took - mean_) - variance_) / weight_;
    // With few samples it leans on a guess: a third of the mean.
    const double guess = mean_ / 3;
    deviation_ = from_ms(std::sqrt((variance_ * weight_ + guess * guess * 3) / (weight_ + 2)));
  }

  bool known() const { return weight_ > 0; }
  Duration mean() const { return from_ms(mean_); }
  Duration deviation() const { return deviation_; }
  Duration least() const { return least_; }
  const std::optional<RoundTripSample>& last() const { return last_; }

  Duration wait() const { return std::max(5 * mean() / 2, kAnswerWait); }  // for an answer
  // How much sooner a receiver probes than its answer says. The mean counts no sample above a spike's.
  Duration lead() const { return slow_run_ >= 3 ? std::min(last_->took, kRoundGap) : mean(); }
  // What two round trips, which is a probe's way to the sender and back, seldom exceed.
  Duration trip_max() const { return 2 * mean() + std::max<Duration>(5 * deviation(), 30ms); }
  bool too_slow() const { return late_run_ >= 3; }  // lately, for any repair
  // A slow cell has quick moments, and needs its rounds to find them. A far relay has none. But if it is
  // farther still, a failover needs the time.
  Duration round_gap() const { return late_run_ >= kFarRun && mean() < kFarMax ? kFarRoundGap : kRoundGap; }

 private:
  static constexpr Duration kSpike = 100ms;
  static constexpr Duration kClearFall = 25ms;
  static constexpr int kFarRun = 10;
  static constexpr Duration kFarMax = 85ms;
  static constexpr double kMemory = 60;  // samples

  double weight_ = 0;
  double mean_ = 0;
  double variance_ = 0;
  Duration deviation_{};
  int slow_run_ = 0;
  int late_run_ = 0;
  bool slow_spell_ = false;  // the mean has slow samples in it
  bool fell_ = false;        // the last sample was far below the mean
  Duration least_ = 1h;
  std::optional<RoundTripSample> last_;
};

}  // namespace sidelink::car
