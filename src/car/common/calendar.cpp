#include "car/common/calendar.h"

#include <algorithm>

namespace sidelink::car {

// A reading that was on its way while our clock stepped is compared with that clock as it was.
void Calendar::note_witness(WallTime reading, Instant now, Duration age_max) {
  witness_.emplace(reading, now);
  if (unstepped_ && now - age_max < stepped_at_ && clocks_agree(unstepped_->read(now), reading))
    last_agreed_ = unstepped_;
}

void Calendar::update(WallTime own, Instant now) {
  if (own_ && std::chrono::abs(own - own_->read(now)) > kClocksAgreeWithin) {
    unstepped_ = own_;
    stepped_at_ = now;
  }
  own_.emplace(own, now);
  const WallTime witness = witness_ ? witness_->read(now) : WallTime{};
  const WallTime relay = relay_ ? relay_->read(now) : WallTime{};
  agreed_.reset();
  if (clocks_agree(witness, relay)) agreed_ = relay;
  if (clocks_agree(own, witness) || clocks_agree(own, relay)) agreed_ = own;
  if (!agreed_ && last_agreed_ && clocks_agree(own, last_agreed_->read(now))) agreed_ = own;
  if (agreed_) last_agreed_.emplace(*agreed_, now);
  if (!agreed_ && last_agreed_) agreed_ = last_agreed_->read(now);
  error_ = agreed_ ? std::optional(own - *agreed_) : std::nullopt;

  if (agreed_) {
    today_ = day_of(*agreed_);
  } else if (is_set(own) && day_of(own) == day_of(witness)) {
    today_ = day_of(own);
  } else if (relay_) {
    today_ = day_of(is_set(relay) ? relay : std::max({own, witness, relay}));
  } else {
    today_ = kNoDay;
  }
}

}  // namespace sidelink::car
