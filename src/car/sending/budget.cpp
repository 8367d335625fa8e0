#include "car/sending/budget.h"

#include "base/frame.h"

namespace sidelink::car {
namespace {

// Replies, and closing reports, are paid for ahead and can fall in a later window than their payment.
constexpr int64_t kInFlightBytes = 2000;

constexpr int64_t kFailoverBytes = 3000;

}  // namespace

void Budget::on_frame(Instant capture, size_t bytes, Instant now) {
  // A mark stands for the windows that begin before the next one, so it stays until those have closed too.
  while (marks_.size() > 1 && marks_[1].capture + kBudgetWindow < capture) marks_.pop_front();

  // A repair goes down up to one deadline after it was paid for.
  const auto gone = std::find_if(marks_.rbegin(), marks_.rend(), [&](const Mark& mark) {
    return mark.handed_over <= capture - kFrameDeadline;
  });
  const Duration interval = marks_.empty() ? 0us : capture - marks_.back().capture;
  streamed_ += static_cast<int64_t>(bytes);
  marks_.push_back({capture, now, streamed_, spent_, gone == marks_.rend() ? 0 : gone->spent});

  const Mark& oldest = marks_.front();
  const double span = to_seconds(capture - oldest.capture);
  rate_ = span > 0 ? static_cast<double>(streamed_ - oldest.streamed) / span : floor_;
  shortfall_ = std::max(0.0, shortfall_ + floor_ * to_seconds(interval) - static_cast<double>(bytes));
  if (!below_floor()) return;
  // What fell short before the oldest open window is forgiven.
  shortfall_ = 0;
  for (const Mark& mark : marks_) {
    shortfall_ = std::max(shortfall_, floor_ * to_seconds(capture - mark.capture) -
                                          static_cast<double>(streamed_ - mark.streamed));
  }
}

bool Budget::below_floor() const { return shortfall_ > floor_ * to_seconds(kCaptureGapMax); }

int64_t Budget::room(double future_bytes_per_s, Instant now) const {
  double least = share_ * static_cast<double>(streamed_) - 1;
  const double future_bytes_per_us = future_bytes_per_s / 1e6;
  auto open = marks_.begin();
  while (marks_.end() - open > 1 && (open + 1)->capture + kBudgetWindow < now) ++open;
  for (const Mark& mark : std::ranges::subrange(open, marks_.end())) {
    const Duration ahead = std::max(mark.capture + kBudgetWindow - kCaptureGapMax - now, 0us);
    const double allowed = share_ * static_cast<double>(streamed_ - mark.streamed) +
                           future_bytes_per_us * static_cast<double>(ahead.count());
    least = std::min(least, allowed + static_cast<double>(mark.spent_and_gone - kInFlightBytes));
  }
  return static_cast<int64_t>(least) - spent_ - lent_;
}

int64_t Budget::available(Instant now) const {
  // A source under its floor has broken its side of the bargain. Upkeep goes on within what it has earned.
  return room(share_ * floor_, now);
}

int64_t Budget::available_for_repairs(double upkeep_bytes_per_s, Instant now) const {
  // Video above the floor is not counted on, so it is likely to pay for the upkeep of a young window.
  const double surplus = std::max(0.0, share_ * (rate_ - floor_) / 2);
  return room(share_ * floor_ - std::max(0.0, upkeep_bytes_per_s - surplus), now) - kFailoverBytes;
}

int64_t Budget::available_within(Duration horizon, double upkeep_bytes_per_s, Instant now) const {
  const double coming = share_ * rate_ * to_seconds(horizon);
  const double upkeep = upkeep_bytes_per_s * to_seconds(horizon);
  return room(share_ * floor_, now + horizon) + static_cast<int64_t>(coming - upkeep) - kFailoverBytes;
}

}  // namespace sidelink::car
