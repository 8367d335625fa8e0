#include "car/loss/frame_clock.h"

#include <utility>

namespace sidelink::car {
namespace {

constexpr double kMemory = 32;  // frames
constexpr Duration kIntervalMin = 2ms;

// Cameras change their rate with the light, and the mean alone would take seconds to follow.
constexpr int kRepeatsOfNewRate = 3;

// In an outage, the usual wait for a frame is cut by this share.
constexpr double kHaste = 0.9;

constexpr double kStragglerDeviations = 3.5;

// Stragglers are too rare to show in the deviation, and yet as common as losses outside a burst.
constexpr double kOvertakenUs = 1800;

}  // namespace

bool FrameClock::observe_capture(FrameNumber number, wire::Timestamp capture) {
  const int32_t frames = wire::ahead(number, known_.number);
  if (frames <= 0) return false;
  const Duration interval = (capture - known_.capture) / frames;
  if (interval >= kIntervalMin && interval <= kCaptureGapMax)
    observe_interval(static_cast<double>(interval.count()));
  known_ = {number, capture};
  guessed_ = 0;
  suspended_until_ = kLongAgo;
  return true;
}

void FrameClock::observe_interval(double interval) {
  const bool repeated = std::abs(interval - std::exchange(interval_last_, interval)) < interval / 20;
  odd_repeats_ = repeated && std::abs(interval - interval_) > interval_ / 8 ? odd_repeats_ + 1 : 0;
  if (odd_repeats_ == kRepeatsOfNewRate) {
    interval_ = interval;
    interval_deviation_ = interval / 40;
    interval_weight_ = kRepeatsOfNewRate;
    return;
  }
  double error = interval - interval_;
  if (interval_weight_ > 0) {
    // One stall must not pass for a new rhythm.
    error = std::clamp(error, -interval_ / 2, std::min(interval_ / 2, 4 * interval_deviation_ + 1000));
    interval_deviation_ += (std::abs(error) - interval_deviation_) / std::min(interval_weight_, 8.0);
  }
  interval_weight_ = std::min(interval_weight_ + 1, kMemory);
  interval_ += error / interval_weight_;
}

void FrameClock::observe_end(const wire::PacketHeader& last, Instant end, Duration spacing) {
  spacing_ = spacing;
  const Duration lag = wire::timestamp_of(end - last.index * spacing) - last.capture;
  if (!lag_) lag_ = lag;
  // Through stamps, so that a lag near the ends of their range wraps as they do.
  const Duration error = (wire::Timestamp{} + lag) - (wire::Timestamp{} + *lag_);
  lag_deviation_ +=
      (std::min(std::abs(static_cast<double>(error.count())), 4 * lag_deviation_ + 200) - lag_deviation_) /
      16;
  *lag_ += error / 8;
}

FrameClock::Guess FrameClock::guess(uint32_t ahead) const {
  return {known_.number + ahead, known_.capture + Duration{std::llround(interval_ * ahead)}};
}

Instant FrameClock::next_overdue(Instant now) const {
  if (!lag_ || interval_weight_ == 0) return kNever;
  // In an outage the frame is all but sure to be lost, and its request has the long way to go.
  const double patience = burst_loss_ == 0 ? 1 : 1 - kHaste * std::pow(burst_loss_, 8);
  // One straggler makes a frame of one packet look lost, while a longer frame would soon show another.
  const double alone = 1 / std::pow(std::max(count_, 1), 2);
  const double straggling =
      alone * (kStragglerDeviations * lag_deviation_ + (burst_loss_ == 0 ? kOvertakenUs : 0));
  const Duration doubt{
      std::lround(patience * (1.5 * lag_deviation_ + straggling + 3 * interval_deviation_ + 600))};
  return std::max(
      suspended_until_,
      wire::unwrap(guess(guessed_ + 1).capture + *lag_ + std::max(count_ - 1, 0) * spacing_ + doubt, now));
}

Instant FrameClock::usual_end(wire::Timestamp capture, int count_least, Instant now) const {
  if (!lag_) return kNever;
  const Duration doubt{std::lround(1.5 * lag_deviation_)};
  return wire::unwrap(capture + *lag_ + (std::max(count_, count_least) - 1) * spacing_ + doubt, now);
}

std::optional<FrameClock::Guess> FrameClock::take_overdue(Instant now) {
  if (now < next_overdue(now)) return {};
  // Frames that are long past are passed over in one step: a single odd capture time can imply a million.
  const Duration behind =
      wire::timestamp_of(now) - (guess(guessed_ + 1).capture + lag_.value()) - kCaptureGapMax;
  if (behind > 0us) guessed_ += static_cast<uint32_t>(static_cast<double>(behind.count()) / interval_);
  return guess(++guessed_);
}

}  // namespace sidelink::car
