#include "car/common/calendar.h"

namespace sidelink::car {

void Calendar::note_relay_time(WallTime time, Instant now) { agreed_.emplace(time, now); }

void Calendar::update(WallTime own, Instant now) {
  now_ = now;
  if (!agreed_ && witness_ && clocks_agree(own, witness_->read(now))) agreed_.emplace(own, now);
  if (!agreed_) return;
  const WallTime agreed = agreed_->read(now);
  time_ = clocks_agree(own, agreed) ? own : agreed;
  error_ = own - *time_;
}

std::optional<WallTime> Calendar::witness() const {
  if (error_ == 0s) return time_;
  return witness_ ? std::optional(witness_->read(now_)) : std::nullopt;
}

}  // namespace sidelink::car
