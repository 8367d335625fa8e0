#include "media/rtp/clock_drift.h"

#include <algorithm>
#include <utility>

namespace sidelink::media {
namespace {

constexpr Duration kSpan = 500ms;
constexpr Duration kJitter = 6ms;  // of a span's least lag
// A lag that has stood for this long is not growing faster than a clock can drift.
constexpr Duration kStood = from_ms(to_ms(kJitter) / ClockDrift::kMax);

// Two crystals' rates wander apart by this much over a car's range of temperature.
constexpr double kWander = 1e-4;

// A measured slip may be wrong by this much, because an encoder's own delay varies.
constexpr Duration kError = 8ms;

constexpr Duration kTrustedAfter = 3s;

// What frames gain in about this time may be an encoder's getting quicker, and says nothing against a slow
// clock.
constexpr Duration kGainTime = 10s;

}  // namespace

Duration ClockDrift::follow(Duration passed, Duration lag, Instant arrived) {
  const Duration slip = std::min(from_ms(to_ms(passed) * rate_), lag);
  span_.slip = {span_.slip.passed + passed, span_.slip.slipped + slip};
  span_.least = std::min(span_.least, lag - slip);
  if (arrived - span_.began < kSpan) return slip;
  return slip - judge(std::exchange(span_, {.began = arrived}), lag - slip, arrived);
}

void ClockDrift::begin_at(Instant now) {
  span_ = {.began = now};
  trial_ = {};
}

// While frames are on time, the due time slips as fast as drift allows, since the quickest of them hold it
// back. While a lag stands, it slips so as to keep the lag level. If the lag moves all the same, the slip on
// trial was no drift, and this gives how much of it to take back.
Duration ClockDrift::judge(const Span& span, Duration lag, Instant now) {
  trial_ = {trial_.passed + span.slip.passed, trial_.slipped + span.slip.slipped};
  Duration least = span.least;
  Duration taken_back{};
  const bool moved = least <= kJitter ? lag_stands() : std::chrono::abs(least - level_) > kJitter;
  if (moved) {
    const Duration unearned = least == 0us ? 0us : trial_.slipped - from_ms(to_ms(trial_.passed) * likely());
    taken_back = std::max(unearned, -std::min(least, lag));
    least += taken_back;
    level_ = least <= kJitter ? 0us : least;
    level_since_ = now;
  }
  const double levelling = likely() + to_ms(least - level_) / to_ms(2 * kSpan);
  rate_ = lag_stands() ? std::clamp(levelling, rate_least_, rate_most_) : rate_most_;
  const bool held = lag_stands() ? now - level_since_ >= kStood && rate_ == levelling : least == 0us;
  if (!moved && held && span.slip.slipped >= -kJitter) measure(trial_);
  if (moved || held) trial_ = {};
  return taken_back;
}

void ClockDrift::measure(const Slip& slip) {
  proved_ = {proved_.passed + slip.passed, proved_.slipped + slip.slipped};
  const double rate = to_ms(proved_.slipped) / to_ms(proved_.passed);
  const double doubt = to_ms(kError) / to_ms(proved_.passed) + kWander;
  const double kept = std::max(1 - to_ms(slip.passed) / to_ms(kGainTime), 0.0);
  gain_ = std::max(from_ms(to_ms(gain_) * kept) - slip.slipped, Duration{});
  gain_most_ = std::max(gain_most_, gain_);
  rate_most_ = std::clamp(rate + to_ms(gain_most_) / to_ms(proved_.passed) + doubt, kWander, rate_most_);
  rate_least_ = std::clamp(rate - doubt, rate_least_, -kWander);
}

double ClockDrift::likely() const {
  const double rate = to_ms(proved_.slipped) / to_ms(std::max(proved_.passed, kTrustedAfter));
  return std::clamp(rate, rate_least_, rate_most_);
}

}  // namespace sidelink::media
