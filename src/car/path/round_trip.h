// How long a round trip to the relay takes outside spikes. One car's way up and another's way down make a
// repair's journey, so this also says how likely a repair is to be in time.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "car/common/config.h"

namespace sidelink::car {

class RoundTrip {
 public:
  void observe(const RoundTripSample& sample) {
    last_ = sample;
    least_ = std::min(least_, sample.took);
    const double took = to_ms(std::min(sample.took, kSpike));
    // One slow sample is a spike, and says nothing of ordinary times. Several in a row are the ordinary.
    slow_run_ = sample.took >= kSpike ? slow_run_ + 1 : 0;
    if (slow_run_ > 0 && slow_run_ < 6 && weight_ > 0) return;
    weight_ = std::min(weight_ + 1, kMemory);
    const double error = took - mean_;
    mean_ += error / weight_;
    variance_ += (error * (took - mean_) - variance_) / weight_;
    // With few samples it leans on a guess: a third of the mean.
    const double guess = mean_ / 3;
    deviation_ = from_ms(std::sqrt((variance_ * weight_ + guess * guess * 3) / (weight_ + 2)));
  }

  // A datagram came down this much slower than the quickest has. If it answers the last sample, that tells
  // how slow the way up was, too.
  void observe_down(Duration excess, Instant arrived) {
    const double limit = 2 * to_ms(deviation());
    const double error = std::clamp(to_ms(excess) - down_mean_, -limit, limit);
    down_weight_ = std::min(down_weight_ + 1, kMemory);
    down_mean_ += error / down_weight_;
    judge_holds(error, arrived);
    down_ = {error, arrived};
    if (last_ && last_->sent + last_->took == arrived)
      up_ = {std::clamp(to_ms(last_->took) - mean_ - error, -limit, limit), last_->sent};
  }

  // What each leg is likely to take now: half the mean, moved toward what was last seen.
  Duration up(Instant now) const { return leg(up_, now); }
  Duration down(Instant now) const { return leg(down_, now); }

  bool known() const { return weight_ > 0; }
  Duration mean() const { return from_ms(mean_); }
  Duration deviation() const { return deviation_; }
  Duration least() const { return least_; }
  const std::optional<RoundTripSample>& last() const { return last_; }

 private:
  static constexpr Duration kSpike = 100ms;
  static constexpr Duration kLookAhead = 15ms;  // until a repair asked for now uses the leg
  static constexpr double kMemory = 60;         // samples

  static constexpr std::array kHoldsMs{100.0, 300.0, 1000.0, 3000.0};  // how long a leg may keep its delay

  struct Sighting {
    double error = 0;
    Instant at = kLongAgo;
  };

  Duration leg(const Sighting& seen, Instant now) const {
    return from_ms(mean_ / 2 + seen.error * std::exp(-to_ms(now + kLookAhead - seen.at) / hold_ms_));
  }

  // Picks the hold that has best foretold each delay from the one before.
  void judge_holds(double error, Instant arrived) {
    for (size_t i = 0; i < kHoldsMs.size(); ++i) {
      const double miss =
          error - down_.error * std::exp(-to_ms(std::chrono::abs(arrived - down_.at)) / kHoldsMs[i]);
      misses_[i] += miss * miss - misses_[i] / kMemory;
    }
    hold_ms_ = kHoldsMs[std::ranges::min_element(misses_) - misses_.begin()];
  }

  std::array<double, kHoldsMs.size()> misses_{};  // squared, fading
  double hold_ms_ = kHoldsMs.front();
  Sighting up_;
  Sighting down_;
  double down_mean_ = 0;
  double down_weight_ = 0;
  double weight_ = 0;
  double mean_ = 0;
  double variance_ = 0;
  Duration deviation_{};
  int slow_run_ = 0;
  Duration least_ = 1h;
  std::optional<RoundTripSample> last_;
};

}  // namespace sidelink::car
