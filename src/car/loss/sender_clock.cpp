#include "car/loss/sender_clock.h"

#include "base/frame.h"

namespace sidelink::car {
namespace {

// Drift loosens a bound by 1.5 ms in this long, so that a newer sample betters it unless a clock has moved.
constexpr Duration kBoundLife = 3s;
constexpr int kRepeatsMax = 12;

}  // namespace

void SenderClock::on_notice(wire::ClockSample sample, bool calm, Instant arrived) {
  if (refuted_) return;
  if (sample.arrived != bound_.best()->arrived) repeats_ = 0;
  if (calm && wire::stamp(arrived) - sample.sent > kBoundLife) ++repeats_;
  take(sample, arrived);
}

void SenderClock::on_rejoin(wire::ClockSample welcomed, Instant now) {
  SenderClock fresh(welcomed);
  fresh.earlier_ = *bound_.best();
  fresh.earlier_until_ = wants_join() ? kLongAgo : now + wire::ClockBound::kDoubtedAfter;
  *this = fresh;
  take(welcomed, now);
}

void SenderClock::take(wire::ClockSample sample, Instant now) {
  bound_.reset(now < earlier_until_ ? earlier_ : sample);
  bound_.observe(sample);
}

void SenderClock::on_packet(wire::Stamp capture, Instant arrived) {
  refuted_ = refuted_ || bound_.is_refuted_by(capture, wire::stamp(arrived));
  if (refuted_) bound_.reset({wire::stamp(arrived - kFrameDeadline - 1ms), capture});
}

bool SenderClock::wants_join() const { return refuted_ || repeats_ >= kRepeatsMax; }

}  // namespace sidelink::car
