#include "car/sending/budget.h"

#include <cmath>

#include "base/frame.h"

namespace sidelink::car {
namespace {

// Some downlinks follow the answer that settles them: a receipt, and those of a relay that is farther away.
constexpr int64_t kInFlightBytes = 1200;

// Narrowing leaves this much room in each window, or it would take all, and no repair could be bought until
// it was over.
constexpr int64_t kNarrowingKeptBytes = 4000;

// Windows keep this much of their free income for receivers that are overdue for a rescue, up to one packet
// for each of three every 2.5 s. Else they are spent early, and none follows for seconds. Narrowing
// waits only for a smaller share, since other streams need the air.
constexpr double kRescueShare = 2.0 / 3;
constexpr double kRescueShareNarrowing = 1.0 / 3;
constexpr double kRescueBytesPerS = 3000;

// A rescue that fails must soon be tried again. So this much is always at hand, or is earned within a second.
constexpr double kRetryBytes = 6000;

// The least rate in the range that passes the test, near enough. Higher rates pass if it does.
template <typename Test>
double least_rate(double low, double high, Test passes) {
  if (passes(low)) return low;
  for (int halving = 0; halving < 6; ++halving) {
    const double middle = (low + high) / 2;
    (passes(middle) ? high : low) = middle;
  }
  return high;
}

}  // namespace

void Budget::on_frame(Instant capture, size_t bytes, Instant now, bool small) {
  // A mark stands for the windows that begin before the next one, so it stays until those have closed too.
  while (marks_.size() > 1 && marks_[1].capture + kBudgetWindow < capture) marks_.pop_front();

  // A repair goes down up to one deadline after it was paid for.
  const auto gone = std::find_if(marks_.rbegin(), marks_.rend(), [&](const Mark& mark) {
    return mark.handed_over <= capture - kFrameDeadline;
  });
  const Mark last = marks_.empty() ? Mark{capture} : marks_.back();
  const double seconds = small ? 0 : to_seconds(capture - last.capture);
  const auto usual_bytes = static_cast<int64_t>(small ? 0 : bytes);
  streamed_ += static_cast<int64_t>(bytes);
  if (!frames_wait_) aired_ = streamed_;
  if (small) short_by_choice_at_ = capture;
  newest_is_small_ = small;
  marks_.push_back({capture, now, streamed_, spent_, gone == marks_.rend() ? 0 : gone->spent,
                    last.usual_bytes + usual_bytes, last.usual_seconds + seconds});

  const Mark& newest = marks_.back();
  const double span = newest.usual_seconds - marks_.front().usual_seconds;
  rate_ = span > 0 ? static_cast<double>(newest.usual_bytes - marks_.front().usual_bytes) / span : floor_;
  if (narrowed_) rate_ = std::max(*narrowed_, counted_);
  shortfall_ = std::max(0.0, shortfall_ + floor_ * seconds - static_cast<double>(usual_bytes));
  if (!below_floor()) return;
  // What fell short before the oldest open window is forgiven.
  shortfall_ = 0;
  for (const Mark& mark : marks_) {
    shortfall_ = std::max(shortfall_, floor_ * (newest.usual_seconds - mark.usual_seconds) -
                                          static_cast<double>(newest.usual_bytes - mark.usual_bytes));
  }
}

void Budget::set_waiting(size_t video_bytes) {
  frames_wait_ = true;
  aired_ = std::max(aired_, streamed_ - static_cast<int64_t>(video_bytes));
}

void Budget::take_back(size_t video_bytes) {
  if (marks_.empty()) return;
  const int64_t bytes = std::min(static_cast<int64_t>(video_bytes), streamed_);
  const int64_t usual_bytes = marks_.back().usual_bytes - (newest_is_small_ ? 0 : bytes);
  streamed_ -= bytes;
  aired_ = std::min(aired_, streamed_);
  if (!newest_is_small_) shortfall_ += static_cast<double>(bytes);
  short_by_choice_at_ = marks_.back().capture;
  for (Mark& mark : marks_) {
    mark.streamed = std::min(mark.streamed, streamed_);
    mark.usual_bytes = std::min(mark.usual_bytes, usual_bytes);
  }
}

bool Budget::below_floor() const { return shortfall_ > floor_ * to_seconds(kCaptureGapMax); }

std::optional<double> Budget::narrow_to(std::optional<double> bytes_per_s, Instant now) {
  narrowed_ = bytes_per_s;
  const double wanted = std::min(floor_, bytes_per_s.value_or(floor_));
  const auto keeps_cap = [&](double rate) { return room_in_windows(share_ * rate, now) >= 0; };
  const auto keeps_upkeep = [&](double rate) {
    const double kept = upkeep_bytes_per_s_ + rescue_income(rate, kRescueShareNarrowing);
    return room_in_windows(share_ * rate - kept, now) >= failover_bytes_ + kNarrowingKeptBytes;
  };
  if (!bytes_per_s || marks_.empty() || wanted >= counted_) {
    counted_ = wanted;
  } else if (keeps_upkeep(counted_)) {
    counted_ = least_rate(wanted, counted_, keeps_upkeep);
  }
  if (!bytes_per_s || keeps_cap(counted_))
    return bytes_per_s.has_value() ? std::optional(std::max(*bytes_per_s, counted_)) : std::nullopt;
  // The frames have been smaller than was counted on.
  counted_ = least_rate(counted_, floor_, keeps_cap);
  return keeps_cap(counted_) ? std::optional(std::max(*bytes_per_s, counted_)) : std::nullopt;
}

int64_t Budget::room(double future_bytes_per_s, Instant now) const {
  return std::min(room_in_life(), room_in_windows(future_bytes_per_s, now));
}

int64_t Budget::room_in_windows(double future_bytes_per_s, Instant now, bool excusing) const {
  double least = INT32_MAX;
  const double future_bytes_per_us = future_bytes_per_s / 1e6;
  double promised = 0;  // the most that would be streamed by now, had the floor held from any later mark
  for (auto mark = marks_.rbegin(); mark != marks_.rend(); ++mark) {
    const Duration left = mark->capture + kBudgetWindow - kCaptureGapMax - now;
    double allowed = share_ * static_cast<double>(std::max<int64_t>(aired_ - mark->streamed, 0)) +
                     future_bytes_per_us * static_cast<double>(std::max(left, 0us).count());
    if (excusing && mark->capture > short_by_choice_at_) {
      promised =
          std::max(promised, static_cast<double>(mark->streamed) + floor_ * to_seconds(now - mark->capture));
      allowed = std::max(
          allowed, share_ * (promised - static_cast<double>(mark->streamed) + floor_ * to_seconds(left)));
    }
    least = std::min(least, allowed + static_cast<double>(mark->spent_and_gone - kInFlightBytes));
    if (mark->capture + kBudgetWindow < now) break;
  }
  return static_cast<int64_t>(least) - spent_ - lent_;
}

bool Budget::is_paid_up(Instant quiet_from) const {
  return std::ranges::all_of(marks_, [&](const Mark& mark) {
    const int64_t owed = spent_ + lent_ + kInFlightBytes - mark.spent_and_gone;
    return mark.capture >= quiet_from ||
           share_ * static_cast<double>(aired_ - mark.streamed) > static_cast<double>(owed);
  });
}

int64_t Budget::lendable() const {
  const double sure = share_ * counted_ * to_seconds(kBudgetWindow - kCaptureGapMax);
  return std::max<int64_t>(static_cast<int64_t>(sure) - kInFlightBytes, 0);
}

int64_t Budget::available(Instant now) const {
  // A window keeps whatever the floor promised it if the source then falls short, unless we had a hand in
  // that. Only upkeep uses this, so that a dark camera keeps its repair path.
  return std::min(room_in_life(), room_in_windows(share_ * counted_, now, below_floor())) -
         (now < saving_.until ? saving_.bytes : 0);
}

// Video above the floor is not counted on, so half of what it earns is likely to pay for the upkeep of a
// young window, and the other half for its overdue rescues.
double Budget::half_surplus() const { return std::max(0.0, share_ * (rate_ - counted_) / 2); }

double Budget::future_income(double bytes_per_s) const {
  return share_ * bytes_per_s - std::max(0.0, upkeep_bytes_per_s_ - half_surplus());
}

double Budget::rescue_income(double bytes_per_s, double part) const {
  const double wanted = std::min((share_ * bytes_per_s - upkeep_bytes_per_s_) * part, kRescueBytesPerS);
  return std::max(0.0, wanted - (narrowed_ ? 0 : half_surplus()));
}

// Other repairs leave room for the narrowing that is still to come, which can take seconds.
int64_t Budget::spare(Instant now) const {
  return room(future_income(std::min(expected_, counted_)), now) - failover_bytes_;
}

int64_t Budget::available_for_repairs(Instant now) const {
  const double expected = std::min({expected_, counted_, narrowed_.value_or(counted_)});
  return room(future_income(expected) - rescue_income(counted_, kRescueShare), now) - failover_bytes_;
}

int64_t Budget::available_for_rescue(double hunger, Instant now) const {
  const double for_retries = std::max(0.0, kRetryBytes - (income_per_s() - upkeep_bytes_per_s_));
  const double least = static_cast<double>(available_for_repairs(now)) - for_retries;
  if (hunger == 0) return static_cast<int64_t>(least);
  return static_cast<int64_t>(std::lerp(least, static_cast<double>(spare(now) + failover_bytes_), hunger));
}

int64_t Budget::available_at_pace(double hunger, Instant now) const {
  return spare(now) + std::llround(hunger * static_cast<double>(failover_bytes_));
}

double Budget::lasting_bytes_per_s() const {
  const auto each_window = static_cast<double>(lendable() - lent_ - failover_bytes_);
  return std::max(0.0, each_window / to_seconds(kBudgetWindow) - upkeep_bytes_per_s_);
}

int64_t Budget::available_for_shrinking(Instant now) const {
  return room_in_windows(future_income(counted_) - rescue_income(counted_, kRescueShare), now) -
         failover_bytes_;
}

int64_t Budget::available_within(Duration horizon, Instant now) const {
  const double coming = share_ * rate_ * to_seconds(horizon);
  const double upkeep = upkeep_bytes_per_s_ * to_seconds(horizon);
  return room(share_ * counted_, now + horizon) + static_cast<int64_t>(coming - upkeep) - failover_bytes_;
}

}  // namespace sidelink::car
