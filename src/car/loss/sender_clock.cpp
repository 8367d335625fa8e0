#include "car/loss/sender_clock.h"

#include "base/frame.h"

namespace sidelink::car {

void SenderClock::on_notice(wire::ClockSample sample, Instant arrived) {
  if (!refuted_) on_stamp(sample.arrived, arrived);
  if (!refuted_) bound_.observe(sample);
}

void SenderClock::on_rejoin(wire::ClockSample welcomed) {
  if (refuted_) *this = SenderClock(welcomed, radio_delay_min_);
  bound_.observe(welcomed);
}

void SenderClock::on_stamp(wire::Timestamp theirs, Instant arrived) {
  refuted_ = refuted_ || bound_.is_refuted_by(theirs, wire::timestamp_of(arrived));
  if (refuted_) bound_.reset({wire::timestamp_of(arrived - kFrameDeadline - 1ms), theirs});
}

}  // namespace sidelink::car
