#include "car/sending/frame_sizer.h"

#include <cmath>
#include <utility>

#include "base/frame.h"

namespace sidelink::car {
namespace {

// In a mild burst a frame may be larger than the smallest, so long as it is expected to lose only this many.
constexpr double kPacketsLostPerFrame = 0.3;

// A frame is given this share of what the radio carried while it was busy. Once the queue empties, the rate
// grows ever faster, and has doubled after that long: a slow radio is tried gently, and one that had only
// stalled is soon used in full.
constexpr double kRadioShare = 0.7;
constexpr Duration kRadioDoubling = 600ms;

}  // namespace

size_t FrameSizer::choose(Instant capture, const Conditions& conditions) {
  const Duration interval = capture - std::exchange(last_capture_, capture);
  if (interval <= 0us || interval > kCaptureGapMax) return 0;
  gauge_radio(conditions.radio_queue_bytes, capture, interval);
  if (conditions.room < 0) return 0;

  const double usual = nominal_ * to_seconds(interval);
  double wanted = usual;
  if (radio_rate_)
    wanted = *radio_rate_ * to_seconds(interval) - static_cast<double>(conditions.radio_queue_bytes);
  if (const size_t bytes = size_for_bursts(capture, interval, conditions); bytes > 0)
    wanted = std::min(wanted, static_cast<double>(bytes));
  wanted =
      std::max<double>({wanted, kSmallestFrameBytes, conditions.least_bytes_per_s * to_seconds(interval)});
  if (wanted >= usual) return 0;
  asked_small_.push_back(capture);
  return static_cast<size_t>(wanted);
}

void FrameSizer::note_sent(Instant capture, size_t bytes) {
  radio_bytes_ = queue_bytes_ + bytes;
  if (const Duration interval = capture - std::exchange(sent_capture_, capture); interval <= kCaptureGapMax)
    interval_usual_ = std::min(interval, interval_usual_ + interval_usual_ / 8);
  last_capture_ = std::max(last_capture_, capture);
  while (!asked_small_.empty() && asked_small_.front() <= capture) asked_small_.pop_front();
}

void FrameSizer::gauge_radio(size_t queue_bytes, Instant capture, Duration interval) {
  queue_bytes_ = queue_bytes;
  // Less than a packet may be just feedback or an offer.
  if (queue_bytes > kPacketVideoBytes) {
    const double carried = static_cast<double>(radio_bytes_) - static_cast<double>(queue_bytes);
    busy_rate_ = std::min(std::max<double>(carried, kPacketVideoBytes) / to_seconds(interval), nominal_);
    busy_at_ = capture;
  } else if (!radio_rate_) {
    return;
  }
  const double doublings = std::pow(to_seconds(capture - busy_at_) / to_seconds(kRadioDoubling), 2);
  radio_rate_ = kRadioShare * busy_rate_ * std::exp2(doublings);
  if (*radio_rate_ >= nominal_) radio_rate_.reset();
}

size_t FrameSizer::size_for_bursts(Instant capture, Duration interval, const Conditions& conditions) {
  const std::span<const double> losses = conditions.burst_losses;
  const auto troubled = std::ranges::count_if(losses, [](double loss) { return loss > 0; });
  // A picture that the camera dropped looks to receivers like a frame that was lost whole, until the next
  // comes.
  if (troubled == 0 || (interval > 3 * interval_usual_ / 2 && burst_at_ != capture - interval)) return 0;
  burst_at_ = capture;
  if (!conditions.worthwhile) return 0;
  if (troubled < std::ssize(losses) && !ration_.take_small(capture, interval)) return 0;
  return kPacketVideoBytes * std::max(kSmallestFramePackets,
                                      static_cast<size_t>(kPacketsLostPerFrame / std::ranges::max(losses)));
}

}  // namespace sidelink::car
