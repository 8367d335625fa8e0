#include "car/loss/sender_clock.h"

#include "base/frame.h"

namespace sidelink::car {

void SenderClock::on_notice(wire::ClockSample sample, Instant arrived) {
  if (!refuted_) on_stamp(sample.arrived, arrived);
  if (!refuted_) bound_.observe(sample);
}

void SenderClock::on_rejoin(wire::ClockSample welcomed) {
  if (refuted_) *this = SenderClock(welcomed, radio_delay_min_, slot_);
  bound_.observe(welcomed);
}

void SenderClock::on_stamp(wire::Stamp theirs, Instant arrived) {
  refuted_ = refuted_ || bound_.is_refuted_by(theirs, wire::stamp(arrived));
  if (refuted_) bound_.reset({wire::stamp(arrived - kFrameDeadline - 1ms), theirs});
}

void SenderClock::note_round_trip(wire::Stamp notice_sent, Instant arrived) {
  const Duration took = wire::stamp(arrived) - bound_.to_peer(notice_sent);
  round_trip_min_ = std::min(round_trip_min_.value_or(took), took);
}

// A link that has been there and back in less than two slots is not the radio that was described.
Duration SenderClock::gain(wire::Stamp theirs) const {
  if (refuted_) return 0us;
  return std::max(shared_.gain(theirs, bound_), round_trip_min_.value_or(0us) >= 2 * slot_ ? slot_ : 0us);
}

}  // namespace sidelink::car
