#include "car/loss/shared_clock.h"

#include <algorithm>

namespace sidelink::car {
namespace {

constexpr int kAgreementsLeast = 8;  // notices in a row
constexpr size_t kRoundTripsKept = 8;

}  // namespace

void SharedClock::fall_back(SharedClockState why) {
  state_ = why;
  agreed_ = 0;
}

// On a busy channel even the quickest notice may have waited. The quickest few are then far apart, so the
// radio's own round trip is taken to lie as far below the first of them as the last lies above it.
void SharedClock::note_round_trip(Duration round_trip) {
  round_trips_.insert(std::ranges::upper_bound(round_trips_, round_trip), round_trip);
  if (round_trips_.size() < kRoundTripsKept) return;
  round_trips_.resize(kRoundTripsKept);
  gain_max_ = std::clamp(round_trips_.front() - round_trips_.back() / 2, 0us,
                         std::min(2 * radio_delay_min_, wire::kSharedErrorMax));
}

void SharedClock::on_notice(const std::optional<wire::SharedTime>& theirs,
                            const std::optional<wire::SharedTime>& ours, const wire::ClockBound& bound,
                            Instant arrived) {
  using enum SharedClockState;
  if (!ours || !theirs) return fall_back(ours ? kSenderUnsynchronised : kUnsynchronised);
  // On our clock, the notice left no sooner than `earliest`, and no later than it arrived.
  const wire::Timestamp earliest = bound.to_peer(theirs->own);
  const Duration round_trip = wire::timestamp_of(arrived) - earliest;
  note_round_trip(round_trip);

  const Duration since = theirs->wall - ours->wall;
  const Duration error =
      theirs->error + ours->error + std::chrono::abs(since) / wire::ClockBound::kDriftDivisor;
  const Duration gain = ours->own + since - earliest;
  if (gain + error < 0us || gain - error > round_trip) return fall_back(kDisagrees);
  sample_ = {earliest + (gain - error), theirs->own};
  if (state_ == kUsed) return;
  // Clocks that have disagreed are still said to, until they are trusted again.
  state_ = ++agreed_ >= kAgreementsLeast ? kUsed : state_ == kDisagrees ? kDisagrees : kProving;
}

Duration SharedClock::gain(wire::Timestamp theirs, const wire::ClockBound& bound) const {
  if (state_ != SharedClockState::kUsed) return 0us;
  return std::clamp(wire::ClockBound::translate(sample_, theirs) - bound.to_peer(theirs), 0us, gain_max_);
}

}  // namespace sidelink::car
