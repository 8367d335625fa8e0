// What pays for a stream's cellular bytes. Whoever causes a byte pays first, replies and onward legs too.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace sidelink::car {

class Purse {
 public:
  virtual ~Purse() = default;

  virtual int64_t available(Instant now) const = 0;
  virtual void spend(int64_t bytes) = 0;

  // How much of it must be left for finding a relay, because no more may come until one is found.
  virtual int64_t reserve(Instant /*now*/) const { return 0; }

  bool try_spend(size_t bytes, Instant now) {
    const auto amount = static_cast<int64_t>(bytes);
    if (amount > available(now)) return false;
    spend(amount);
    return true;
  }
};

// Requests leave this much of a receiver's credit alone: enough to find a new relay and be heard again.
inline constexpr int64_t kCreditKept = 2600;

// A receiver that has been off the direct link this long is blind. It is lent, and keeps, twice as much.
inline constexpr Duration kBlindAfter = 250ms;

// A receiver stops spending this long after the sender last confirmed its credit, so the sender knows when
// the credit of a receiver that vanished can no longer be used.
inline constexpr Duration kCreditLease = 12s;

// A receiver's purse. Both totals only grow, so a notice that is lost, repeated or overtaken does no harm.
class Credit final : public Purse {
 public:
  void renew(uint64_t granted, Instant heard) {
    granted_ = std::max(granted_, static_cast<int64_t>(granted));
    lapses_ = std::max(lapses_, heard + kCreditLease);
    note_heard(heard);
  }

  // While the sender is heard, it can send more.
  void note_heard(Instant heard) { heard_ = std::max(heard_, heard); }

  int64_t available(Instant now) const override { return now < lapses_ ? granted_ - spent_ : 0; }
  int64_t reserve(Instant now) const override { return now - heard_ > kOutOfTouch ? kSearchBytes : 0; }
  void spend(int64_t bytes) override { spent_ += bytes; }
  int64_t spent() const { return spent_; }

 private:
  static constexpr Duration kOutOfTouch = 100ms;  // a few frames
  static constexpr int64_t kSearchBytes = 1100;   // seven knocks, a handshake and a binding

  int64_t granted_ = 0;
  int64_t spent_ = 0;
  Instant lapses_ = kLongAgo;
  Instant heard_ = kLongAgo;
};

}  // namespace sidelink::car
