// When a receiver proves, by a round trip over cellular, that its sender can be reached. It sends nothing.
//
// A probe is due every 720 ms, and every 400 ms while the direct link is silent, since credit then has no
// other way. One proves the path only if it left after the last disturbance, ours or the sender's.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace sidelink::car {

class Prober {
 public:
  // The first probe is due no sooner than `settled`.
  Prober(CarId self, uint8_t own_disturbances, Instant settled);

  void restart();                          // with new keys, under which no earlier probe can be answered
  bool observe_own(uint8_t disturbances);  // whether there has been a new one
  void observe_sender(uint8_t disturbances);

  void note_sent(uint16_t counter, Instant now);
  void note_withheld(Instant now);  // for lack of credit. It counts as unanswered until the sender calls
  void note_called();
  bool note_answer(uint16_t echo);  // whether it proves the path

  Instant due(Instant last_direct_notice, Instant now) const;
  bool waiting() const { return first_.has_value(); }
  bool disturbed() const { return disturbed_; }
  int unanswered() const { return unanswered_; }
  bool first_overdue() const { return waiting() && unanswered_ == 1 && !withheld_ && !disturbed_; }
  bool sender_silent() const;  // the quick retries are used up

 private:
  uint8_t own_disturbances_;
  std::optional<uint8_t> sender_disturbances_;
  bool disturbed_ = false;  // since the last probe
  bool withheld_ = false;
  std::optional<uint16_t> first_;  // the counter of the first probe that is still unanswered
  int unanswered_ = 0;
  Instant probed_at_;  // or withheld
};

}  // namespace sidelink::car
