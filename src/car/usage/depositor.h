// While no relay takes a car's counts, only its own disk has them. So it then leaves them with the other cars
// of its streams, over the free direct link, and keeps theirs.
#pragma once

#include "car/usage/usage_log.h"

namespace sidelink::car {

class Depositor {
 public:
  Depositor(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  // It needs no wake-up, since it has listeners only while video flows.
  bool due(Instant now) const;
  void send(std::span<const StreamId> streams, Instant now);
  void on_deposit(ByteView bytes, Instant now);  // from a car of one of our streams

 private:
  Context& context_;
  UsageLog& usage_;
  uint32_t number_ = 0;
  int withdrawals_owed_ = 0;
  Instant sent_at_ = kLongAgo;
  Instant forged_at_ = kLongAgo;
};

}  // namespace sidelink::car
