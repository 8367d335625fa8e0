#include "car/loss/sender_clock.h"

#include "base/frame.h"

namespace sidelink::car {

void SenderClock::on_notice(wire::ClockSample sample) {
  if (!refuted_) bound_.observe(sample);
}

void SenderClock::on_rejoin(wire::ClockSample welcomed) {
  if (refuted_) *this = SenderClock(welcomed, radio_delay_min_);
  bound_.observe(welcomed);
}

void SenderClock::on_packet(wire::Stamp capture, Instant arrived) {
  refuted_ = refuted_ || bound_.is_refuted_by(capture, wire::stamp(arrived));
  if (refuted_) bound_.reset({wire::stamp(arrived - kFrameDeadline - 1ms), capture});
}

}  // namespace sidelink::car
